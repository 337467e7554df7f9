package engine

import (
	"fmt"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// stallCheckCount is the number of checks in Limits.StallTimeout.
const stallCheckCount = 10

// stallMonitor detects a transaction function that blocks the writer. The writer only publishes the Tx of the
// function that it runs. An alarm, which is pending only after a function has started, samples that pointer. It
// counts samples instead of time, so a process that was paused as a whole is not reported.
type stallMonitor struct {
	// runningTx is set while the writer runs a transaction function.
	runningTx atomic.Pointer[Tx]
	// stalledTx is the latest Tx that was reported.
	stalledTx atomic.Pointer[Tx]
	// isArmed is set while an alarm is pending.
	isArmed atomic.Bool
	// writerGoroutine is the id of the writer's goroutine.
	writerGoroutine atomic.Uint64
}

// armStallCheck schedules a check, unless one is pending. sampleCount checks in a row have seen sampled.
func (e *Engine) armStallCheck(sampled *Tx, sampleCount int) {
	if monitor := &e.stallMonitor; !monitor.isArmed.Load() && monitor.isArmed.CompareAndSwap(false, true) {
		e.scheduler.AfterFunc(e.options.Limits.StallTimeout/stallCheckCount, func() { e.checkStall(sampled, sampleCount) })
	}
}

func (e *Engine) checkStall(sampled *Tx, sampleCount int) {
	monitor := &e.stallMonitor
	monitor.isArmed.Store(false)
	switch running := monitor.runningTx.Load(); {
	case running == nil: // The next function arms the alarm.
	case running != sampled:
		e.armStallCheck(running, 1)
	case sampleCount < stallCheckCount:
		e.armStallCheck(running, sampleCount+1)
	default:
		name, stack := e.describeWriter(running)
		if running.isMigration {
			e.options.Logger.Warn("a migration is still running", "function", name, "stack", stack)
			return
		}
		monitor.stalledTx.Store(running)
		e.options.Logger.Error("a transaction function blocks the writer", "function", name, "timeout", e.options.Limits.StallTimeout, "stack", stack)
	}
}

// CheckHealth returns Err, or an error while one transaction function has run for Limits.StallTimeout.
func (e *Engine) CheckHealth() error {
	if running := e.stallMonitor.runningTx.Load(); running != nil && running == e.stallMonitor.stalledTx.Load() {
		return base.Errorf(base.CodeUnresponsive, "a transaction function has blocked the writer for more than %v", e.options.Limits.StallTimeout)
	}
	return e.Err()
}

// MigrationSample is the position of a migration whose function is outside SQL, or zero. Two equal ones show that it has run no SQL between them.
type MigrationSample struct {
	tx        *Tx
	stepCount uint64
}

// SampleMigration never waits.
func (e *Engine) SampleMigration() MigrationSample {
	if running := e.stallMonitor.runningTx.Load(); running != nil && running.isMigration {
		if stepCount, isRunning := running.sql.SampleSteps(); !isRunning {
			return MigrationSample{running, stepCount}
		}
	}
	return MigrationSample{}
}

// describeWriter names what the writer executes, which is the function of running unless that is nil.
func (e *Engine) describeWriter(running *Tx) (name, stack string) {
	stack = readGoroutineStack(e.stallMonitor.writerGoroutine.Load())
	if running == nil {
		return "a disk operation, an interceptor or the logger", stack
	}
	name = "the transaction function " + findApplicationFunction(stack)
	if info, ok := GetCallInfo(&running.context); ok {
		name += fmt.Sprintf(" (%s)", describeExecution(info))
	}
	return name, stack
}

func describeExecution(info base.CallInfo) string {
	return fmt.Sprintf("%s of %s, call %s", info.Function, info.Method, info.CallID)
}
