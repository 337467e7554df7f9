package protocol

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/ratelimit"
	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
)

// The reasons for which an attempt stops being current. They wrap the error of its context.
var (
	errCallCancelled = base.Errorf(base.CodeCancelled, "the call was cancelled: %w", context.Canceled)
	errAttemptEnded  = base.Errorf(base.CodeAttemptEnded, "the attempt is no longer current: %w", context.Canceled)
	// ErrAttemptTimeout is the error of an attempt that exceeds Policy.AttemptTimeout.
	ErrAttemptTimeout = base.Errorf(base.CodeAttemptTimeout, "the attempt took too long: %w", context.DeadlineExceeded)
)

// maxParkedBytes is the total size of the requests of parked attempts from which only attempts with small requests are parked. Those add
// at most the same size again.
const maxParkedBytes = 32 << 20

// WaitContext describes the context of a wait. Only the waiting goroutine notices the end of that.
type WaitContext uint8

const (
	// AttemptContext ends with the attempt.
	AttemptContext WaitContext = iota
	// CancellableContext keeps its goroutine within Limits.MaxParkedAttempts.
	CancellableContext
	// DeadlineContext always keeps its goroutine, since a new attempt could start its timeout again.
	// It also describes a wait on another goroutine than the handler's, which cannot end the handler.
	DeadlineContext
)

// Attempt is one execution of a long handler or an abort hook, outside any transaction.
type Attempt struct {
	workflow.Recorder

	// WaitContext belongs to the latest wait. The host sets it on the writer.
	WaitContext WaitContext

	run  *run
	kind FunctionKind
	// parkedBytes is requestBytes from the transaction that parks the attempt until it is resumed, and otherwise 0.
	requestBytes, parkedBytes int
	// cause is why the attempt stopped being current, if not for the usual reasons.
	cause *base.Error
	// newPermit is the permit of a rate limit until the attempt's own task takes it.
	newPermit atomic.Pointer[ratelimit.Permit]
	waits     []*CallWait
	// resumingWait has ended, and its goroutine waits for a concurrency slot.
	resumingWait *CallWait
	// slotWaitCount is the number of waits without IgnoresSlot, and releasingWaitCount of those among them without MayKeepSlot.
	slotWaitCount, releasingWaitCount int
	// keepsSlot says that the attempt holds a slot although it has waits.
	keepsSlot bool
	// onlySlotTimer is armed while that is its method's only one.
	onlySlotTimer timer

	// needsCrashMarker says that the latest wait recurs in every attempt, so that a crash after it counts like one at the start.
	needsCrashMarker bool

	// These say what the host has been told.
	started, parked, ended bool

	timeoutTimer timer
	// timeoutAt is when the attempt timeout passes.
	timeoutAt   time.Duration
	markerTimer timer
	// timeoutRestartedAt is the argument of the latest RestartTimeout.
	timeoutRestartedAt atomic.Int64
	// wasPaused says that a pause has kept the attempt parked.
	wasPaused bool
}

func (m *Machine) beginAttempt(r *run, kind FunctionKind) {
	if kind == LongHandler {
		m.countAttempt(r)
	} else {
		m.events[eventAbortHookStarted]++
		m.editRun(r) // Saves Execution.CrashCount.
	}
	r.current = &Attempt{run: r, kind: kind, requestBytes: r.Request.Size()}
	r.attempts = append(r.attempts, r.current)
	m.setSlot(r.current, true)
}

func (m *Machine) setSlot(a *Attempt, holdsSlot bool) {
	switch holders, tasks := m.scheduler.slotHolders, &a.run.task.method.tasks; {
	case holdsSlot && !holders[a]:
		holders[a] = true
		m.scheduler.AcquireSlot(tasks)
	case !holdsSlot && holders[a]:
		delete(holders, a)
		m.setKeepsSlot(a, false)
		m.scheduler.ReleaseSlot(tasks)
	}
}

func (m *Machine) setParked(a *Attempt, parked bool) {
	if a.parked == parked {
		return
	}
	a.parked = parked
	if parked {
		m.scheduler.parkedAttempts++
	} else {
		m.scheduler.parkedAttempts--
	}
}

// CheckAttempt is the fence: it returns an error unless a is the current attempt of its run.
func (m *Machine) CheckAttempt(a *Attempt) error {
	if a.run.current == a {
		if m.isExpiryDue(a.run) {
			return errRunExpired
		}
		return nil
	}
	m.events[eventStaleAttemptFenced]++
	return a.getEndCause()
}

func (a *Attempt) getEndCause() error {
	if a.run.State == base.StateCancelled && a.kind == LongHandler {
		return errCallCancelled
	}
	if r := a.run; r.State == base.StateFailed && r.Error != nil && r.Error.Code == base.CodeTerminated && a.kind == LongHandler {
		return errRunTerminated
	}
	return cmp.Or(a.cause, errAttemptEnded)
}

// IsParked reports whether a has to wait for Host.ResumeAttempt or Host.EndAttempt.
func (a *Attempt) IsParked() bool { return a.parked }

// FinishAttempt records the outcome of an attempt that has passed CheckAttempt.
func (m *Machine) FinishAttempt(a *Attempt, response []byte, err error) {
	m.detachAttempt(a.run)
	if base.IsMismatch(err) {
		a.cause = convertMismatch(err)
	}
	m.finishFunction(&a.run.task, a.kind, response, err)
}

// FailAttempt is FinishAttempt with the permanent error err, which also becomes the end cause of a.
func (m *Machine) FailAttempt(a *Attempt, err error) {
	m.FinishAttempt(a, nil, err)
	a.cause = convertError(err)
}

