package database

import (
	"container/list"
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// readerSlotCount is the number of snapshots that start without delay, and of idle connections.
	readerSlotCount = 8
	// overflowInterval is the interval at which further snapshots start while no slot becomes free, so that a
	// few slow ones do not block the rest.
	overflowInterval = 2 * time.Millisecond
	// maxSnapshotCount bounds the running snapshots of one queue. Each needs two file descriptors and a page cache.
	maxSnapshotCount = 64
)

type snapshotDepthKey struct{}

// WithSnapshotDepth returns a context for a snapshot on which depth running snapshots or transaction functions wait.
func WithSnapshotDepth(ctx context.Context, depth int) context.Context {
	return context.WithValue(ctx, snapshotDepthKey{}, depth)
}

// GetSnapshotDepth returns the depth from WithSnapshotDepth, or 0.
func GetSnapshotDepth(ctx context.Context) int {
	depth, _ := ctx.Value(snapshotDepthKey{}).(int)
	return depth
}

type queryDepthKey struct{}

// WithQueryDepth returns a context for the snapshots of a query on which a chain of queryDepth snapshots waits, each
// through a query. Those can belong to any database.
func WithQueryDepth(ctx context.Context, queryDepth int) context.Context {
	return context.WithValue(ctx, queryDepthKey{}, queryDepth)
}

// GetQueryDepth returns the depth from WithQueryDepth, or 0.
func GetQueryDepth(ctx context.Context) int {
	queryDepth, _ := ctx.Value(queryDepthKey{}).(int)
	return queryDepth
}

// nestingLevel holds the results of GetQueryDepth and GetSnapshotDepth.
type nestingLevel struct{ queryDepth, snapshotDepth int }

// snapshotQueue admits the snapshots of one level in order of arrival. Each level has its own queue: in a shared
// one, the outer snapshots could hold every slot while they wait for their inner ones.
//
// Invariant: slotCount <= readerSlotCount and slotCount <= runningCount <= maxSnapshotCount. The pool's mutex
// guards all fields.
type snapshotQueue struct {
	level nestingLevel
	// waiters holds values of type *snapshotTicket.
	waiters                 list.List
	slotCount, runningCount int
	overflowAlarm           base.Alarm
}

// snapshotTicket is one snapshot's request to run.
type snapshotTicket struct {
	queue *snapshotQueue
	// signal is nil unless the snapshot has to wait.
	signal              base.Signal
	isAdmitted, hasSlot bool
}

// admit returns once a snapshot may start, which releaseTicket must follow, or with the error of ctx.
func (p *readerPool) admit(ctx context.Context) (*snapshotTicket, error) {
	level := nestingLevel{GetQueryDepth(ctx), GetSnapshotDepth(ctx)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.queues, func(queue *snapshotQueue) bool { return queue.level == level })
	if index < 0 {
		index, p.queues = len(p.queues), append(p.queues, &snapshotQueue{level: level})
	}
	queue := p.queues[index]
	ticket := &snapshotTicket{queue: queue}
	if queue.waiters.Len() == 0 && p.canAdmitLocked(queue, false) {
		p.grantLocked(ticket)
		return ticket, nil
	}
	ticket.signal = p.scheduler.NewSignal()
	element := queue.waiters.PushBack(ticket)
	if queue.waiters.Len() == 1 {
		p.restartOverflowLocked(queue)
	}
	p.mutex.Unlock()
	err := ticket.signal.Wait(ctx)
	p.mutex.Lock()
	if !ticket.isAdmitted {
		queue.waiters.Remove(element)
		return nil, err
	}
	return ticket, nil
}

// canAdmitLocked lets inner snapshots pass during a pause, which would otherwise wait for them. A nested query passes only
// while a snapshot of a lower query depth runs here: its outer one can belong to another database, and the pause would never drain.
func (p *readerPool) canAdmitLocked(queue *snapshotQueue, allowsOverflow bool) bool {
	isPaused := p.isPaused && queue.level.snapshotDepth == 0 && !p.hasSnapshotBelowLocked(queue.level.queryDepth)
	return p.isClosed || !isPaused && queue.runningCount < maxSnapshotCount && (allowsOverflow || queue.slotCount < readerSlotCount)
}

// hasSnapshotBelowLocked reports whether a snapshot with a lower query depth than queryDepth is running.
func (p *readerPool) hasSnapshotBelowLocked(queryDepth int) bool {
	return slices.ContainsFunc(p.queues, func(queue *snapshotQueue) bool { return queue.runningCount > 0 && queue.level.queryDepth < queryDepth })
}

func (p *readerPool) grantLocked(ticket *snapshotTicket) {
	queue := ticket.queue
	ticket.isAdmitted, ticket.hasSlot = true, queue.slotCount < readerSlotCount
	if ticket.hasSlot {
		queue.slotCount++
	}
	queue.runningCount++
	p.activeCount++
}

// admitWaitersLocked fills the free slots. If allowsOverflow is set, the first waiter needs none.
func (p *readerPool) admitWaitersLocked(queue *snapshotQueue, allowsOverflow bool) {
	for ; queue.waiters.Len() > 0 && p.canAdmitLocked(queue, allowsOverflow); allowsOverflow = false {
		ticket := queue.waiters.Remove(queue.waiters.Front()).(*snapshotTicket)
		p.grantLocked(ticket)
		ticket.signal.Notify()
		p.restartOverflowLocked(queue)
	}
}

func (p *readerPool) restartOverflowLocked(queue *snapshotQueue) {
	switch {
	case queue.waiters.Len() == 0 || p.isClosed: // A pending alarm will find nothing to do.
	case queue.overflowAlarm != nil:
		queue.overflowAlarm.Reset(overflowInterval)
	default:
		queue.overflowAlarm = p.scheduler.AfterFunc(overflowInterval, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.admitWaitersLocked(queue, true)
		})
	}
}

func (p *readerPool) releaseTicketLocked(ticket *snapshotTicket) {
	queue := ticket.queue
	wasFull := queue.runningCount == maxSnapshotCount
	if ticket.hasSlot {
		queue.slotCount--
	}
	queue.runningCount--
	p.activeCount--
	p.admitWaitersLocked(queue, false)
	if wasFull {
		p.restartOverflowLocked(queue)
	}
}
