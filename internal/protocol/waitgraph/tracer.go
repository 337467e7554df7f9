// Package waitgraph finds cycles in the wait-for graph of calls and runs, of which each instance sees only a part.
package waitgraph

import (
	"cmp"
	"container/heap"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// MinTraceInterval is the least time between two traces from one origin.
	MinTraceInterval = 200 * time.Millisecond
	maxTraceInterval = 30 * time.Second
	// visitDuration is how long a run ignores further messages of a trace. That keeps duplicates
	// from multiplying, and a cycle from becoming a busy loop.
	visitDuration = MinTraceInterval / 2
)

// Tracer is one instance's part of edge chasing. A drain and an ordering key both hold calls back until other calls have
// finished, and those can wait for the calls that are held back. A wire.Trace therefore follows the edges:
//
//   - from a bound call to its run,
//   - from a run to each call that it waits for,
//   - from a call behind an ordering key to the call that holds the key.
//
// An origin repeats its trace while it waits, so nothing is stored and any message may be lost. A trace that returns to
// the call from which it started has found a cycle:
//
//   - If the holder of the key is an ancestor, the call is part of the holder's work, and overtakes it.
//   - Otherwise no order satisfies all calls, and the one with the highest id in the cycle fails. Only its trace passes the others.
//
// The invariants are that each origin is scheduled exactly once, and that GetWakeTime covers every origin and visit.
type Tracer struct {
	// abandonTimeout is the age from which a wait that its handler could abandon counts as an edge.
	abandonTimeout time.Duration
	origins        map[Origin]*scheduledOrigin
	schedule       originHeap
	// visited is cleared at visitsExpireAt, which is 0 while it is empty.
	visited        map[visit]bool
	visitsExpireAt time.Duration
}

// Origin is the wait of a run for a call that may be behind an ordering key.
type Origin struct{ Run, Call base.RecordID }

type visit struct {
	run    base.RecordID
	waiter base.CallID
}

// Edge is the wait of a run for an open call.
type Edge struct {
	Call base.CallID
	// Blocker is the call that holds the ordering key for which Call waits, or 0.
	Blocker base.RecordID
	IsChild bool
	// IsAbandonable says that the run may finish before the call. Age is how long it has waited.
	IsAbandonable bool
	Age           time.Duration
}

// Action is what follows from a trace that has reached an Edge.
type Action uint8

// The actions.
const (
	Stop Action = iota
	// ForwardToCall and ForwardToBlocker pass the trace on to the run of Edge.Call or Edge.Blocker.
	ForwardToCall
	ForwardToBlocker
	// Overtake sends Edge.Call although Edge.Blocker holds its key.
	Overtake
	// FailCall ends Edge.Call with CodeDeadlock.
	FailCall
)

// New returns a tracer without origins.
func New(abandonTimeout time.Duration) *Tracer {
	return &Tracer{abandonTimeout: abandonTimeout, origins: map[Origin]*scheduledOrigin{}}
}

// Follow returns the action for the trace of an ordering key at edge, and the trace to forward.
func (t *Tracer) Follow(trace wire.Trace, edge Edge) (Action, wire.Trace) {
	trace.IsIndirect = trace.IsIndirect || !edge.IsChild
	switch hasReturned := edge.Call == trace.Waiter && edge.Blocker == trace.Blocker; {
	case edge.IsAbandonable && edge.Age < t.abandonTimeout:
		return Stop, trace
	case edge.Blocker == 0:
		return ForwardToCall, trace
	case hasReturned && trace.IsIndirect:
		return FailCall, trace
	case hasReturned:
		return Overtake, trace
	case cmp.Or(cmp.Compare(edge.Call.Counter, trace.Waiter.Counter), cmp.Compare(edge.Call.Epoch, trace.Waiter.Epoch)) < 0:
		trace.IsIndirect = true
		return ForwardToBlocker, trace
	}
	return Stop, trace
}

// VisitRun reports whether trace has not reached run recently.
func (t *Tracer) VisitRun(run base.RecordID, trace wire.Trace, now time.Duration) (isFirst bool) {
	if t.visited == nil {
		t.visited, t.visitsExpireAt = map[visit]bool{}, now+visitDuration
	}
	key := visit{run, trace.Waiter}
	isFirst, t.visited[key] = !t.visited[key], true
	return isFirst
}

// ScheduleOrigin makes a trace from origin due at now. It needs no undo, since Advance drops a wait that does not exist.
func (t *Tracer) ScheduleOrigin(origin Origin, now time.Duration) {
	if scheduled := t.origins[origin]; scheduled != nil {
		scheduled.dueAt = now
		heap.Fix(&t.schedule, scheduled.index)
		return
	}
	t.origins[origin] = &scheduledOrigin{Origin: origin, dueAt: now}
	heap.Push(&t.schedule, t.origins[origin])
}

// Advance calls startTrace for up to limit origins that are due. That returns the call from which it has started a
// trace, or zero if the origin no longer waits behind an ordering key.
func (t *Tracer) Advance(log *undo.Log, now time.Duration, limit int, startTrace func(Origin) base.CallID) {
	if t.visitsExpireAt <= now {
		t.visited, t.visitsExpireAt = nil, 0
	}
	for ; limit > 0 && len(t.schedule) > 0 && t.schedule[0].dueAt <= now; limit-- {
		due := t.schedule[0]
		waiter := startTrace(due.Origin)
		if waiter.IsZero() {
			heap.Remove(&t.schedule, due.index)
			delete(t.origins, due.Origin)
			log.Add(func() { t.ScheduleOrigin(due.Origin, now) })
			continue
		}
		if waiter != due.waiter {
			due.waiter, due.traceCount = waiter, 0
		}
		due.dueAt = now + base.ComputeBackoff(MinTraceInterval, maxTraceInterval, due.traceCount)
		due.traceCount++
		heap.Fix(&t.schedule, due.index)
	}
}

// GetWakeTime returns when Advance has work, or 0 for never.
func (t *Tracer) GetWakeTime() time.Duration {
	if len(t.schedule) == 0 {
		return t.visitsExpireAt
	}
	return base.PickEarliest(t.visitsExpireAt, t.schedule[0].dueAt)
}

// CheckInvariants returns an error if an invariant of [Tracer] is violated.
func (t *Tracer) CheckInvariants() error {
	if len(t.origins) != len(t.schedule) || len(t.visited) > 0 && t.visitsExpireAt == 0 {
		return fmt.Errorf("%d of %d origins are scheduled, and %d visits expire at %s", len(t.schedule), len(t.origins), len(t.visited), t.visitsExpireAt)
	}
	for index, scheduled := range t.schedule {
		if t.origins[scheduled.Origin] != scheduled || scheduled.index != index || scheduled.dueAt < t.GetWakeTime() {
			return fmt.Errorf("origin %+v at index %d of the schedule is unknown, or due before the wake time", *scheduled, index)
		}
	}
	return nil
}
