package replication

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var (
	// ErrCursorEnded means that the replica no longer has the history or the database that the Cursor was opened on.
	ErrCursorEnded = errors.New("the replica was closed or replaced")
	// ErrTrimmed means that the log no longer has the requested entries.
	ErrTrimmed = errors.New("the log no longer has the entries")
)

// Cursor reads the committed changes and the pages of a replica, for an archive. It needs Options.IsArchived, and its methods are safe
// for concurrent use. ReadChanges outlasts the Writer, since a committed entry is the same on every replica.
type Cursor struct {
	writer      *Writer
	dataVersion uint64
}

// TimedChange is a committed change, or a slice of one, with the time of its commitTime.
type TimedChange struct {
	Change
	Time base.Instant
	TimeSource
}

// TimeSource describes the clock that has given a change its wall time.
type TimeSource struct {
	// IsUpperBound says that the log lacks the time of the proposal, because it was trimmed or its leader had no archive.
	IsUpperBound bool
	// Term is that of the proposal, and so identifies the leader.
	Term uint64
	// IsLocal says that this process has proposed the change. Only then is ClockOffset set, to GetClockOffset of the proposal.
	IsLocal     bool
	ClockOffset time.Duration
}

// GetClockOffset returns a value that stays constant within a process until its wall clock is stepped.
func GetClockOffset(now base.Instant) time.Duration { return time.Duration(now.Wall) - now.Monotonic }

// commitTime belongs to the change that ends at index. Its monotonic time is when this node learned of the commit, which after a restart or a
// partition can be much later. So its wall time is that of the proposal, by the leader's clock.
type commitTime struct {
	index uint64
	time  base.Instant
	TimeSource
}

// LogRange describes the committed entries that a Cursor can read: those after Base, up to and including CommitIndex.
type LogRange struct {
	// ChangeIndex is the latest entry that completes a change.
	Base, ChangeIndex, CommitIndex uint64
	// IsCurrent says that this node leads, and that a majority has responded recently. Only Confirm proves that no successor exists.
	IsCurrent bool
}

// PageRange is the result of Cursor.ReadPages. Each byte is of a version from Version up to and including ChangeIndex.
type PageRange struct {
	Version     Version
	ChangeIndex uint64
	// Size is that of the database file.
	Size int64
}

// pageRequest is a call of Cursor.ReadPages that waits for the database task.
type pageRequest struct {
	pages  []byte
	offset int64
	// minIndex is the earliest acceptable version of the file.
	minIndex uint64
	result   PageRange
	// err is ErrCursorEnded until the read has run.
	err    error
	signal base.Signal
}

// OpenCursor returns a Cursor on the Writer's replica. It needs no cleanup.
func (w *Writer) OpenCursor() *Cursor {
	w.group.node.mutex.Lock()
	defer w.group.node.mutex.Unlock()
	return &Cursor{writer: w, dataVersion: w.group.dataVersion}
}

// GetLineage returns Writer.Lineage.
func (c *Cursor) GetLineage() uint64 { return c.writer.Lineage }

// Confirm is Writer.Confirm.
func (c *Cursor) Confirm(ctx context.Context) error { return c.writer.Confirm(ctx) }

// lockGroup takes the mutex, also if it returns an error.
func (c *Cursor) lockGroup() (*group, error) {
	g := c.writer.group
	g.node.mutex.Lock()
	if g.node.isClosed || g.dataVersion != c.dataVersion || g.Configuration.Lineage != c.writer.Lineage {
		return g, ErrCursorEnded
	}
	return g, nil
}

// GetRange returns the entries that the log has now.
func (c *Cursor) GetRange() (LogRange, error) {
	g, err := c.lockGroup()
	defer g.node.mutex.Unlock()
	return LogRange{
		Base: g.log.base.Index, ChangeIndex: g.changeIndex, CommitIndex: g.commitIndex, IsCurrent: g.leadership.isReady() && g.leadership.hasQuorum(),
	}, err
}

// GetCommitTime returns the time of the first change in the log that ends at index or later, or false if none is committed.
func (c *Cursor) GetCommitTime(index uint64) (_ base.Instant, isCommitted bool) {
	g, err := c.lockGroup()
	defer g.node.mutex.Unlock()
	if index = max(index, g.log.base.Index); err != nil || index > g.changeIndex {
		return base.Instant{}, false
	}
	return g.findCommitTime(index).time, true
}

// ReleaseEntries lets the group trim its log up to and including index. A leader keeps the later entries on all replicas, within
// Limits.RetainedBytes, so that its successor can continue the archive.
func (c *Cursor) ReleaseEntries(index uint64) {
	g, err := c.lockGroup()
	defer g.node.mutex.Unlock()
	if err == nil && g.leadership != nil {
		g.leadership.archivedIndex = index
		g.releaseEntries(index)
	}
}

// ReadChanges returns the committed changes of the entries that follow after, up to and including last, which is about maxBytes
// further. after is the index of a Version or an earlier value of last, from any replica. The changes can alias the log.
func (c *Cursor) ReadChanges(after uint64, maxBytes int) (changes []TimedChange, last uint64, _ error) {
	entries, times, err := c.selectEntries(after, maxBytes)
	if err != nil {
		return nil, after, err
	}
	if err := c.writer.group.node.loadCompleteParts(entries); base.GetCode(err) == base.CodeCorrupt {
		return nil, after, errors.Join(ErrTrimmed, err) // The file of the parts is damaged, or was removed meanwhile.
	} else if err != nil {
		return nil, after, err
	}
	assembled, err := new(changeAssembler).addEntries(entries)
	for _, change := range assembled {
		committed := times[change.Index-after-1]
		changes = append(changes, TimedChange{change, committed.time, committed.TimeSource})
	}
	return changes, after + uint64(len(entries)), err
}

