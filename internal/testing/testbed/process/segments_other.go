//go:build !linux

package process

func listSentSegments() map[uint64]uint32 { return nil }
