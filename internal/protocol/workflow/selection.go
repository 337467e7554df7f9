package workflow

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// WaitCases holds the alternatives of a Select.
type WaitCases struct {
	// Signals also has the result of record.FormatCallbackSignal for each of Callbacks.
	Signals    []string
	Callbacks  []CallbackCase
	Children   []base.CallID
	HasTimeout bool
	Timeout    time.Duration
}

// Contains reports whether the decided selection is one of the cases.
func (c *WaitCases) Contains(selection *record.Selection) bool {
	return slices.Contains(c.Signals, selection.Signal) || slices.Contains(c.Children, selection.Child) || selection.IsTimeout && c.HasTimeout
}

// Wait is the input of [Steps.Decide].
type Wait struct {
	// Name is that of the SelectStep.
	Name  string
	Cases *WaitCases
	// Children has the records of Cases.Children.
	Children []record.CallRecord
	// MayHaveSignals is false if the run has no signal to look for.
	MayHaveSignals bool
	// ClockOffset is the current offset of the deadline clock, and EventOffset that of the event clock, on which Decide compares the
	// times of the cases. Both are 0 before Format9.
	ClockOffset, EventOffset time.Duration
}

// LoadSelection returns the value of the SelectStep name, which is zero if there is none.
func (s Steps) LoadSelection(name string) (selection record.Selection, isSaved bool, err error) {
	step, isSaved := s.loadStep(record.SelectStep, name)
	if isSaved {
		selection, err = record.DecodeSelection(step.Value)
	}
	return selection, isSaved, err
}

// Decide sets the outcome of selection if a case of wait has happened. It then consumes the signal or the completion, and closes the
// other callbacks. The caller must save selection in the same transaction.
func (s Steps) Decide(wait *Wait, selection *record.Selection, now base.WallTime) (hasConsumedSignal bool, _ error) {
	callbacks, err := s.loadAwaitedCallbacks(wait.Cases.Callbacks)
	if err != nil {
		return false, err
	}
	if s.selectCallback(wait.Name, selection, callbacks); !selection.IsDecided() {
		s.decideSelection(wait, selection, now)
		hasConsumedSignal = selection.Signal != ""
	}
	if selection.IsDecided() {
		s.closeAwaitedCallbacks(wait.Name, wait.Cases.Callbacks, callbacks)
	}
	return hasConsumedSignal, nil
}

// decideSelection sets the outcome of selection if there is one, and consumes its signal. Of cases that happened at the
// same time, a signal precedes a child, and that the timeout.
func (s Steps) decideSelection(wait *Wait, selection *record.Selection, now base.WallTime) {
	signal, signalAt := s.findFirstSignal(wait)
	childID, childAt := base.CallID{}, record.Never
	for index := range wait.Children {
		if child := &wait.Children[index]; child.State.IsFinal() && child.FinishedAt.Add(child.FinishOffset) < childAt {
			childID, childAt = child.ID, child.FinishedAt.Add(child.FinishOffset)
		}
	}
	timeoutAt := selection.TimeoutOffset.Convert(selection.TimeoutAt, wait.ClockOffset)
	timeoutEventAt := timeoutAt // A wall time from before Format9 is a time of the event clock.
	if selection.TimeoutOffset.IsSet {
		timeoutEventAt = timeoutAt.Add(wait.EventOffset)
	}
	switch isDue := wait.Cases.HasTimeout && timeoutAt <= now; {
	case isDue && timeoutEventAt < min(signalAt, childAt):
		selection.IsTimeout = true
	case childAt < signalAt:
		selection.Child = childID
	case signal.Number != 0:
		selection.Signal, selection.Payload = signal.Name, signal.Payload
		s.storage.DeleteSignal(s.runID, signal.Number)
	}
}

// findFirstSignal returns the first unconsumed signal among the cases of wait and its time of arrival, or record.Never.
func (s Steps) findFirstSignal(wait *Wait) (first record.Signal, arrivedAt base.WallTime) {
	arrivedAt = record.Never
	if !wait.MayHaveSignals {
		return first, arrivedAt
	}
	for _, name := range wait.Cases.Signals {
		if signal, found := s.storage.FindSignal(s.runID, name); found && (first.Number == 0 || signal.Number < first.Number) {
			first, arrivedAt = signal, signal.StoredAt
		}
	}
	return first, arrivedAt
}

// decodeSelection returns an undecided selection unless step is a valid SelectStep.
func decodeSelection(step *record.Step) (selection record.Selection) {
	if step.Kind == record.SelectStep {
		selection, _ = record.DecodeSelection(step.Value)
	}
	return selection
}
