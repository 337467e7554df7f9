package pagefile

import (
	"errors"
	"io"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// WALIndex is one connection's view of SQLite's WAL index.
type WALIndex interface {
	GetWALSnapshot() (salt [8]byte, frameCount int, isOpen bool)
	GetIndexedPageNumber(frameIndex int) uint32
}

// FrameTable knows the page of each frame that a leader has written to the WAL. SQLite keeps the same in the WAL index, a mapped file
// with no checksum beyond its header. If that is damaged, SQLite reads or checkpoints an earlier version of a page, which passes every
// other check (journal/wal-index-checks.md).
//
// It is safe for concurrent use. A nil table records and checks nothing.
type FrameTable struct {
	// checksums is indexed by frame. Its elements are overwritten only after a restart, or beyond every snapshot but the writer's.
	checksums *ChecksumTable

	mutex sync.RWMutex
	FrameBound
	salt [8]byte
	// frames can continue with those of a transaction that is open or rolled back.
	frames []frameLink
	// latestFrames is indexed by page number, and holds the number of that page's last frame, from 1, or 0.
	latestFrames []uint32
	// isCheckpointed says that the database file has every committed frame.
	isCheckpointed bool
}

// FrameBound is the latest commit at some moment. A snapshot that begins later must include it.
type FrameBound struct {
	restartCount   uint64
	committedCount int
}

// frameLink has the page of a frame, and the number of that page's previous frame, from 1, or 0.
type frameLink struct{ pageNumber, previousFrame uint32 }

func newIndexError(format string, arguments ...any) error {
	return base.Errorf(base.CodeStorageFailed, "the WAL index (the -shm file) is damaged: "+format, arguments...)
}

// recordFrame precedes each write of a frame's header.
func (t *FrameTable) recordFrame(index int, pageNumber uint32) error {
	if t == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case index < t.committedCount:
		return newIndexError("a transaction would overwrite frame %d of %d committed frames", index+1, t.committedCount)
	case index > len(t.frames):
		return errForeignCommit
	case index < len(t.frames) && t.frames[index].pageNumber == pageNumber:
		return nil
	}
	t.truncateLocked(index)
	if missingCount := int(pageNumber) + 1 - len(t.latestFrames); missingCount > 0 {
		t.latestFrames = append(t.latestFrames, make([]uint32, missingCount)...)
	}
	t.frames = append(t.frames, frameLink{pageNumber, t.latestFrames[pageNumber]})
	t.latestFrames[pageNumber] = uint32(len(t.frames))
	return nil
}

func (t *FrameTable) truncateLocked(frameCount int) {
	for index := len(t.frames) - 1; index >= frameCount; index-- {
		t.latestFrames[t.frames[index].pageNumber] = t.frames[index].previousFrame
	}
	t.frames = t.frames[:frameCount]
}

func (t *FrameTable) recordCommit(frameCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.committedCount, t.isCheckpointed = frameCount, false
}

// recordRestart precedes a truncation of the WAL, for which salt is zero, or the write of a header with salt.
func (t *FrameTable) recordRestart(salt [8]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.truncateLocked(0); cap(t.frames) > maxRetainedFrameCount {
		t.frames = nil
	}
	t.salt, t.FrameBound = salt, FrameBound{restartCount: t.restartCount + 1}
}

