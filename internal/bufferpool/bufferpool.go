// Package bufferpool reuses the buffers of large commits. Fresh memory costs more than the copy into it, since it is zeroed,
// faulted in and collected (journal/large-payloads.md).
package bufferpool

import (
	"slices"
	"sync"
	"weak"
)

const (
	// maxOwnedBytes bounds the buffer that an owner keeps between two uses.
	maxOwnedBytes = 2 << 20
	// From minTakenBytes on, a buffer that has to grow is replaced from the pool if possible.
	minTakenBytes = 256 << 10
	maxFreeCount  = 64
)

// free holds the unused buffers.
var free struct {
	sync.Mutex
	buffers []weak.Pointer[[]byte]
	// references keeps each of them for about two garbage collections. It is never read, since a sync.Pool hides a
	// processor's latest value from the others.
	references sync.Pool
}

// Grow is slices.Grow, but takes a large buffer from the pool, or else doubles buffer.
func Grow(buffer []byte, addedBytes int) []byte {
	neededBytes := len(buffer) + addedBytes
	if neededBytes <= cap(buffer) {
		return buffer
	}
	if neededBytes >= minTakenBytes {
		if taken := takeLargest(neededBytes); taken != nil {
			return append(taken, buffer...)
		}
	}
	return append(make([]byte, 0, max(neededBytes+neededBytes/8, 2*cap(buffer))), buffer...)
}

// takeLargest returns nil unless a free buffer has a capacity of minBytes. The largest one is the least likely to grow again.
func takeLargest(minBytes int) (taken []byte) {
	free.Lock()
	defer free.Unlock()
	var largest *[]byte
	for _, pointer := range free.buffers {
		if buffer := pointer.Value(); buffer != nil && cap(*buffer) >= minBytes {
			largest, minBytes = buffer, cap(*buffer)
		}
	}
	if largest != nil {
		taken, *largest = *largest, nil
	}
	return taken
}

// Reset returns the empty buffer that replaces buffer, to whose content nothing may refer any longer.
func Reset(buffer []byte) []byte {
	if cap(buffer) <= maxOwnedBytes {
		return buffer[:0]
	}
	free.Lock()
	defer free.Unlock()
	free.buffers = slices.DeleteFunc(free.buffers, func(pointer weak.Pointer[[]byte]) bool {
		listed := pointer.Value()
		return listed == nil || *listed == nil
	})
	if len(free.buffers) < maxFreeCount {
		reference := new(buffer[:0])
		free.references.Put(reference)
		free.buffers = append(free.buffers, weak.Make(reference))
	}
	return nil
}
