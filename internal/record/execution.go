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
	WakeAt base.WallTime
	Delay  time.Duration

	// Crashes, Strikes and Marked find functions that kill the process; see crashes.go.
	Crashes int
	Strikes int
	Marked  bool
	// Suspended stops a hook that kills the process, until a clean restart or RetryHooks.
	Suspended bool
}
