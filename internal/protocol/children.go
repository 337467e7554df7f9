package protocol

import (
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CallChild makes a call, and saves step with its id as the value.
func (m *Machine) CallChild(a *Attempt, step record.Step, request *CallRequest) (base.CallID, error) {
	r := a.run
	if request.IdempotencyKey != "" {
		return base.CallID{}, base.Errorf(base.CodeInvalidArgument, "a child call takes no idempotency key; its step name %q is one", step.Name)
	}
	if err := m.checkRepeatedMethod(r, &step, request.Method); err != nil {
		return base.CallID{}, err
	}
	draft := Draft{MayRepeat: IsResubmitted(&r.RunRecord)}
	id, err := m.draftNewCall(&draft, request, r.ID)
	if err != nil {
		return id, err
	}
	if r.Redrive != nil {
		m.continueFailedChild(r, &step, &draft, draft.findCall(id))
	}
	m.ApplyDraft(&draft)
	step.Value = []byte(id.String())
	m.SaveNewStep(a, step)
	m.storage.AddEntry(record.ChildIndex, record.Entry{Key: int64(r.ID), Call: id.Counter})
	return id, nil
}

// AwaitChild returns the child id of the run of a, and parks a if that has not finished.
func (m *Machine) AwaitChild(a *Attempt, id base.CallID) (record.CallRecord, error) {
	child, err := m.readChild(a.run, id)
	if err == nil && !child.State.IsFinal() {
		m.beginRunWait(a.run, nil, child)
	}
	return child, err
}

func (m *Machine) readChild(r *run, id base.CallID) (record.CallRecord, error) {
	child, err := m.ReadCall(&Draft{}, id)
	if err == nil && child.GetOptions().Parent != r.ID {
		err = base.Errorf(base.CodeInvalidArgument, "call %s is not a child of this run", id)
	}
	return child, err
}

// endChildren tells the children of r, which has just finished, its final state. r must be under edit.
func (m *Machine) endChildren(r *run, state base.State) {
	if !r.HasSteps {
		return
	}
	key := int64(r.ID)
	entries := m.storage.ListEntries(record.ChildIndex, record.Entry{Key: key}, key, math.MaxInt)
	r.ChildCount = len(entries)
	isOmitted := m.listOmittedChildren(r)
	// Newest first: cancelling an ordered call would otherwise bind its successor.
	for _, entry := range slices.Backward(entries) {
		child := m.loadCall(entry.Call)
		if child == nil {
			return
		}
		m.storage.RemoveEntry(record.ChildIndex, entry)
		m.editCall(child)
		if child.ParentState = state; isOmitted[child.ID] { // A detached one must not become re-drivable.
			child.ParentState = base.StateFailed
		}
		if child.State.IsFinal() {
			m.reportToParent(child)
		} else if !child.Options.Detached {
			m.requestCancel(child, base.CodeCancelled, 1, record.NoCancelToken)
		}
	}
}

// reportToParent runs when a child finishes, and again when its parent does if that is later. It
// resumes or fails an open parent, or queues the compensation. child must be under edit.
func (m *Machine) reportToParent(child *call) {
	parentID := child.GetOptions().Parent
	switch {
	case parentID == 0: // The call is not a child.
	case child.ParentState == 0 && child.IsRefusedRedrive():
		m.failParentOfRefusedChild(child)
	case child.ParentState == 0:
		parent := m.findWaitingParent(parentID, child.ID.Counter)
		if parent != nil && slices.Contains(listAwaitedChildren(&parent.RunRecord), child.ID.Counter) {
			m.endRunWait(parent)
		}
	case child.State == base.StateDone && (child.ParentState == base.StateFailed || child.ParentState == base.StateCancelled):
		m.events[eventCompensationQueued]++
		child.CompensatePending = true
		m.scheduleTask(&child.task)
	}
}
