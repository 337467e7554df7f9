package pagefile

import (
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// HeaderBytes is the size of the database header, which lies within one sector and so is never torn.
const HeaderBytes = 100

// The offsets of the header's fields.
const (
	pageSizeOffset      = 16
	journalModeOffset   = 18
	reservedBytesOffset = 20
	changeCounterOffset = 24
	pageCountOffset     = 28
	// The label occupies the 20 bytes that SQLite reserves for expansion and never reads.
	labelOffset    = 72
	labelEndOffset = 92
	// validCounterOffset holds a copy of the change counter, which SQLite writes together with it.
	validCounterOffset = 92
	// sealedCountOffset holds the page count while the file is sealed. SQLite writes its version there, and never reads it.
	sealedCountOffset = 96
)

const (
	headerMagic            = "SQLite format 3\x00"
	rollbackMode, walMode  = 1, 2
	defaultPageBytes       = 4096
	cleanFlag              = 1 << 63
	labelContentBytes      = 16
	maxPageBytesAsEncoded  = 1
	tableLeafPageType      = 13
	cellContentStartOffset = HeaderBytes + 5
)

// Position identifies a state of a replicated database.
type Position struct {
	// Index is the caller's number of the latest commit. It is below 1<<63.
	Index uint64
	// Checksum covers the whole database. 0 stands for no position.
	Checksum uint64
}

// Label is this package's field in the header. Its presence says that every page has a checksum.
type Label struct {
	// Position is zero unless the database is a replica. It is exact if IsClean is set, and otherwise only shows
	// that the file is not an older copy.
	Position Position
	// IsClean says that a replica was synced and closed.
	IsClean bool
}

// Header is the start of page 1.
type Header [HeaderBytes]byte

// ReadHeader returns zeros for an empty file.
func ReadHeader(file io.ReaderAt) (header Header, err error) {
	return header, readWithZeroFill(file, header[:], 0)
}

// UpdateHeader rewrites the header after edit has changed its local fields. It does not sync.
func UpdateHeader(file base.File, edit func(*Header)) error {
	header, err := ReadHeader(repeatedReadFile{file})
	if err != nil {
		return err
	}
	edit(&header)
	return writeAt(file, header[:], 0)
}

// IsDatabase reports whether the header is that of an SQLite database.
func (h *Header) IsDatabase() bool {
	return string(h[:len(headerMagic)]) == headerMagic && isPageSize(h.GetPageBytes())
}

// GetPageBytes returns the page size.
func (h *Header) GetPageBytes() int {
	if size := int(binary.BigEndian.Uint16(h[pageSizeOffset:])); size != maxPageBytesAsEncoded {
		return size
	}
	return maxPageBytes
}

// HasTrailerSpace reports whether the pages have room for a checksum.
func (h *Header) HasTrailerSpace() bool { return h[reservedBytesOffset] >= TrailerBytes }

// IsInRollbackMode reports whether the header selects a rollback journal instead of a WAL.
func (h *Header) IsInRollbackMode() bool { return h[journalModeOffset+1] == rollbackMode }

func (h *Header) hasValidMode() bool { return h[journalModeOffset] == h[journalModeOffset+1] }

// IsSealed reports whether no SQLite library has written to the file since it was sealed.
func (h *Header) IsSealed() bool {
	return binary.BigEndian.Uint32(h[pageCountOffset:]) == 0 && h.getChangeCounter() != binary.BigEndian.Uint32(h[validCounterOffset:])
}

// setSealed selects WAL mode, and sets or clears the seal. A seal is a page count of 0 together with unequal
// counters, which the file format defines as "use the size of the file". SQLite corrects the count in its next write
// transaction, so even a commit that would leave page 1 alone becomes visible to HasForeignWrite. No other wrong count
// is safe, because after a rollback SQLite reads the count without comparing the counters.
func (h *Header) setSealed(isSealed bool) {
	h[journalModeOffset], h[journalModeOffset+1] = walMode, walMode
	pageCount, validCounter := h.getPageCount(), h.getChangeCounter()
	if isSealed {
		validCounter = ^validCounter
	}
	binary.BigEndian.PutUint32(h[validCounterOffset:], validCounter)
	h.setPageCount(pageCount, isSealed)
}

// HasLabel reports whether the label's bytes are in use, whether or not they are intact.
func (h *Header) HasLabel() bool {
	return [labelEndOffset - labelOffset]byte(h[labelOffset:]) != [labelEndOffset - labelOffset]byte{}
}

// GetLabel fails with CodeCorrupt unless the label and the journal mode, which no page checksum covers, are intact.
func (h *Header) GetLabel() (Label, error) {
	field := h[labelOffset:labelEndOffset]
	if !h.hasValidMode() || binary.LittleEndian.Uint32(field[labelContentBytes:]) != uint32(xxhash.Sum64(field[:labelContentBytes])) {
		return Label{}, newPageError(1)
	}
	index := binary.LittleEndian.Uint64(field)
	return Label{Position: Position{Index: index &^ cleanFlag, Checksum: binary.LittleEndian.Uint64(field[8:])}, IsClean: index&cleanFlag != 0}, nil
}

// SetLabel stores label.
func (h *Header) SetLabel(label Label) {
	field, index := h[labelOffset:labelEndOffset], label.Position.Index
	if label.IsClean {
		index |= cleanFlag
	}
	binary.LittleEndian.PutUint64(field, index)
	binary.LittleEndian.PutUint64(field[8:], label.Position.Checksum)
	binary.LittleEndian.PutUint32(field[labelContentBytes:], uint32(xxhash.Sum64(field[:labelContentBytes])))
}

func (h *Header) getChangeCounter() uint32 { return binary.BigEndian.Uint32(h[changeCounterOffset:]) }

// getPageCount returns 0 if another program has committed page 1 without correcting the count of a seal.
func (h *Header) getPageCount() uint32 {
	if h.IsSealed() {
		return binary.BigEndian.Uint32(h[sealedCountOffset:])
	}
	return binary.BigEndian.Uint32(h[pageCountOffset:])
}

func (h *Header) setPageCount(pageCount uint32, isSealed bool) {
	if isSealed {
		binary.BigEndian.PutUint32(h[sealedCountOffset:], pageCount)
		pageCount = 0
	}
	binary.BigEndian.PutUint32(h[pageCountOffset:], pageCount)
}

// copyLocalFields takes the journal mode, both change counters, the seal, the label and the library's version from source.
func (h *Header) copyLocalFields(source *Header) {
	pageCount := h.getPageCount()
	copy(h[journalModeOffset:reservedBytesOffset], source[journalModeOffset:])
	copy(h[changeCounterOffset:pageCountOffset], source[changeCounterOffset:])
	copy(h[labelOffset:], source[labelOffset:])
	h.setPageCount(pageCount, source.IsSealed())
}

// HasForeignWrite reports whether an SQLite library without this layer has written page 1 of a labelled file.
// That changes both counters in the header and not the one in the trailer, which no single fault does. A torn
// page 1 can look the same.
func HasForeignWrite(file io.ReaderAt, header *Header) (bool, error) {
	var trailer [TrailerBytes]byte
	err := readWithZeroFill(file, trailer[:], int64(header.GetPageBytes()-TrailerBytes))
	counter := header.getChangeCounter()
	return counter == binary.BigEndian.Uint32(header[validCounterOffset:]) && uint16(counter) != binary.LittleEndian.Uint16(trailer[:]), err
}

// buildEmptyDatabase returns the only page of a database without tables.
func buildEmptyDatabase() []byte {
	page := make([]byte, defaultPageBytes)
	copy(page, headerMagic)
	binary.BigEndian.PutUint16(page[pageSizeOffset:], defaultPageBytes)
	// The three bytes after the reserved size are the payload fractions, which are constants.
	copy(page[journalModeOffset:], []byte{walMode, walMode, TrailerBytes, 64, 32, 32})
	binary.BigEndian.PutUint32(page[pageCountOffset:], 1)
	page[HeaderBytes] = tableLeafPageType
	binary.BigEndian.PutUint16(page[cellContentStartOffset:], defaultPageBytes-TrailerBytes)
	stampPage(1, page)
	return page
}

// GetEmptyChecksum returns the checksum of the database that WriteEmptyDatabase creates.
func GetEmptyChecksum() uint64 { return getStoredChecksum(1, buildEmptyDatabase()) }

// WriteEmptyDatabase initializes a new file and syncs it. The header follows the rest, so a power loss leaves
// either the whole page or a header of zeros.
func WriteEmptyDatabase(file base.File) error {
	page := buildEmptyDatabase()
	(*Header)(page).SetLabel(Label{})
	if err := writeAt(file, page[HeaderBytes:], HeaderBytes); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := writeAt(file, page[:HeaderBytes], 0); err != nil {
		return err
	}
	return file.Sync()
}

// IsUninitialized reports whether a file with header and size is new, or WriteEmptyDatabase was interrupted on it.
func IsUninitialized(header *Header, size int64) bool {
	return *header == Header{} && size <= defaultPageBytes
}
