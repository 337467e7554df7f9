package world

import (
	"container/heap"
	"time"
)

// maxDelay keeps a due time from overflowing.
const maxDelay = 100 * 365 * 24 * time.Hour

// event is a callback at a virtual time. It implements base.Alarm.
type event struct {
	process  *Process
	callback func()
	due      time.Duration
	sequence uint64
	// index is the event's index in the queue, or -1 if it is not pending.
	index int
	// isPostponed moves a due event of a paused process behind all others.
	isPostponed bool
}

func newEvent(process *Process, callback func()) *event {
	return &event{process: process, callback: callback, index: -1}
}

func (e *event) Reset(delay time.Duration) bool {
	wasPending := e.Stop()
	w := e.process.world
	w.lastSequence++
	e.due, e.sequence = w.elapsed+min(max(delay, 0), maxDelay), w.lastSequence
	e.isPostponed = false
	heap.Push(&w.events, e)
	return wasPending
}

func (e *event) Stop() bool {
	if !e.isPending() {
		return false
	}
	heap.Remove(&e.process.world.events, e.index)
	return true
}

func (e *event) isPending() bool { return e.index >= 0 }

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }

func (q eventQueue) Less(i, j int) bool {
	if q[i].isPostponed != q[j].isPostponed {
		return q[j].isPostponed
	}
	return q[i].due < q[j].due || q[i].due == q[j].due && q[i].sequence < q[j].sequence
}

func (q eventQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].index, q[j].index = i, j
}

func (q *eventQueue) Push(element any) {
	pushed := element.(*event)
	pushed.index = len(*q)
	*q = append(*q, pushed)
}

func (q *eventQueue) Pop() any {
	lastIndex := len(*q) - 1
	popped := (*q)[lastIndex]
	(*q)[lastIndex], popped.index = nil, -1
	*q = (*q)[:lastIndex]
	return popped
}
