package pagefile

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
)

const (
	walTestPageBytes  = 4096
	walTestFrameCount = 66
)

// buildWAL returns a WAL of walTestFrameCount valid frames without a sync marker. isCommit receives a frame's index.
func buildWAL(salt byte, isCommit func(index int) bool) []byte {
	var header walHeader
	binary.BigEndian.PutUint32(header[walPageSizeOffset:], walTestPageBytes)
	header[walSaltOffset] = salt
	order := header.getByteOrder()
	sum := walSum{}.extend(order, header[:walHeaderBytes-walSumBytes])
	copy(header[walHeaderBytes-walSumBytes:], sum[:])
	wal := header[:]
	for index := range walTestFrameCount {
		var frame frameHeader
		page := bytes.Repeat([]byte{salt}, walTestPageBytes)
		stampPage(2, page)
		binary.BigEndian.PutUint32(frame[:], 2)
		if isCommit(index) {
			binary.BigEndian.PutUint32(frame[4:], 2)
		}
		frame.getSalt()[0] = salt
		sum = sum.extend(order, frame[:8]).extend(order, page)
		copy(frame[frameHeaderBytes-walSumBytes:], sum[:])
		wal = append(append(wal, frame[:]...), page...)
	}
	return wal
}

func TestCheckWALAcceptsAnyLostSectorOfUnsyncedCommit(t *testing.T) {
	t.Parallel()
	previous := buildWAL(1, func(int) bool { return true })
	current := buildWAL(2, func(index int) bool { return index == walTestFrameCount-1 })
	for offset := 512; offset+512 <= len(current); offset += 512 {
		torn := bytes.Clone(current)
		copy(torn[offset:offset+512], previous[offset:])
		assert.NoError(t, CheckWAL(bytes.NewReader(torn)), "lost sector at offset %d", offset)
	}
}

func TestCheckWALReportsDamagedFrameBeforeLaterCommits(t *testing.T) {
	t.Parallel()
	for index := range walTestFrameCount - 1 {
		wal := buildWAL(1, func(int) bool { return true })
		wal[getFrameOffset(index, walTestPageBytes)+frameHeaderBytes] ^= 1
		assert.ErrorIs(t, CheckWAL(bytes.NewReader(wal)), ErrChecksumMismatch, "frame index %d", index)
	}
}
