package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// An attempt of an earlier leader can still be doing the outside work that an abort hook undoes. So the hook of a run from before the
// takeover waits while the node cannot rule such an attempt out, for at most MaxAbortDelay (journal/abort-after-failover.md).

const (
	// MaxAbortDelay bounds that wait, since a lost machine never reports the end of its attempts.
	MaxAbortDelay = time.Minute
	// abortRecheckInterval is the delay after which a waiting hook asks again. It is logged after abortWarningDelay.
	abortRecheckInterval = 200 * time.Millisecond
	abortWarningDelay    = 5 * time.Second
)

type otherAttempts struct {
	// findNode is Options.FindOtherAttempts.
	findNode func() string
	// hasWaitEnded says that no abort hook waits any more.
	hasWaitEnded bool
	// lastID is the last record id from before the takeover at startTime.
	lastID    base.RecordID
	startTime time.Duration
}

// awaitsOtherAttempts reports whether the abort hook of r has to wait.
func (m *Machine) awaitsOtherAttempts(r *run) bool {
	other := &m.otherAttempts
	if other.findNode == nil || other.hasWaitEnded || r.ID > other.lastID {
		return false
	}
	node, elapsed := other.findNode(), m.now.Monotonic-other.startTime
	switch {
	case node == "" || elapsed >= MaxAbortDelay:
		other.hasWaitEnded = true
	case elapsed >= abortWarningDelay:
		m.Warn("OnAbort waits, because a previous leader may still run an attempt", "node", node, "call", r.CallID, "timeout", MaxAbortDelay)
	}
	return !other.hasWaitEnded
}

// mayHaveOtherAttempts reports whether an earlier leader may still run an attempt, of any method.
func (m *Machine) mayHaveOtherAttempts() bool {
	return m.otherAttempts.findNode != nil && m.otherAttempts.findNode() != ""
}
