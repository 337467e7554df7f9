package rawio

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

// maxSpareBytes bounds the buffer that a process keeps between two writes.
const maxSpareBytes = 2 << 20

// writeBuffers holds the buffers into which data is copied, for its alignment and because a request can outlast WriteSynced.
//
// The writes of one log are sequential, and all use spare. With only a sync.Pool, each processor would get a buffer of its own, and grow
// that separately (journal/peak-memory.md).
var writeBuffers struct {
	spare  atomic.Pointer[[]byte]
	others sync.Pool
}

func acquireWriteBuffer() *[]byte {
	if buffer := writeBuffers.spare.Swap(nil); buffer != nil {
		return buffer
	}
	if buffer, isPooled := writeBuffers.others.Get().(*[]byte); isPooled {
		return buffer
	}
	return new([]byte)
}

func releaseWriteBuffer(buffer *[]byte) {
	if len(*buffer) > maxSpareBytes || !writeBuffers.spare.CompareAndSwap(nil, buffer) {
		writeBuffers.others.Put(buffer)
	}
}

func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// copyAligned returns a copy of data in buffer, at an address that is a multiple of BlockBytes.
func copyAligned(buffer *[]byte, data []byte) []byte {
	if len(*buffer) < len(data)+BlockBytes {
		*buffer = make([]byte, len(data)+len(data)/8+BlockBytes)
	}
	aligned := (*buffer)[-getAddress(*buffer)%BlockBytes:]
	return aligned[:copy(aligned, data)]
}
