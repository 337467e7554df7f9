package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// attemptExitTimeout is how long a shutdown waits for attempts whose contexts it has cancelled.
const attemptExitTimeout = time.Second

// Once the context of Shutdown has ended, it samples the writer every closePollInterval. It returns when one
// transaction function spans two samples, or after closePollCount samples.
const (
	closePollInterval = 100 * time.Millisecond
	closePollCount    = 50
)

// maxLoggedAttempts bounds the calls that the log of a shutdown names.
const maxLoggedAttempts = 16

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
	// graceEnd is 0 until FinishAttempts or Shutdown begins the grace period, which they share.
	graceEnd time.Duration
	// noteAttemptsFinished is the argument of FinishAttempts, until it has been called.
	noteAttemptsFinished func()
}

// Done returns a channel that is closed once the engine has stopped.
func (e *Engine) Done() <-chan struct{} { return e.done }

// Err returns nil while the engine runs, and then why it stopped.
func (e *Engine) Err() error { return e.inbox.getError() }

// Shutdown stops the engine. The end of ctx cuts its waits for attempts short. If the writer is blocked then,
// Shutdown returns an error, and the engine stops once the writer continues.
func (e *Engine) Shutdown(ctx context.Context) error {
	if err := e.checkOutsideTransaction(ctx); err != nil {
		return err
	}
	if e.isReplicated() {
		e.boundMajorityWaits(ctx, errShutDown)
	}
	start, running := e.scheduler.Now().Monotonic, e.stallMonitor.runningTx.Load()
	e.post(&operation{change: func() error { return e.beginShutdown(e.machine) }, signal: e.scheduler.NewSignal()})
	if !e.waitUntilStopped(ctx, 0) {
		e.post(notice(func() { e.shutdown.isImmediate = true }))
		if e.scheduler.Now().Monotonic-start < closePollInterval {
			running = nil // It is too recent to count as a sample.
		}
		if err := e.waitForClose(running); err != nil {
			return base.Errorf(base.CodeUnresponsive, "%w: %w", ctx.Err(), err)
		}
	}
	if err := e.Err(); !errors.Is(err, errShutDown) {
		return err
	}
	return nil
}

// waitForClose waits for a writer that has nothing left to do but to close. sampled is the previous sample.
func (e *Engine) waitForClose(sampled *Tx) error {
	for pollCount := 0; ; pollCount++ {
		running := e.stallMonitor.runningTx.Load()
		if running != nil && running == sampled || pollCount == closePollCount {
			name, stack := e.describeWriter(running)
			e.options.Logger.Error("the shutdown is incomplete", "function", name, "stack", stack)
			return fmt.Errorf("the database is still open, because %s has not returned", name)
		}
		if e.waitUntilStopped(context.Background(), closePollInterval) {
			return nil
		}
		sampled = running
	}
}

func (e *Engine) beginShutdown(machine *protocol.Machine) error {
	machine.BeginShutdown()
	if e.shutdown.deadline == 0 {
		e.beginGracePeriod()
		e.shutdown.deadline = e.shutdown.graceEnd
	}
	return nil
}

func (e *Engine) beginGracePeriod() {
	if e.shutdown.graceEnd == 0 {
		e.shutdown.graceEnd = e.scheduler.Now().Monotonic + min(e.options.Limits.ShutdownGracePeriod, maxGracePeriod)
	}
}

// FinishAttempts precedes HandOver in a planned move, and does not block. The engine starts no further attempt, and calls noteFinished on
// the writer once each attempt has returned or is parked, or after Limits.ShutdownGracePeriod.
func (e *Engine) FinishAttempts(noteFinished func()) {
	e.post(notice(func() {
		e.machine.StopStartingAttempts()
		e.beginGracePeriod()
		e.shutdown.noteAttemptsFinished = noteFinished
	}))
}

func (e *Engine) hasRunningAttempt() bool {
	for attempt := range e.attempts {
		if !attempt.IsParked() {
			return true
		}
	}
	return false
}

// getWakeTime returns the end of the current wait, or 0.
func (s *shutdownState) getWakeTime() time.Duration {
	if s.noteAttemptsFinished != nil {
		return s.graceEnd
	}
	return s.deadline
}

// advanceShutdown runs after each step.
func (e *Engine) advanceShutdown() {
	state := &e.shutdown
	if state.handOverCause != nil {
		e.finishHandOver()
		return
	}
	if note := state.noteAttemptsFinished; note != nil && (e.scheduler.Now().Monotonic >= state.graceEnd || !e.hasRunningAttempt()) {
		state.noteAttemptsFinished = nil
		note()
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
	if !errors.Is(cause, errShutDown) && !isMoved(cause) && e.hasLoaded {
		e.options.Logger.Error("kernel stopped", "error", cause)
	}
	e.logRunningAttempts(cause)
	e.inbox.close(cause)
	e.inbox.moveTo(&e.queue)
	unfinished := slices.Concat(e.pending, e.largeFrames.frames, e.queue.popAll())
	if err := e.closeResources(); err != nil && errors.Is(cause, errShutDown) {
		e.options.Logger.Warn("closing the kernel failed", "error", err)
	}
	if e.options.NoteStop != nil {
		e.options.NoteStop(cause)
	}
	e.finishInputs(unfinished, cause)
	e.failWaiters(cause)
	for _, run := range e.listAttempts() {
		run.end(cause)
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	close(e.done)
	for _, signal := range e.stopSignals {
		signal.Notify()
	}
}

// logRunningAttempts names the calls whose handlers outlast the engine. A handover does not wait for cancelled ones, so they are expected there.
func (e *Engine) logRunningAttempts(cause error) {
	running, level := e.listAttempts(), slog.LevelWarn
	if len(running) == 0 {
		return
	}
	if isMoved(cause) {
		level = slog.LevelInfo
	}
	var oldest []string
	for _, run := range running[:min(len(running), maxLoggedAttempts)] {
		oldest = append(oldest, describeExecution(run.Info()))
	}
	e.options.Logger.Log(context.Background(), level, "handlers have not returned at shutdown",
		"count", len(running), "oldest", strings.Join(oldest, "; "))
}

// listAttempts returns the attempts that have not returned, oldest first.
func (e *Engine) listAttempts() []*Run {
	return slices.SortedFunc(maps.Values(e.attempts), func(a, b *Run) int { return cmp.Compare(a.number, b.number) })
}

func (e *Engine) closeResources() error {
	err := e.options.Network.Close()
	e.alarm.Stop()
	if e.restartProof != nil {
		err = errors.Join(err, e.restartProof.Close())
		e.restartProof = nil
	}
	if e.db != nil {
		err = errors.Join(err, e.db.Close())
	}
	return err
}

// waitUntilStopped also returns when ctx ends, and after timeout unless that is 0.
func (e *Engine) waitUntilStopped(ctx context.Context, timeout time.Duration) (isStopped bool) {
	signal := e.scheduler.NewSignal()
	e.mutex.Lock()
	e.stopSignals = append(e.stopSignals, signal)
	e.mutex.Unlock()
	if timeout > 0 {
		defer e.scheduler.AfterFunc(timeout, signal.Notify).Stop()
	}
	if !e.isDone() {
		_ = signal.Wait(ctx) // The result depends on done alone.
	}
	return e.isDone()
}

func (e *Engine) isDone() bool {
	select {
	case <-e.done:
		return true
	default:
		return false
	}
}
