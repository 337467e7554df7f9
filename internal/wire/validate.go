package wire

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxCounter bounds sequence numbers and counters, so that they fit SQLite's signed integers
	// and adding to them cannot overflow.
	maxCounter = 1 << 62
	// maxCount bounds credit, demand and attempt numbers, so that sums over peers cannot overflow.
	maxCount = math.MaxInt32
	// maxIncarnations bounds each list of incarnations in a Hello.
	maxIncarnations = 1 << 12
)

func checkRange[T ~int | ~int64 | ~uint8 | ~uint64](field string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d; expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func checkSequence(sequence Sequence) error { return checkRange("Sequence", sequence, 1, maxCounter) }

func checkCallID(id base.CallID) error {
	return checkRange("CallID.Counter", id.Counter, 0, maxCounter)
}

func checkMethod(method base.MethodName) error {
	return checkRange("Method length", max(len(method.Service), len(method.Name)), 0, base.MaxNameBytes)
}

func checkInstanceName(field, name string) error {
	if base.ValidateName(field, name) != nil {
		return fmt.Errorf("%s is %.*q, which is not an instance name", field, base.MaxNameBytes, name)
	}
	return nil
}

func checkCredit(credit Credit) error {
	return errors.Join(checkRange("Credit.Calls", credit.Calls, 0, maxCount), checkRange("Credit.Bytes", credit.Bytes, 0, maxCount))
}

func (m *Hello) hasCommonVersion() bool {
	return max(m.MinVersion, MinVersion) <= min(m.MaxVersion, MaxVersion)
}

func (m *Hello) validateFields() error {
	if !m.hasCommonVersion() {
		return base.Errorf(base.CodeUnsupportedVersion,
			"the peer supports wire versions %d to %d; this build supports %d to %d; %s",
			m.MinVersion, m.MaxVersion, MinVersion, MaxVersion, base.UpgradeStep)
	}
	if m.Incarnation == 0 || slices.Contains(m.Predecessors, 0) || slices.Contains(m.Retired, 0) {
		return errors.New("an incarnation in Incarnation, Predecessors or Retired is 0")
	}
	return errors.Join(
		checkInstanceName("From", m.From),
		checkInstanceName("To", m.To),
		checkRange("Predecessors length", len(m.Predecessors), 0, maxIncarnations),
		checkRange("SeenPosition.Commit", m.SeenPosition.Commit, 0, maxCounter),
		checkRange("SeenDrain", m.SeenDrain, NotDrained, DrainedAndRemoved),
		checkRange("Retired length", len(m.Retired), 0, maxIncarnations),
		checkClock("Clock", m.Clock),
		checkCredit(m.StandingCredit))
}

func (m *Call) validateFields() error {
	metadataBytes := 0
	for key, value := range m.Metadata {
		metadataBytes += len(key) + len(value)
	}
	return errors.Join(
		checkSequence(m.Sequence),
		checkCallID(m.CallID),
		checkMethod(m.Method),
		checkRange("Shard", m.Shard, NoShard, base.ShardCount-1),
		checkRange("Lane", m.Lane, 0, LaneCount-1),
		checkRange("Deadline", m.Deadline, 0, math.MaxInt64),
		m.Terms.validateFields(),
		checkRange("Metadata length", metadataBytes, 0, base.MaxTextBytes),
		checkRange("Request length", len(m.Request), 0, base.PayloadBytesCeiling))
}

func (m *Cancel) validateFields() error {
	return errors.Join(
		checkSequence(m.Sequence),
		checkCallID(m.CallID),
		checkMethod(m.Method),
		checkRange("Number", m.Number, 1, maxCounter))
}

func (m *Probe) validateFields() error { return checkSequence(m.Sequence) }

func (m *Refusal) validateFields() error {
	if m.Code != base.CodeUnknownCall && m.Code != base.CodeExpired {
		return fmt.Errorf("field Code is %.*q; expected %q or %q", base.MaxNameBytes, m.Code, base.CodeUnknownCall, base.CodeExpired)
	}
	return checkSequence(m.Sequence)
}

func (m *Status) validateFields() error {
	if m.State == base.StateInDoubt {
		return fmt.Errorf("field State is %s, which is not a state of a run", m.State)
	}
	var failure base.Error
	if m.Error != nil {
		failure = *m.Error
	}
	return errors.Join(
		checkSequence(m.Sequence),
		checkCallID(m.CallID),
		checkRange("RunID", m.RunID, 0, maxCounter),
		checkRange("Counter", m.Counter, 0, maxCounter),
		checkRange("State", m.State, base.StatePending, base.StateCancelled),
		checkRange("Attempt", m.Attempt, 0, maxCount),
		checkRange("CancelNumber", m.CancelNumber, 0, maxCounter),
		checkRange("Progress length", len(m.Progress), 0, base.MaxTextBytes),
		checkRange("Error.Code length", len(failure.Code), 0, base.MaxNameBytes),
		checkRange("Error.Message length", len(failure.Message), 0, base.MaxTextBytes),
		checkRange("Response length", len(m.Response), 0, base.PayloadBytesCeiling))
}

func (m *Ack) validateFields() error {
	return errors.Join(checkSequence(m.Sequence), checkRange("Counter", m.Counter, 0, maxCounter))
}

func (m *LeaseRequest) validateFields() error {
	return errors.Join(checkMethod(m.Method), checkRange("Calls", m.Calls, 0, maxCount))
}

func (m *Lease) validateFields() error {
	return errors.Join(checkMethod(m.Method), checkCredit(m.Credit))
}

func (m *Demand) validateFields() error {
	return errors.Join(
		checkMethod(m.Method),
		checkRange("Turn", m.Turn, 0, maxCounter),
		checkRange("Calls", m.Calls, 0, maxCount),
		checkRange("RequestBytes", m.RequestBytes, 0, base.PayloadBytesCeiling))
}

func (m *Grant) validateFields() error {
	return errors.Join(checkMethod(m.Method), checkRange("Turn", m.Turn, 0, maxCounter), checkCredit(m.Credit))
}

func (*Report) validateFields() error { return nil }

func (m *ReportAck) validateFields() error { return checkRange("Commit", m.Commit, 0, maxCounter) }

func (m *Drain) validateFields() error { return checkScheduleCursors(m.Schedules) }

func (*DrainAck) validateFields() error { return nil }
