package protocol

import (
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CheckInvariants returns the invariants of the machine and its components that do not hold. It must follow a
// Release. Its cost is proportional to the size of the machine, so only tests and the simulator call it.
func (m *Machine) CheckInvariants() error {
	if m.GetMode() == base.ModeFenced {
		return nil // Release does nothing.
	}
	return errors.Join(
		m.checkNoEdits(),
		m.checkCalls(),
		m.checkMarks(),
		m.checkRuns(),
		m.checkChannels(),
		m.checkDelivery(),
		m.checkScheduler(),
		m.fencing.CheckInvariants(),
		m.tracer.CheckInvariants(),
	)
}

func (m *Machine) checkNoEdits() error {
	if t := &m.transaction; len(t.calls)+len(t.runs)+len(t.channels)+t.undo.Len() > 0 {
		return fmt.Errorf("outside a transaction, %d calls, %d runs, %d channels and %d variables were edited",
			len(t.calls), len(t.runs), len(t.channels), t.undo.Len())
	}
	return nil
}

func (m *Machine) checkCalls() error {
	for _, c := range listByKey(m.calls) {
		isBound := c.Phase == record.PhaseBound
		switch {
		case !c.IsResident():
			return fmt.Errorf("call %s is in memory, but is neither bound nor has a pending hook", c.ID)
		case c.State.IsFinal() != (c.Phase == record.PhaseFinished):
			return fmt.Errorf("call %s has state %s in phase %d", c.ID, c.State, c.Phase)
		case isBound && (c.BacklogKey != 0 || c.TimerKey != 0):
			return fmt.Errorf("bound call %s has backlog key %d and timer key %d", c.ID, c.BacklogKey, c.TimerKey)
		case isBound && c.Channel != 0 && c.Sequence > m.getChannel(c.Channel).LastSequence:
			return fmt.Errorf("call %s has sequence %d, which its channel has not assigned", c.ID, c.Sequence)
		}
	}
	return nil
}

func (m *Machine) checkRuns() error {
	for _, r := range listByKey(m.runs) {
		switch {
		case r.State == 0:
			return fmt.Errorf("the run of call %s is in memory after its creation was rolled back", r.CallID)
		case r.IsEvicted:
			return fmt.Errorf("the run of call %s is in memory after its eviction", r.CallID)
		case r.channel.runs[r.Sequence] != r:
			return fmt.Errorf("the run of call %s is missing from its channel", r.CallID)
		case !r.channel.Received.Contains(r.Sequence) && (!r.Abandoned || !r.channel.Retired):
			return fmt.Errorf("the run of call %s has sequence %d, which a duplicate could use again", r.CallID, r.Sequence)
		}
	}
	return nil
}

func (m *Machine) checkChannels() error {
	for _, ch := range m.channels {
		for _, sequence := range listKeys(ch.calls) {
			if c := ch.calls[sequence]; m.calls[c.ID.Counter] != c || c.Channel != ch.ID || c.Sequence != sequence {
				return fmt.Errorf("channel %d lists call %s at sequence %d, to which it is not bound", ch.ID, c.ID, sequence)
			}
		}
		for _, r := range listByKey(ch.runs) {
			if m.runs[r.ID] != r {
				return fmt.Errorf("channel %d lists the run of call %s, which is not in memory", ch.ID, r.CallID)
			}
		}
	}
	return nil
}
