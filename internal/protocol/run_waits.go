package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A run with a record.RunWait is not scheduled until one of its children finishes, a signal arrives or its timeout
// passes. The end of a wait decides nothing: the handler, resumed or replayed, asks again, and may wait again.

var errSignalsUnreachable = base.MarkPermanent(base.Errorf(base.CodeInDoubt,
	"no further signal can arrive, because the caller's database has lost commits or was retired"))

// Select saves the earliest of cases that has happened as the step name, or else parks a.
func (m *Machine) Select(a *Attempt, name string, cases *workflow.WaitCases) (record.Selection, error) {
	return m.selectCase(a, name, cases, true)
}

// PollSelection is Select, except that it changes nothing if none of cases has happened.
func (m *Machine) PollSelection(a *Attempt, name string, cases *workflow.WaitCases) (record.Selection, error) {
	return m.selectCase(a, name, cases, false)
}

func (m *Machine) selectCase(a *Attempt, name string, cases *workflow.WaitCases, mayPark bool) (record.Selection, error) {
	r := a.run
	selection, isSaved, err := m.getSteps(r).LoadSelection(name)
	if err != nil || selection.IsDecided() {
		return selection, err
	}
	children := make([]record.CallRecord, len(cases.Children))
	for index, id := range cases.Children {
		if children[index], err = m.readChild(r, id); err != nil {
			return selection, err
		}
	}
	startsTimeout := cases.HasTimeout && selection.TimeoutAt == 0
	if startsTimeout {
		selection.TimeoutAt, selection.TimeoutOffset = m.now.Wall.Add(max(cases.Timeout, 0)), m.getClockOffset()
	}
	wait := workflow.Wait{
		Name: name, Cases: cases, Children: children, MayHaveSignals: r.SignalCount > 0 || r.Redrive != nil,
		ClockOffset: m.getClockOffset().Value, EventOffset: m.getEventOffset(),
	}
	switch hasConsumedSignal, err := m.getSteps(r).Decide(&wait, &selection, m.now.Wall); {
	case err != nil, !mayPark && !selection.IsDecided():
		return selection, err
	case hasConsumedSignal:
		m.events[eventSignalConsumed]++
	case selection.IsTimeout:
		m.events[eventWaitTimedOut]++
	}
	if !selection.IsDecided() && !cases.HasTimeout && len(children)+len(cases.Callbacks) == 0 && r.channel.Retired {
		return selection, errSignalsUnreachable
	}
	if !isSaved || startsTimeout || selection.IsDecided() {
		m.SaveNewStep(a, record.Step{StepKey: record.StepKey{Kind: record.SelectStep, Name: name}, Value: selection.Encode(), Duration: cases.Timeout})
	}
	if !selection.IsDecided() {
		m.beginRunWait(r, cases.Signals, children...)
		if cases.HasTimeout {
			m.delayExecution(&r.Execution, m.getDelayUntil(selection.TimeoutOffset.Convert(selection.TimeoutAt, m.clock.Offset)))
		}
	}
	return selection, nil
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
	r.Wait = nil
	r.Execution.ClearDelay()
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
