package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A result hook commits with the final state of its call, so no batch limit can stop the hooks of one frame. A final status therefore
// leaves its frame if its hook is expected to be slow, and waits in the subqueue of its method. To the machine, the network has delayed it.

const (
	// slowHookDuration is the expected duration from which a result is always deferred.
	slowHookDuration = time.Millisecond
	// maxFrameHookDuration bounds the expected duration of the other hooks of one frame.
	maxFrameHookDuration = 10 * time.Millisecond
	// maxDeferredResultBytes bounds the memory of the deferred results. Further ones stay in their frames, which have backpressure.
	maxDeferredResultBytes = 64 << 20
	// deferredResultOverheadBytes is about what one occupies besides its response.
	deferredResultOverheadBytes = 384
)

// deferredResultSet lists the queued deferredResults, since a callee repeats a status until it is acknowledged.
type deferredResultSet struct {
	keys      map[deferredResultKey]struct{}
	byteCount int
}

type deferredResultKey struct {
	conn     base.Conn
	sequence wire.Sequence
}

// deferredResult is a frame with one final status. If it cannot be committed, it counts as lost.
type deferredResult struct {
	conn   base.Conn
	header wire.Header
	status wire.Status
	source Source
}

// deferSlowResults moves such results from received to the queue.
func (e *Engine) deferSlowResults(received *frameInput) {
	var hookDuration time.Duration
	received.frame.Messages = slices.DeleteFunc(received.frame.Messages, func(message wire.Message) bool {
		status, isStatus := message.(*wire.Status)
		if !isStatus {
			return false
		}
		method, duration := e.machine.EstimateResultHook(received.conn, status)
		if duration < slowHookDuration && hookDuration+duration <= maxFrameHookDuration {
			hookDuration += duration
			return false
		}
		return e.deferResult(&deferredResult{received.conn, received.frame.Header, *status, GetMethodSource(method)})
	})
}

// deferResult reports whether result or an earlier copy is queued.
func (e *Engine) deferResult(result *deferredResult) bool {
	set := &e.deferredResults
	if _, isQueued := set.keys[result.getKey()]; isQueued || set.byteCount >= maxDeferredResultBytes {
		return isQueued
	}
	if set.keys == nil {
		set.keys = map[deferredResultKey]struct{}{}
	}
	result.status.Response = bytes.Clone(result.status.Response) // It belongs to the frame's decoder.
	set.keys[result.getKey()], set.byteCount = struct{}{}, set.byteCount+result.getSize()
	e.queue.push(result)
	return true
}

func (r *deferredResult) getKey() deferredResultKey {
	return deferredResultKey{r.conn, r.status.Sequence}
}

func (r *deferredResult) getSize() int { return deferredResultOverheadBytes + len(r.status.Response) }

func (*deferredResult) mayWrite() bool { return true }

func (r *deferredResult) apply(e *Engine) {
	e.batchBytes += len(r.status.Response)
	e.options.Environment.ChargeWork(base.WorkMessage, 1)
	e.machine.HandleFrame(r.conn, wire.Frame{Header: r.header, Messages: []wire.Message{&r.status}})
}

func (r *deferredResult) finish(e *Engine, _ error) {
	set := &e.deferredResults
	delete(set.keys, r.getKey())
	if set.byteCount -= r.getSize(); len(set.keys) == 0 {
		set.keys = nil // A map keeps the memory of its largest size.
	}
}
