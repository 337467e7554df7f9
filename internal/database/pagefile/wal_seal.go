package pagefile

import (
	"encoding/binary"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SealThroughWAL seals a database whose WAL has frameCount committed frames, by appending a commit of page 1. The caller
// must hold the write lock, and must then make SQLite rebuild the WAL index.
func SealThroughWAL(database, wal base.File, frameCount int) error {
	if frameCount == 0 {
		return errors.Join(UpdateHeader(database, func(header *Header) { header.setSealed(true) }), database.Sync())
	}
	database, wal = repeatedReadFile{database}, repeatedReadFile{wal}
	header, err := ReadHeader(database)
	if err != nil {
		return err
	}
	var first walHeader
	var last frameHeader
	pageBytes := header.GetPageBytes()
	frame := make([]byte, frameHeaderBytes+pageBytes)
	if err := errors.Join(readWithZeroFill(wal, first[:], 0), readWithZeroFill(wal, last[:], getFrameOffset(frameCount-1, pageBytes)),
		readFirstPage(database, wal, frameCount, frame)); err != nil {
		return err
	}
	(*Header)(frame[frameHeaderBytes:]).setSealed(true)
	copy(frame, last[:])
	binary.BigEndian.PutUint32(frame, 1)
	sum := last.getSum().extend(first.getByteOrder(), frame[:8]).extend(first.getByteOrder(), frame[frameHeaderBytes:])
	copy(frame[frameHeaderBytes-walSumBytes:], sum[:])
	return errors.Join(writeAt(wal, frame, getFrameOffset(frameCount, pageBytes)), wal.Sync())
}

// RemoveSeal clears the seal of database, if it has one, and syncs that. No page changes for a reader. No checkpoint may be running.
func RemoveSeal(database base.File) error {
	if header, err := ReadHeader(database); err != nil || !header.IsSealed() {
		return err
	}
	if err := UpdateHeader(database, func(header *Header) { header.setSealed(false) }); err != nil {
		return err
	}
	return describeSyncError(database.Sync())
}

// readFirstPage reads the latest version of page 1 into the page of frame.
func readFirstPage(database, wal base.File, frameCount int, frame []byte) error {
	page := frame[frameHeaderBytes:]
	for index := frameCount - 1; index >= 0; index-- {
		offset := getFrameOffset(index, len(page))
		if err := readWithZeroFill(wal, frame[:frameHeaderBytes], offset); err != nil {
			return err
		}
		if (*frameHeader)(frame).getPageNumber() == 1 {
			return readFrame(wal, frame, offset, true)
		}
	}
	_, err := checkedDatabase{File: database}.ReadAt(page, 0)
	return err
}
