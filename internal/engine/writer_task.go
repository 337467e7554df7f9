package engine

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"runtime/debug"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// writerTask runs the writer. Only the writer itself calls waitForSignal, leaveCaller and unlockThread.
type writerTask interface {
	// start runs body concurrently, once any earlier body has ended.
	start(body func())
	// waitForSignal returns after a notification of the inbox's signal, or in resumeInline.
	waitForSignal()
	// resumeInline runs a waiting writer in place of the calling goroutine, up to its next
	// waitForSignal or leaveCaller. It returns false if it has not run the writer.
	resumeInline() bool
	// leaveCaller makes a current resumeInline return, and continues concurrently.
	leaveCaller()
	// unlockThread undoes the calls of runtime.LockOSThread that application code has left in effect.
	unlockThread()
}

// newWriterTask returns a coroutine unless the network is replaced, as it is by the simulator, whose
// scheduler must own every task.
func newWriterTask(environment base.Environment, signal base.Signal) writerTask {
	if environment.Network != nil {
		return scheduledTask{scheduler: environment.Scheduler, signal: signal}
	}
	return &coroutineTask{signal: signal}
}

// scheduledTask is an ordinary task of a scheduler, and never runs inline.
type scheduledTask struct {
	scheduler base.Scheduler
	signal    base.Signal
}

func (t scheduledTask) start(body func()) { t.scheduler.Go(body) }
func (t scheduledTask) waitForSignal()    { _ = t.signal.Wait(context.Background()) } // The context cannot end.
func (scheduledTask) resumeInline() bool  { return false }
func (scheduledTask) leaveCaller()        {}
func (scheduledTask) unlockThread()       {}

// coroutineTask runs the writer as a coroutine, which a driver goroutine resumes on each notification.
// A notification makes the runtime wake an idle thread, whereas resumeInline switches stacks without
// a system call (journal/small-commits.md).
type coroutineTask struct {
	signal base.Signal

	// mutex is held by the goroutine that has resumed the coroutine, and guards the fields below.
	mutex sync.Mutex
	// resume is nil unless a body has started and has not ended.
	resume   func() (struct{}, bool)
	yield    func(struct{}) bool
	isInline bool
}

// start requires that body calls leaveCaller before it ends in any way, because a panic or a
// runtime.Goexit continues on the goroutine that has resumed the coroutine.
func (t *coroutineTask) start(body func()) { go t.driveCoroutine(body) }

func (t *coroutineTask) driveCoroutine(body func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer func() { t.resume = nil }()
	t.resume, _ = iter.Pull(func(yield func(struct{}) bool) { // The loop below runs it to its end.
		defer addStackToPanic()
		defer t.unlockThread()
		t.yield = yield
		body()
	})
	for _, isWaiting := t.resume(); isWaiting; _, isWaiting = t.resume() {
		t.mutex.Unlock()
		_ = t.signal.Wait(context.Background()) // The context cannot end.
		t.mutex.Lock()
	}
}

// addStackToPanic, when deferred, preserves the stack trace of a panic, which iter.Pull discards.
func addStackToPanic() {
	if value := recover(); value != nil {
		panic(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
	}
}

func (t *coroutineTask) waitForSignal() {
	t.unlockThread() // Interceptors and the logger run outside transaction functions.
	t.yield(struct{}{})
}

func (t *coroutineTask) resumeInline() bool {
	if !t.mutex.TryLock() {
		return false
	}
	defer t.mutex.Unlock()
	if t.resume == nil {
		return false
	}
	t.isInline = true
	t.resume()
	t.isInline = false
	return true
}

func (t *coroutineTask) leaveCaller() {
	for t.isInline { // Another resumeInline can precede the driver.
		t.signal.Notify()
		t.waitForSignal()
	}
}

// unlockThread prevents the fatal error with which the runtime refuses a switch from a locked thread.
// The runtime does not report the number of nested locks, and ignores an unlock without a lock.
func (*coroutineTask) unlockThread() {
	const maxLockCount = 16
	for range maxLockCount {
		runtime.UnlockOSThread()
	}
}