func (c *Cursor) selectEntries(after uint64, maxBytes int) (entries []*raftpb.Entry, times []commitTime, _ error) {
	g, err := c.lockGroup()
	defer g.node.mutex.Unlock()
	switch {
	case err != nil || after >= g.changeIndex:
		return nil, nil, err
	case after < g.log.base.Index:
		return nil, nil, ErrTrimmed
	}
	last := after
	for byteCount := 0; last < g.changeIndex; {
		last++
		entry := g.log.getEntry(last)
		if byteCount += max(g.log.countBytes(last-1, last), estimateDecompressedBytes(entry)); byteCount >= maxBytes &&
			(completesChange(entry) || isLargePart(entry)) {
			break
		}
	}
	entries = g.log.selectEntries(after, last, math.MaxInt, math.MaxInt)
	times = make([]commitTime, len(entries))
	for offset, entry := range entries {
		times[offset] = g.findCommitTime(entry.GetIndex())
	}
	return entries, times, nil
}

// recordCommitTime must see each committed entry in order.
func (g *group) recordCommitTime(entry *raftpb.Entry) {
	if !g.node.options.IsArchived {
		return
	}
	l := &g.log
	if hasFlag(entry, isTime) {
		l.timeEntry = entry
	}
	if !completesChange(entry) {
		return
	}
	recorded := commitTime{index: entry.GetIndex(), time: g.node.scheduler.Now(), TimeSource: TimeSource{IsUpperBound: true, Term: entry.GetTerm()}}
	if proposedAt, isValid := parseTimeEntry(l.timeEntry); isValid && l.timeEntry.GetTerm() == entry.GetTerm() {
		recorded.time.Wall, recorded.IsUpperBound = proposedAt, false
		if w := g.writer; w != nil && w.proposedAt.Wall == proposedAt {
			recorded.IsLocal, recorded.ClockOffset = true, GetClockOffset(w.proposedAt)
		}
		// A restore stops at the first commit that follows its time, so a late bound would hide this one.
		for offset := len(l.commitTimes) - 1; offset >= 0 && l.commitTimes[offset].IsUpperBound; offset-- {
			l.commitTimes[offset].time.Wall = min(l.commitTimes[offset].time.Wall, proposedAt)
		}
	}
	l.commitTimes, l.timeEntry = append(l.commitTimes, recorded), nil
}

// findCommitTime returns a time at which the entry index had been proposed. That is the present for an entry that came in a snapshot.
func (g *group) findCommitTime(index uint64) commitTime {
	if offset := g.log.searchCommitTimes(index); offset < len(g.log.commitTimes) {
		return g.log.commitTimes[offset]
	}
	return commitTime{index: index, time: g.node.scheduler.Now(), TimeSource: TimeSource{IsUpperBound: true}}
}

// searchCommitTimes returns the number of commitTimes that precede index.
func (l *memoryLog) searchCommitTimes(index uint64) int {
	offset, _ := slices.BinarySearchFunc(l.commitTimes, index, func(listed commitTime, index uint64) int { return cmp.Compare(listed.index, index) })
	return offset
}

// ReadPages fills pages from offset of the database file, with zeros beyond its end. Both are multiples of the page size. It fails once
// the Writer has ended. ErrTrimmed means that the log lacks entries after the version of the file, which advances soon.
func (c *Cursor) ReadPages(pages []byte, offset int64) (PageRange, error) {
	return c.runPageRequest(&pageRequest{pages: pages, offset: offset})
}

// AdvanceFile is ReadPages without pages. It also returns ErrTrimmed, and requests a checkpoint, while the file precedes minIndex.
func (c *Cursor) AdvanceFile(minIndex uint64) (PageRange, error) {
	return c.runPageRequest(&pageRequest{minIndex: minIndex})
}

func (c *Cursor) runPageRequest(request *pageRequest) (PageRange, error) {
	g, err := c.lockGroup()
	if err != nil || c.writer.err != nil {
		g.node.mutex.Unlock()
		return PageRange{}, ErrCursorEnded
	}
	request.err, request.signal = ErrCursorEnded, g.node.scheduler.NewSignal()
	c.writer.pageRequests = append(c.writer.pageRequests, request)
	g.wakeDatabaseTask()
	g.node.unlock()
	_ = request.signal.Wait(context.Background()) // The context cannot end. Writer.end notifies a request that has not begun.
	return request.result, request.err
}

// readRequestedPages is a step of the database task.
func (g *group) readRequestedPages() error {
	request, opened := g.writer.pageRequests[0], g.database
	g.writer.pageRequests = g.writer.pageRequests[1:]
	defer request.signal.Notify()
	err := g.runUnlocked(func() error {
		version, content, err := opened.OpenSnapshot()
		if err != nil {
			return err
		}
		request.result = PageRange{Version: version, Size: content.Size()}
		count, err := content.ReadAt(request.pages, request.offset)
		if clear(request.pages[count:]); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	request.result.ChangeIndex, request.err = g.changeIndex, err
	if err == nil && request.result.Version.Index < max(g.log.base.Index, request.minIndex) {
		opened.RequestCheckpoint()
		request.err = ErrTrimmed
	}
	return err
}

func (w *Writer) endPageRequests() {
	for _, request := range w.pageRequests {
		request.signal.Notify()
	}
	w.pageRequests = nil
}
