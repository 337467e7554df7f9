package engine

import "sync"

// waitingOperations lists the operations of a replicated engine that tasks wait for, so that these can leave an aborted engine whose
// writer is blocked. It is safe for concurrent use.
type waitingOperations struct {
	mutex sync.Mutex
	first *operation
	// releaseCause is set by release.
	releaseCause error
}

func (w *waitingOperations) add(op *operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if op.nextWaiting, w.first = w.first, op; op.nextWaiting != nil {
		op.nextWaiting.previousWaiting = op
	}
	w.withdrawIfReleased(op)
}

func (w *waitingOperations) remove(op *operation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if op.nextWaiting != nil {
		op.nextWaiting.previousWaiting = op.previousWaiting
	}
	if op.previousWaiting != nil {
		op.previousWaiting.nextWaiting = op.nextWaiting
	} else {
		w.first = op.nextWaiting
	}
	op.previousWaiting, op.nextWaiting = nil, nil
}

// release completes each present and future operation with cause, unless the writer has begun it.
func (w *waitingOperations) release(cause error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseCause = cause
	for op := w.first; op != nil; op = op.nextWaiting {
		w.withdrawIfReleased(op)
	}
}

func (w *waitingOperations) withdrawIfReleased(op *operation) {
	if w.releaseCause != nil && op.owner.CompareAndSwap(ownerNone, ownerSubmitter) {
		op.complete(w.releaseCause)
	}
}

// releaseWaiters ends, with cause, the waits for calls and the operations that the writer of an aborted engine has not begun. It
// does not need the writer.
func (e *Engine) releaseWaiters(cause error) {
	e.watchers.operations.release(cause)
	for _, watcher := range e.watchers.removeAll() {
		watcher.complete(cause)
	}
}
