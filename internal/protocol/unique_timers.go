package protocol

import (
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The unique key of a timer is its CallOptions.OrderingKey, so OrderingIndex finds it. A timer waits for no other.

// FormatTimerKey returns CallRequest.OrderingKey for the unique key of a timer.
func FormatTimerKey(timer base.MethodName, key string) string { return timer.Name + "/" + key }

// FindPendingTimer returns the timer with timerKey that has neither fired nor been cancelled as draft sees it, or zero.
func (m *Machine) FindPendingTimer(draft *Draft, timerKey string) (base.CallID, error) {
	if id, isDrafted := draft.timers[timerKey]; isDrafted { // Any stored timer was cancelled before.
		return m.checkPendingTimer(draft, id, timerKey)
	}
	key := hashKey("", timerKey)
	for _, entry := range m.storage.ListEntries(record.OrderingIndex, record.Entry{Key: key}, key, math.MaxInt) {
		if c := m.loadCall(entry.Call); c != nil {
			if id, err := m.checkPendingTimer(draft, c.ID, timerKey); err != nil || !id.IsZero() {
				return id, err
			}
		}
	}
	return base.CallID{}, nil
}

// checkPendingTimer returns id if that is a pending timer with timerKey, and otherwise zero.
func (m *Machine) checkPendingTimer(draft *Draft, id base.CallID, timerKey string) (base.CallID, error) {
	timer, err := m.ReadCall(draft, id)
	if err != nil || timer.State.IsFinal() || timer.IsCancelRequested() || !timer.Method.IsTimer() || timer.GetOptions().OrderingKey != timerKey {
		return base.CallID{}, err
	}
	return id, nil
}

func (m *Machine) draftUniqueTimer(draft *Draft, request *CallRequest) (base.CallID, error) {
	if id, err := m.FindPendingTimer(draft, request.OrderingKey); err != nil || !id.IsZero() {
		return id, err
	}
	id, err := m.draftNewCall(draft, request, 0)
	if err == nil {
		setDraftEntry(draft, &draft.timers, request.OrderingKey, id)
	}
	return id, err
}
