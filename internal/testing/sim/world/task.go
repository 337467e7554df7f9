package world

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"time"
)

const minPollInterval = 50 * time.Millisecond

// task is a coroutine of a process.
type task struct {
	process *Process
	// wakeup is the event that resumes the coroutine.
	wakeup *event
	yield  func(struct{}) bool
	// done and cancellableIndex are valid while the task is in Process.cancellableTasks.
	done             <-chan struct{}
	cancellableIndex int
	// isExiting says that the task has called Process.ExitTask, and isFinished that it has run its deferred functions.
	isExiting, isFinished bool
}

// Go implements base.Scheduler. A panic in function fails the world.
func (p *Process) Go(function func()) {
	created := &task{process: p}
	// The coroutine always runs to its end, so it needs no stop.
	resume, _ := iter.Pull(func(yield func(struct{}) bool) {
		created.yield = yield
		defer created.finish()
		function()
	})
	created.wakeup = newEvent(p, func() {
		p.world.currentTask = created
		resume()
		p.world.currentTask = nil
		if created.isExiting && created.isFinished {
			go resume() // iter.Pull propagates runtime.Goexit to this goroutine.
		}
	})
	p.taskCount++
	created.wake()
}

// ExitTask implements base.Scheduler.
func (p *Process) ExitTask() {
	p.world.getCurrentTask().isExiting = true
	runtime.Goexit()
}

// exitSignal is the panic value of ExitTask.
type exitSignal struct{}

// ExitTask unwinds the calling task with a panic that does not fail the world.
func ExitTask() { panic(exitSignal{}) }

func (t *task) finish() {
	if value := recover(); value != nil && value != (exitSignal{}) {
		t.process.world.Fail(fmt.Errorf("panic in process %s: %v\n%s", t.process.name, value, debug.Stack()))
	}
	t.process.taskCount--
	t.process.exitIfUnwound()
	if t.isFinished = true; t.isExiting {
		t.yield(struct{}{}) // The end of the coroutine would end the event loop too.
	}
}

func (t *task) wake() {
	if w := t.process.world; !t.wakeup.isPending() {
		t.wakeup.Reset(w.WakeDelay.Draw(w.Random()))
	}
}

// suspend returns after wake, or after done is closed. done may be nil.
func (t *task) suspend(done <-chan struct{}) {
	if done == nil {
		t.yield(struct{}{})
		return
	}
	p := t.process
	t.done, t.cancellableIndex = done, len(p.cancellableTasks)
	p.cancellableTasks = append(p.cancellableTasks, t)
	t.yield(struct{}{})
	lastIndex := len(p.cancellableTasks) - 1
	moved := p.cancellableTasks[lastIndex]
	p.cancellableTasks[t.cancellableIndex], moved.cancellableIndex = moved, t.cancellableIndex
	p.cancellableTasks = p.cancellableTasks[:lastIndex]
}

func (w *World) getCurrentTask() *task {
	if w.currentTask == nil {
		panic("a blocking call was made outside a simulated task: in an alarm callback or a goroutine")
	}
	return w.currentTask
}

// CurrentProcess returns the process of the calling task.
func (w *World) CurrentProcess() *Process { return w.getCurrentTask().process }

// Sleep suspends the calling task for duration.
func (w *World) Sleep(duration time.Duration) {
	sleeper := w.getCurrentTask()
	sleeper.wakeup.Reset(duration)
	sleeper.suspend(nil)
}

// SleepContext suspends the calling task for duration, or returns ctx.Err() when ctx ends first.
func (w *World) SleepContext(ctx context.Context, duration time.Duration) error {
	expired := &signal{world: w}
	defer w.getCurrentTask().process.AfterFunc(duration, expired.Notify).Stop()
	return expired.Wait(ctx)
}

// WaitClosed suspends the calling task until its own process or the controller closes done. A task
// of the controller can wait for any process.
func (w *World) WaitClosed(done <-chan struct{}) {
	for !isClosed(done) {
		w.getCurrentTask().suspend(done)
	}
}

// maxPollInterval is well below the default retention, so that a result outlasts the wait for it.
const maxPollInterval = 10 * time.Minute

// WaitUntil suspends the calling task until check returns nil, or returns check's error after
// timeout. The polling interval is a quarter of the time waited so far, up to maxPollInterval.
func (w *World) WaitUntil(timeout time.Duration, check func() error) error {
	for start := w.elapsed; ; {
		err := check()
		waited := w.elapsed - start
		if err == nil || waited >= timeout {
			return err
		}
		if err := w.SleepContext(w.CurrentProcess().ctx, min(max(waited/4, minPollInterval), maxPollInterval, timeout-waited)); err != nil {
			return err
		}
	}
}

// signal implements base.Signal.
type signal struct {
	world      *World
	isNotified bool
	waiter     *task
}

func (s *signal) Notify() {
	s.isNotified = true
	if s.waiter != nil {
		s.waiter.wake()
	}
}

func (s *signal) Wait(ctx context.Context) error {
	if s.waiter != nil {
		panic("Signal.Wait was called by a second waiter")
	}
	for !s.isNotified && ctx.Err() == nil {
		s.waiter = s.world.getCurrentTask()
		s.waiter.suspend(ctx.Done())
		s.waiter = nil
	}
	// Like a select statement, Wait chooses at random when both cases are ready.
	if err := ctx.Err(); err != nil && (!s.isNotified || s.world.Random().IntN(2) == 0) {
		return err
	}
	s.isNotified = false
	return nil
}
