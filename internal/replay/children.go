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

// isEffectAhead reports whether any new Do or child may repeat the work of saved: a deploy can change a step's kind, result
// type or method together with its name. A ChildStep must have its Child.
func (h *History) isEffectAhead(saved *SavedStep) bool {
	return h.isAhead(saved) && (saved.Child == nil || !saved.Child.HasNoEffect)
}

// CheckNewValue is CheckNewStep for a Do. The unmatched ChildSteps must have their Child. canBeResult reports whether
// a saved value can be of the new step's type.
func (h *History) CheckNewValue(key record.StepKey, canBeResult func(value []byte) bool) error {
	return h.CheckNewStep(key, func(saved *SavedStep) bool {
		return h.isEffectAhead(saved) || saved.Kind == record.ValueStep && canBeResult(saved.Value)
	})
}

// CheckNewChild is CheckNewStep for a child call that the executable build makes. The unmatched ChildSteps
// must have their Child. It returns the step to save, without its value.
//
// After a deploy, any call of the same method can be the renamed one, since requests often hold a time or a
// random id. Without a deploy, different requests are different calls, as in a loop over a map, and the
// repetition of a failed call is a retry.
func (h *History) CheckNewChild(key record.StepKey, child Child, build uint64) (record.Step, error) {
	err := h.CheckNewStep(key, func(saved *SavedStep) bool {
		if isSameBuild := build != 0 && saved.Build == build; isSameBuild && saved.Child != nil {
			return *saved.Child == child
		}
		return h.isEffectAhead(saved) || saved.Child != nil && saved.Child.Method == child.Method
	})
	return record.Step{StepKey: key, Build: build, HasSkippedChild: !h.isAdded[key.Name] && h.findUnmatchedChild() != nil}, err
}

// HasSkippedChild reports whether CheckFinished needs the Child of the unmatched ChildSteps.
func (h *History) HasSkippedChild() bool { return h.hasSkippedChild }

// CheckFinished returns a mismatch error if the handler has made a new child in place of a saved one that
// can have an effect. That is how a rename shows if CheckNewChild could not see it.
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
