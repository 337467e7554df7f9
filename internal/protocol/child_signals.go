package protocol

import (
	"bytes"
	"fmt"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A re-drive does not repeat the step that has signalled a child. A callee keeps the signals of a failed run that had started.
// The others become steps of the parent, which sends them to the child's re-drive.
//
// A re-drive that is refused or expires leaves no failed run. Unless it is a child, its caller keeps its signals for the next one.

// getFirstLostSignal returns wire.Status.FirstLostSignal for r.
func (r *run) getFirstLostSignal() uint64 {
	switch {
	case !r.State.IsFinal() || r.State == base.StateDone:
		return 0
	case r.Attempt > 0 || r.Redrive != nil && !r.needsStepReuse():
		return r.SignalCount + 1
	default:
		return 1
	}
}

// noteKeptSignals sets c.AckedSignalCount to the number of signals that the callee keeps after the final status. c must be under edit.
func (c *call) noteKeptSignals(status *wire.Status) {
	switch {
	case status.FirstLostSignal != 0:
		c.AckedSignalCount = min(status.FirstLostSignal-1, c.SignalCount)
	case status.Attempt == 0:
		c.AckedSignalCount = 0
	default: // A run that finished before wire version 5 may have them, although its acknowledgement is lost.
		c.AckedSignalCount = c.SignalCount
	}
}

func getSignalStepKey(child base.CallID, number uint64) record.StepKey {
	return record.StepKey{Kind: record.SignalStep, Name: fmt.Sprint(child, "/", number)}
}

// listLostSignals returns the stored signals of the finished call that its callee does not keep.
func (m *Machine) listLostSignals(finished *record.CallRecord) (signals []record.Signal) {
	for after := finished.AckedSignalCount; after < finished.SignalCount; after = signals[len(signals)-1].Number {
		batch := m.storage.ListSignals(finished.ID.Counter, after, math.MaxInt)
		if len(batch) == 0 {
			break
		}
		signals = append(signals, batch...)
	}
	return signals
}

// releaseSignals deletes the signals of c, which has just finished, unless DraftRedrive needs them. They then last until c has a
// re-drive, or its FailureRetention ends.
func (m *Machine) releaseSignals(c *call) {
	m.saveLostSignals(c)
	isFailedRedrive := c.IsFailure() && c.IsIndependent() && !c.GetOptions().Origin.IsZero()
	if !isFailedRedrive || c.AckedSignalCount == c.SignalCount {
		m.storage.DeleteSignals(c.ID.Counter)
	}
}

// hasExpiredSignals reports whether the end of FailureRetention has deleted signals that releaseSignals had kept for failed.
func (m *Machine) hasExpiredSignals(failed *record.CallRecord) bool {
	options := failed.GetOptions()
	hadKeptSignals := options.Parent == 0 && !options.Origin.IsZero() && failed.AckedSignalCount < failed.SignalCount
	return hadKeptSignals && len(m.storage.ListSignals(failed.ID.Counter, failed.AckedSignalCount, 1)) == 0
}

// draftKeptSignals adds the signals that releaseSignals has kept for failed to its drafted re-drive c, and returns their size.
func (m *Machine) draftKeptSignals(draft *Draft, c *call, failed *record.CallRecord) (payloadBytes int) {
	for _, signal := range m.listLostSignals(failed) {
		setDraftEntry(draft, &draft.signalCounts, c.ID.Counter, draft.signalCounts[c.ID.Counter]+1)
		draft.signals = append(draft.signals, draftSignal{Signal: signal.Signal, call: c.ID.Counter})
		payloadBytes += len(signal.Payload)
	}
	return payloadBytes
}

// saveLostSignals must precede the deletion of the signals of c, which has just finished.
func (m *Machine) saveLostSignals(c *call) {
	if c.State == base.StateDone || c.AckedSignalCount == c.SignalCount || !c.mayBeRepeatedByParent() {
		return
	}
	if !m.storage.HasSteps(c.Options.Parent) { // The parent's steps have expired.
		return
	}
	for _, signal := range m.listLostSignals(&c.CallRecord) {
		value := append([]byte(signal.Name+"\x00"), signal.Payload...)
		m.storage.SaveStep(c.Options.Parent, record.Step{StepKey: getSignalStepKey(c.ID, signal.Number), Value: value})
	}
}

// draftLostSignals moves the saved signals of the child failed to its drafted re-drive c.
func (m *Machine) draftLostSignals(draft *Draft, c, failed *call) {
	for number := failed.AckedSignalCount + 1; number <= failed.SignalCount; number++ {
		if step, found := m.storage.LoadStep(c.Options.Parent, getSignalStepKey(failed.ID, number)); found {
			name, payload, _ := bytes.Cut(step.Value, []byte{0})
			draft.signals = append(draft.signals, draftSignal{Signal: wire.Signal{Name: string(name), Payload: payload}, call: c.ID.Counter})
			m.storage.DeleteStep(c.Options.Parent, step.StepKey)
		}
	}
}
