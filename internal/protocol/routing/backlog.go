package routing

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
)

const (
	// Up to maxRecentCalls per queue may still take the fresh lane for recentCallAge.
	maxRecentCalls = 64
	recentCallAge  = time.Second
	// maxOutagePriority is how long after the start of an outage its calls go before older ones.
	maxOutagePriority = 30 * time.Second
	// maxOutages is the number of outages per queue whose calls go before older ones.
	maxOutages = 8
)

// Backlog counts the unbound calls that wait on disk, in one queue per route R. Its memory depends on the number
// of routes, not of calls.
//
// Invariants:
//   - Each listed queue has calls, and each queue with calls is listed.
//   - The count of a service is the sum of its queues.
type Backlog[R any] struct {
	queues        map[int64]*Queue[R]
	serviceCounts map[string]int
}

// Queue describes the calls that have one key in the backlog index. They are bound oldest first, with two exceptions
// that keep a short disturbance from putting a new call behind the whole queue. Both are hints, which a rollback
// or a restart may lose.
type Queue[R any] struct {
	Key   int64
	Route R
	// IsRouteChecked is false until Route is known to hash to Key under the current directory.
	IsRouteChecked bool
	// RequestBytes is the size of the last call that was examined for a turn.
	RequestBytes int
	// TurnCursor and ExpressCursor are the hashes of the fairness keys that were last offered such credit. They are hints too.
	TurnCursor, ExpressCursor int64

	service  string
	count    int
	newestID base.RecordID
	// recent lists the newest calls, which may still take the fresh lane.
	recent deque.Deque[recentCall]
	// outages is ordered by start. The calls of the last one get the next turns. Each outage has its own range, since
	// one range for two of them would include all calls in between.
	outages []outage
	// wasUnreachable says that the last of outages has not ended.
	wasUnreachable bool
}

// outage holds consecutive calls that were made while no callee was reachable.
type outage struct {
	calls     IDRange
	startedAt time.Duration
}

type recentCall struct {
	id         base.RecordID
	enqueuedAt time.Duration
}

// IDRange is an inclusive range of call ids. The zero value is empty.
type IDRange struct{ First, Last base.RecordID }

// NewBacklog returns an empty backlog.
func NewBacklog[R any]() Backlog[R] {
	return Backlog[R]{queues: map[int64]*Queue[R]{}, serviceCounts: map[string]int{}}
}

// NewQueue returns an empty queue of calls to service.
func NewQueue[R any](key int64, service string, route R) *Queue[R] {
	return &Queue[R]{Key: key, Route: route, service: service}
}

// GetQueue returns nil if no call has key.
func (b *Backlog[R]) GetQueue(key int64) *Queue[R] { return b.queues[key] }

// ListQueues returns the queues by ascending key.
func (b *Backlog[R]) ListQueues() []*Queue[R] {
	queues := make([]*Queue[R], 0, len(b.queues))
	for _, key := range slices.Sorted(maps.Keys(b.queues)) {
		queues = append(queues, b.queues[key])
	}
	return queues
}

// IsEmpty reports whether no call waits.
func (b *Backlog[R]) IsEmpty() bool { return len(b.queues) == 0 }

// CountServiceCalls returns the number of calls that wait for service.
func (b *Backlog[R]) CountServiceCalls(service string) int { return b.serviceCounts[service] }

// LoadQueue adds q with the callCount calls that are stored under its key.
func (b *Backlog[R]) LoadQueue(q *Queue[R], callCount int) { b.adjustCount(q, callCount) }

// AddCall appends the call id to q. isReachable says whether its route has a usable callee.
func (b *Backlog[R]) AddCall(log *undo.Log, q *Queue[R], id base.RecordID, now time.Duration, isReachable bool) {
	b.adjustCountInTransaction(log, q, 1)
	if id <= q.newestID {
		return // The call is not new, but was delayed or rejected.
	}
	q.newestID = id
	if q.recent.PushBack(recentCall{id, now}); q.recent.Len() > maxRecentCalls {
		q.recent.PopFront()
	}
	switch {
	case isReachable:
	case q.wasUnreachable:
		q.outages[len(q.outages)-1].calls.Last = id
	default:
		q.outages = append(q.outages[max(len(q.outages)-maxOutages+1, 0):], outage{IDRange{id, id}, now})
	}
	q.wasUnreachable = !isReachable
}

// RemoveCall counts one call less in q.
func (b *Backlog[R]) RemoveCall(log *undo.Log, q *Queue[R]) { b.adjustCountInTransaction(log, q, -1) }

func (b *Backlog[R]) adjustCountInTransaction(log *undo.Log, q *Queue[R], delta int) {
	b.adjustCount(q, delta)
	log.Add(func() { b.adjustCount(q, -delta) })
}

func (b *Backlog[R]) adjustCount(q *Queue[R], delta int) {
	q.count += delta
	b.serviceCounts[q.service] += delta
	if q.count == 0 {
		delete(b.queues, q.Key)
	} else {
		b.queues[q.Key] = q
	}
}

// InvalidateRoutes records that the directory has changed.
func (b *Backlog[R]) InvalidateRoutes() {
	for _, q := range b.queues {
		q.IsRouteChecked = false
	}
}

// CountCalls returns the number of calls in q.
func (q *Queue[R]) CountCalls() int { return q.count }

// GetRecentCalls returns the calls that may take the fresh lane.
func (q *Queue[R]) GetRecentCalls(now time.Duration) IDRange {
	for q.recent.Len() > 0 && now-q.recent.Front().enqueuedAt > recentCallAge {
		q.recent.PopFront()
	}
	if q.recent.Len() == 0 {
		return IDRange{}
	}
	return IDRange{q.recent.Front().id, q.newestID}
}

// RemoveRecentCalls records that the recent calls before nextID have left q.
func (q *Queue[R]) RemoveRecentCalls(nextID base.RecordID) {
	for q.recent.Len() > 0 && q.recent.Front().id < nextID {
		q.recent.PopFront()
	}
}

// GetOutageCalls returns the calls that go before older ones. A callee must be reachable.
func (q *Queue[R]) GetOutageCalls(now time.Duration) IDRange {
	q.wasUnreachable = false
	q.outages = slices.DeleteFunc(q.outages, func(o outage) bool { return now-o.startedAt > maxOutagePriority })
	if len(q.outages) == 0 {
		return IDRange{}
	}
	return q.outages[len(q.outages)-1].calls
}

// RemoveOutageCalls records that the calls before nextID, in the range that GetOutageCalls has just returned, have left q.
func (q *Queue[R]) RemoveOutageCalls(nextID base.RecordID) {
	last := len(q.outages) - 1
	if q.outages[last].calls.First = nextID; nextID > q.outages[last].calls.Last {
		q.outages = q.outages[:last]
	}
}

// CheckInvariants compares the counts with each other.
func (b *Backlog[R]) CheckInvariants() error {
	remaining := maps.Clone(b.serviceCounts)
	for _, q := range b.ListQueues() {
		if remaining[q.service] -= q.count; q.count <= 0 {
			return fmt.Errorf("backlog queue %d is listed with %d calls", q.Key, q.count)
		}
	}
	for _, service := range slices.Sorted(maps.Keys(remaining)) {
		if remaining[service] != 0 {
			return fmt.Errorf("the backlog counts %d calls more for service %s than its queues have", remaining[service], service)
		}
	}
	return nil
}
