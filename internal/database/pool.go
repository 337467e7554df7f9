package database

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

const (
	// readerSlotCount is the number of snapshots that start without delay, and of idle connections.
	readerSlotCount = 8
	// overflowInterval is the interval at which further snapshots start while no slot becomes free.
	// A hard limit would deadlock nested snapshots.
	overflowInterval = 2 * time.Millisecond
	readerCacheBytes = 2 << 20
	// pauseTimeout ends a pause whose running snapshots do not end, and drainedTimeout one that the
	// writer does not use because it is idle.
	pauseTimeout   = 500 * time.Millisecond
	drainedTimeout = 10 * time.Millisecond
)

// readerPool runs snapshots on read-only connections that it opens on demand. It is safe for
// concurrent use.
type readerPool struct {
	path string
	// slots and firstWaiter are semaphores. Only the holder of firstWaiter may start without a slot.
	slots, firstWaiter chan struct{}

	mutex       sync.Mutex
	idle        []*connection
	activeCount int
	isClosed    bool
	// resumed is non-nil during a pause, and is closed at its end, at the latest by resumeTimer.
	resumed     chan struct{}
	resumeTimer *time.Timer
	// onIdle is called, with mutex held, if a pause times out with no snapshot running.
	onIdle func()
}

func newReaderPool(path string) *readerPool {
	return &readerPool{path: path, slots: make(chan struct{}, readerSlotCount), firstWaiter: make(chan struct{}, 1)}
}

func (p *readerPool) runInSnapshot(ctx context.Context, read func(*connection) error) error {
	p.waitUntilResumed(ctx)
	if p.acquireSlot(ctx) {
		defer func() { <-p.slots }()
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	conn, err := p.acquireConnection()
	defer p.releaseConnection(conn)
	if err != nil {
		return err
	}
	return conn.runInSnapshot(read)
}

// acquireSlot waits until a snapshot may start or ctx ends, and reports whether it took a slot.
func (p *readerPool) acquireSlot(ctx context.Context) bool {
	select {
	case p.slots <- struct{}{}:
		return true
	default:
	}
	select {
	case p.firstWaiter <- struct{}{}:
		defer func() { <-p.firstWaiter }()
	case <-ctx.Done():
		return false
	}
	select {
	case p.slots <- struct{}{}:
		return true
	case <-time.After(overflowInterval):
		return false
	}
}

// acquireConnection must be followed by releaseConnection, even if it fails.
func (p *readerPool) acquireConnection() (*connection, error) {
	p.mutex.Lock()
	p.activeCount++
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
	conn, err := openConnection(p.path, "", sqlite.ReadOnly)
	if err != nil {
		return nil, describeOpenError(p.path, err)
	}
	if err := conn.configureMemory(readerCacheBytes); err != nil {
		return nil, describeOpenError(p.path, errors.Join(err, conn.close()))
	}
	return conn, nil
}

func (p *readerPool) releaseConnection(conn *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount--
	if p.activeCount == 0 && p.resumed != nil {
		p.resumeTimer.Reset(drainedTimeout)
	}
	switch {
	case conn == nil: // No connection was opened.
	case p.isClosed || len(p.idle) == readerSlotCount || conn.InTransaction():
		_ = conn.close() // A read-only connection has nothing to lose.
	default:
		p.idle = append(p.idle, conn)
	}
}

// pause delays new snapshots until resume or a timeout, if any snapshot is running.
func (p *readerPool) pause(onIdle func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resumed == nil && p.activeCount > 0 && !p.isClosed {
		p.resumed, p.resumeTimer, p.onIdle = make(chan struct{}), time.AfterFunc(pauseTimeout, p.expirePause), onIdle
	}
}

func (p *readerPool) expirePause() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.resumed != nil && p.activeCount == 0 {
		p.onIdle()
	}
	p.resumeLocked()
}

func (p *readerPool) resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resumeLocked()
}

func (p *readerPool) resumeLocked() {
	if p.resumed != nil {
		p.resumeTimer.Stop()
		close(p.resumed)
		p.resumed = nil
	}
}

// isDrained reports whether the pool is paused and its last snapshot has ended.
func (p *readerPool) isDrained() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.resumed != nil && p.activeCount == 0
}

func (p *readerPool) waitUntilResumed(ctx context.Context) {
	p.mutex.Lock()
	resumed := p.resumed
	p.mutex.Unlock()
	if resumed != nil {
		select {
		case <-resumed:
		case <-ctx.Done():
		}
	}
}

// close refuses new snapshots. A running one closes its connection when it ends.
func (p *readerPool) close() (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resumeLocked()
	for _, conn := range p.idle {
		err = errors.Join(err, conn.close())
	}
	p.idle, p.isClosed = nil, true
	return err
}
