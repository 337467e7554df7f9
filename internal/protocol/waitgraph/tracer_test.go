package waitgraph

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func newID(counter base.RecordID) base.CallID { return base.CallID{Epoch: 1, Counter: counter} }

func TestFollow(t *testing.T) {
	tracer, trace := New(time.Minute), wire.Trace{Waiter: newID(5), Blocker: 2}
	for name, testCase := range map[string]struct {
		edge       Edge
		expected   Action
		isIndirect bool
	}{
		"sent child":           {Edge{Call: newID(9), IsChild: true}, ForwardToCall, false},
		"sent call":            {Edge{Call: newID(9)}, ForwardToCall, true},
		"descendant":           {Edge{Call: newID(5), Blocker: 2, IsChild: true}, Overtake, false},
		"call that is awaited": {Edge{Call: newID(5), Blocker: 2}, FailCall, true},
		"new blocker":          {Edge{Call: newID(5), Blocker: 3, IsChild: true}, Stop, false},
		"lower id":             {Edge{Call: newID(4), Blocker: 1, IsChild: true}, ForwardToBlocker, true},
		"higher id":            {Edge{Call: newID(6), Blocker: 1, IsChild: true}, Stop, false},
		"recent optional wait": {Edge{Call: newID(5), Blocker: 2, IsAbandonable: true, Age: time.Minute - 1}, Stop, true},
		"old optional wait":    {Edge{Call: newID(5), Blocker: 2, IsAbandonable: true, Age: time.Minute}, FailCall, true},
	} {
		action, forwarded := tracer.Follow(trace, testCase.edge)
		require.Equal(t, testCase.expected, action, name)
		require.Equal(t, testCase.isIndirect, forwarded.IsIndirect, name)
	}
}

func TestRunIgnoresTraceUntilVisitsExpire(t *testing.T) {
	tracer, trace := New(time.Minute), wire.Trace{Waiter: newID(5)}
	require.True(t, tracer.VisitRun(1, trace, time.Second))
	require.False(t, tracer.VisitRun(1, trace, time.Second))
	require.True(t, tracer.VisitRun(1, wire.Trace{}, time.Second))
	tracer.Advance(new(undo.Log), tracer.GetWakeTime(), 1, nil)
	require.Zero(t, tracer.GetWakeTime())
	require.True(t, tracer.VisitRun(1, trace, 2*time.Second))
}

func TestOriginBacksOffPerWaiterAndSurvivesRollback(t *testing.T) {
	tracer, log := New(time.Minute), new(undo.Log)
	advance := func(waiter base.CallID) (delay time.Duration) {
		now := tracer.GetWakeTime()
		tracer.Advance(log, now, 8, func(Origin) base.CallID { return waiter })
		require.NoError(t, tracer.CheckInvariants())
		return max(tracer.GetWakeTime()-now, 0)
	}
	tracer.ScheduleOrigin(Origin{Run: 1, Call: 5}, 2*time.Second)
	tracer.ScheduleOrigin(Origin{Run: 1, Call: 5}, time.Second)
	require.Equal(t, time.Second, tracer.GetWakeTime())
	require.Equal(t, MinTraceInterval, advance(newID(4)))
	require.Equal(t, 2*MinTraceInterval, advance(newID(4)))
	require.Equal(t, MinTraceInterval, advance(newID(5)))
	require.Zero(t, advance(base.CallID{}))
	log.Rollback()
	require.Equal(t, MinTraceInterval, advance(newID(5)))
}
