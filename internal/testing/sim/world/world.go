// Package world is a discrete-event scheduler with virtual time. Its processes implement
// base.Scheduler and run their tasks as coroutines, one at a time, so the seed alone determines
// every interleaving.
package world

import (
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Close expects every task to return within unwindTimeout of virtual time. A task that keeps polling exceeds unwindEventCount first.
const (
	unwindTimeout    = 24 * time.Hour
	unwindEventCount = 1_000_000
)

// Options configures a World.
type Options struct {
	Seed uint64
	// WatchdogTimeout is the real time for which one event may run. Default: 30 seconds.
	WatchdogTimeout time.Duration
	// Trace receives the output of Tracef. Setting it does not change the run.
	Trace func(TraceEntry)
}

// World holds the virtual time, the pending events and the processes. It is not safe for concurrent
// use: during Run, only its own tasks and callbacks may call it.
type World struct {
	// WakeDelay is the time from a task's wakeup to its execution. Its spread reorders tasks.
	WakeDelay Latency
	// ClockReadCost is the time that each Process.Now takes, which lets time pass inside a batch.
	ClockReadCost time.Duration
	// EventLimit, unless 0, is the number of events at which a run fails as a livelock.
	EventLimit uint64

	random  *rand.Rand
	options Options
	elapsed time.Duration
	events  eventQueue
	// lastSequence orders the events that have the same due time.
	lastSequence uint64
	// eventCount is atomic because the watchdog reads it.
	eventCount atomic.Uint64
	digest     *xxhash.Digest

	controller *Process
	// processes lists those that are alive or still have tasks, in order of creation.
	processes   []*Process
	currentTask *task
	failure     error
	isStalled   atomic.Bool
}

// New returns a world at virtual time zero.
func New(options Options) *World {
	w := &World{
		WakeDelay: Latency{Typical: 20 * time.Microsecond},
		random:    rand.New(rand.NewPCG(options.Seed, 0)),
		options:   options,
		digest:    xxhash.New(),
	}
	w.controller = w.NewProcess("controller", new(Clock))
	return w
}

// Random returns the seeded generator.
func (w *World) Random() *rand.Rand { return w.random }

// Elapsed returns the virtual time since the start.
func (w *World) Elapsed() time.Duration { return w.elapsed }

// EventCount returns the number of executed events, a measure of the work done.
func (w *World) EventCount() uint64 { return w.eventCount.Load() }

// Controller returns the process that runs scenarios and faults. It lives until Close.
func (w *World) Controller() *Process { return w.controller }

// Fail ends Run with err after the current event. Only the first failure is kept.
func (w *World) Fail(err error) {
	if w.failure == nil {
		w.failure = err
	}
}

// Run starts main as a task of the controller, and executes events until main returns or the
// world fails.
func (w *World) Run(main func()) error {
	hasReturned := false
	w.controller.Go(func() {
		main()
		hasReturned = true
	})
	return w.runWithWatchdog(func() bool { return hasReturned })
}

// Close kills every process and lets its tasks return. A task that does not is reported as a leak.
func (w *World) Close() error {
	if w.isStalled.Load() {
		return nil
	}
	w.failure, w.EventLimit = nil, 2*w.EventCount()+unwindEventCount
	for _, process := range slices.Clone(w.processes) {
		process.Kill()
	}
	deadline := w.elapsed + unwindTimeout
	err := w.runWithWatchdog(func() bool { return len(w.processes) == 0 || len(w.events) == 0 || w.elapsed > deadline })
	if err == nil && len(w.processes) > 0 {
		leaked := w.processes[0]
		err = fmt.Errorf("%d tasks of process %s did not return after it was killed", leaked.taskCount, leaked.name)
	}
	return err
}

func (w *World) runEvents(isFinished func() bool) error {
	for !w.isStalled.Load() && w.failure == nil && !isFinished() {
		if len(w.events) == 0 || w.events[0].isPostponed {
			return errors.New("deadlock: every task waits and no event is pending")
		}
		next := w.events[0]
		if next.process.isPaused {
			next.isPostponed = true
			heap.Fix(&w.events, 0)
			continue
		}
		heap.Pop(&w.events)
		w.elapsed = max(w.elapsed, next.due)
		if w.eventCount.Add(1) == w.EventLimit {
			w.Fail(fmt.Errorf("livelock: %d events in %s of virtual time", w.EventLimit, w.elapsed))
		}
		w.hashEvent(next)
		next.callback()
		w.wakeCancelledTasks(next.process)
	}
	return w.failure
}

// wakeCancelledTasks polls the contexts that an event of process can have ended. Polling is the only
// deterministic option, because context.AfterFunc starts a goroutine. Processes share contexts with
// the controller alone, which keeps the cost independent of their number.
func (w *World) wakeCancelledTasks(process *Process) {
	if process != w.controller {
		process.wakeCancelledTasks()
		w.controller.wakeCancelledTasks()
		return
	}
	for _, other := range w.processes {
		other.wakeCancelledTasks()
	}
}

func (w *World) hashEvent(executed *event) {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(w.elapsed))
	binary.LittleEndian.PutUint64(encoded[8:], executed.sequence)
	w.HashBytes(encoded[:])
}

// HashBytes adds data to the trace hash.
func (w *World) HashBytes(data []byte) {
	_, _ = w.digest.Write(data) // A Digest never fails.
}

// TraceHash returns a digest of the time and order of all events, and of the input of HashBytes.
func (w *World) TraceHash() uint64 { return w.digest.Sum64() }
