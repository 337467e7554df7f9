package pagefile

import (
	"encoding/binary"
	"io"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// BuildForeignChanges returns the changes that another program has made to a file whose checksum was before. They
// consist of every page that differs from its checksum. They also undo skipped, which may be nil: a commit that has
// led to before, and that the file lacks.
func BuildForeignChanges(file base.File, before uint64, skipped *Batch) ([]byte, error) {
	pageBytes, pageCount, err := readGeometry(file)
	if err != nil {
		return nil, err
	}
	skippedPages := map[uint32]bool{}
	if skipped != nil {
		for _, edit := range skipped.edits {
			skippedPages[edit.number] = true
		}
		for number := skipped.pageCount + 1; number <= pageCount; number++ {
			skippedPages[number] = true
		}
	}
	var encoder changesEncoder
	var after uint64
	encoder.begin(pageBytes, before, pageCount)
	err = visitPages(repeatedReadFile{file}, pageBytes, 1, pageCount, func(number uint32, page []byte) (bool, error) {
		checksum := computeChecksum(number, page)
		after ^= checksum
		if number == 1 || skippedPages[number] || checksum != getStoredChecksum(number, page) {
			encoder.appendPage(number, nil, page, checksum)
		}
		return false, nil
	})
	return encoder.finish(after), err
}

// The filler of page 1 has no use in the database file, and other programs preserve it. A closed replica keeps there the
// checksum after a commit that it has proposed, and has neither stored nor confirmed to anyone. A sealed
// unreplicated database keeps there the digest of its saved ChecksumTable.
const fillerBytes = 8

// StoreAbandonedChecksum stores the result of Capture.GetAbandonedChecksum, without a sync.
func (f *ReplicaFile) StoreAbandonedChecksum(checksum uint64) error {
	return writeFiller(f.File, f.pageBytes, checksum)
}

func writeFiller(file io.WriterAt, pageBytes int, value uint64) error {
	return writeAt(file, binary.LittleEndian.AppendUint64(nil, value), int64(pageBytes-fillerBytes))
}

// LoadAbandonedChecksum returns the value of StoreAbandonedChecksum, or an arbitrary one.
func (f *ReplicaFile) LoadAbandonedChecksum() (uint64, error) {
	return readFiller(f.File, f.pageBytes)
}

func readFiller(file io.ReaderAt, pageBytes int) (uint64, error) {
	var filler [fillerBytes]byte
	err := readWithZeroFill(file, filler[:], int64(pageBytes-fillerBytes))
	return binary.LittleEndian.Uint64(filler[:]), err
}

// HasForeignChanges reports whether file is a replica to which another program has written since it was closed.
func HasForeignChanges(file base.File) (bool, error) {
	header, err := ReadHeader(file)
	if label, labelErr := header.GetLabel(); err != nil || labelErr != nil || !label.IsClean {
		return false, err
	}
	return HasForeignWrite(file, &header)
}
