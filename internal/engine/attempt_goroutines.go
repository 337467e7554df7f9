package engine

import (
	"sync"
	"sync/atomic"
)

// A handler can wait for a call with a context that is not derived from its own. Its goroutine then identifies the attempt, so that the
// wait still is an edge of the wait-for graph.
var (
	// runsByGoroutine maps the id of each handler's goroutine to its *Run, for all engines of the process.
	runsByGoroutine sync.Map
	// handlerGoroutineCount is its size. While that is 0, no stack needs a walk.
	handlerGoroutineCount atomic.Int32
)

// registerGoroutine must run on the handler's goroutine, and unregister when that ends.
func (r *Run) registerGoroutine() (unregister func()) {
	id := getGoroutineID()
	runsByGoroutine.Store(id, r)
	handlerGoroutineCount.Add(1)
	return func() {
		handlerGoroutineCount.Add(-1)
		runsByGoroutine.Delete(id)
	}
}

// findGoroutineRun returns the attempt whose handler the calling goroutine runs, or nil.
func findGoroutineRun() *Run {
	if handlerGoroutineCount.Load() == 0 || !attemptMark.isOnStack() {
		return nil
	}
	value, _ := runsByGoroutine.Load(getGoroutineID())
	run, _ := value.(*Run)
	return run
}
