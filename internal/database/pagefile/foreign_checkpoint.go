package pagefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// AdoptCheckpointedPages gives a checksum to each page that another program has both committed to wal and copied into
// database. Only a page that equals its latest committed frame gets one, so a damaged page stays invalid.
func AdoptCheckpointedPages(database base.File, wal io.ReaderAt) error {
	header, err := ReadHeader(database)
	if err != nil {
		return err
	}
	pageBytes, isChanged := header.GetPageBytes(), false
	foreignFrames, framePage := findForeignFrames(wal, pageBytes), make([]byte, pageBytes)
	size, err := database.Size()
	if err != nil {
		return err
	}
	maps.DeleteFunc(foreignFrames, func(number uint32, _ int) bool { return int64(number)*int64(pageBytes) > size })
	delete(foreignFrames, 1) // Its checksum would hide the write from HasForeignWrite.
	for _, number := range slices.Sorted(maps.Keys(foreignFrames)) {
		if err := readWithZeroFill(wal, framePage, getFrameOffset(foreignFrames[number], pageBytes)+frameHeaderBytes); err != nil {
			return err
		}
		if err := visitPages(repeatedReadFile{database}, pageBytes, number, number, func(_ uint32, page []byte) (bool, error) {
			if !bytes.Equal(getContent(page), getContent(framePage)) {
				return false, nil
			}
			stampPage(number, page) // It is written even if it was valid, since an earlier attempt's sync may have failed.
			isChanged = true
			return true, nil
		}); err != nil {
			return err
		}
	}
	if !isChanged {
		return nil
	}
	return database.Sync()
}

// findForeignFrames returns, by page number, the index of each page's latest committed frame if that lacks a checksum. It
// stops at a frame that is invalid or unreadable.
func findForeignFrames(wal io.ReaderAt, pageBytes int) map[uint32]int {
	const stampedIndex = -1
	var header walHeader
	reader := bufio.NewReaderSize(io.NewSectionReader(wal, 0, math.MaxInt64), windowBytes)
	if _, err := io.ReadFull(reader, header[:]); err != nil || int(binary.BigEndian.Uint32(header[walPageSizeOffset:])) != pageBytes {
		return nil
	}
	committed, uncommitted, frame := map[uint32]int{}, map[uint32]int{}, make([]byte, frameHeaderBytes+pageBytes)
	current, previousSum := (*frameHeader)(frame), header.getSum()
	for index := 0; ; index++ {
		if _, err := io.ReadFull(reader, frame); err != nil || !header.isFrameValid(frame, previousSum) {
			maps.DeleteFunc(committed, func(_ uint32, frameIndex int) bool { return frameIndex == stampedIndex })
			return committed
		}
		number := current.getPageNumber()
		if uncommitted[number] = index; isPageValid(number, frame[frameHeaderBytes:]) {
			uncommitted[number] = stampedIndex
		}
		if previousSum = current.getSum(); current.getCommittedPageCount() != 0 {
			maps.Copy(committed, uncommitted)
			clear(uncommitted)
		}
	}
}
