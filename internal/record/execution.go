package record

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Execution is the retry state of a run's handler, or of a record's pending hooks.
type Execution struct {
	Failures  int
	LastError *base.Error
	// WakeAt ends a backoff or a Sleep. Delay is its length, which bounds the wait if the wall
	// clock steps back across a restart.
	WakeAt     base.WallTime
	WakeOffset ClockOffset
	Delay      time.Duration

	// These belong to scheduler.CrashDetector. CrashCount counts the crashes since the function last made
	// progress, and AttributedCrashCount the consecutive ones that found its marker.
	CrashCount           int
	AttributedCrashCount int
	HasCrashMarker       bool
	// Suspended says that the deployed code does not fit the record. The function is tried again at the
	// next start, and meanwhile with a backoff.
	Suspended bool
}

// ClearDelay ends the wait for WakeAt.
func (e *Execution) ClearDelay() { e.WakeAt, e.WakeOffset, e.Delay = 0, ClockOffset{}, 0 }

// GetDelayFields returns e with only the fields that ClearDelay resets.
func (e *Execution) GetDelayFields() Execution {
	return Execution{WakeAt: e.WakeAt, WakeOffset: e.WakeOffset, Delay: e.Delay}
}
