package database

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	readerCacheBytes = 2 << 20
	// pauseTimeout ends a pause whose running snapshots do not end, and drainedTimeout one that the
	// writer does not use because it is busy.
	pauseTimeout   = 500 * time.Millisecond
	drainedTimeout = 50 * time.Millisecond
)

// readerPool runs snapshots on read-only connections that it opens on demand. It is safe for
// concurrent use.
type readerPool struct {
	path      string
	scheduler base.Scheduler
	connect   func() (*connection, error)
	// clearsCaches is for a file that can change without SQLite's knowledge between two snapshots.
	clearsCaches bool

	mutex sync.Mutex
	idle  []*connection
	// queues has one element for each nestingLevel in use, and activeCount sums their running snapshots.
	queues      []*snapshotQueue
	activeCount int
	isClosed    bool
	// isPaused is cleared by resume, or at the latest by resumeAlarm.
	isPaused    bool
	resumeAlarm base.Alarm
	// onDrained is called, with mutex held, when the last snapshot of a pause ends. The pause ends drainedDuration later.
	onDrained       func()
	drainedDuration time.Duration
	// wasPauseMissed is set if the latest pause timed out after its last snapshot had ended, until the next resume.
	wasPauseMissed bool
	// wasPauseExtended is set once the pause has restarted its timeout for the nested queries that it has admitted.
	wasPauseExtended bool
}

func newReaderPool(files fileSet, connect func() (*connection, error)) *readerPool {
	return &readerPool{path: files.path, scheduler: files.scheduler, connect: connect}
}

func (p *readerPool) runInSnapshot(ctx context.Context, read func(*connection) error) error {
	ticket, err := p.admit(ctx)
	if err != nil {
		return err
	}
	var conn *connection
	defer func() { p.release(ticket, conn) }()
	if err := ctx.Err(); err != nil {
		return err
	}
	if conn, err = p.acquireConnection(); err != nil {
		return err
	}
	if p.clearsCaches {
		if err := conn.ClearCache(); err != nil {
			return classifyError(err)
		}
	}
	return conn.runInSnapshot(read)
}

func (p *readerPool) acquireConnection() (*connection, error) {
	p.mutex.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mutex.Unlock()
		conn := p.idle[last]
		p.idle = p.idle[:last]
		return conn, nil
	}
	isClosed := p.isClosed
	p.mutex.Unlock()
	if isClosed {
		return nil, errClosed
	}
	conn, err := p.connect()
	if err != nil {
		return nil, describeOpenError(p.path, err)
	}
	if err := conn.configureMemory(readerCacheBytes); err != nil {
		return nil, describeOpenError(p.path, errors.Join(err, conn.close()))
	}
	return conn, nil
}

// release ends a snapshot. conn is nil if none was opened.
func (p *readerPool) release(ticket *snapshotTicket, conn *connection) {
	// A full cache grows by taking the pages of other connections. While it holds them, SQLite frees each clean page of the
	// writer after its use (journal/one-channel-rate.md).
	if conn != nil && conn.GetCacheBytes() >= readerCacheBytes {
		_ = conn.ClearCache() // The pages stay valid if that fails.
	}
	if conn != nil && !p.addIdleConnection(conn) {
		_ = conn.close() // It has nothing to lose. The last connection of a closed database checkpoints, so the mutex must be free.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseTicketLocked(ticket)
	if p.activeCount == 0 && p.isPaused {
		p.resumeAlarm.Reset(p.drainedDuration)
		p.onDrained()
	} else if p.isPaused && !p.wasPauseExtended && ticket.queue.level.queryDepth == 0 && !p.hasSnapshotBelowLocked(1) {
		p.wasPauseExtended = true // A nested query of another database can have started just now.
		p.resumeAlarm.Reset(pauseTimeout)
	}
}

func (p *readerPool) addIdleConnection(conn *connection) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isAdded = !p.isClosed && len(p.idle) < readerSlotCount && !conn.InTransaction(); isAdded {
		p.idle = append(p.idle, conn)
	}
	return isAdded
}

// pause delays new snapshots until resume or a timeout, if any snapshot is running. It reports whether a pause has begun.
func (p *readerPool) pause(onDrained func(), drainedDuration time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isPaused || p.activeCount == 0 || p.isClosed {
		return false
	}
	p.isPaused, p.wasPauseMissed, p.onDrained, p.drainedDuration = true, false, onDrained, drainedDuration
	p.wasPauseExtended, p.resumeAlarm = false, p.scheduler.AfterFunc(pauseTimeout, p.expirePause)
	return true
}

// pauseAndWait is pause for a writer that waits, for at most pauseTimeout, until the running snapshots have ended.
func (p *readerPool) pauseAndWait() {
	drained := p.scheduler.NewSignal()
	if p.pause(drained.Notify, pauseTimeout) {
		_ = base.WaitWithTimeout(context.Background(), p.scheduler, drained, pauseTimeout) // The context cannot end.
	}
}

func (p *readerPool) expirePause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wasPauseMissed = p.isPaused && p.activeCount == 0
	p.resumeLocked()
}

func (p *readerPool) hasMissedPause() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.wasPauseMissed
}

func (p *readerPool) resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wasPauseMissed = false
	p.resumeLocked()
}

func (p *readerPool) resumeLocked() {
	if p.isPaused {
		p.isPaused = false
		p.resumeAlarm.Stop()
		for _, queue := range p.queues {
			p.admitWaitersLocked(queue, false)
			p.restartOverflowLocked(queue)
		}
	}
}

// isDrained reports whether the pool is paused and its last snapshot has ended.
func (p *readerPool) isDrained() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isPaused && p.activeCount == 0
}

// close refuses new and waiting snapshots. A running one closes its connection when it ends.
func (p *readerPool) close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.idle {
		err = errors.Join(err, conn.close())
	}
	p.idle, p.isClosed = nil, true
	p.resumeLocked()
	for _, queue := range p.queues {
		p.admitWaitersLocked(queue, false)
	}
	return err
}
