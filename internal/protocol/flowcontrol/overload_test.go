package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// runBatch advances the time by duration, in which callCount fresh calls arrive, and returns whether the last was throttled.
func (m *model) runBatch(load WriterLoad, duration time.Duration, callCount int) (isThrottled bool) {
	caller := new(modelCaller)
	caller.flow = m.admission.NewFlow(caller)
	for range callCount {
		m.admission.ReceiveFreshCall(func() *Flow[*modelCaller] { return caller.flow }, m.now)
	}
	load.StartedAt, load.BatchSize, load.BatchDuration = m.now, 512, max(load.BatchDuration, 5*tick)
	m.now += duration
	m.admission.Reconcile(m.now, m.limits, Load{WriterLoad: load}, m)
	return caller.flow.isThrottled
}

func TestLongBatchesOfManyFramesAreThrottled(t *testing.T) {
	for name, test := range map[string]struct {
		load       WriterLoad
		callCount  int
		isExpected bool
	}{
		"saturated":     {WriterLoad{FrameCount: 500, BatchDuration: 400 * tick}, 500, true},
		"slow sync":     {WriterLoad{FrameCount: 500, BatchDuration: 2000 * tick}, 500, false},
		"shared frames": {WriterLoad{FrameCount: 10, BatchDuration: 400 * tick}, 500, false},
		"backlog":       {WriterLoad{FrameCount: 500, BatchDuration: 400 * tick}, 10, false},
	} {
		m := newModel(t, 1, 1, 2*tick)
		m.runBatch(test.load, 600*tick, test.callCount)
		m.runBatch(test.load, 600*tick, test.callCount)
		require.Equal(t, test.isExpected, m.runBatch(test.load, 600*tick, test.callCount), name)
	}
}

func TestFramesOfOtherWorkDoNotDisplaceTurns(t *testing.T) {
	grantFirstTurns := func(load WriterLoad, freshCallCount int) (turnCount, callCount int) {
		m := newModel(t, 100, 1, 2*tick)
		for range 5 { // The callee throttles, so it does not pace.
			m.runBatch(WriterLoad{QueueDelay: time.Second}, 50*tick, 1)
		}
		for _, caller := range m.callers {
			m.admission.ReceiveDemand(caller.flow, &wire.Demand{Calls: 50}, m.now)
		}
		m.runBatch(load, tick, freshCallCount)
		return m.admission.turnCount, m.admission.reserved.Calls
	}
	turnCount, callCount := grantFirstTurns(WriterLoad{FrameCount: 100, QueueDelay: 200 * tick}, 0)
	require.Equal(t, []int{20, 20 * 32}, []int{turnCount, callCount})
	_, callCount = grantFirstTurns(WriterLoad{FrameCount: 100, QueueDelay: time.Second}, 0)
	require.LessOrEqual(t, callCount, TypicalTurnCalls)
	turnCount, _ = grantFirstTurns(WriterLoad{FrameCount: 100, QueueDelay: time.Second}, 50)
	require.Equal(t, 10, turnCount, "fresh calls do not starve the backlog lane behind a long queue")
}
