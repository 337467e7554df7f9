package engine

import (
	"cmp"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// input is a unit of work for the writer.
type input interface {
	// mayWrite reports whether apply can make a commit necessary.
	mayWrite() bool
	// apply runs in a transaction, and again in the next if that is rolled back for another's fault.
	apply(e *Engine)
	// finish runs once, outside any transaction. err is nil if the last apply was committed.
	finish(e *Engine, err error)
}

// inbox passes inputs to the writer. Its backpressure limits the frames, and each operation has a
// task that waits for it.
type inbox struct {
	signal    base.Signal
	scheduler base.Scheduler
	backpressure

	mutex    sync.Mutex
	inputs   []input
	arrivals arrivals
	err      error
}

// arrivals holds the monotonic times at which the first and the last queued input that may write
// were pushed. It is zero if there is none.
type arrivals struct{ first, last time.Duration }

// push queues in, or returns why the engine has stopped.
func (b *inbox) push(in input) error { return b.pushAt(in, b.scheduler.Now().Monotonic) }

// pushAt is push for a caller that has already read the monotonic clock.
func (b *inbox) pushAt(in input, now time.Duration) error {
	b.mutex.Lock()
	wasEmpty, err := len(b.inputs) == 0, b.err
	if err == nil {
		b.inputs = append(b.inputs, in)
	}
	if in.mayWrite() {
		b.arrivals = arrivals{first: cmp.Or(b.arrivals.first, now), last: now}
	}
	b.mutex.Unlock()
	if wasEmpty {
		b.signal.Notify()
	}
	return err
}

func (b *inbox) getArrivals() arrivals {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.arrivals
}

// moveTo passes the inputs to queue.
func (b *inbox) moveTo(queue *inputQueue) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, in := range b.inputs {
		queue.push(in)
	}
	clear(b.inputs)
	b.inputs, b.arrivals = b.inputs[:0], arrivals{}
}

// close refuses further inputs with err.
func (b *inbox) close(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.err = err
}

func (b *inbox) getError() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.err
}
