package pagefile

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A ChecksumTable is saved as follows, with little-endian numbers:
//
//	tableID (16 bytes), element count (8), digest (8), elements (4 each)
//
// Only an unreplicated database syncs the file. One that is torn or outdated does not match its digest or the database's tableID,
// and is ignored.
const (
	tableCountOffset, tableDigestOffset, tableHeaderBytes = 16, 24, 32
	tableElementBytes                                     = 4
	// tableBlockLength is the number of elements that are written together.
	tableBlockLength = 1024
)

// tableID names the state of a database file that a saved table describes. That of a replica is zero, since the checksum of
// its position validates the table.
type tableID [16]byte

// getTableID names the database file at the start of this generation of the WAL.
func (h *walHeader) getTableID() tableID { return tableID(h[walSaltOffset:]) }

// getTableID names a sealed file whose page 1 ends with filler. The next write transaction of any program changes the counter.
func (h *Header) getTableID(filler uint64) tableID { return buildSealID(filler, h.getChangeCounter()) }

func buildSealID(filler uint64, changeCounter uint32) (id tableID) {
	binary.LittleEndian.PutUint64(id[:], filler)
	binary.LittleEndian.PutUint32(id[8:], changeCounter)
	copy(id[12:], "seal")
	return id
}

// saveToFile writes the blocks that have changed since the previous call. Calls must not overlap.
func (t *ChecksumTable) saveToFile(file io.WriterAt, id tableID) error {
	header, blocks := t.takeUnsavedBlocks(id)
	for index, block := range blocks {
		if block == nil {
			continue
		}
		if err := writeAt(file, block, tableHeaderBytes+int64(index)*tableBlockLength*tableElementBytes); err != nil {
			t.mutex.Lock()
			t.isBlockSaved = nil
			t.mutex.Unlock()
			return err
		}
	}
	return writeAt(file, header, 0)
}

