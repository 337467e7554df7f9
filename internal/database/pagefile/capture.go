package pagefile

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// cachedPageCount is the number of committed pages that a Capture can keep, which saves reading them again.
const cachedPageCount = 256

// maxRetainedFrameCount bounds the map that a Capture keeps for the next WAL.
const maxRetainedFrameCount = 16 << 10

// CommitHook receives the changes of a commit, or their next slice, which are valid until it returns. For a span that is
// the last, it returns the commit's index once the commit is durable elsewhere. An error leaves the transaction uncommitted.
type CommitHook func(changes []byte, span Span) (index uint64, err error)

// Capture derives each commit's changes by comparing its frames with the stored pages. SQLite's cache is no
// substitute for those, since it zeroes a free page that it reuses. No other connection may write meanwhile.
//
// Invariant: between commits, the database file and the first frameCount frames of the WAL hold the state at
// position, and each cached page equals the stored one.
type Capture struct {
	replica *ReplicaFile
	hook    CommitHook
	// sliceBytes is the size from which the encoded pages of a large commit are passed to hook.
	sliceBytes int
	// onWALRestart receives a position that the database file has reached, and that no frame in the WAL precedes.
	onWALRestart func(Position)

	// mutex is held by ReadPages and GetSize, and while the writer changes captureState or latestFrames.
	mutex sync.Mutex
	captureState
	// latestFrames holds the index of each page's last committed frame.
	latestFrames   map[uint32]int
	frameChecksums ChecksumTable
	versions       FrameTable
	cache          [cachedPageCount]cachedPage

	// next is the state after the running commit, whose pages are in written.
	next        captureState
	growthBytes atomic.Int64
	// written holds a page's number in the upper half of each element, and the index of its frame in the lower.
	written    []uint64
	isAccepted bool
	// isAbandoned says that the hook has failed for the latest commit, which the log may hold nevertheless.
	isAbandoned bool

	// storedPages reads the database file ahead for a commit of more than cachedPageCount pages, such as a payload in free pages.
	storedPages              readAhead
	encoder                  changesEncoder
	pageBuffer, storedBuffer []byte
}

type captureState struct {
	position   Position
	pageCount  uint32
	frameCount int
}

type cachedPage struct {
	number uint32
	page   []byte
}

// NewCapture starts at position, which replica must hold exactly, with an empty WAL.
func NewCapture(replica *ReplicaFile, position Position, hook CommitHook, sliceBytes int, onWALRestart func(Position)) (*Capture, error) {
	pageBytes, pageCount, err := readGeometry(replica)
	c := &Capture{
		replica: replica, hook: hook, sliceBytes: sliceBytes, onWALRestart: onWALRestart,
		captureState: captureState{position: position, pageCount: pageCount},
		latestFrames: map[uint32]int{}, pageBuffer: make([]byte, pageBytes), storedBuffer: make([]byte, pageBytes),
	}
	c.versions.checksums = &c.frameChecksums
	return c, err
}

// FinishCommit must be called once SQLite has published a commit. It returns the new position.
func (c *Capture) FinishCommit() Position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.written {
		c.latestFrames[uint32(entry>>32)] = int(uint32(entry))
	}
	c.captureState, c.isAccepted = c.next, false
	c.versions.recordCommit(c.frameCount)
	return c.position
}

// GetUnfinishedIndex returns the index of a commit that the hook has accepted and SQLite has not published.
func (c *Capture) GetUnfinishedIndex() (index uint64, ok bool) {
	return c.next.position.Index, c.isAccepted
}

// GetPendingGrowth returns by how many bytes the latest commit that has begun extends the database. It is safe for concurrent use.
func (c *Capture) GetPendingGrowth() int64 { return c.growthBytes.Load() }

// GetAbandonedChecksum returns the checksum that the database would have had after a commit whose hook has failed, or 0.
func (c *Capture) GetAbandonedChecksum() uint64 {
	if !c.isAbandoned {
		return 0
	}
	return c.next.position.Checksum
}

// GetExpectedChecksums returns the tables for the connections of the database.
func (c *Capture) GetExpectedChecksums() ExpectedChecksums {
	return ExpectedChecksums{Pages: &c.replica.pageChecksums, Frames: &c.frameChecksums, Versions: &c.versions}
}

// checkCheckpoint fails unless the database file has every commit of the WAL.
func (c *Capture) checkCheckpoint() error {
	return c.versions.checkCheckpoint(&c.replica.pageChecksums, c.pageCount)
}

// prepareRestart precedes the write that discards the WAL's frames. It does nothing if c is nil.
func (c *Capture) prepareRestart(salt [8]byte) error {
	if c == nil {
		return nil
	}
	if err := c.checkCheckpoint(); err != nil {
		return err
	}
	c.versions.recordRestart(salt)
	return nil
}

func (c *Capture) restartWAL() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.latestFrames) > maxRetainedFrameCount {
		c.latestFrames = map[uint32]int{}
	}
	clear(c.latestFrames)
	c.frameCount = 0
	c.onWALRestart(c.position)
}

