package pagefile

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// chunkBytes is the size of the reads and writes that cover many pages. It is a multiple of every page size.
const chunkBytes = 256 << 10

// visitPages calls visit for the pages from first to last, except the lock-byte page. If visit reports a change
// of page, the page is written back. Pages beyond the end of the file are zeros.
func visitPages(file base.File, pageBytes int, first, last uint32, visit func(number uint32, page []byte) (isChanged bool, err error)) error {
	end := int64(last) * int64(pageBytes)
	buffer := make([]byte, min(chunkBytes, max(0, end-getPageOffset(first, pageBytes))))
	for offset := getPageOffset(first, pageBytes); offset < end; offset += chunkBytes {
		chunk := buffer[:min(chunkBytes, end-offset)]
		if err := readWithZeroFill(file, chunk, offset); err != nil {
			return err
		}
		changedStart, changedEnd := len(chunk), 0
		for start := 0; start < len(chunk); start += pageBytes {
			if offset+int64(start) == lockByteOffset {
				continue
			}
			isChanged, err := visit(uint32((offset+int64(start))/int64(pageBytes))+1, chunk[start:start+pageBytes])
			if err != nil {
				return err
			}
			if isChanged {
				changedStart, changedEnd = min(changedStart, start), start+pageBytes
			}
		}
		if changedEnd > 0 {
			if err := writeAt(file, chunk[changedStart:changedEnd], offset+int64(changedStart)); err != nil {
				return err
			}
		}
	}
	return nil
}

// readGeometry returns the size and the number of the pages of a database without WAL frames.
func readGeometry(file base.File) (pageBytes int, pageCount uint32, err error) {
	header, err := ReadHeader(file)
	if err != nil {
		return 0, 0, err
	}
	if !header.IsDatabase() {
		return 0, 0, newPageError(1)
	}
	size, err := file.Size()
	pageBytes = header.GetPageBytes()
	pageCount = cmp.Or(header.getPageCount(), uint32(size/int64(pageBytes)), 1)
	if expected := int64(pageCount) * int64(pageBytes); err == nil && (size < expected || size > expected && header.IsSealed()) {
		err = base.Errorf(base.CodeCorrupt, "the database file has %d bytes, but its header expects %d", size, expected)
	}
	return pageBytes, pageCount, err
}

// CheckGeometry fails with CodeCorrupt unless file has the header of a database, and the size that this states.
func CheckGeometry(file base.File) error {
	_, _, err := readGeometry(file)
	return err
}

// VerifyFirstPage checks the page that changes with the schema and the size, and the size itself, of a database
// without WAL frames.
func VerifyFirstPage(file base.File) error {
	pageBytes, _, err := readGeometry(file)
	if err == nil {
		_, err = checkedDatabase{File: file}.ReadAt(make([]byte, pageBytes), 0)
	}
	return err
}

// ScanResult describes the pages of a database file.
type ScanResult struct {
	// Checksum is computed from the content, whatever the trailers hold.
	Checksum uint64
	// InvalidBytes is the size of the pages that differ from their checksums, of which firstInvalid is the first.
	InvalidBytes int64
	firstInvalid uint32
}

// Err returns CodeCorrupt if a page differs from its checksum.
func (r ScanResult) Err() error {
	if r.InvalidBytes == 0 {
		return nil
	}
	return newPageError(r.firstInvalid)
}

// Scan reads a whole database that has no WAL frames.
func Scan(file base.File) (result ScanResult, err error) {
	pageBytes, pageCount, err := readGeometry(file)
	if err != nil {
		return result, err
	}
	err = visitPages(file, pageBytes, 1, pageCount, func(number uint32, page []byte) (bool, error) {
		checksum := computeChecksum(number, page)
		result.Checksum ^= checksum
		if checksum != getStoredChecksum(number, page) {
			if result.InvalidBytes == 0 {
				result.firstInvalid = number
			}
			result.InvalidBytes += int64(pageBytes)
		}
		return false, nil
	})
	return result, err
}

// StampPages gives each page of a database without WAL frames the checksum of its present content, labels the file
// as unreplicated and syncs it. It changes only trailers and the label, and page 1 last, so the next Open repeats it
// after a crash.
func StampPages(file base.File) error {
	header, err := ReadHeader(file)
	if err != nil {
		return err
	}
	pageBytes, pageCount, err := readGeometry(file)
	if err != nil {
		return err
	}
	stampOtherPages := func() error {
		return visitPages(repeatedReadFile{file}, pageBytes, 2, pageCount, func(number uint32, page []byte) (bool, error) {
			stored := getStoredChecksum(number, page)
			stampPage(number, page)
			// After a failed sync, the checksums of an earlier attempt may be in the cache only.
			return !header.HasLabel() || stored != getStoredChecksum(number, page), nil
		})
	}
	for _, step := range []func() error{
		// In rollback mode, SQLite truncates the file after its commit. A seal would make the surplus part of the database.
		func() error { return file.Truncate(int64(pageCount) * int64(pageBytes)) },
		func() error { return clearFiller(file, pageBytes) },
		stampOtherPages, file.Sync,
		func() error { return StampFirstPage(file) }, file.Sync,
		func() error { return UpdateHeader(file, func(header *Header) { header.SetLabel(Label{}) }) }, file.Sync,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// clearFiller durably detaches a saved ChecksumTable from file, since CheckUnchangedPages would take a newly stamped page for a stale one.
func clearFiller(file base.File, pageBytes int) error {
	if filler, err := readFiller(file, pageBytes); err != nil || filler == 0 {
		return err
	}
	if err := writeFiller(file, pageBytes, 0); err != nil {
		return err
	}
	return file.Sync()
}

// RewriteFirstPage is RewriteFile for page 1 of a database, if that exists.
func RewriteFirstPage(file base.File) error {
	header, err := ReadHeader(file)
	if err != nil || !header.IsDatabase() {
		return err
	}
	if err := visitPages(repeatedReadFile{file}, header.GetPageBytes(), 1, 1, func(uint32, []byte) (bool, error) { return true, nil }); err != nil {
		return err
	}
	return file.Sync()
}

// StampFirstPage accepts the content of page 1, after which HasForeignWrite is false. It does not sync.
func StampFirstPage(file base.File) error {
	pageBytes, _, err := readGeometry(file)
	if err != nil {
		return err
	}
	return visitPages(repeatedReadFile{file}, pageBytes, 1, 1, func(_ uint32, page []byte) (bool, error) {
		stampPage(1, page)
		return true, nil
	})
}
