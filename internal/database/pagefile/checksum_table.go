package pagefile

import (
	"encoding/binary"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ChecksumTable holds the expected checksum of each page of a database file, or of each frame of a WAL. After a lost write
// or a failed writeback, a read returns an earlier version of the page, which matches the checksum in its own trailer.
//
// It is safe for concurrent use. The zero value and nil expect nothing, and nil records nothing.
type ChecksumTable struct {
	mutex sync.RWMutex
	// checksums is indexed like the file, from 0. An unknown element is 0.
	checksums []shortChecksum
	// digest is the XOR of hashElement for all elements.
	digest uint64
	// isBlockSaved has an element for each tableBlockLength checksums that saveToFile has written.
	isBlockSaved []bool
}

// shortChecksum is the upper half of a page's checksum.
type shortChecksum uint32

func getShortChecksum(page []byte) shortChecksum {
	return shortenChecksum(getStoredChecksum(1, page)) // The page's number affects only lower bits.
}

func shortenChecksum(checksum uint64) shortChecksum { return shortChecksum(checksum >> 32) }

func hashElement(index int, checksum shortChecksum) uint64 {
	if checksum == 0 {
		return 0
	}
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(index)<<32|uint64(checksum))
	return xxhash.Sum64(encoded[:])
}

func (t *ChecksumTable) getDigest() uint64 {
	if t == nil {
		return 0
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.digest
}

func (t *ChecksumTable) getChecksum(index int) shortChecksum {
	if t == nil {
		return 0
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if index >= len(t.checksums) {
		return 0
	}
	return t.checksums[index]
}

func (t *ChecksumTable) setChecksum(index int, checksum shortChecksum) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if missingCount := index + 1 - len(t.checksums); missingCount > 0 {
		t.checksums = append(t.checksums, make([]shortChecksum, missingCount)...)
	}
	t.digest ^= hashElement(index, t.checksums[index]) ^ hashElement(index, checksum)
	t.checksums[index] = checksum
	if block := index / tableBlockLength; block < len(t.isBlockSaved) {
		t.isBlockSaved[block] = false
	}
}

func (t *ChecksumTable) clearChecksums() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checksums, t.digest, t.isBlockSaved = nil, 0, nil
}

// checkPage fails with CodeStorageFailed instead of CodeCorrupt, since the WAL or the log may still have the expected version.
// unit is "page" or "WAL frame".
func (t *ChecksumTable) checkPage(unit string, index int, page []byte) error {
	if expected := t.getChecksum(index); expected != 0 && expected != getShortChecksum(page) {
		return base.Errorf(base.CodeStorageFailed, "%s %d is not the version that was last written: the disk has lost a write, or the file was replaced. "+
			"If the instance has no other replica and a restart does not help, restore a backup, or run `callkernel adopt` to accept the loss", unit, index+1)
	}
	return nil
}

// ExpectedChecksums are shared by all connections of one open database.
type ExpectedChecksums struct {
	Pages *ChecksumTable
	// Frames is nil if other programs can write to the WAL.
	Frames *ChecksumTable
	// Versions is nil if Frames is.
	Versions *FrameTable
}
