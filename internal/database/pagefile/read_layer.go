package pagefile

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ReadLayer verifies each page that one connection reads, from the database file or from the WAL.
type ReadLayer struct {
	// IsDisabled lets a connection read a database whose checksums are absent or outdated.
	IsDisabled bool
	// FinishRead, if set, receives the result of each read of a page, and replaces it.
	FinishRead func(error) error
	Expected   ExpectedChecksums
	// hasWAL is false while SQLite reads page 1 without a lock that excludes checkpoints. It discards that page.
	hasWAL   bool
	versions versionCheck
}

// SetWALIndex makes the layer check the index through which its connection reads.
func (l *ReadLayer) SetWALIndex(walIndex WALIndex) {
	l.versions.table, l.versions.walIndex = l.Expected.Versions, walIndex
}

// SetForeignWALIndex is SetWALIndex without Expected. It takes the versions from the WAL's frames, while canReadFrames reports that those of
// the snapshot have checksums and cannot be overwritten.
func (l *ReadLayer) SetForeignWALIndex(walIndex WALIndex, canReadFrames func() bool) {
	l.versions.table, l.versions.walIndex, l.versions.canReadFrames = &FrameTable{checksums: &ChecksumTable{}}, walIndex, canReadFrames
}

// WrapDatabase returns the file that SQLite uses as the database.
func (l *ReadLayer) WrapDatabase(file base.File) base.File {
	return checkedDatabase{file, l, l.Expected.Pages}
}

// WrapWAL returns the file that SQLite uses as the WAL.
func (l *ReadLayer) WrapWAL(file base.File) (base.File, error) {
	l.hasWAL, l.versions.wal = true, file
	return &checkedWAL{File: file, layer: l, expected: l.Expected.Frames, versions: &l.versions, checkVersion: l.versions.checkPage}, nil
}

func (l *ReadLayer) isDisabled() bool { return l != nil && l.IsDisabled }

func (l *ReadLayer) finishRead(err error) error {
	if l == nil || l.FinishRead == nil {
		return err
	}
	return l.FinishRead(err)
}

type checkedDatabase struct {
	base.File
	layer    *ReadLayer // It is nil on the writer.
	expected *ChecksumTable
}

func (d checkedDatabase) ReadAt(page []byte, offset int64) (int, error) {
	if !isPageSize(len(page)) || d.layer.isDisabled() { // SQLite also reads fields of the header.
		return d.File.ReadAt(page, offset)
	}
	err := readWithZeroFill(d.File, page, offset)
	switch number := uint32(offset/int64(len(page))) + 1; {
	case err != nil:
	case !isPageValid(number, page) || number == 1 && !(*Header)(page).hasValidMode():
		err = newPageError(number)
	case d.layer == nil || d.layer.hasWAL || number != 1:
		if err = d.expected.checkPage("page", int(number-1), page); err == nil && d.layer != nil {
			err = d.layer.versions.checkPage(number, page)
		}
	}
	return len(page), d.layer.finishRead(err)
}

type checkedWAL struct {
	base.File
	layer    *ReadLayer // It is nil on the writer.
	expected *ChecksumTable
	versions *versionCheck
	// checkVersion compares a page with its version in the connection's snapshot.
	checkVersion func(pageNumber uint32, page []byte) error
	frame        []byte
}

func (w *checkedWAL) ReadAt(page []byte, offset int64) (int, error) {
	if !isPageSize(len(page)) || w.layer.isDisabled() { // SQLite checks the headers and the whole frames that it reads.
		return w.File.ReadAt(page, offset)
	}
	w.frame = slices.Grow(w.frame[:0], frameHeaderBytes+len(page))[:frameHeaderBytes+len(page)]
	err := readFrame(w.File, w.frame, offset-frameHeaderBytes, w.layer == nil)
	if err == nil {
		index, number, content := getFrameIndex(offset, len(page)), (*frameHeader)(w.frame).getPageNumber(), w.frame[frameHeaderBytes:]
		err = cmp.Or(w.expected.checkPage("WAL frame", index, content), w.versions.checkIndexEntry(index, number), w.checkVersion(number, content))
	}
	return copy(page, w.frame[frameHeaderBytes:]), w.layer.finishRead(err)
}

// readFrame returns a frame whose page has a valid checksum. Another program's frame gets one if the WAL's own
// checksum shows it to be intact, so the next checkpoint adopts that program's commit.
func readFrame(wal io.ReaderAt, frame []byte, offset int64, isWriter bool) error {
	if err := readWithZeroFill(wal, frame, offset); err != nil {
		return err
	}
	number, page := (*frameHeader)(frame).getPageNumber(), frame[frameHeaderBytes:]
	// The writer copies page 1 to the file with its local fields, which only the WAL's checksum covers.
	if (number != 1 || !isWriter) && isPageValid(number, page) {
		return nil
	}
	if isValid, err := checkFrameSum(wal, frame, offset); err != nil || !isValid {
		return cmp.Or(err, newWALError(getFrameIndex(offset, len(page))+1))
	}
	stampPage(number, page)
	return nil
}

// checkFrameSum applies SQLite's test to the frame at offset.
func checkFrameSum(wal io.ReaderAt, frame []byte, offset int64) (isValid bool, err error) {
	var header walHeader
	var previous walSum
	previousOffset := offset - walSumBytes
	if offset > walHeaderBytes {
		previousOffset -= int64(len(frame) - frameHeaderBytes)
	}
	err = errors.Join(readWithZeroFill(wal, header[:], 0), readWithZeroFill(wal, previous[:], previousOffset))
	return header.isFrameValid(frame, previous), err
}
