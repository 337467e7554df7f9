package scheduler

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// backlogPeriod gives the backlog lane one in this many starts while both lanes have tasks.
	backlogPeriod = 4
	// The backlog lane leaves one in spareSlotDivisor concurrency slots free, up to maxSpareSlots, so
	// that a fresh call need not wait for a slow handler to return.
	spareSlotDivisor = 8
	maxSpareSlots    = 8
)

const (
	// LaneStarted precedes the lanes of package wire. It is for runs that need a further permit, which would accumulate if new runs got a part.
	LaneStarted = wire.LaneCount
	laneCount   = LaneStarted + 1
)

// queue holds the tasks of one method and class. It serves the highest priority that has a task, and gives each of its flows one task in turn.
type queue[T any] struct {
	method      *Method[T]
	class       Class
	laneLengths [laneCount]int
	// levels has the priorities that have tasks, highest first.
	levels []*level[T]
	// flows has the flows that have tasks, except for defaultFlow. That and defaultLevel are embedded, so that most tasks need no allocation.
	flows        map[wire.Precedence]*flow[T]
	defaultFlow  flow[T]
	defaultLevel level[T]
	// share is in Scheduler.ready while it is active.
	share share[*queue[T]]
}

// level holds the flows of one priority, in the order of their next turns.
type level[T any] struct {
	priority int
	flows    list[*flow[T]]
	// freshFlows has those with a task outside the backlog lane, which may take a spare slot.
	freshFlows list[*flow[T]]
}

// flow holds the tasks that have one precedence. Any lane can use the share that the others leave.
type flow[T any] struct {
	precedence wire.Precedence
	// level is nil while the flow has no task.
	level           *level[T]
	node, freshNode node[*flow[T]]
	lanes           [laneCount]list[T]
	selectedCount   uint
	// turn is set only behind a gate.
	turn gateTurn
}

func (q *queue[T]) countTasks() int {
	return q.laneLengths[wire.LaneFresh] + q.laneLengths[wire.LaneBacklog] + q.laneLengths[LaneStarted]
}

func (q *queue[T]) findLevel(priority int) (index int, isFound bool) {
	return slices.BinarySearchFunc(q.levels, priority, func(l *level[T], priority int) int { return cmp.Compare(priority, l.priority) })
}

// getPriority returns that of the next task. q must have a task.
func (q *queue[T]) getPriority() int { return q.levels[0].priority }

// findFlow returns nil if no task has precedence.
func (q *queue[T]) findFlow(precedence wire.Precedence) *flow[T] {
	switch {
	case !precedence.IsZero():
		return q.flows[precedence]
	case q.defaultFlow.level != nil:
		return &q.defaultFlow
	}
	return nil
}

func (q *queue[T]) add(entry *Entry[T], precedence wire.Precedence) {
	f := q.findFlow(precedence)
	if f == nil {
		f = q.addFlow(precedence)
	}
	if entry.flow = f; entry.lane != wire.LaneBacklog && !f.hasFreshTask() {
		f.level.freshFlows.push(&f.freshNode)
	}
	f.lanes[entry.lane].push(&entry.node)
	q.laneLengths[entry.lane]++
}

func (q *queue[T]) addFlow(precedence wire.Precedence) *flow[T] {
	var turn gateTurn
	if gate := q.getGate(); gate != nil {
		gate.adjustKeyCount(precedence, 1)
		turn = gate.takeLastTurn()
	}
	f := &q.defaultFlow
	if !precedence.IsZero() {
		if f = (&flow[T]{precedence: precedence}); q.flows == nil {
			q.flows = map[wire.Precedence]*flow[T]{}
		}
		q.flows[precedence] = f
	}
	f.level, f.turn, f.node.value, f.freshNode.value = q.getLevel(precedence.Priority), turn, f, f
	f.level.flows.push(&f.node)
	return f
}

// getLevel adds the level of priority if it is missing.
func (q *queue[T]) getLevel(priority int) *level[T] {
	index, isFound := q.findLevel(priority)
	switch {
	case isFound:
	case priority == 0:
		q.levels = slices.Insert(q.levels, index, &q.defaultLevel)
	default:
		q.levels = slices.Insert(q.levels, index, &level[T]{priority: priority})
	}
	return q.levels[index]
}

