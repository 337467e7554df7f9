package pagefile

import (
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ReplicaFile is the database file of a replica. Every write passes through it, from a leader's checkpoint or from
// a follower's Apply, so it can verify the file in small steps while that changes. Apart from Apply, it is safe for
// concurrent use.
//
// Invariant: verifiedChecksum is the XOR of the stored checksums of the first verifiedCount pages.
type ReplicaFile struct {
	base.File
	pageBytes int
	// applyBuffer is empty, has the capacity for the longest run of pages so far, and belongs to the one task that applies batches.
	applyBuffer []byte
	// syncMutex is held during TrySync, and guards syncErr.
	syncMutex sync.Mutex
	syncErr   error
	// SyncWAL sets mustSyncCheckpoint and mustSyncRestart. hasWALSyncFailed says that the WAL may have lost frames.
	mustSyncCheckpoint, mustSyncRestart, hasWALSyncFailed atomic.Bool

	// mutex is held during reads and writes of the file, but not during a sync.
	mutex sync.Mutex
	label Label
	// expectedChecksum is that of the file, or 0 while the file mixes the pages of several commits.
	expectedChecksum uint64
	verifiedCount    uint32
	verifiedChecksum uint64
	// pageChecksums has the written pages, and all others once a complete pass of VerifyNext has set isVerified.
	pageChecksums ChecksumTable
	isVerified    bool
}

// NewReplicaFile wraps a database file whose header has label.
func NewReplicaFile(file base.File, pageBytes int, label Label) *ReplicaFile {
	return &ReplicaFile{File: file, pageBytes: pageBytes, label: label}
}

// GetPageBytes returns the page size.
func (f *ReplicaFile) GetPageBytes() int { return f.pageBytes }

// GetWholePagesSize returns the size of the file without a partial page at its end.
func (f *ReplicaFile) GetWholePagesSize() (int64, error) {
	size, err := f.Size()
	return size - size%int64(f.pageBytes), err
}

// WriteAt writes whole pages. It puts the current label into page 1 of pages.
func (f *ReplicaFile) WriteAt(pages []byte, offset int64) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.expectedChecksum = 0
	if offset == 0 {
		(*Header)(pages).SetLabel(f.label)
	}
	verifiedBytes := min(int64(len(pages)), int64(f.verifiedCount)*int64(f.pageBytes)-offset)
	var err error
	if verifiedBytes > 0 {
		err = f.replaceVerifiedChecksums(pages[:verifiedBytes], offset)
	}
	if err == nil {
		err = writeAt(f.File, pages, offset)
	}
	for start := 0; start < len(pages); start += f.pageBytes {
		var checksum shortChecksum // A failed write may have changed any of the pages.
		if err == nil {
			checksum = getShortChecksum(pages[start:][:f.pageBytes])
		}
		f.pageChecksums.setChecksum(int((offset+int64(start))/int64(f.pageBytes)), checksum)
	}
	if err != nil {
		f.verifiedCount, f.verifiedChecksum = 0, 0
		return 0, err
	}
	return len(pages), nil
}

func (f *ReplicaFile) replaceVerifiedChecksums(pages []byte, offset int64) error {
	first := uint32(offset/int64(f.pageBytes)) + 1
	return visitPages(f.File, f.pageBytes, first, first+uint32(len(pages)/f.pageBytes)-1, func(number uint32, stored []byte) (bool, error) {
		f.verifiedChecksum ^= getStoredChecksum(number, stored) ^ getStoredChecksum(number, pages[int(number-first)*f.pageBytes:][:f.pageBytes])
		return false, nil
	})
}

// TrySync syncs the file unless another TrySync is running. A failure is permanent. Of two concurrent or consecutive
// syncs, the operating system reports lost writes to only one.
func (f *ReplicaFile) TrySync() (isSynced bool, err error) {
	if !f.syncMutex.TryLock() {
		return false, nil
	}
	defer f.syncMutex.Unlock()
	if f.syncErr == nil {
		f.syncErr = f.Sync()
	}
	return f.syncErr == nil, f.syncErr
}

// Truncate sets the size of the file.
func (f *ReplicaFile) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if size < int64(f.verifiedCount)*int64(f.pageBytes) {
		f.expectedChecksum, f.verifiedCount, f.verifiedChecksum = 0, 0, 0
	}
	return f.File.Truncate(size)
}

// WriteLabel stores label without a sync. It seals a clean file, and unseals any other.
func (f *ReplicaFile) WriteLabel(label Label) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.label = label
	return UpdateHeader(f.File, func(header *Header) {
		header.SetLabel(label)
		header.setSealed(label.IsClean)
	})
}

// MarkConsistent declares that the file holds exactly the state with checksum, until the next write.
func (f *ReplicaFile) MarkConsistent(checksum uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.expectedChecksum = checksum
}

// RestartVerification must precede a write that bypasses f.
func (f *ReplicaFile) RestartVerification() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.expectedChecksum, f.verifiedCount, f.verifiedChecksum = 0, 0, 0
}

// IsVerified reports whether the whole file has been compared with the checksum of its position, and every later write is known.
func (f *ReplicaFile) IsVerified() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isVerified
}

// MarkUnverified must precede a write of unknown pages that bypasses f.
func (f *ReplicaFile) MarkUnverified() {
	f.RestartVerification()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isVerified = false
	f.pageChecksums.clearChecksums()
}

// VerifyNext checks about maxBytes of further pages, or none while the file is not consistent. After the last page
// it compares the checksum of the whole database, which reveals a lost write, and reports isDone.
func (f *ReplicaFile) VerifyNext(maxBytes int) (isDone bool, err error) {
	for remaining := max(1, maxBytes); remaining > 0 && !isDone && err == nil; remaining -= chunkBytes {
		isDone, err = f.verifyChunk(min(remaining, chunkBytes))
	}
	return isDone, err
}

// verifyChunk bounds the time for which a write waits.
func (f *ReplicaFile) verifyChunk(maxBytes int) (isDone bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.expectedChecksum == 0 {
		return false, nil
	}
	_, pageCount, err := readGeometry(f.File)
	if err != nil {
		return false, err
	}
	last, checksum := min(pageCount, f.verifiedCount+uint32(max(1, maxBytes/f.pageBytes))), f.verifiedChecksum
	err = visitPages(f.File, f.pageBytes, f.verifiedCount+1, last, func(number uint32, page []byte) (bool, error) {
		if !isPageValid(number, page) {
			return false, newPageError(number)
		}
		if checksum ^= getStoredChecksum(number, page); f.isVerified {
			return false, f.pageChecksums.checkPage("page", int(number-1), page)
		}
		f.pageChecksums.setChecksum(int(number-1), getShortChecksum(page))
		return false, nil
	})
	if err != nil {
		return false, err
	}
	if last < pageCount {
		f.verifiedCount, f.verifiedChecksum = last, checksum
		return false, nil
	}
	f.verifiedCount, f.verifiedChecksum, f.isVerified = 0, 0, f.isVerified || checksum == f.expectedChecksum
	return true, CompareChecksums(checksum, f.expectedChecksum)
}

// CompareChecksums fails with CodeCorrupt unless a database has the expected checksum.
func CompareChecksums(actual, expected uint64) error {
	if actual == expected {
		return nil
	}
	return base.Errorf(base.CodeCorrupt, "the replica has checksum %016x, but its log expects %016x", actual, expected)
}
