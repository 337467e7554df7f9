//go:build !linux

package base

// EnableWriteback returns file, since only Linux can start writeback without waiting for it.
func EnableWriteback(file File) File { return file }