func (q *queue[T]) remove(entry *Entry[T]) {
	f := entry.flow
	f.lanes[entry.lane].remove(&entry.node)
	q.laneLengths[entry.lane]--
	if entry.lane != wire.LaneBacklog && !f.hasFreshTask() {
		f.level.freshFlows.remove(&f.freshNode)
	}
	if entry.flow = nil; f.countTasks() > 0 {
		return
	}
	if f.level.flows.remove(&f.node); f.level.flows.length == 0 {
		index, _ := q.findLevel(f.level.priority)
		q.levels = slices.Delete(q.levels, index, index+1)
	}
	if f.level = nil; f != &q.defaultFlow {
		delete(q.flows, f.precedence)
	}
	if gate := q.getGate(); gate != nil {
		gate.adjustKeyCount(f.precedence, -1)
	}
}

// getNextFlow returns the flow whose turn it is. q must be runnable.
func (q *queue[T]) getNextFlow() *flow[T] {
	if q.class.needsSlot() && q.method.usedSlots >= q.method.getBacklogSlotLimit() && q.getPriority() <= 0 {
		return q.levels[0].freshFlows.first.value
	}
	return q.levels[0].flows.first.value
}

// sortFlows puts the flows with the fewest tasks first.
func (q *queue[T]) sortFlows() {
	for _, l := range q.levels {
		flows := make([]*flow[T], 0, l.flows.length)
		for current := l.flows.first; current != nil; current = current.next {
			flows = append(flows, current.value)
		}
		slices.SortStableFunc(flows, func(a, b *flow[T]) int { return cmp.Compare(a.countTasks(), b.countTasks()) })
		for _, f := range flows {
			f.moveToBack()
			if gate := q.getGate(); gate != nil { // The flows of its other queues are ordered by the same count.
				f.turn.position = uint64(f.countTasks())
				gate.lastPosition = max(gate.lastPosition, f.turn.position)
			}
		}
	}
}

// moveToBack puts f behind the other flows of its level.
func (f *flow[T]) moveToBack() {
	if l := f.level; l.flows.length > 1 {
		l.flows.remove(&f.node)
		l.flows.push(&f.node)
		if f.hasFreshTask() {
			l.freshFlows.remove(&f.freshNode)
			l.freshFlows.push(&f.freshNode)
		}
	}
}

func (f *flow[T]) hasFreshTask() bool { return f.countTasks() > f.lanes[wire.LaneBacklog].length }

func (f *flow[T]) countTasks() int {
	return f.lanes[wire.LaneFresh].length + f.lanes[wire.LaneBacklog].length + f.lanes[LaneStarted].length
}

// selectTask returns the first task of one lane.
func (f *flow[T]) selectTask() T {
	if started := &f.lanes[LaneStarted]; started.length > 0 {
		return started.first.value
	}
	fresh, backlog := &f.lanes[wire.LaneFresh], &f.lanes[wire.LaneBacklog]
	f.selectedCount++
	if backlog.length > 0 && (fresh.length == 0 || f.selectedCount%backlogPeriod == 0) {
		return backlog.first.value
	}
	return fresh.first.value
}

// getSlotLimit returns how many of the method's slots the next task of q may fill. q must have a task.
func (q *queue[T]) getSlotLimit() int {
	if q.levels[0].freshFlows.length > 0 || q.getPriority() > 0 {
		return q.method.SlotLimit
	}
	return q.method.getBacklogSlotLimit()
}

func (m *Method[T]) getBacklogSlotLimit() int {
	return m.SlotLimit - min(m.SlotLimit/spareSlotDivisor, maxSpareSlots)
}

// list is a doubly linked list. Unlike container/list it allocates nothing, since its owners embed the nodes.
type list[T any] struct {
	first, last *node[T]
	length      int
}

type node[T any] struct {
	previous, next *node[T]
	value          T
}

func (l *list[T]) push(added *node[T]) {
	if added.previous = l.last; l.last == nil {
		l.first = added
	} else {
		l.last.next = added
	}
	l.last = added
	l.length++
}

func (l *list[T]) remove(removed *node[T]) {
	if removed.previous == nil {
		l.first = removed.next
	} else {
		removed.previous.next = removed.next
	}
	if removed.next == nil {
		l.last = removed.previous
	} else {
		removed.next.previous = removed.previous
	}
	removed.previous, removed.next = nil, nil
	l.length--
}
