package pagefile

import (
	"encoding/binary"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxForeignCommits bounds the commits of page 1 by which a file can follow a CloseRecord.
const maxForeignCommits = 256

// CloseRecord is the header and the filler of page 1 of a closed replica. VACUUM clears both the label and the filler, but only
// increments the change counter. Since that has a value derived from the position, it tells the same file after VACUUM from any other
// database, such as an earlier result of VACUUM INTO.
type CloseRecord [HeaderBytes + fillerBytes]byte

// DeriveChangeCounter gives the file a change counter that is specific to position. It does not sync.
func (f *ReplicaFile) DeriveChangeCounter(position Position) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	counter := uint32(position.Checksum>>32) | 1<<31 // SQLite's own counters start at 0.
	return errors.Join(UpdateHeader(f.File, func(header *Header) {
		binary.BigEndian.PutUint32(header[changeCounterOffset:], counter)
		binary.BigEndian.PutUint32(header[validCounterOffset:], counter)
	}), writeTrailerCounter(f.File, f.pageBytes, counter))
}

func writeTrailerCounter(file base.File, pageBytes int, counter uint32) error {
	return writeAt(file, binary.LittleEndian.AppendUint16(nil, uint16(counter)), int64(pageBytes-TrailerBytes))
}

// ReadCloseRecord follows the WriteLabel of a clean label.
func (f *ReplicaFile) ReadCloseRecord() (record CloseRecord, _ error) {
	return record, errors.Join(readWithZeroFill(f.File, record[:HeaderBytes], 0),
		readWithZeroFill(f.File, record[HeaderBytes:], int64(f.pageBytes-fillerBytes)))
}

// IsVacuumedTo reports whether header is that of the closed replica after VACUUM.
func (r *CloseRecord) IsVacuumedTo(header *Header) bool {
	closed := (*Header)(r[:HeaderBytes])
	label, err := closed.GetLabel()
	return err == nil && label.IsClean && header.IsDatabase() && !header.HasLabel() && !header.IsSealed() && header.HasTrailerSpace() &&
		header.GetPageBytes() == closed.GetPageBytes() && header.getChangeCounter()-closed.getChangeCounter()-1 < maxForeignCommits
}

// RestoreLabel makes a vacuumed file the closed replica again, in which another program has written every page. It changes no
// content, and the label last.
func (r *CloseRecord) RestoreLabel(file base.File) error {
	label, labelErr := (*Header)(r[:HeaderBytes]).GetLabel()
	header, headerErr := ReadHeader(file)
	pageBytes, pageCount, err := readGeometry(file)
	if err := errors.Join(labelErr, headerErr, err); err != nil {
		return err
	}
	clearTrailers := func() error {
		return visitPages(repeatedReadFile{file}, pageBytes, 1, pageCount, func(_ uint32, page []byte) (bool, error) {
			clear(page[pageBytes-TrailerBytes:])
			return true, nil
		})
	}
	for _, step := range []func() error{
		clearTrailers, func() error { return writeTrailerCounter(file, pageBytes, ^header.getChangeCounter()) },
		func() error { return writeAt(file, r[HeaderBytes:], int64(pageBytes-fillerBytes)) }, file.Sync,
		func() error { return UpdateHeader(file, func(header *Header) { header.SetLabel(label) }) }, file.Sync,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