// checkCheckpoint fails unless pages, the table of a database file with pageCount pages, has the last committed frame of each. Only the
// writer may call it, before its transaction has written a frame.
func (t *FrameTable) checkCheckpoint(pages *ChecksumTable, pageCount uint32) error {
	if t.isCheckpointed {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.truncateLocked(t.committedCount)
	for index, frame := range t.frames {
		if number := frame.pageNumber; number <= pageCount && int(t.latestFrames[number]) == index+1 &&
			pages.getChecksum(int(number-1)) != t.checksums.getChecksum(index) {
			return newIndexError("a checkpoint has omitted frame %d, the latest version of page %d", index+1, number)
		}
	}
	t.isCheckpointed = true
	return nil
}

// GetBound returns the argument of CheckSnapshot for a snapshot that has yet to begin.
func (t *FrameTable) GetBound() FrameBound {
	if t == nil {
		return FrameBound{}
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.FrameBound
}

// CheckSnapshot fails if the open transaction of walIndex lacks a commit of bound, as after a lost write of the index's header.
func (t *FrameTable) CheckSnapshot(walIndex WALIndex, bound FrameBound) error {
	if t == nil {
		return nil
	}
	salt, frameCount, isOpen := walIndex.GetWALSnapshot()
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	isCurrent := salt == t.salt && frameCount >= bound.committedCount
	// SQLite restarts the index before the WAL.
	isRestarted := salt != t.salt && frameCount == 0 && (bound.committedCount == 0 || t.isCheckpointed)
	if !isOpen || isCurrent || isRestarted || bound.restartCount != t.restartCount {
		return nil
	}
	return newIndexError("a snapshot of %d frames does not end with the latest commit, at frame %d", frameCount, bound.committedCount)
}

// checkVersion fails if the snapshot of walIndex has a frame of the page with pageNumber, and page differs from the last one.
func (t *FrameTable) checkVersion(walIndex WALIndex, pageNumber uint32, page []byte) error {
	salt, frameCount, isOpen := walIndex.GetWALSnapshot()
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	// A snapshot outlasts a restart only if the database file has all its frames.
	if !isOpen || salt != t.salt || int(pageNumber) >= len(t.latestFrames) {
		return nil
	}
	frame := int(t.latestFrames[pageNumber])
	for frame > frameCount {
		frame = int(t.frames[frame-1].previousFrame)
	}
	if frame != 0 && t.checksums.getChecksum(frame-1) != getShortChecksum(page) {
		return newIndexError("a read of page %d has missed its latest version, in frame %d", pageNumber, frame)
	}
	return nil
}

// versionCheck verifies that one connection's reads return the versions of its snapshot. The zero value checks nothing.
type versionCheck struct {
	table    *FrameTable
	walIndex WALIndex
	// canReadFrames is nil unless table is filled from wal, because the connection does not share that of the writer.
	canReadFrames func() bool
	wal           io.ReaderAt
}

func (c *versionCheck) isEnabled() bool {
	return c.table != nil && (c.canReadFrames == nil || c.canReadFrames())
}

// readFrames extends the table to the connection's snapshot.
func (c *versionCheck) readFrames(pageBytes int) error {
	t := c.table
	salt, frameCount, _ := c.walIndex.GetWALSnapshot()
	if salt != t.salt {
		t.recordRestart(salt)
	}
	for index := len(t.frames); index < frameCount; index++ {
		var header frameHeader
		var trailer [TrailerBytes]byte
		if err := errors.Join(readWithZeroFill(c.wal, header[:], getFrameOffset(index, pageBytes)),
			readWithZeroFill(c.wal, trailer[:], getFrameOffset(index+1, pageBytes)-TrailerBytes)); err != nil {
			return err
		}
		if err := c.checkIndexEntry(index, header.getPageNumber()); err != nil {
			return err
		}
		if err := t.recordFrame(index, header.getPageNumber()); err != nil {
			return err
		}
		t.checksums.setChecksum(index, getShortChecksum(trailer[:]))
	}
	return nil
}

// checkPage takes what SQLite has read for the page with pageNumber.
func (c *versionCheck) checkPage(pageNumber uint32, page []byte) error {
	if !c.isEnabled() {
		return nil
	}
	if c.canReadFrames != nil {
		if err := c.readFrames(len(page)); err != nil {
			return err
		}
	}
	return c.table.checkVersion(c.walIndex, pageNumber, page)
}

// checkIndexEntry fails if SQLite takes the frame with frameIndex for another page than pageNumber.
func (c *versionCheck) checkIndexEntry(frameIndex int, pageNumber uint32) error {
	if !c.isEnabled() {
		return nil
	}
	if indexed := c.walIndex.GetIndexedPageNumber(frameIndex); indexed != pageNumber {
		return newIndexError("it has page %d for frame %d, which holds page %d", indexed, frameIndex+1, pageNumber)
	}
	return nil
}

// checkWriterSnapshot suffices at the writer's reads, since another header of the index makes SQLite empty its cache.
func (c *versionCheck) checkWriterSnapshot() error {
	return c.table.CheckSnapshot(c.walIndex, c.table.GetBound())
}
