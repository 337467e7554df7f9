package replay

import (
	"crypto/sha256"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Child describes the call of a ChildStep.
type Child struct {
	Method        base.MethodName
	Shard         wire.Shard
	RequestDigest [sha256.Size]byte
	// HasNoEffect says that the call has failed or was cancelled.
	HasNoEffect bool
}

// CheckNewChild is CheckNewStep for a child call that the executable build makes. The unmatched ChildSteps
// must have their Child. It returns the step to save, without its value.
//
// After a deploy, any call of the same method can be the renamed one, since requests often hold a time or a
// random id. Without a deploy, different requests are different calls, as in a loop over a map, and the
// repetition of a failed call is a retry.
func (h *History) CheckNewChild(key record.StepKey, child Child, build uint64) (record.Step, error) {
	err := h.CheckNewStep(key, func(saved *SavedStep) bool {
		isSameBuild := build != 0 && saved.Build == build
		return *saved.Child == child || saved.Child.Method == child.Method && !isSameBuild
	})
	return record.Step{StepKey: key, Build: build, HasSkippedChild: !h.isAdded[key.Name] && h.findUnmatchedChild() != nil}, err
}

// HasSkippedChild reports whether CheckFinished needs the Child of the unmatched ChildSteps.
func (h *History) HasSkippedChild() bool { return h.hasSkippedChild }

// CheckFinished returns a mismatch error if the handler has made a new child in place of a saved one that
// can have an effect. That is how a rename shows if the call's method has changed too.
func (h *History) CheckFinished() error {
	if !h.hasSkippedChild {
		return nil
	}
	if saved := h.findUnmatchedChild(); saved != nil {
		return NewMismatch("the handler made a new child call and never reached the saved child step %q; "+
			"cancel the call to compensate both, or accept both with Run.DeclareRemovedStep", saved.Name)
	}
	return nil
}

func (h *History) findUnmatchedChild() *SavedStep {
	unmatched := h.ListUnmatched(record.ChildStep)
	if index := slices.IndexFunc(unmatched, func(saved *SavedStep) bool { return saved.Child != nil && !saved.Child.HasNoEffect }); index >= 0 {
		return unmatched[index]
	}
	return nil
}