// ReleaseAttempt reports that the function of a has returned and has nothing left to commit.
func (m *Machine) ReleaseAttempt(a *Attempt) {
	m.setSlot(a, false)
	m.stopTimer(&a.timeoutTimer)
	m.stopTimer(&a.markerTimer)
	a.run.attempts = slices.DeleteFunc(slices.Clone(a.run.attempts), func(other *Attempt) bool { return other == a })
	m.markForReconcile(a.run)
}

// detachAttempt fences the current attempt of r. The run keeps waiting for what that waited for.
func (m *Machine) detachAttempt(r *run) {
	m.saveUnsavedWork(r)
	m.saveRunImage(r)
	r.current, r.parked = nil, false
}

func (m *Machine) endAttempts(shouldEnd func(*run) bool) {
	for _, r := range listByKey(m.runs) {
		if r.current != nil && shouldEnd(r) {
			m.detachAttempt(r)
		}
	}
}

// parkRun makes the current attempt wait. If too many do, it ends the attempt instead.
func (m *Machine) parkRun(r *run) {
	m.markRunHealthy(r)
	m.parkAttempt(r, false)
}

// parkAttempt is parkRun for a wait that need not be progress. needsCrashMarker sets that field of the attempt.
func (m *Machine) parkAttempt(r *run, needsCrashMarker bool) {
	r.current.needsCrashMarker = needsCrashMarker
	isFull := m.scheduler.parkedAttempts >= m.limits.MaxParkedAttempts ||
		m.scheduler.parkedBytes >= maxParkedBytes && r.current.requestBytes > maxParkedBytes/m.limits.MaxParkedAttempts
	if m.stopping || isFull && r.current.WaitContext != DeadlineContext {
		m.events[eventWaitingAttemptEnded]++
		m.detachAttempt(r)
		return
	}
	m.saveRunImage(r)
	r.parked = true
	m.updateParkedBytes(r.current)
}

func (m *Machine) updateParkedBytes(a *Attempt) {
	m.scheduler.parkedBytes -= a.parkedBytes
	if a.parkedBytes = 0; a == a.run.current && a.run.parked {
		a.parkedBytes = a.requestBytes
	}
	m.scheduler.parkedBytes += a.parkedBytes
}

func (m *Machine) unparkRun(r *run) {
	m.saveRunImage(r)
	r.parked, r.Wait = false, nil
	r.Execution.ClearDelay()
	m.setSlot(r.current, true)
	m.scheduleTask(&r.task)
}

func (m *Machine) reconcileAttempts(r *run) {
	for _, a := range r.attempts {
		m.reconcileWaits(a)
		m.updateParkedBytes(a)
		switch {
		case a == r.current:
			m.reconcileCurrentAttempt(a)
		case !a.started: // The transaction that began it was rolled back, or also ended it.
			m.ReleaseAttempt(a)
		default:
			m.stopTimer(&a.timeoutTimer)
			m.stopTimer(&a.markerTimer)
			m.setParked(a, false)
			if !a.ended {
				a.ended = true
				m.host.EndAttempt(a, a.getEndCause())
			}
		}
	}
}

func (m *Machine) reconcileCurrentAttempt(a *Attempt) {
	r := a.run
	job := newJob(&r.task, a.kind)
	switch {
	case r.parked:
		m.setParked(a, true)
		m.setSlot(a, false)
		m.stopTimer(&a.timeoutTimer)
		return
	case !a.started:
		a.started = true
		m.armMarkerTimer(a)
		r.detachRequest()
		m.host.StartAttempt(a, job)
	case a.parked:
		m.setParked(a, false)
		m.armMarkerTimer(a)
		m.host.ResumeAttempt(a)
	case a.timeoutTimer.isArmed(): // It is not if it fired during a wait that ended in the same transaction.
		return
	}
	if job.Timeout > 0 {
		m.armTimer(&a.timeoutTimer, job.Timeout, a)
		a.timeoutAt = a.timeoutTimer.at
	}
}

func (m *Machine) armMarkerTimer(a *Attempt) {
	if execution := &a.run.Execution; execution.HasCrashMarker {
		m.armTimer(&a.markerTimer, scheduler.GetMarkerWindow(execution), a)
	}
}

// RestartTimeout makes the attempt timeout count from the monotonic time now. Any task may call it.
func (a *Attempt) RestartTimeout(now time.Duration) { a.timeoutRestartedAt.Store(int64(now)) }

// WasPaused reports whether a pause of its method has kept a parked.
func (a *Attempt) WasPaused() bool { return a.wasPaused }

// timeoutRecheckInterval is the resolution of an attempt timeout while operations of the method's attempts are queued.
const timeoutRecheckInterval = 50 * time.Millisecond

func (a *Attempt) handleTimer(m *Machine, fired *timer) {
	restartedAt := time.Duration(a.timeoutRestartedAt.Load())
	switch r, timeout := a.run, a.run.task.method.policy.AttemptTimeout; {
	case r.current != a: // The attempt is already fenced.
	case fired == &a.markerTimer:
		m.expireMarker(r)
	case r.parked:
	case restartedAt > a.timeoutAt-timeout:
		a.timeoutAt = restartedAt + timeout
		m.armTimer(&a.timeoutTimer, max(a.timeoutAt-m.now.Monotonic, 0), a)
	case m.now.Monotonic-m.host.GetAttemptDelay(r.Method) < a.timeoutAt: // Its outcome may be in the writer's queue.
		m.armTimer(&a.timeoutTimer, timeoutRecheckInterval, a)
	default:
		m.timeOutAttempt(a)
	}
}
