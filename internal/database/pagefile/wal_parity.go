package pagefile

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/parity"
)

// getParityOffset leaves room for the sync marker after the commit.
func (w *walWriter) getParityOffset() int64 {
	return parity.GetRecordOffset(w.getCommitEnd() + frameHeaderBytes)
}

// writeParity follows the flush of a commit and precedes its sync. It also covers the bytes of the previous commit in its first block.
func (w *walWriter) writeParity() (err error) {
	start, end := parity.GetBlockStart(w.firstOffset), w.getCommitEnd()
	content, key := io.NewSectionReader(w.File, start, end-start), binary.BigEndian.Uint64(w.commit.getSalt())
	if w.parityRecord, err = parity.AppendRecord(w.parityRecord[:0], content, start, end, key); err != nil {
		return err
	}
	return writeAt(w.File, w.parityRecord, w.getParityOffset())
}

// RepairWAL restores a damaged block of the last commit, without a sync.
func RepairWAL(wal base.File) (isRepaired bool, _ error) {
	var header walHeader
	reader := bufio.NewReaderSize(io.NewSectionReader(wal, 0, math.MaxInt64), windowBytes)
	_, err := io.ReadFull(reader, header[:])
	pageBytes := int(binary.BigEndian.Uint32(header[walPageSizeOffset:]))
	if err != nil || !isPageSize(pageBytes) {
		return false, ignoreEOF(err)
	}
	frameCount, err := countCommittedFrames(reader, &header, pageBytes)
	if err != nil {
		return false, err
	}
	repair, err := parity.FindRepair(wal, getFrameOffset(frameCount, pageBytes), binary.BigEndian.Uint64(header[walSaltOffset:]))
	if repair == nil || err != nil {
		return false, err
	}
	return true, writeAt(wal, repair.Data, repair.Offset)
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
