package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// attemptExitTimeout is how long a shutdown waits for attempts whose contexts it has cancelled.
const attemptExitTimeout = time.Second

// maxGracePeriod keeps shutdownState.deadline from overflowing.
const maxGracePeriod time.Duration = 1 << 62

var errShutDown = base.Errorf(base.CodeStopped, "the kernel was shut down")

// shutdownState tracks the two waits of a shutdown: for attempts to finish, and for the rest to
// return once their contexts are cancelled.
type shutdownState struct {
	// deadline ends the current wait. It is 0 until a shutdown begins.
	deadline      time.Duration
	attemptsEnded bool
	// isImmediate skips both waits.
	isImmediate bool
	// handOverCause is set by HandOver.
	handOverCause error
}

// Done returns a channel that is closed once the engine has stopped.
func (e *Engine) Done() <-chan struct{} { return e.done }

// Err returns nil while the engine runs, and then why it stopped.
func (e *Engine) Err() error { return e.inbox.getError() }

// Shutdown stops the engine. The end of ctx cuts its waits for attempts short.
func (e *Engine) Shutdown(ctx context.Context) error {
	background := context.WithoutCancel(ctx)
	if err := e.checkOutsideTransaction(ctx); err != nil {
		return err
	}
	if e.isReplicated() {
		e.boundMajorityWaits(ctx)
	}
	_ = e.Apply(background, e.beginShutdown) // Err has the cause of a stop, and the deadline is set even if the commit fails.
	if e.waitUntilStopped(ctx) != nil {
		e.post(notice(func() { e.shutdown.isImmediate = true }))
		_ = e.waitUntilStopped(background) // The context cannot end.
	}
	if err := e.Err(); !errors.Is(err, errShutDown) {
		return err
	}
	return nil
}

func (e *Engine) beginShutdown(machine *protocol.Machine) error {
	machine.BeginShutdown()
	if e.shutdown.deadline == 0 {
		e.shutdown.deadline = e.scheduler.Now().Monotonic + min(e.options.Limits.ShutdownGracePeriod, maxGracePeriod)
	}
	return nil
}

// advanceShutdown runs after each step.
func (e *Engine) advanceShutdown() {
	state := &e.shutdown
	if state.handOverCause != nil {
		e.finishHandOver()
		return
	}
	if state.deadline == 0 {
		return
	}
	if len(e.attempts) > 0 && !state.isImmediate && e.scheduler.Now().Monotonic < state.deadline {
		return
	}
	if state.attemptsEnded {
		e.stop(errShutDown)
		return
	}
	state.deadline, state.attemptsEnded = e.scheduler.Now().Monotonic+attemptExitTimeout, true
	// On a full disk this fails, and the next Open sees what a crash would have left.
	e.commitAlone(e.machine.FinishShutdown)
	e.Wake()
}

// stop makes the writer end after this step, unless cause is nil. The first cause counts.
func (e *Engine) stop(cause error) {
	if e.stopCause == nil {
		e.stopCause = cause
	}
}

// tearDown fails everything that waits for the writer, and closes the network and the database.
func (e *Engine) tearDown() {
	cause := e.stopCause
	if !errors.Is(cause, errShutDown) && !isMoved(cause) {
		e.options.Logger.Error("kernel stopped", "error", cause)
	}
	e.inbox.close(cause)
	e.inbox.moveTo(&e.queue)
	unfinished := slices.Concat(e.pending, e.queue.popAll())
	if err := e.closeResources(); err != nil && errors.Is(cause, errShutDown) {
		e.options.Logger.Warn("closing the kernel failed", "error", err)
	}
	if e.options.NoteStop != nil {
		e.options.NoteStop()
	}
	e.finishInputs(unfinished, cause)
	e.failWaiters(cause)
	for _, run := range slices.SortedFunc(maps.Values(e.attempts), func(a, b *Run) int { return cmp.Compare(a.number, b.number) }) {
		run.end(cause)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.done)
	for _, signal := range e.stopSignals {
		signal.Notify()
	}
}

func (e *Engine) closeResources() error {
	err := e.options.Network.Close()
	if e.alarm != nil {
		e.alarm.Stop()
	}
	if e.db != nil {
		err = errors.Join(err, e.db.Close())
	}
	return err
}

func (e *Engine) waitUntilStopped(ctx context.Context) error {
	signal := e.scheduler.NewSignal()
	e.mutex.Lock()
	select {
	case <-e.done:
		signal.Notify()
	default:
		e.stopSignals = append(e.stopSignals, signal)
	}
	e.mutex.Unlock()
	return signal.Wait(ctx)
}
