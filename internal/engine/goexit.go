package engine

import "github.com/gulmarfreight/callkernel/internal/base"

// runtime.Goexit in a transaction function, as from testing.T.FailNow, ends the writer's goroutine,
// and cannot be recovered. A goroutine per function would cost two switches per call. So the writer
// only notes what it runs, and a new one repeats the batch without that.

var (
	errFunctionExited = base.Errorf(base.CodePanic, "the function called runtime.Goexit")
	errWriterExited   = base.Errorf(base.CodePanic, "the writer panicked or called runtime.Goexit outside a transaction function")
)

// runningWork is the part of a batch that the writer is executing.
type runningWork struct {
	// input is one element of pending, or empty.
	input []input
	// job is zero unless a handler or hook runs.
	job jobKey
}

// endWriter must be deferred by the writer's task.
func (e *Engine) endWriter() {
	panicValue := recover()
	if panicValue == nil && e.failRunningWork() {
		e.scheduler.Go(e.runWriter)
		return
	}
	e.stop(errWriterExited)
	e.tearDown()
	if panicValue != nil {
		panic(panicValue)
	}
}

// failRunningWork rolls the batch back and fails its running part. It returns false if there is none.
func (e *Engine) failRunningWork() bool {
	work, hasJob := e.running, e.running.job != jobKey{}
	if !hasJob && len(work.input) == 0 {
		return false
	}
	e.running = runningWork{}
	e.rollBack()
	if hasJob {
		e.abortedJobs[work.job] = errFunctionExited
	}
	e.finishInputs(work.input, errFunctionExited)
	e.release()
	return true
}
