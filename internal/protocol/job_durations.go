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

// ChargeJob takes the duration of the latest job from NextJob, with the result hooks that it has caused.
func (m *Machine) ChargeJob(duration time.Duration) { m.scheduler.ChargeTask(duration) }

// EstimateNextJob returns the expected duration of the job that NextJob would return, or 0 if there is none.
func (m *Machine) EstimateNextJob() time.Duration { return m.scheduler.EstimateNextTask() }

// RecordResultJob takes the duration of a job from NextResultJob.
func (*Machine) RecordResultJob(job Job, duration time.Duration) {
	job.task.method.resultHookEstimate.Record(duration)
}

// EstimateResultHook returns the method and the expected duration of the result hook that status would cause on conn. The duration
// is 0 if it would cause none.
func (m *Machine) EstimateResultHook(conn base.Conn, status *wire.Status) (base.MethodName, time.Duration) {
	if s := m.sessions[conn]; m.scheduler.hasResultHooks && s != nil && s.channel != nil && status.State.IsFinal() && !status.Rejected {
		if c := m.findBoundCall(s.channel, status.Sequence); c != nil && c.task.method.has(ResultHook) && isExpectedStatus(s.channel, c, status) {
			return c.Method, c.task.method.resultHookEstimate.GetDuration()
		}
	}
	return base.MethodName{}, 0
}

func newHookEstimate() scheduler.Estimate {
	return scheduler.Estimate{initialHookDuration, initialHookDuration}
}
