package sqlite

import (
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// wordBytes is the size of a slot that holds any scalar output parameter.
const wordBytes = 8

// getPointer converts an address that the library holds. It must not point into a goroutine
// stack, which can move.
func getPointer[T any](address uintptr) *T { return *(**T)(unsafe.Pointer(&address)) }

// getBytes returns the library's memory at address without copying it.
func getBytes(address uintptr, length int) []byte {
	return unsafe.Slice(getPointer[byte](address), length)
}

// getFunctionAddress converts a top-level function to the library's function pointer.
func getFunctionAddress[F any](function F) uintptr { return *(*uintptr)(unsafe.Pointer(&function)) }

// getFunction is the inverse of getFunctionAddress.
func getFunction[F any](address uintptr) F { return *(*F)(unsafe.Pointer(&address)) }

// buffer is reusable memory outside the Go heap. The zero value is empty.
type buffer struct {
	address  uintptr
	capacity int
}

// reserve makes the buffer hold at least size bytes. It does not preserve the content.
func (b *buffer) reserve(tls *libc.TLS, size int) error {
	if size <= b.capacity {
		return nil
	}
	b.free(tls)
	b.address = sqlite3.Xsqlite3_malloc64(tls, uint64(size))
	if b.address == 0 {
		return newError(tls, sqlite3.SQLITE_NOMEM)
	}
	b.capacity = size
	return nil
}

// setText stores text and a terminating NUL.
func (b *buffer) setText(tls *libc.TLS, text string) error {
	if err := b.reserve(tls, len(text)+1); err != nil {
		return err
	}
	content := getBytes(b.address, len(text)+1)
	content[copy(content, text)] = 0
	return nil
}

func (b *buffer) free(tls *libc.TLS) {
	sqlite3.Xsqlite3_free(tls, b.address)
	*b = buffer{}
}
