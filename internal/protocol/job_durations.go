package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The machine has no clock that advances within a transaction, so the engine reports how long its jobs take.

// initialHookDuration is assumed for a result hook that has not run twice.
const initialHookDuration = 500 * time.Microsecond

// maxAdvanceHookDuration bounds the expected duration of the result hooks that one Advance causes by expiring calls.
const maxAdvanceHookDuration = 10 * time.Millisecond

// noteFinishedCall queues the result hook of c for NextResultJob.
func (m *Machine) noteFinishedCall(c *call) {
	m.transaction.finishedCalls.push(c)
	switch target := c.task.method; {
	case !target.has(ResultHook):
	case target.resultHookRunCount < len(target.resultHookEstimate): // Its duration is unknown.
		m.scheduler.advanceHookDuration += maxAdvanceHookDuration / 2
	default:
		m.scheduler.advanceHookDuration += target.resultHookEstimate.GetDuration()
	}
}

// hasHookBudget reports whether Advance may finish a further call. The next Advance continues otherwise.
func (m *Machine) hasHookBudget() bool {
	return m.scheduler.advanceHookDuration < maxAdvanceHookDuration
}

// ChargeJob takes the duration of the latest job from NextJob, with the result hooks that it has caused.
func (m *Machine) ChargeJob(duration time.Duration) { m.scheduler.ChargeTask(duration) }

// EstimateNextJob returns the expected duration of the job that NextJob would return, or 0 if there is none.
func (m *Machine) EstimateNextJob() time.Duration { return m.scheduler.EstimateNextTask() }

// RecordResultJob takes the duration of a job from NextResultJob.
func (*Machine) RecordResultJob(job Job, duration time.Duration) {
	job.task.method.resultHookEstimate.Record(duration)
	job.task.method.resultHookRunCount++
}

// StatusCost describes the work that a status would cause.
type StatusCost struct {
	Method base.MethodName
	// HookDuration is what the result hook is expected to take, or 0 without one.
	HookDuration time.Duration
	// IsLongCall says that it is the result of a call that holds neither credit nor an entry of the cancel window, which bound the other results.
	IsLongCall bool
	// IsEvicted says that the call may be on disk, so that the other fields are unknown.
	IsEvicted bool
}

// EstimateStatus reads no storage.
func (m *Machine) EstimateStatus(conn base.Conn, status *wire.Status) (cost StatusCost) {
	s := m.sessions[conn]
	if s == nil || s.channel == nil {
		return cost
	}
	c := s.channel.calls[status.Sequence]
	if c == nil && s.channel.evicted.Get().Calls > 0 && status.Sequence <= s.channel.LastSequence {
		return StatusCost{IsEvicted: true}
	}
	if c == nil || !status.State.IsFinal() || !isExpectedStatus(s.channel, c, status) {
		return cost
	}
	if c.task.method.has(ResultHook) { // A rejection finishes a call that has expired.
		cost.HookDuration = c.task.method.resultHookEstimate.GetDuration()
	}
	cost.Method, cost.IsLongCall = c.Method, c.State == base.StateRunning && !c.IsCancelRequested()
	return cost
}

func newHookEstimate() scheduler.Estimate {
	return scheduler.Estimate{initialHookDuration, initialHookDuration}
}
