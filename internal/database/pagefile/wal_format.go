package pagefile

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The layout of a WAL: a header, and frames that each consist of a header and a page.
const (
	walHeaderBytes    = 32
	walPageSizeOffset = 8
	walSaltOffset     = 16
	frameHeaderBytes  = 24
	// walSumBytes is the size of the cumulative checksum in which both kinds of header end.
	walSumBytes = 8
	// sectorBytes is the smallest unit that a disk writes atomically.
	sectorBytes = 512
)

// frameHeader precedes each page in the WAL.
type frameHeader [frameHeaderBytes]byte

func (h *frameHeader) getPageNumber() uint32 { return binary.BigEndian.Uint32(h[:]) }

// getCommittedPageCount returns the size of the database if the frame ends a commit, and otherwise 0.
func (h *frameHeader) getCommittedPageCount() uint32 { return binary.BigEndian.Uint32(h[4:]) }

func (h *frameHeader) getSalt() []byte { return h[8:16] }

func (h *frameHeader) getSum() walSum { return walSum(h[frameHeaderBytes-walSumBytes:]) }

// getFrameOffset returns the offset of the header of the frame with the zero-based index.
func getFrameOffset(index, pageBytes int) int64 {
	return walHeaderBytes + int64(index)*int64(frameHeaderBytes+pageBytes)
}

// canHeaderTear reports whether the frame header at offset spans two sectors.
func canHeaderTear(offset int64) bool { return offset%sectorBytes+frameHeaderBytes > sectorBytes }

func getFrameIndex(offset int64, pageBytes int) int {
	return int((offset - walHeaderBytes) / int64(frameHeaderBytes+pageBytes))
}

// walSum is SQLite's checksum of the WAL up to some frame.
type walSum [walSumBytes]byte

func (s walSum) extend(order binary.ByteOrder, data []byte) walSum {
	first, second := binary.BigEndian.Uint32(s[:]), binary.BigEndian.Uint32(s[4:])
	for ; len(data) > 0; data = data[8:] {
		first += order.Uint32(data) + second
		second += order.Uint32(data[4:]) + first
	}
	binary.BigEndian.PutUint32(s[:], first)
	binary.BigEndian.PutUint32(s[4:], second)
	return s
}

// walHeader starts the WAL.
type walHeader [walHeaderBytes]byte

func (h *walHeader) getByteOrder() binary.ByteOrder {
	if h[3]&1 != 0 {
		return binary.BigEndian
	}
	return binary.LittleEndian
}

func (h *walHeader) getSum() walSum { return walSum(h[walHeaderBytes-walSumBytes:]) }

// isFrameValid applies SQLite's test to a frame that follows the checksum previous.
func (h *walHeader) isFrameValid(frame []byte, previous walSum) bool {
	header, order := (*frameHeader)(frame), h.getByteOrder()
	return header.getPageNumber() != 0 && bytes.Equal(header.getSalt(), h[walSaltOffset:walSaltOffset+8]) &&
		previous.extend(order, frame[:8]).extend(order, frame[frameHeaderBytes:]) == header.getSum()
}

// stampFramePage stores the checksum of a page that SQLite has already added to the WAL's checksum. That one is
// linear in the last four words of the page, so the trailer's filler can cancel the change exactly.
func stampFramePage(number uint32, page []byte) {
	order, trailer := binary.NativeEndian, page[len(page)-TrailerBytes:]
	oldFirst, oldSecond := order.Uint32(trailer), order.Uint32(trailer[4:])
	stampPage(number, page)
	firstDelta, secondDelta := order.Uint32(trailer)-oldFirst, order.Uint32(trailer[4:])-oldSecond
	order.PutUint32(trailer[8:], order.Uint32(trailer[8:])-2*firstDelta-secondDelta)
	order.PutUint32(trailer[12:], order.Uint32(trailer[12:])-firstDelta-secondDelta)
}

// buildSyncMarker returns the frame header that follows a synced commit until the next commit replaces it.
// SQLite takes its page number of 0 for the end of the WAL.
func buildSyncMarker(salt []byte, frameCount int) (marker frameHeader) {
	binary.BigEndian.PutUint32(marker[4:], uint32(frameCount))
	copy(marker.getSalt(), salt)
	binary.BigEndian.PutUint64(marker[frameHeaderBytes-walSumBytes:], xxhash.Sum64(marker[:frameHeaderBytes-walSumBytes]))
	return marker
}

// CheckWAL fails with CodeCorrupt if SQLite's recovery would discard a commit that was synced. Recovery ends at
// the first invalid frame, which it takes for a torn write. That frame is damaged instead if its commit is followed
// by a sync marker or by a frame of the next transaction, since both are written only after the sync.
func CheckWAL(wal io.ReaderAt) error {
	reader := bufio.NewReaderSize(io.NewSectionReader(wal, 0, math.MaxInt64), windowBytes)
	var header walHeader
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return ignoreEOF(err)
	}
	if header == (walHeader{}) {
		return checkHeaderlessWAL(reader)
	}
	pageBytes := int(binary.BigEndian.Uint32(header[walPageSizeOffset:]))
	if (walSum{}).extend(header.getByteOrder(), header[:walHeaderBytes-walSumBytes]) != header.getSum() || !isPageSize(pageBytes) {
		return newWALError(0)
	}
	frame, salt := make([]byte, frameHeaderBytes+pageBytes), header[walSaltOffset:walSaltOffset+8]
	current, previousSum, followsCommit, validCount := (*frameHeader)(frame), header.getSum(), false, 0
	for index := 0; ; index++ {
		length, err := io.ReadFull(reader, frame)
		if length < frameHeaderBytes || ignoreEOF(err) != nil {
			return ignoreEOF(err)
		}
		isValid := err == nil && header.isFrameValid(frame, previousSum)
		switch {
		case validCount == index && isValid:
			validCount++
		case validCount == index: // This frame is the first invalid one.
		case *current == buildSyncMarker(salt, index),
			// Another program may not sync its commits, so only a page with a checksum is evidence.
			isValid && followsCommit && isPageValid(current.getPageNumber(), frame[frameHeaderBytes:]):
			return newWALError(validCount + 1)
		}
		// A torn header can combine the commit field of the previous content with the checksum of the new frame.
		previousSum = current.getSum()
		followsCommit = current.getCommittedPageCount() != 0 && (isValid || !canHeaderTear(getFrameOffset(index, pageBytes)))
	}
}

// checkHeaderlessWAL fails unless content is all zeros, since the header is synced before any frame is written.
func checkHeaderlessWAL(content io.Reader) error {
	chunk := make([]byte, windowBytes)
	for {
		length, err := content.Read(chunk)
		if !bytes.Equal(chunk[:length], zeroWindow[:length]) {
			return newWALError(0)
		}
		if err != nil {
			return ignoreEOF(err)
		}
	}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// newWALError numbers the frames from 1. Frame 0 is the header.
func newWALError(frameNumber int) error {
	return base.Errorf(base.CodeCorrupt, "frame %d of the WAL %w", frameNumber, ErrChecksumMismatch)
}

// TrimWAL frees the space of the discarded frames that follow the first frameCount. That needs neither a checkpoint nor
// free space. The caller must hold the write lock. One further frame stays, as evidence for CheckWAL.
func TrimWAL(wal base.File, frameCount, pageBytes int) error {
	size, err := wal.Size()
	if keptBytes := getFrameOffset(frameCount+1, pageBytes); err == nil && size > keptBytes {
		return wal.Truncate(keptBytes)
	}
	return err
}
