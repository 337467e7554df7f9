package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// pumpBatchDivisor limits the bindings of one transaction to this fraction of Limits.BatchSize.
	// Their results return at the same rate, and the caller's other work waits for both.
	pumpBatchDivisor = 4
	// callsPerExtraInstance spreads a large backlog without routing keys beyond Limits.SubsetSize.
	callsPerExtraInstance = 1024
	// Up to maxRecentCalls per queue may still take the fresh lane for recentCallAge.
	maxRecentCalls = 64
	recentCallAge  = time.Second
)

// backlog tracks the unbound calls that wait on disk, in one queue per route. Its memory depends
// on the number of routes, not of calls.
type backlog struct {
	queues map[int64]*backlogQueue // only those with calls
	// serviceCounts sums the queues by called service.
	serviceCounts map[string]int
	needsPump     bool
	// openTurns are the windows whose allowance waits for the next pump.
	openTurns []*window
	// timer requests a pump when a postponed dial is due.
	timer timer
}

type backlogQueue struct {
	key   int64
	count int
	route route
	// requestBytes is the size of the last call that was examined at the head of the queue.
	requestBytes int
	// routeChecked is false until route is known to hash to key under the current directory.
	routeChecked bool
	// recent lists the newest calls, so that a short stall or a reconnect does not put a fresh call
	// behind the whole backlog.
	recent queue[recentCall]
}

type recentCall struct {
	id         base.RecordID
	enqueuedAt time.Duration
}

func (m *Machine) loadBacklog(counts []record.BacklogCount) {
	m.backlog = backlog{queues: map[int64]*backlogQueue{}, serviceCounts: map[string]int{}}
	for _, stored := range counts {
		if first := m.loadFirstCall(record.BacklogIndex, stored.Key); first != nil {
			m.backlog.adjustCount(&backlogQueue{key: stored.Key, route: m.getRoute(first)}, stored.Count)
		}
	}
}

func (b *backlog) adjustCount(q *backlogQueue, delta int) {
	q.count += delta
	b.serviceCounts[q.route.method.name.Service] += delta
	if q.count == 0 {
		delete(b.queues, q.key)
	} else {
		b.queues[q.key] = q
	}
}

func (b *backlog) invalidateRoutes() {
	for _, q := range b.queues {
		q.routeChecked = false
		b.needsPump = true
	}
}

// requestPump notes that a waiting call may have become bindable.
func (m *Machine) requestPump() { m.backlog.needsPump = len(m.backlog.queues) > 0 }

func (m *Machine) checkBacklogLimit(service string, parent base.RecordID) error {
	if count := m.backlog.serviceCounts[service]; count >= m.limits.MaxBacklogCalls {
		if r := m.runs[parent]; r != nil && r.isAwaitedByDrain {
			return nil // The backlog may not shrink until that drain has ended.
		}
		return base.Errorf(base.CodeBacklogFull, "%d calls wait for service %s; the limit is %d", count, service, m.limits.MaxBacklogCalls)
	}
	return nil
}

// bindOrEnqueue binds c in the fresh lane, or else appends it to the backlog.
func (m *Machine) bindOrEnqueue(c *call) {
	r := m.getRoute(c)
	var buffer [4]*window
	windows := m.appendWindows(buffer[:0], r, m.limits.SubsetSize)
	for _, w := range windows {
		m.requestLease(w, c)
	}
	if w := m.chooseWindow(windows, wire.LaneFresh, c); w != nil {
		m.bindCall(c, w, wire.LaneFresh)
		return
	}
	m.events[eventCallBacklogged]++
	m.addToBacklog(c, r)
}

func (m *Machine) addToBacklog(c *call, r route) {
	if r.isFixed && r.instance == "" {
		// No callee is left to reject the call, which would otherwise wait for ever.
		m.unbindCall(c, &base.Error{Code: base.CodeUnknownService, Message: "the only instance that may run the call is not in the directory"})
		return
	}
	c.Phase, c.BacklogKey = record.PhaseBacklog, r.getBacklogKey()
	q := m.backlog.queues[c.BacklogKey]
	if q == nil {
		q = &backlogQueue{key: c.BacklogKey, route: r, routeChecked: true, requestBytes: c.Request.Size()}
	}
	m.storage.AddEntry(record.BacklogIndex, record.Entry{Key: q.key, Call: c.ID.Counter})
	m.backlog.adjustCount(q, 1)
	m.onRollback(func() { m.backlog.adjustCount(q, -1) })
	m.requestPump()
	q.recent.push(recentCall{c.ID.Counter, m.now.Monotonic})
	if q.recent.length() > maxRecentCalls {
		q.recent.pop()
	}
}

