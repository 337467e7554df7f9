package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// If the re-drive of a child is refused, the effects of that child's earlier run may stand, so the parent must not answer with a
// fallback. It therefore fails in the transaction that ends the child, before any wait or read can return the refusal. No failure of
// the child is saved, so the next re-drive repeats it.

// CheckChildRefusal returns the permanent error of a parent whose step stepName has made child, if that is a refused re-drive.
func CheckChildRefusal(child *record.CallRecord, stepName string) error {
	if !child.IsRefusedRedrive() {
		return nil
	}
	return base.MarkPermanent(base.Errorf(child.Error.Code,
		"the re-drive %s of the child step %q was refused: %s", child.ID, stepName, child.Error.Message))
}

// failParentOfRefusedChild ends the open parent of child, which has just finished.
func (m *Machine) failParentOfRefusedChild(child *call) {
	parent := m.runs[child.Options.Parent]
	if m.readRun(child.Options.Parent).IsEvicted {
		parent = m.restoreRun(child.Options.Parent)
	}
	if parent == nil || parent.State.IsFinal() {
		return
	}
	steps, stepName := m.storage.ListSteps(parent.ID), ""
	if index := slices.IndexFunc(steps, func(step record.Step) bool { return step.GetChild() == child.ID }); index >= 0 {
		stepName = steps[index].GetOperation().Name
	}
	m.finishRun(parent, base.StateFailed, nil, ConvertHandlerError(CheckChildRefusal(&child.CallRecord, stepName)))
}
