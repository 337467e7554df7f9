package protocol

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// backlog tracks the unbound calls that wait on disk, in one queue per route. Its memory depends
// on the number of routes, not of calls.
type backlog struct {
	queues map[int64]*backlogQueue // only those with calls
	// serviceCounts sums the queues by called service.
	serviceCounts map[string]int
	needsPump     bool
	// rotation gives each queue its turn to go first.
	rotation int
}

type backlogQueue struct {
	key   int64
	count int
	route route
	// routeChecked is false until route is known to hash to key under the current directory.
	routeChecked bool
}

func (m *Machine) loadBacklog(counts []BacklogCount) {
	m.backlog = backlog{queues: map[int64]*backlogQueue{}, serviceCounts: map[string]int{}}
	for _, stored := range counts {
		if first := m.loadFirstCall(BacklogIndex, stored.Key); first != nil {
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

func (m *Machine) checkBacklogLimit(service string) error {
	if count := m.backlog.serviceCounts[service]; count >= m.limits.MaxBacklogCalls {
		return base.Errorf(base.CodeBacklogFull, "%d calls wait for service %s; the limit is %d", count, service, m.limits.MaxBacklogCalls)
	}
	return nil
}

// bindOrEnqueue binds c in the fresh lane, or else appends it to the backlog.
func (m *Machine) bindOrEnqueue(c *call) {
	r := m.getRoute(c)
	var buffer [4]*window
	if w := chooseWindow(m.appendWindows(buffer[:0], r), r.method, wire.LaneFresh); w != nil {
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
	c.Phase, c.BacklogKey = PhaseBacklog, r.getBacklogKey()
	q := m.backlog.queues[c.BacklogKey]
	if q == nil {
		q = &backlogQueue{key: c.BacklogKey, route: r, routeChecked: true}
	}
	m.storage.AddEntry(BacklogIndex, Entry{Key: q.key, Call: c.ID.Counter})
	m.backlog.adjustCount(q, 1)
	m.onRollback(func() { m.backlog.adjustCount(q, -1) })
	m.requestPump()
}

// removeFromBacklog does nothing for a call in another phase. c must be under edit.
func (m *Machine) removeFromBacklog(c *call) {
	if c.BacklogKey == 0 {
		return
	}
	q := m.backlog.queues[c.BacklogKey]
	c.BacklogKey = 0
	m.storage.RemoveEntry(BacklogIndex, Entry{Key: q.key, Call: c.ID.Counter})
	m.backlog.adjustCount(q, -1)
	m.onRollback(func() { m.backlog.adjustCount(q, 1) })
}

// pumpBacklog binds up to one batch of waiting calls, oldest first in each queue.
func (m *Machine) pumpBacklog() {
	if !m.backlog.needsPump {
		return
	}
	m.backlog.needsPump = false
	m.backlog.rotation++
	queues, budget := listByKey(m.backlog.queues), m.limits.BatchSize
	for index := range queues {
		q := queues[(index+m.backlog.rotation)%len(queues)]
		if m.checkRoute(q) {
			budget -= m.bindQueuedCalls(q, budget)
		} else {
			budget -= m.rerouteQueuedCalls(q, budget)
		}
		if budget == 0 {
			m.requestPump()
			return
		}
	}
}

func (m *Machine) checkRoute(q *backlogQueue) bool {
	if !q.routeChecked {
		if first := m.loadFirstCall(BacklogIndex, q.key); first != nil {
			q.route = m.getRoute(first)
			q.routeChecked = q.route.getBacklogKey() == q.key
		}
	}
	return q.routeChecked
}

func (m *Machine) bindQueuedCalls(q *backlogQueue, limit int) (count int) {
	windows := m.appendWindows(nil, q.route)
	available := 0
	for _, w := range windows {
		if w.hasCredit(wire.LaneBacklog) {
			available += w.granted[wire.LaneBacklog].Calls - w.used[wire.LaneBacklog].Calls
		}
	}
	if available == 0 {
		return 0
	}
	for _, entry := range m.storage.ListEntries(BacklogIndex, Entry{Key: q.key}, q.key, min(limit, available)) {
		w := chooseWindow(windows, q.route.method, wire.LaneBacklog)
		c := m.loadCall(entry.Call)
		if w == nil || c == nil {
			break
		}
		count++
		if m.isPastDeadline(c) {
			m.applyDeadline(c)
			m.requestPump()
			continue
		}
		m.bindCall(c, w, wire.LaneBacklog)
		m.removeFromBacklog(c)
	}
	return count
}

// rerouteQueuedCalls moves calls whose route the directory has changed to their new queues.
func (m *Machine) rerouteQueuedCalls(q *backlogQueue, limit int) (count int) {
	entries := m.storage.ListEntries(BacklogIndex, Entry{Key: q.key}, q.key, limit)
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