// removeFromBacklog does nothing for a call in another phase. c must be under edit.
func (m *Machine) removeFromBacklog(c *call) {
	if c.BacklogKey == 0 {
		return
	}
	q := m.backlog.queues[c.BacklogKey]
	c.BacklogKey = 0
	m.storage.RemoveEntry(record.BacklogIndex, record.Entry{Key: q.key, Call: c.ID.Counter})
	m.backlog.adjustCount(q, -1)
	m.onRollback(func() { m.backlog.adjustCount(q, 1) })
}

// pumpBacklog binds waiting calls as far as the open turns allow, oldest first in each queue, and
// asks for turns for the rest.
func (m *Machine) pumpBacklog() {
	b := &m.backlog
	for _, w := range b.openTurns {
		m.touch(w)
	}
	b.openTurns = truncate(b.openTurns)
	if !b.needsPump {
		return
	}
	b.needsPump = false
	queues, budget := listByKey(b.queues), max(m.limits.BatchSize/pumpBatchDivisor, 1)
	m.random.Shuffle(len(queues), func(i, j int) { queues[i], queues[j] = queues[j], queues[i] })
	for _, q := range queues {
		switch {
		case !m.checkRoute(q):
			budget -= m.rerouteQueuedCalls(q, budget)
		case q.route.method.countFreshTransactions() > m.limits.BatchSize:
			m.requestPump() // Further results would only wait in memory for their hooks.
		default:
			budget -= m.pumpQueue(q, budget)
		}
	}
	if budget == 0 {
		m.requestPump()
	}
}

func (m *Machine) checkRoute(q *backlogQueue) bool {
	if !q.routeChecked {
		if first := m.loadFirstCall(record.BacklogIndex, q.key); first != nil {
			q.route = m.getRoute(first)
			q.routeChecked = q.route.getBacklogKey() == q.key
		}
	}
	return q.routeChecked
}

func (m *Machine) pumpQueue(q *backlogQueue, limit int) (count int) {
	windows := m.appendWindows(nil, q.route, m.limits.SubsetSize+q.count/callsPerExtraInstance)
	count, _ = m.bindQueuedCalls(q, windows, wire.LaneBacklog, 0, limit)
	for q.recent.length() > 0 && m.now.Monotonic-q.recent.peek().enqueuedAt > recentCallAge {
		q.recent.pop()
	}
	if q.recent.length() > 0 {
		recentCount, lastID := m.bindQueuedCalls(q, windows, wire.LaneFresh, q.recent.peek().id, limit-count)
		count += recentCount
		for q.recent.length() > 0 && q.recent.peek().id <= lastID {
			q.recent.pop()
		}
	}
	for _, w := range windows {
		w.demand.addCalls(q.count, q.requestBytes)
		m.touch(w)
	}
	return count
}

// bindQueuedCalls binds up to limit calls of q, from firstID on, until one finds no credit in lane.
// It returns their count and the id of the last.
func (m *Machine) bindQueuedCalls(q *backlogQueue, windows []*window, lane wire.Lane, firstID base.RecordID, limit int) (int, base.RecordID) {
	available := 0
	for _, w := range windows {
		available += max(m.getAvailable(w, lane).Calls, 0)
	}
	limit = min(limit, available, q.count)
	if limit == 0 {
		return 0, 0
	}
	count, lastID := 0, base.RecordID(0)
	for _, entry := range m.storage.ListEntries(record.BacklogIndex, record.Entry{Key: q.key, Call: firstID}, q.key, limit) {
		c := m.loadCall(entry.Call)
		if c == nil {
			break
		}
		if lane == wire.LaneBacklog {
			q.requestBytes = c.Request.Size()
		}
		w := m.chooseWindow(windows, lane, c)
		if w == nil {
			break
		}
		count, lastID = count+1, entry.Call
		if m.isPastDeadline(c) {
			m.applyDeadline(c)
			m.requestPump()
			continue
		}
		m.bindCall(c, w, lane)
		m.removeFromBacklog(c)
	}
	return count, lastID
}

// rerouteQueuedCalls moves calls whose route the directory has changed to their new queues.
func (m *Machine) rerouteQueuedCalls(q *backlogQueue, limit int) (count int) {
	entries := m.storage.ListEntries(record.BacklogIndex, record.Entry{Key: q.key}, q.key, limit)
	for _, entry := range entries {
		if c := m.loadCall(entry.Call); c != nil {
			m.events[eventCallRerouted]++
			m.editCall(c)
			m.removeFromBacklog(c)
			m.addToBacklog(c, m.getRoute(c))
		}
	}
	return len(entries)
}
