package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// failedChildStorage has a failed run with one child step.
type failedChildStorage struct {
	*memoryStorage

	child base.CallID
}

func (failedChildStorage) LoadFailedRun(string) (record.FailedRun, bool) {
	return record.FailedRun{}, true
}

func (s failedChildStorage) ListSteps(base.RecordID) []record.Step {
	return []record.Step{{StepKey: record.StepKey{Kind: record.ChildStep, Name: "pay"}, Value: []byte(s.child.String()), Sequence: 1}}
}

func TestRedriveIsRefusedIfFailedChildRanAtWireVersion2(t *testing.T) {
	f := newEditFixture()
	m, child := f.caller.machine, f.call
	m.storage, child.State, child.Attempt = failedChildStorage{f.caller.storage, child.ID}, base.StateFailed, 1
	f.run.Redrive = &record.RunRedrive{}
	_, err := m.planStepReuse(f.run)
	require.NoError(t, err)
	m.getChannel(child.Channel).Service = ""
	_, err = m.planStepReuse(f.run)
	require.Equal(t, base.CodeRedriveRefused, base.GetCode(err))
}

func TestChildOfFormat6RequiresOnlyItsCompensateHook(t *testing.T) {
	f := newEditFixture()
	m, child := f.caller.machine, f.call
	child.Hook, child.RequiresResultHook, child.Options = requiredCompensateHook, false, &record.CallOptions{Parent: 1}
	child.task.method.functions[ResultHook] = nil
	require.True(t, child.task.requiresHook(CompensateHook))
	require.False(t, child.task.requiresHook(ResultHook))
	m.failHook(&child.task, m.newMissingFunctionError(child.task.method, "hook")) // 0579392 does so if the child finishes before Start.
	require.False(t, child.task.requiresHook(ResultHook))
}

func TestRedriveOfResolvedChildNeedsItsSteps(t *testing.T) {
	f := newEditFixture()
	resolved, repeated := f.call.CallRecord, &call{CallRecord: record.CallRecord{Options: new(record.CallOptions)}}
	resolved.State, resolved.Error = base.StateFailed, &base.Error{Code: base.CodeResolved}
	f.caller.machine.continueFailedCall(repeated, &resolved)
	require.Equal(t, resolved.ID, repeated.Options.Origin)
}

func TestChildOfFormat6KeepsWaitingForFailedResultHook(t *testing.T) {
	f := newEditFixture()
	m, child := f.caller.machine, f.call
	child.RequiresResultHook, child.Options = false, &record.CallOptions{Parent: 1}
	child.ResultPending = true
	m.failHook(&child.task, base.Errorf(base.CodeInvalidArgument, "the hook has failed"))
	for range 3 {
		m.handleMissingFunction(&child.task, ResultHook)
		require.True(t, child.ResultPending)
	}
}

func TestDeferredHookOfEarlierReleaseIsDecidedOnce(t *testing.T) {
	for _, hasHook := range []bool{true, false} {
		f := newEditFixture()
		m, c := f.caller.machine, f.call
		if !hasHook {
			c.task.method.functions[ResultHook] = nil
		}
		f.caller.runCycle(func() {
			m.editCall(c)
			c.State, c.Phase, c.RequiresResultHook = base.StateDone, record.PhaseFinished, false
			c.FinishedAt, c.SubmitterBuild, c.NotBefore = m.now.Wall, 7, m.now.Wall
			m.updateTimerEntry(c)
		})
		stored := f.caller.storage.calls[c.ID.Counter]
		require.Equal(t, hasHook, stored.ResultPending)
		require.Equal(t, !hasHook, stored.IsClosed())
		require.Zero(t, m.readNextDueTime())
	}
}
