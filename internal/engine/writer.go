package engine

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errWriterExited = base.Errorf(base.CodePanic, "the writer ended abnormally, as when a transaction function calls runtime.Goexit")

func (e *Engine) runWriter() {
	defer func() {
		e.stop(errWriterExited)
		e.tearDown()
	}()
	for e.stopCause == nil {
		if !e.step() {
			_ = e.inbox.signal.Wait(context.Background()) // The context cannot end.
		}
	}
}

// step runs one batch. It reports whether the next step is due at once, and otherwise sets the
// alarm for it.
func (e *Engine) step() (isDue bool) {
	e.pending = e.inbox.moveTo(e.pending)
	e.machine.SetTime(e.scheduler.Now())
	e.machine.SetDirectory(e.options.GetDirectory())
	e.runBatch()
	e.pending = slices.DeleteFunc(e.pending, func(in input) bool { return in == nil })
	if e.stopCause == nil {
		e.checkConditions()
		e.maintainDatabase()
		e.advanceShutdown()
	}
	return e.stopCause != nil || len(e.pending) > 0 || e.setAlarm()
}

func (e *Engine) setAlarm() (isDue bool) {
	wakeAt, now := e.machine.GetWakeTime(), e.scheduler.Now().Monotonic
	if wakeAt != 0 {
		wakeAt = max(wakeAt, e.pausedUntil)
	}
	switch wakeAt = base.PickEarliest(wakeAt, e.shutdown.deadline); {
	case wakeAt != 0 && wakeAt <= now:
		return true
	case wakeAt == e.alarmAt:
	case wakeAt == 0:
		e.alarm.Stop()
	case e.alarm == nil:
		e.alarm = e.scheduler.AfterFunc(wakeAt-now, e.Wake)
	default:
		e.alarm.Reset(wakeAt - now)
	}
	e.alarmAt = wakeAt
	return false
}