// buildChanges encodes the commit that extends the WAL to the frames of pageNumbers. For a large commit it only computes
// the next state, and returns nil.
func (c *Capture) buildChanges(wal *walWriter, pageNumbers []uint32, pageCount uint32) ([]byte, error) {
	c.written = c.written[:0]
	c.storedPages.reset()
	for index := c.frameCount; index < len(pageNumbers); index++ {
		if pageNumbers[index] <= pageCount {
			c.written = append(c.written, uint64(pageNumbers[index])<<32|uint64(index))
		}
	}
	slices.Sort(c.written)
	c.next = captureState{position: c.position, pageCount: pageCount, frameCount: len(pageNumbers)}
	c.growthBytes.Store(max(int64(pageCount)-int64(c.pageCount), 0) * int64(wal.pageBytes))
	c.encoder.begin(wal.pageBytes, c.position.Checksum, pageCount)
	maxWholeBytes, isLarge := maxWholeSliceCount*c.sliceBytes, false
	if err := c.visitWrittenPages(wal, func(number uint32, stored, page []byte) error {
		if storedChecksum, checksum := getChecksums(number, stored, page); checksum != storedChecksum {
			c.next.position.Checksum ^= storedChecksum ^ checksum
			if isLarge = len(c.encoder.data) > maxWholeBytes; !isLarge {
				c.encoder.appendPage(number, stored, page, checksum)
			}
		}
		cached := &c.cache[number%cachedPageCount]
		cached.number, cached.page = number, append(cached.page[:0], page...)
		return nil
	}); err != nil {
		return nil, err
	}
	for number := pageCount + 1; number <= c.pageCount; number++ { // With auto_vacuum, a commit can shrink the database.
		if getPageOffset(number, wal.pageBytes) != lockByteOffset {
			stored, err := c.readStoredPage(wal, number)
			if err != nil {
				return nil, err
			}
			c.next.position.Checksum ^= getStoredChecksum(number, stored)
		}
	}
	if isLarge {
		c.clearCache()
		return nil, nil
	}
	return c.encoder.finish(c.next.position.Checksum), nil
}

// encodeSlices encodes the commit whose next state buildChanges has computed. The header of the changes has the
// checksum of that state, which is why a large commit takes two passes.
func (c *Capture) encodeSlices(wal *walWriter, consume sliceConsumer) error {
	c.encoder.begin(wal.pageBytes, c.position.Checksum, c.next.pageCount)
	c.encoder.setAfter(c.next.position.Checksum)
	if err := c.visitWrittenPages(wal, func(number uint32, stored, page []byte) error {
		if storedChecksum, checksum := getChecksums(number, stored, page); checksum != storedChecksum {
			c.encoder.appendPage(number, stored, page, checksum)
		}
		if len(c.encoder.data) < c.sliceBytes {
			return nil
		}
		return consume(c.encoder.takeSlice(), false)
	}); err != nil {
		return err
	}
	return consume(c.encoder.takeLastSlice(), true)
}

// visitWrittenPages visits the pages of the running commit in ascending order. stored is nil for a new page.
func (c *Capture) visitWrittenPages(wal *walWriter, visit func(number uint32, stored, page []byte) error) (err error) {
	for index, entry := range c.written {
		number := uint32(entry >> 32)
		if index+1 < len(c.written) && uint32(c.written[index+1]>>32) == number { // The last frame of a page counts.
			continue
		}
		var stored []byte
		if number <= c.pageCount {
			if stored, err = c.readStoredPage(wal, number); err != nil {
				return err
			}
		}
		page, err := wal.readPage(int(uint32(entry)), c.pageBuffer)
		if err != nil {
			return err
		}
		if number == 1 { // The local fields are no change.
			(*Header)(stored).copyLocalFields((*Header)(page))
		}
		if err := visit(number, stored, page); err != nil {
			return err
		}
	}
	return nil
}

func getChecksums(number uint32, stored, page []byte) (storedChecksum, checksum uint64) {
	if stored != nil {
		storedChecksum = getStoredChecksum(number, stored)
	}
	return storedChecksum, getStoredChecksum(number, page)
}

// readStoredPage returns the page as of the latest commit.
func (c *Capture) readStoredPage(wal *walWriter, number uint32) ([]byte, error) {
	if cached := &c.cache[number%cachedPageCount]; cached.number == number {
		return cached.page, nil
	}
	if index, ok := c.latestFrames[number]; ok {
		return wal.readPage(index, c.storedBuffer)
	}
	var file base.File = c.replica
	if len(c.written) > cachedPageCount {
		file = readAheadFile{c.replica, &c.storedPages}
	}
	_, err := checkedDatabase{File: file, expected: &c.replica.pageChecksums}.ReadAt(c.storedBuffer, getPageOffset(number, wal.pageBytes))
	return c.storedBuffer, err
}

// runHook takes the result of buildChanges.
func (c *Capture) runHook(wal *walWriter, changes []byte) (err error) {
	if changes != nil {
		c.next.position.Index, err = c.hook(changes, WholeChanges)
	} else {
		c.next.position.Index, err = c.hook.commitSlices(func(consume sliceConsumer) error { return c.encodeSlices(wal, consume) })
	}
	c.isAccepted, c.isAbandoned = err == nil, err != nil
	return err
}

// clearCache forgets the pages that buildChanges has cached.
func (c *Capture) clearCache() {
	for index := range c.cache {
		c.cache[index].number = 0
	}
}
