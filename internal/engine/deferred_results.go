package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/burstqueue"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Statuses need no credit, and a result hook commits with the final state of its call. So neither flow control nor a batch limit bounds
// the work of a frame. A status therefore leaves its frame if its call is on disk, if it causes a slow hook, or if it is part of a burst
// of results of long calls. It then waits in the queue of its method. To the machine, the network has delayed it (journal/fair-queues.md).

const (
	// slowHookDuration is the expected duration from which a result is always deferred.
	slowHookDuration = time.Millisecond
	// maxFrameHookDuration bounds the expected duration of the other hooks of one frame.
	maxFrameHookDuration = 10 * time.Millisecond
	// A frame keeps up to maxFrameLongResults results of long calls, and none once it has waited for a batch's duration plus
	// longResultFrameDelay.
	maxFrameLongResults  = 64
	longResultFrameDelay = 25 * time.Millisecond
	// maxDeferredResultBytes bounds the memory of the deferred results. Further ones stay in their frames, which have backpressure.
	maxDeferredResultBytes = 128 << 20
	// deferredResultOverheadBytes is about what one occupies besides its response.
	deferredResultOverheadBytes = 512
)

// deferredResultSet holds the results that wait. The inputQueue has one resultTurn for each.
type deferredResultSet struct {
	queues map[Source]*burstqueue.Queue[*deferredResult]
	// byKey lets a later status of a call replace an earlier one or a repetition.
	byKey     map[deferredResultKey]*deferredResult
	byteCount int
}

type deferredResultKey struct {
	conn     base.Conn
	sequence wire.Sequence
}

// deferredResult is a frame with one status. If it cannot be committed, it counts as lost.
type deferredResult struct {
	conn   base.Conn
	header wire.Header
	status wire.Status
}

func (r *deferredResult) getSize() int { return deferredResultOverheadBytes + len(r.status.Response) }

// deferResults moves such results out of received.
func (e *Engine) deferResults(received *frameInput) {
	hookBudget, longResultBudget := maxFrameHookDuration, maxFrameLongResults
	if e.batchStart-received.receivedAt > longResultFrameDelay+e.getBatchDuration() {
		longResultBudget = 0
	}
	received.frame.Messages = slices.DeleteFunc(received.frame.Messages, func(message wire.Message) bool {
		status, isStatus := message.(*wire.Status)
		if !isStatus {
			return false
		}
		cost := e.machine.EstimateStatus(received.conn, status)
		if cost.IsEvicted || cost.HookDuration >= slowHookDuration || cost.HookDuration > hookBudget ||
			cost.IsLongCall && longResultBudget == 0 {
			return e.deferResult(received, status, GetMethodSource(cost.Method))
		}
		if hookBudget -= cost.HookDuration; cost.IsLongCall {
			longResultBudget--
		}
		return false
	})
}

// deferResult reports whether status, or a later one of its call, is deferred.
func (e *Engine) deferResult(received *frameInput, status *wire.Status, source Source) bool {
	set, key := &e.deferredResults, deferredResultKey{received.conn, status.Sequence}
	result := set.byKey[key]
	switch {
	case result != nil && result.status.Counter >= status.Counter:
		return true
	case set.byteCount >= maxDeferredResultBytes:
		return false
	case result != nil:
		set.byteCount -= result.getSize()
	default:
		result = new(deferredResult)
		set.addResult(key, source, status.CallID.Counter, result)
		e.queue.push(&resultTurn{source: source})
	}
	*result = deferredResult{received.conn, received.frame.Header, *status}
	result.status.Response = bytes.Clone(status.Response) // It belongs to the frame's decoder.
	set.byteCount += result.getSize()
	return true
}

func (s *deferredResultSet) addResult(key deferredResultKey, source Source, call base.RecordID, result *deferredResult) {
	if s.byKey == nil {
		s.byKey, s.queues = map[deferredResultKey]*deferredResult{}, map[Source]*burstqueue.Queue[*deferredResult]{}
	}
	if s.queues[source] == nil {
		s.queues[source] = new(burstqueue.Queue[*deferredResult])
	}
	s.byKey[key] = result
	s.queues[source].Push(uint64(call), result)
}

func (s *deferredResultSet) popResult(source Source) *deferredResult {
	result := s.queues[source].Pop()
	delete(s.byKey, deferredResultKey{result.conn, result.status.Sequence})
	if s.byteCount -= result.getSize(); len(s.byKey) == 0 {
		*s = deferredResultSet{} // A map keeps the memory of its largest size.
	}
	return result
}

// resultTurn is the input that applies the next deferred result of source.
type resultTurn struct {
	source Source
	// result is nil until the first apply.
	result *deferredResult
}

func (*resultTurn) mayWrite() bool { return true }

func (t *resultTurn) apply(e *Engine) {
	if t.result == nil {
		t.result = e.deferredResults.popResult(t.source)
	}
	result := t.result
	e.batchBytes += len(result.status.Response)
	e.options.Environment.ChargeWork(base.WorkMessage, 1)
	e.machine.HandleFrame(result.conn, wire.Frame{Header: result.header, Messages: []wire.Message{&result.status}})
}

func (t *resultTurn) finish(e *Engine, _ error) {
	if t.result == nil {
		e.deferredResults.popResult(t.source)
	}
}
