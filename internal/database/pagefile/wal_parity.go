package pagefile

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/parity"
)

// walEnd identifies the end of the commits that SQLite's recovery keeps. It is zero without a usable header.
type walEnd struct {
	header                walHeader
	pageBytes, frameCount int
}

func findWALEnd(wal io.ReaderAt) (end walEnd, _ error) {
	reader := bufio.NewReaderSize(io.NewSectionReader(wal, 0, math.MaxInt64), windowBytes)
	_, err := io.ReadFull(reader, end.header[:])
	if end.pageBytes = int(binary.BigEndian.Uint32(end.header[walPageSizeOffset:])); err != nil || !isPageSize(end.pageBytes) {
		return walEnd{}, ignoreEOF(err)
	}
	end.frameCount, err = countCommittedFrames(reader, &end.header, end.pageBytes)
	return end, err
}

// HasCommits reports whether SQLite's recovery would keep a commit of wal.
func HasCommits(wal io.ReaderAt) (bool, error) {
	end, err := findWALEnd(wal)
	return end.frameCount > 0, err
}

func (e *walEnd) findRepair(wal io.ReaderAt) (*parity.Repair, error) {
	if e.pageBytes == 0 {
		return nil, nil
	}
	return parity.FindRepair(wal, getFrameOffset(e.frameCount, e.pageBytes), binary.BigEndian.Uint64(e.header[walSaltOffset:]))
}

// RepairWAL restores a damaged block of the last commit from a parity record of b445def9, without a sync.
func RepairWAL(wal base.File) (isRepaired bool, _ error) {
	end, err := findWALEnd(wal)
	if err != nil {
		return false, err
	}
	repair, err := end.findRepair(wal)
	if repair == nil || err != nil {
		return false, err
	}
	return true, writeAt(wal, repair.Data, repair.Offset)
}

// CheckIndexedWAL fails with CodeCorrupt if damage has kept commits out of a WAL index that has indexedCount frames. The WAL
// may be in use. A running writer has indexed all its commits.
func CheckIndexedWAL(wal io.ReaderAt, indexedCount int) error {
	end, err := findWALEnd(wal)
	if err != nil || end.frameCount < indexedCount {
		return err
	}
	repair, err := end.findRepair(wal)
	if repair != nil {
		err = newWALError(end.frameCount + 1)
	} else if err == nil {
		err = CheckWAL(wal)
	}
	if err == nil {
		return nil
	}
	if laterEnd, endErr := findWALEnd(wal); endErr != nil || laterEnd != end { // A writer has changed what was being read.
		return endErr
	}
	return err
}

// countCommittedFrames returns the number of frames that SQLite's recovery keeps.
func countCommittedFrames(frames io.Reader, header *walHeader, pageBytes int) (frameCount int, _ error) {
	frame := make([]byte, frameHeaderBytes+pageBytes)
	current, previousSum := (*frameHeader)(frame), header.getSum()
	for index := 0; ; index++ {
		if _, err := io.ReadFull(frames, frame); err != nil || !header.isFrameValid(frame, previousSum) {
			return frameCount, ignoreEOF(err)
		}
		if previousSum = current.getSum(); current.getCommittedPageCount() != 0 {
			frameCount = index + 1
		}
	}
}
