package replication

import (
	"slices"
	"sync"
)

const (
	// maxReusedBufferBytes bounds the buffers that their owner keeps. Larger ones go to largeBufferPool, which the collector empties.
	maxReusedBufferBytes = 4 << 20
	// From minPooledBytes on, a buffer that has to grow is replaced from largeBufferPool if possible.
	minPooledBytes = 256 << 10
)

// largeBufferPool holds *[]byte of length 0.
var largeBufferPool sync.Pool

// growBuffer is slices.Grow, which grows a large buffer by only a quarter, and so copies each byte up to five times into fresh memory.
func growBuffer(buffer []byte, addedBytes int) []byte {
	neededBytes := len(buffer) + addedBytes
	if neededBytes <= cap(buffer) || neededBytes < minPooledBytes {
		return slices.Grow(buffer, addedBytes)
	}
	if pooled, isPooled := largeBufferPool.Get().(*[]byte); isPooled && cap(*pooled) >= neededBytes {
		return append(*pooled, buffer...)
	}
	return append(make([]byte, 0, max(neededBytes+minPooledBytes, 2*cap(buffer))), buffer...)
}

// reuseBuffer returns the empty buffer that replaces buffer, to whose content nothing may refer any longer.
func reuseBuffer(buffer []byte) []byte {
	if cap(buffer) > maxReusedBufferBytes {
		largeBufferPool.Put(new(buffer[:0]))
		return nil
	}
	return buffer[:0]
}
