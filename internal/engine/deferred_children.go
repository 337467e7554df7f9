package engine

import (
	"context"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// A re-drive defers a child (Step.IsDeferred) only until the handler first depends on it. A wait repeats the child. A cancel keeps its
// outcome, which no later wait revokes. Any other use of its id repeats it if the end of the failed run cancelled it, and otherwise keeps it.

var errChildIsRepeated = base.Errorf(base.CodeAttemptEnded, "a new attempt repeats a child of the failed run: %w", context.Canceled)

// noStepName is the constant target of Run.childToRepeat after the handler has returned.
var noStepName string

// deferredChild is what an attempt knows of a replayed step with IsDeferred.
type deferredChild struct {
	id                             base.CallID
	stepName, service, orderingKey string
	isCancelledByParent            bool
	// isKept says that no wait may repeat the child. isSaved, which Run.inStep guards, says that its step has that decision.
	isKept  atomic.Bool
	isSaved bool
}

func (r *Run) addDeferredChild(stepName string, id base.CallID, request *protocol.CallRequest) (*deferredChild, error) {
	stored, err := r.readChild(id)
	if err != nil {
		return nil, err
	}
	child := &deferredChild{
		id: id, stepName: stepName, service: request.Method.Service, orderingKey: request.OrderingKey,
		isCancelledByParent: stored.State == base.StateCancelled && stored.CancelCode == base.CodeCancelled,
	}
	child.isKept.Store(len(stored.CancelRanges) > 0) // See Machine.RepeatDeferredChildren.
	r.deferredChildren.Store(new(append(r.listDeferredChildren(), child)))
	return child, nil
}

// childUse is what a handler does with the id of a child.
type childUse uint8

const (
	signalUse childUse = iota
	readUse
	cancelUse
)

// endDeferralByID is endDeferral for the call id, if that is a deferred child. It returns an error if the attempt is fenced.
// A cancel keeps the child, and so does a read during the replay, since a saved effect may replace it. Any goroutine can call it.
func (r *Run) endDeferralByID(id base.CallID, use childUse) error {
	for _, child := range r.listDeferredChildren() {
		if child.id != id {
			continue
		}
		if use == cancelUse || use == readUse && r.history.IsReplaying() {
			child.isKept.Store(true)
		}
		if r.endDeferral(child); r.mustRepeatChild() {
			return errChildIsRepeated
		}
	}
	return nil
}

// endDeferral keeps child, or fences the attempt so that the next one repeats it.
func (r *Run) endDeferral(child *deferredChild) {
	if !child.isCancelledByParent || child.isKept.Load() {
		child.isKept.Store(true)
	} else if r.childToRepeat.CompareAndSwap(nil, &child.stepName) {
		r.cancel(errChildIsRepeated)
	}
}

// endPredecessorDeferrals must precede the call request, which a deferred child with its ordering key could otherwise follow.
// It reports whether the attempt is fenced. Any goroutine can call it.
func (r *Run) endPredecessorDeferrals(request *protocol.CallRequest) (isFenced bool) {
	for _, child := range r.listDeferredChildren() {
		if child.orderingKey != "" && child.orderingKey == request.OrderingKey && child.service == request.Method.Service {
			r.endDeferral(child)
		}
	}
	return r.mustRepeatChild()
}

func (r *Run) mustRepeatChild() bool {
	name := r.childToRepeat.Load()
	return name != nil && *name != ""
}

func (r *Run) listDeferredChildren() []*deferredChild {
	if children := r.deferredChildren.Load(); children != nil {
		return *children
	}
	return nil
}

// saveKeptChildren must precede the save of a step that can have used a deferred child, since its replay does not.
func (r *Run) saveKeptChildren() error {
	for _, child := range r.listDeferredChildren() {
		if child.isSaved || !child.isKept.Load() {
			continue
		}
		if err := r.apply(context.WithoutCancel(r.ctx), func() error {
			r.engine.machine.KeepDeferredChild(r.attempt, child.stepName)
			return nil
		}); err != nil {
			return err
		}
		child.isSaved = true
	}
	return nil
}

// commitRepetition replaces the outcome of an attempt that endDeferral has fenced for the child step name.
func (r *Run) commitRepetition(name string) error {
	if err := r.apply(context.Background(), func() error {
		r.engine.machine.RepeatDeferredChildren(r.attempt, []string{name})
		return nil
	}); err != nil {
		return err
	}
	return errChildIsRepeated
}

// repeatDeferredChildren must precede a new wait for the child steps names. If a re-drive has deferred any, it ends the attempt.
func (r *Run) repeatDeferredChildren(ctx context.Context, names []string) error {
	var deferred []string
	for _, name := range names {
		if child := r.children[name].deferred; child != nil && !child.isKept.Load() {
			deferred = append(deferred, name)
		}
	}
	if len(deferred) == 0 {
		return nil
	}
	return r.applyAndPark(context.WithoutCancel(ctx), func() error {
		r.engine.machine.RepeatDeferredChildren(r.attempt, deferred)
		return nil
	}, nil)
}