// takeUnsavedBlocks encodes the table and marks it as saved. An element of blocks is nil if it was already saved.
func (t *ChecksumTable) takeUnsavedBlocks(id tableID) (header []byte, blocks [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	blocks = make([][]byte, (len(t.checksums)+tableBlockLength-1)/tableBlockLength)
	t.isBlockSaved = append(t.isBlockSaved, make([]bool, len(blocks)-len(t.isBlockSaved))...)
	for index := range blocks {
		if t.isBlockSaved[index] {
			continue
		}
		blocks[index], t.isBlockSaved[index] = make([]byte, tableBlockLength*tableElementBytes), true
		for offset, checksum := range t.checksums[index*tableBlockLength : min((index+1)*tableBlockLength, len(t.checksums))] {
			binary.LittleEndian.PutUint32(blocks[index][offset*tableElementBytes:], uint32(checksum))
		}
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(id[:], uint64(len(t.checksums))), t.digest), blocks
}

// loadTable returns an empty table unless content is an intact one with id.
func loadTable(content []byte, id tableID) *ChecksumTable {
	table := new(ChecksumTable)
	if len(content) < tableHeaderBytes || tableID(content) != id {
		return table
	}
	elements := content[tableHeaderBytes:]
	for index := range int(min(binary.LittleEndian.Uint64(content[tableCountOffset:]), uint64(len(elements)/tableElementBytes))) {
		table.setChecksum(index, shortChecksum(binary.LittleEndian.Uint32(elements[index*tableElementBytes:])))
	}
	if table.digest != binary.LittleEndian.Uint64(content[tableDigestOffset:]) {
		table.clearChecksums()
	}
	return table
}

// LoadPageChecksums returns what content, the saved table of an unreplicated database, says about the pages that have no
// frame in wal. The database may be in use.
func LoadPageChecksums(content []byte, database, wal io.ReaderAt) (*ChecksumTable, error) {
	header, err := ReadHeader(database)
	if err != nil || len(content) == 0 || !header.IsDatabase() {
		return new(ChecksumTable), err
	}
	var first, last walHeader
	if err := readWithZeroFill(wal, first[:], 0); err != nil {
		return nil, err
	}
	table := new(ChecksumTable)
	if first != (walHeader{}) {
		table = loadTable(content, first.getTableID())
	}
	if table.digest == 0 && header.IsSealed() { // A complete checkpoint would have removed the seal, so wal has every later commit.
		filler, err := readFiller(database, header.GetPageBytes())
		if err != nil {
			return nil, err
		}
		table = loadTable(content, header.getTableID(filler))
	}
	if first == (walHeader{}) {
		return table, nil
	}
	if err := table.forgetPagesInWAL(wal, &first, header.GetPageBytes()); err != nil {
		return nil, err
	}
	if err := readWithZeroFill(wal, last[:], 0); err != nil || last != first { // The WAL has restarted meanwhile.
		return new(ChecksumTable), err
	}
	return table, nil
}

// CheckUnchangedPages compares database, to which another program has written, with content, if that is the table of its last seal.
// The trailer of page 1 shows that: other programs preserve it, and its copy of the change counter changes with the kernel's next checkpoint.
// They preserve or discard the other trailers too, so a page that matches its own checksum is one that they have not changed.
func CheckUnchangedPages(content []byte, database base.File, header *Header) error {
	var trailer [TrailerBytes]byte
	if err := readWithZeroFill(database, trailer[:], int64(header.GetPageBytes()-TrailerBytes)); err != nil || len(content) < tableHeaderBytes {
		return err
	}
	sealedCounter := binary.LittleEndian.Uint32(content[8:])
	if uint16(sealedCounter) != binary.LittleEndian.Uint16(trailer[:]) {
		return nil
	}
	table := loadTable(content, buildSealID(binary.LittleEndian.Uint64(trailer[TrailerBytes-fillerBytes:]), sealedCounter))
	return table.checkValidPages(database, header.GetPageBytes(), len(table.checksums))
}

// CheckUnchangedPages is the function of that name for a replica that was closed at checksum. content is from SaveChecksums.
func (f *ReplicaFile) CheckUnchangedPages(content []byte, checksum uint64) error {
	table := loadTable(content, tableID{})
	var combined shortChecksum
	for index, element := range table.checksums { // The table keeps the elements of truncated pages.
		if combined ^= element; combined == shortenChecksum(checksum) {
			return table.checkValidPages(f.File, f.pageBytes, index+1)
		}
	}
	return nil
}

// checkValidPages compares those of the pages 2 to pageCount that match their own checksums with the table.
func (t *ChecksumTable) checkValidPages(database base.File, pageBytes, pageCount int) error {
	return visitPages(database, pageBytes, 2, uint32(pageCount), func(number uint32, page []byte) (bool, error) {
		if !isPageValid(number, page) {
			return false, nil
		}
		return false, t.checkPage("page", int(number-1), page)
	})
}

// forgetPagesInWAL removes the pages that a checkpoint may have written since the WAL got header.
func (t *ChecksumTable) forgetPagesInWAL(wal io.ReaderAt, header *walHeader, pageBytes int) error {
	var frame frameHeader
	for index := 0; ; index++ {
		if _, err := wal.ReadAt(frame[:], getFrameOffset(index, pageBytes)); err != nil {
			return ignoreEOF(err)
		}
		pageIndex := int(frame.getPageNumber()) - 1
		if pageIndex >= 0 && t.getChecksum(pageIndex) != 0 && bytes.HasPrefix(header[walSaltOffset:], frame.getSalt()) {
			t.setChecksum(pageIndex, 0)
		}
	}
}

// savePageChecksums saves and syncs the table of an unreplicated database, whose file has the state id.
func (l *WriteLayer) savePageChecksums(id tableID) {
	if l.WriteChecksumFile != nil {
		l.WriteChecksumFile(func(file base.File) error {
			if err := l.Expected.Pages.saveToFile(file, id); err != nil {
				return err
			}
			return l.syncFile(file)
		})
	}
}

// SaveChecksums writes the checksums of a verified replica to file, for AdoptChecksums.
func (f *ReplicaFile) SaveChecksums(file base.File) error {
	return f.pageChecksums.saveToFile(file, tableID{})
}

// AdoptChecksums completes the known checksums of a consistent file with content, from SaveChecksums. If together they give the
// checksum of the position, it makes IsVerified true: every read then detects an earlier version of a page.
func (f *ReplicaFile) AdoptChecksums(content []byte) error {
	table := loadTable(content, tableID{})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, pageCount, err := readGeometry(f.File)
	if err != nil || f.expectedChecksum == 0 {
		return err
	}
	var combined shortChecksum
	for index := range int(pageCount) {
		if known := f.pageChecksums.getChecksum(index); known != 0 {
			table.setChecksum(index, known)
		}
		combined ^= table.getChecksum(index)
	}
	if combined != shortenChecksum(f.expectedChecksum) {
		return nil
	}
	for index := range int(pageCount) {
		f.pageChecksums.setChecksum(index, table.getChecksum(index))
	}
	f.isVerified = true
	return nil
}
