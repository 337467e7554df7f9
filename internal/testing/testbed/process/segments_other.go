//go:build !linux

package process

func readSockets() (segmentCounts map[uint64]uint32, connectionCount int) { return nil, 0 }
