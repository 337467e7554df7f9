package world

import (
	"container/heap"
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Process is a group of tasks and alarms that are paused and killed together. It implements
// base.Scheduler.
type Process struct {
	// CPU is nil if all work is free.
	CPU      *CPU
	cpuQueue cpuQueue

	world  *World
	name   string
	clock  *Clock
	ctx    context.Context
	cancel context.CancelFunc

	createdAt time.Duration
	isPaused  bool
	taskCount int
	// cancellableTasks wait with a channel whose closing must wake them.
	cancellableTasks []*task
	killHooks        []func()
	exitHooks        []func()
}

// NewProcess returns a process without tasks that reads clock.
func (w *World) NewProcess(name string, clock *Clock) *Process {
	process := &Process{world: w, name: name, clock: clock, createdAt: w.elapsed}
	process.ctx, process.cancel = context.WithCancel(context.Background())
	w.processes = append(w.processes, process)
	return process
}

// Name returns the name given to NewProcess.
func (p *Process) Name() string { return p.name }

// Context returns a context that ends when the process is killed.
func (p *Process) Context() context.Context { return p.ctx }

// IsAlive reports whether the process has not been killed.
func (p *Process) IsAlive() bool { return p.ctx.Err() == nil }

// Now implements base.Scheduler. The monotonic clock restarts with each process.
func (p *Process) Now() base.Instant {
	w := p.world
	w.elapsed += w.ClockReadCost
	return base.Instant{Wall: startTime.Add(w.elapsed + p.clock.getError(w.elapsed)), Monotonic: time.Second + w.elapsed - p.createdAt}
}

// NewSignal implements base.Scheduler.
func (p *Process) NewSignal() base.Signal { return &signal{world: p.world} }

// Sleep implements base.Scheduler.
func (p *Process) Sleep(duration time.Duration) {
	if duration > 0 {
		elapsed := p.NewSignal()
		p.AfterFunc(duration, elapsed.Notify)
		_ = elapsed.Wait(context.Background()) // The context cannot end.
	}
}

// AfterFunc implements base.Scheduler.
func (p *Process) AfterFunc(delay time.Duration, callback func()) base.Alarm {
	alarm := newEvent(p, callback)
	alarm.Reset(delay)
	return alarm
}

// WithTimeout returns a context that is cancelled after timeout in virtual time.
func (p *Process) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	alarm := p.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		alarm.Stop()
		cancel(nil)
	}
}

// Pause postpones all events of the process until Resume, like SIGSTOP. Its clocks keep running.
func (p *Process) Pause() { p.isPaused = p.IsAlive() }

// Resume lets the postponed events run, in their original order.
func (p *Process) Resume() {
	if !p.isPaused {
		return
	}
	p.isPaused = false
	for _, pending := range p.world.events {
		pending.isPostponed = pending.isPostponed && pending.process != p
	}
	heap.Init(&p.world.events)
}

// OnKill registers a hook that detaches a resource from the process when it is killed.
func (p *Process) OnKill(hook func()) { p.killHooks = append(p.killHooks, hook) }

// OnExit registers a hook that runs once the process is killed and its last task has returned.
func (p *Process) OnExit(hook func()) { p.exitHooks = append(p.exitHooks, hook) }

// Kill ends the process's context and runs its kill hooks. Go cannot discard a goroutine, so the
// tasks continue until they return; the hooks ensure that they have no further effect.
func (p *Process) Kill() {
	if !p.IsAlive() {
		return
	}
	p.cancel()
	p.Resume()
	for _, hook := range p.killHooks {
		hook()
	}
	p.wakeCancelledTasks()
	p.exitIfUnwound()
}

func (p *Process) exitIfUnwound() {
	if p.taskCount > 0 || p.IsAlive() {
		return
	}
	p.world.processes = slices.DeleteFunc(p.world.processes, func(other *Process) bool { return other == p })
	for _, hook := range p.exitHooks {
		hook()
	}
	p.exitHooks = nil
}

func (p *Process) wakeCancelledTasks() {
	for _, waiter := range p.cancellableTasks {
		if isClosed(waiter.done) {
			waiter.wake()
		}
	}
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
