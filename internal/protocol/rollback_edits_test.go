package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// These tests cover the edit and undo statements that random seeds rarely need, because another edit usually precedes them.

// editFixture has one call, whose run is pending.
type editFixture struct {
	*testPair

	call *call
	run  *run
}

// failedRunStorage discards steps, and has a failed run whose OnAbort hook is pending.
type failedRunStorage struct{ *memoryStorage }

func (failedRunStorage) SaveStep(base.RecordID, record.Step) {}
func (failedRunStorage) CopySignals(_, _ base.RecordID)      {}
func (failedRunStorage) SupersedeFailedRun(base.RecordID)    {}

func (failedRunStorage) LoadFailedRun(string) (record.FailedRun, bool) {
	return record.FailedRun{IsAbortPending: true}, true
}

func newEditFixture() editFixture {
	pair := newTestPair(LongHandler)
	pair.startCall()
	pair.deliverMessage(0)
	pair.callee.machine.storage = failedRunStorage{pair.callee.storage}
	return editFixture{pair, listByKey(pair.caller.machine.calls)[0], listByKey(pair.callee.machine.runs)[0]}
}

var errEarlierAttempt = &base.Error{Code: "declined"}

// requireAtomicEdit requires that a rollback undoes what change does to value, and that a commit stores it.
func requireAtomicEdit[Record any](t *testing.T, m *Machine, value *Record, loadStored func() Record, change func()) {
	t.Helper()
	commitEdits := func() {
		m.Flush(false)
		m.Commit()
	}
	commitEdits()
	before := *value
	change()
	m.Rollback()
	require.Equal(t, before, *value)
	change()
	commitEdits()
	require.NotEqual(t, before, *value)
	require.Equal(t, *value, loadStored())
}

func TestRunEditsAreAtomicAndReported(t *testing.T) {
	setRedrive := func(r *run) { r.State, r.Redrive = base.StateRunning, &record.RunRedrive{Origin: r.CallID} }
	setFailure := func(r *run) {
		r.Error, r.Execution = errEarlierAttempt, record.Execution{LastError: errEarlierAttempt, Suspended: true, WakeAt: 2}
	}
	for name, testCase := range map[string]struct {
		prepare func(*run)
		change  func(*Machine, *run)
	}{
		"rejection":            {func(*run) {}, func(m *Machine, r *run) { m.rejectRun(r, errEarlierAttempt) }},
		"suspension":           {func(*run) {}, func(m *Machine, r *run) { m.suspendTask(&r.task, errEarlierAttempt) }},
		"end of a suspension":  {setFailure, func(m *Machine, _ *run) { m.resumeSuspendedTasks() }},
		"retry by an operator": {setFailure, func(m *Machine, _ *run) { require.NoError(t, m.RetryHooks()) }},
		"end of a failure":     {setFailure, (*Machine).markRunHealthy},
		"delayed step reuse":   {setRedrive, (*Machine).reuseFailedSteps},
		"step reuse":           {setRedrive, func(m *Machine, r *run) { m.applyStepReuse(r, new(workflow.StepReuse)) }},
		"crashing compensation": {
			func(r *run) { r.IsCompensation, r.Execution.AttributedCrashCount = true, 10 },
			func(m *Machine, r *run) { m.stopCrashingFunction(&r.task) },
		},
		"new step after an error": {
			func(r *run) { r.Error = errEarlierAttempt }, func(m *Machine, r *run) { m.SaveNewStep(&Attempt{run: r}, record.Step{}) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEditFixture()
			m, r := f.callee.machine, f.run
			m.editRun(r)
			testCase.prepare(r)
			before := r.RunRecord
			requireAtomicEdit(t, m, &r.RunRecord, func() record.RunRecord { return f.callee.storage.runs[r.ID] }, func() { testCase.change(m, r) })
			if r.Error != before.Error {
				require.Greater(t, r.Counter, before.Counter, "the caller ignores a status with the same Counter")
			}
		})
	}
}

func TestCallEditsAreAtomic(t *testing.T) {
	for name, testCase := range map[string]struct {
		state  base.State
		change func(*Machine, *call)
	}{
		"recovery":      {base.StateDone, (*Machine).inheritCall},
		"deferred hook": {base.StateDone, (*Machine).decideDeferredHook},
		"late result": {base.StateInDoubt, func(m *Machine, c *call) {
			m.finishInDoubtCall(m.getPeer("callee").session, c, &wire.LateResult{Status: wire.Status{State: base.StateDone}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEditFixture()
			m, c := f.caller.machine, f.call
			m.editCall(c)
			c.State, c.Risk = testCase.state, record.RiskOfRun
			requireAtomicEdit(t, m, &c.CallRecord, func() record.CallRecord { return f.caller.storage.calls[c.ID.Counter] },
				func() { testCase.change(m, c) })
		})
	}
}

func TestTimerFiresAgainAfterRollback(t *testing.T) {
	n, firedCount := newTestPair(ShortHandler).caller, 0
	n.machine.armTimer(new(timer), time.Millisecond, timerFunc(func(*Machine) { firedCount++ }))
	n.pair.now.Monotonic += time.Second
	n.runFailingCycle(func() {})
	require.Equal(t, 1, firedCount)
	n.pair.advanceTime(time.Second)
	require.Equal(t, 2, firedCount)
}

func TestRolledBackTickFiresAtOnce(t *testing.T) {
	pair := newTestPair(ShortHandler)
	ticks, err := schedule.ParseTicks("* * * * *", time.UTC)
	require.NoError(t, err)
	var firedTicks []int64
	require.NoError(t, pair.caller.machine.RegisterSchedule(&Schedule{
		Definition: schedule.Definition{Name: "audit", Ticks: ticks, Missed: schedule.FireAllMissed, Overlap: schedule.AllowOverlap},
		FillRequest: func(request *CallRequest, tick time.Time) error {
			request.Method, firedTicks = testMethod, append(firedTicks, tick.Unix())
			return nil
		},
	}))
	pair.commit(pair.caller, pair.caller.machine.startSchedules)
	pair.advanceTime(time.Second)
	pair.caller.machine.stopTimer(&pair.caller.machine.schedules.timer) // It stays unarmed while another instance owns the schedules.
	pair.failNextCommit = true
	pair.advanceTime(time.Minute)
	pair.advanceTime(time.Millisecond)
	require.Equal(t, []int64{60, 60}, firedTicks)
}

// Without the delay, a caller with a full disk would demand and waste credit in a busy loop.
func TestRolledBackGrantDelaysNextDemand(t *testing.T) {
	n := newEditFixture().caller
	m, s := n.machine, n.getSession()
	n.runFailingCycle(func() { m.receiveGrant(s, &wire.Grant{Method: testMethod, Turn: 100, Credit: wire.Credit{Calls: 1}}) })
	require.Equal(t, m.now.Monotonic+m.limits.MinResendTimeout, s.windows[m.methods[testMethod]].pausedUntil)
}
