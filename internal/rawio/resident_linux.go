package rawio

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxResidentPageCount bounds the range that IsResident examines.
const maxResidentPageCount = 64

// IsResident reports whether all pages of a mapped range are in memory, so that reading them does not wait for the disk. The range must
// begin at a page. It returns false for a long range, whose copy costs more than an ordinary system call.
func IsResident(mapped []byte) bool {
	var states [maxResidentPageCount]byte
	pageCount := (len(mapped) + os.Getpagesize() - 1) / os.Getpagesize()
	if pageCount > len(states) {
		return false
	}
	// This call cannot block: it only looks at the page tables and the page cache.
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, getAddress(mapped), uintptr(len(mapped)), uintptr(unsafe.Pointer(&states)))
	return errno == 0 && !slices.ContainsFunc(states[:pageCount], func(state byte) bool { return state&1 == 0 })
}
