package protocol

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A run with a record.RunWait is not scheduled until one of its children finishes, a signal arrives or its timeout
// passes. The end of a wait decides nothing: the handler, resumed or replayed, asks again, and may wait again.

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

var errSignalsUnreachable = base.MarkPermanent(base.Errorf(base.CodeInDoubt,
	"no further signal can arrive, because the caller's database has lost commits or was retired"))

// LoadSelection returns the value of the step name of the run of a, which is zero if there is none.
func (m *Machine) LoadSelection(a *Attempt, name string) (selection record.Selection, isSaved bool, err error) {
	step, isSaved := m.storage.LoadStep(a.run.ID, record.StepKey{Kind: record.SelectStep, Name: name})
	if isSaved {
		selection, err = record.DecodeSelection(step.Value)
	}
	return selection, isSaved, err
}

// Select saves the earliest of cases that has happened as the step name, or else parks a.
func (m *Machine) Select(a *Attempt, name string, cases *WaitCases) (selection record.Selection, err error) {
	r := a.run
	selection, isSaved, err := m.LoadSelection(a, name)
	if err != nil || selection.IsDecided() {
		return selection, err
	}
	children := make([]record.CallRecord, len(cases.Children))
	for index, id := range cases.Children {
		if children[index], err = m.readChild(r, id); err != nil {
			return selection, err
		}
	}
	callbacks, err := m.loadAwaitedCallbacks(r, cases.Callbacks)
	if err != nil {
		return selection, err
	}
	startsTimeout := cases.HasTimeout && selection.TimeoutAt == 0
	if startsTimeout {
		selection.TimeoutAt = m.now.Wall.Add(max(cases.Timeout, 0))
	}
	if m.selectCallback(r, name, &selection, callbacks); !selection.IsDecided() {
		m.decideSelection(r, &selection, cases, children)
	}
	if selection.IsDecided() {
		m.closeAwaitedCallbacks(r, name, cases.Callbacks, callbacks)
	}
	if !selection.IsDecided() && !cases.HasTimeout && len(children)+len(callbacks) == 0 && r.channel.Retired {
		return selection, errSignalsUnreachable
	}
	if !isSaved || startsTimeout || selection.IsDecided() {
		m.SaveNewStep(a, record.Step{StepKey: record.StepKey{Kind: record.SelectStep, Name: name}, Value: selection.Encode(), Duration: cases.Timeout})
	}
	if !selection.IsDecided() {
		m.beginRunWait(r, cases.Signals, children...)
		if cases.HasTimeout {
			m.delayExecution(&r.Execution, m.getDelayUntil(selection.TimeoutAt))
		}
	}
	return selection, nil
}

// decideSelection sets the outcome of selection if there is one, and consumes its signal. Of cases that happened at the
// same time, a signal precedes a child, and that the timeout.
func (m *Machine) decideSelection(r *run, selection *record.Selection, cases *WaitCases, children []record.CallRecord) {
	signal, signalAt := m.findFirstSignal(r, cases.Signals)
	childID, childAt := base.CallID{}, record.Never
	for index := range children {
		if child := &children[index]; child.State.IsFinal() && child.FinishedAt < childAt {
			childID, childAt = child.ID, child.FinishedAt
		}
	}
	switch isDue := cases.HasTimeout && selection.TimeoutAt <= m.now.Wall; {
	case isDue && selection.TimeoutAt < min(signalAt, childAt):
		m.events[eventWaitTimedOut]++
		selection.IsTimeout = true
	case childAt < signalAt:
		selection.Child = childID
	case signal.Number != 0:
		m.events[eventSignalConsumed]++
		selection.Signal, selection.Payload = signal.Name, signal.Payload
		m.storage.DeleteSignal(r.ID, signal.Number)
	}
}

// findFirstSignal returns the first unconsumed signal of r with one of names and its time of arrival, or record.Never.
func (m *Machine) findFirstSignal(r *run, names []string) (first record.Signal, arrivedAt base.WallTime) {
	arrivedAt = record.Never
	if r.SignalCount == 0 && r.Redrive == nil {
		return first, arrivedAt
	}
	for _, name := range names {
		if signal, found := m.storage.FindSignal(r.ID, name); found && (first.Number == 0 || signal.Number < first.Number) {
			first, arrivedAt = signal, signal.StoredAt
		}
	}
	return first, arrivedAt
}

// beginRunWait parks the current attempt of r.
func (m *Machine) beginRunWait(r *run, signals []string, children ...record.CallRecord) {
	m.parkRun(r)
	r.Wait, r.awaitsOrderedChild = &record.RunWait{Signals: signals}, false
	for index := range children {
		child := &children[index]
		r.Wait.Children = append(r.Wait.Children, child.ID.Counter)
		if child.Options.OrderingKey != "" {
			r.awaitsOrderedChild = true
			m.scheduleOrderingTrace(r.ID, child.ID.Counter)
		}
	}
}

func (m *Machine) endRunWait(r *run) {
	m.saveRunImage(r)
	r.Wait, r.Execution.WakeAt, r.Execution.Delay = nil, 0, 0
	m.scheduleTask(&r.task)
}

// endRunWaits is part of Start, since the stored waits of resident runs may have ended.
func (m *Machine) endRunWaits() {
	for _, r := range listByKey(m.runs) {
		if r.Wait != nil {
			m.endRunWait(r)
		}
	}
}

func (r *run) awaitsSignal() bool { return r.Wait != nil && len(r.Wait.Signals) > 0 }

func listAwaitedChildren(r *record.RunRecord) []base.RecordID {
	if r.Wait == nil {
		return nil
	}
	return r.Wait.Children
}

// findWaitingParent returns the run id, or nil. It restores an evicted run only if that waits for child.
func (m *Machine) findWaitingParent(id, child base.RecordID) *run {
	if r := m.runs[id]; r != nil && !r.IsEvicted {
		return r
	}
	stored := m.readRun(id)
	if children := listAwaitedChildren(&stored); slices.Contains(children, child) {
		return m.restoreRun(id)
	}
	return nil
}
