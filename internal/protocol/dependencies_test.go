package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestLateDependencyFindsOpenRunOfCallThatWasFirstRejected(t *testing.T) {
	for rejectedSequence := wire.Sequence(10); rejectedSequence < 30; rejectedSequence++ {
		pair := newTestPair(ShortHandler)
		pair.startCall()
		pair.settle()
		m, s, id := pair.callee.machine, pair.callee.getSession(), base.CallID{Epoch: 1, Counter: 100}
		m.createRun(s.channel, rejectedSequence, id, base.MethodName{}).State = base.StateFailed
		open := m.createRun(s.channel, rejectedSequence+1, id, base.MethodName{})
		s.channel.Retired = true
		require.Equal(t, open.ID, m.findRetiredRun(s, id).ID, "rejected sequence %d", rejectedSequence)
	}
}

func TestDrainTraceSkipsBackoffOfOrderedChild(t *testing.T) {
	pair := startLongAttempt()
	m := pair.callee.machine
	var child base.CallID
	request := &CallRequest{Method: base.MethodName{Service: "caller", Name: "work"}, OrderingKey: "truck"}
	pair.actAsAttempt(pair.calls[0], func(attempt *Attempt) {
		var draft Draft
		_, err := m.DraftCall(&draft, request) // It holds the ordering key.
		require.NoError(t, err)
		m.ApplyDraft(&draft)
		child, err = m.CallChild(attempt, record.Step{StepKey: record.StepKey{Kind: record.ChildStep, Name: "card"}}, request)
		require.NoError(t, err)
	})
	r := pair.callee.attempts[pair.calls[0].id].run
	r.Wait = &record.RunWait{Children: []base.RecordID{child.Counter}}
	m.scheduleOrderingTrace(r.ID, child.Counter)
	for range 5 {
		pair.advanceTime(time.Second)
	}
	require.Greater(t, m.tracer.GetWakeTime(), pair.now.Monotonic)

	m.traceRunForDrain(r)

	require.Equal(t, pair.now.Monotonic, m.tracer.GetWakeTime())
}
