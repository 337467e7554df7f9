// Package pagefile is the layer between SQLite and a database's files. It keeps a checksum in every page,
// derives each commit's changes from its WAL frames, and applies such changes to a replica. It knows SQLite's
// file formats (https://sqlite.org/fileformat.html), and calls no SQLite code.
//
// Each page ends in a trailer, for which the database header reserves space, so other programs ignore it:
//
//	8 bytes  the checksum of the page's number and content
//	8 bytes  a filler that keeps the WAL's own checksum valid (see stampFramePage)
//
// The checksum of a whole database is the XOR of those of its pages, so a commit updates it without a scan.
// Neither covers the local fields of the database header, in which replicas differ.
package pagefile

import (
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// TrailerBytes is the space that a database must reserve at the end of each page.
	TrailerBytes = 16

	minPageBytes, maxPageBytes = 512, 65536
	// lockByteOffset lies in the one page that SQLite never reads or writes.
	lockByteOffset = 1 << 30
	// counterMask selects the bits of page 1's stored checksum that repeat the header's change counter.
	counterMask = 0xffff
)

func isPageSize(length int) bool {
	return length >= minPageBytes && length <= maxPageBytes && length&(length-1) == 0
}

func getPageOffset(number uint32, pageBytes int) int64 { return int64(number-1) * int64(pageBytes) }

func getContent(page []byte) []byte { return page[:len(page)-TrailerBytes] }

// computeChecksum includes number, so that a page at the wrong offset is detected.
func computeChecksum(number uint32, page []byte) uint64 {
	if number != 1 {
		return xxhash.Sum64(getContent(page)) ^ hashNumber(number)
	}
	header := Header(page)
	header.copyLocalFields(&Header{})
	return (xxhash.Sum64(getContent(page)[HeaderBytes:]) ^ bits.RotateLeft64(xxhash.Sum64(header[:]), 1)) &^ counterMask
}

// hashNumber is not linear, so that exchanging two pages invalidates both.
func hashNumber(number uint32) uint64 {
	var encoded [4]byte
	binary.LittleEndian.PutUint32(encoded[:], number)
	return xxhash.Sum64(encoded[:])
}

func getStoredChecksum(number uint32, page []byte) uint64 {
	stored := binary.LittleEndian.Uint64(page[len(page)-TrailerBytes:])
	if number == 1 {
		return stored &^ counterMask
	}
	return stored
}

func storeChecksum(number uint32, page []byte, checksum uint64) {
	if number == 1 {
		checksum |= uint64((*Header)(page).getChangeCounter()) & counterMask
	}
	binary.LittleEndian.PutUint64(page[len(page)-TrailerBytes:], checksum)
}

func stampPage(number uint32, page []byte) {
	storeChecksum(number, page, computeChecksum(number, page))
}

func isPageValid(number uint32, page []byte) bool {
	return getStoredChecksum(number, page) == computeChecksum(number, page)
}

// ErrChecksumMismatch is in the chain of the error for a damaged page or WAL frame.
var ErrChecksumMismatch = errors.New("does not match its checksum")

func newPageError(number uint32) error {
	return base.Errorf(base.CodeCorrupt, "page %d of the database %w: restore a backup, "+
		"or run `callkernel adopt` if another program has written to the file", number, ErrChecksumMismatch)
}

// IsDiskFull reports whether a write failed for lack of space, of quota or of permitted file size.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// readWithZeroFill reads buffer, and fills the part beyond the end of the file with zeros.
func readWithZeroFill(file io.ReaderAt, buffer []byte, offset int64) error {
	length, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[length:])
		return nil
	}
	return err
}

func writeAt(file io.WriterAt, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}
