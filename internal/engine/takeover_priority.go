package engine

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// A yielding writer waits yieldFactor times as long as it has worked.
	yieldFactor = 16
	// maxYield bounds the wait, so that the instance keeps committing.
	maxYield = 750 * time.Millisecond
)

// YieldUntil makes the writer leave most of its CPU time to the process's other work until end, a monotonic time.
func (e *Engine) YieldUntil(end time.Duration) { e.yieldEnd.Store(int64(end)) }

// yieldToTakeover follows a step that began at stepStart. Its wait for the commit has used no CPU time, and so does not count.
func (e *Engine) yieldToTakeover(stepStart, now time.Duration) {
	remaining, workTime := time.Duration(e.yieldEnd.Load())-now, now-stepStart
	if e.pacer.committedAt > stepStart {
		workTime -= e.batchLimits.latestCommit
	}
	if wait := min(yieldFactor*workTime, maxYield, remaining); wait >= time.Millisecond && e.stopCause == nil {
		_ = base.WaitWithTimeout(context.Background(), e.scheduler, e.scheduler.NewSignal(), wait) // The context cannot end.
	}
}
