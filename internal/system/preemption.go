package system

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxPreemptionDelay bounds the time for which application code can keep a node's other goroutines from running.
const maxPreemptionDelay = 250 * time.Millisecond

// preemptionTimer keeps a runtime timer pending while a node runs application code (journal/preemption.md).
//
// The runtime's monitor thread preempts goroutines, and polls the network while no other thread does. In an idle process
// it sleeps until the next ordinary system call or runtime timer, and a commit needs neither. A function that only
// computes would then stop the node's heartbeats, its replicas and the application's other goroutines.
type preemptionTimer struct {
	// remainingExpiries is 0 unless the timer is pending.
	remainingExpiries atomic.Int32
}

// EnsurePreemption must follow a task's wait for a socket, the log or an alarm, if application code runs next.
func EnsurePreemption(scheduler base.Scheduler) {
	if s, isPoller := scheduler.(*pollerScheduler); isPoller {
		s.preemptionTimer.extend()
	}
}

func (t *preemptionTimer) extend() {
	const expiryCount = 2 // The first can be imminent.
	if t.remainingExpiries.Load() != expiryCount && t.remainingExpiries.Swap(expiryCount) == 0 {
		time.AfterFunc(maxPreemptionDelay, t.handleExpiry)
		// A sleeping monitor thread does not notice a new timer. This ordinary system call wakes it, and fails without effect.
		_, _ = syscall.Read(-1, nil)
	}
}

func (t *preemptionTimer) handleExpiry() {
	if t.remainingExpiries.Add(-1) > 0 {
		time.AfterFunc(maxPreemptionDelay, t.handleExpiry)
	}
}
