package pagefile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ErrMissingCommits is the error of AdoptCheckpointedPages for a database that lacks commits of the WAL.
var ErrMissingCommits = errors.New("the database lacks commits of its deleted WAL")

// AdoptCheckpointedPages gives a checksum to each page that another program has both committed to wal and copied into
// database. Only a page that equals its latest committed frame gets one, so a damaged page stays invalid. It then fails with
// ErrMissingCommits if another page with a frame is valid and differs from that, or is missing.
//
// A kill can keep the last commit out of the WAL index, and so out of another program's checkpoint. That commit is unconfirmed, so it
// may be missing, unless it is synced and no earlier commit shows a checkpoint.
func AdoptCheckpointedPages(database base.File, wal io.ReaderAt) error {
	return compareWithWAL(database, wal, true)
}

// CheckCheckpointedPages is AdoptCheckpointedPages without writes.
func CheckCheckpointedPages(database base.File, wal io.ReaderAt) error {
	return compareWithWAL(database, wal, false)
}

func compareWithWAL(database base.File, wal io.ReaderAt, shouldAdopt bool) error {
	header, err := ReadHeader(database)
	if err != nil {
		return err
	}
	pageBytes := header.GetPageBytes()
	frames, last := findLatestFrames(wal, pageBytes, math.MaxInt)
	err = compareWithFrames(database, wal, pageBytes, frames, shouldAdopt)
	if !errors.Is(err, ErrMissingCommits) || last.firstIndex == 0 && last.hasSyncMarker {
		return err
	}
	frames, _ = findLatestFrames(wal, pageBytes, last.firstIndex)
	return compareWithFrames(database, wal, pageBytes, frames, shouldAdopt)
}

// compareWithFrames is compareWithWAL for a result of findLatestFrames.
func compareWithFrames(database base.File, wal io.ReaderAt, pageBytes int, frames map[uint32]int, shouldAdopt bool) error {
	framePage, isChanged := make([]byte, pageBytes), false
	delete(frames, 1) // Its checksum would hide a write from HasForeignWrite.
	size, err := database.Size()
	if err != nil {
		return err
	}
	var missingErr error
	for _, number := range slices.Sorted(maps.Keys(frames)) {
		if err := readWithZeroFill(wal, framePage, getFrameOffset(frames[number], pageBytes)+frameHeaderBytes); err != nil {
			return err
		}
		if int64(number)*int64(pageBytes) > size {
			missingErr = ErrMissingCommits
		} else if err := visitPages(repeatedReadFile{database}, pageBytes, number, number, func(_ uint32, page []byte) (bool, error) {
			isEqual := bytes.Equal(getContent(page), getContent(framePage))
			if !isEqual && isPageValid(number, page) {
				missingErr = ErrMissingCommits
			}
			if !shouldAdopt || !isEqual || isPageValid(number, framePage) {
				return false, nil
			}
			stampPage(number, page) // It is written even if it was valid, since an earlier attempt's sync may have failed.
			isChanged = true
			return true, nil
		}); err != nil {
			return err
		}
	}
	if isChanged {
		err = database.Sync()
	}
	return cmp.Or(err, missingErr)
}

// lastCommit describes the last commit that findLatestFrames has read.
type lastCommit struct {
	firstIndex    int
	hasSyncMarker bool
}

// findLatestFrames returns, by page number, the index of the latest committed frame of each page that the database still has. It
// stops after maxFrameCount frames, or at a frame that is invalid or unreadable.
func findLatestFrames(wal io.ReaderAt, pageBytes, maxFrameCount int) (_ map[uint32]int, last lastCommit) {
	var header walHeader
	reader := bufio.NewReaderSize(io.NewSectionReader(wal, 0, math.MaxInt64), windowBytes)
	if _, err := io.ReadFull(reader, header[:]); err != nil || int(binary.BigEndian.Uint32(header[walPageSizeOffset:])) != pageBytes {
		return nil, last
	}
	committed, uncommitted, frame := map[uint32]int{}, map[uint32]int{}, make([]byte, frameHeaderBytes+pageBytes)
	current, previousSum, pageCount, committedCount := (*frameHeader)(frame), header.getSum(), uint32(0), 0
	for index := 0; ; index++ {
		if _, err := io.ReadFull(reader, frame); err != nil || index == maxFrameCount || !header.isFrameValid(frame, previousSum) {
			maps.DeleteFunc(committed, func(number uint32, _ int) bool { return number > pageCount })
			last.hasSyncMarker = *current == buildSyncMarker(header[walSaltOffset:walSaltOffset+8], committedCount)
			return committed, last
		}
		uncommitted[current.getPageNumber()] = index
		if previousSum = current.getSum(); current.getCommittedPageCount() != 0 {
			pageCount, last.firstIndex, committedCount = current.getCommittedPageCount(), committedCount, index+1
			maps.Copy(committed, uncommitted)
			clear(uncommitted)
		}
	}
}
