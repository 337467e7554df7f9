package protocol

import (
	"cmp"
	"maps"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// markInDoubt stops an open call until a late result or ResolveCall. The call counts as bound, even
// without a channel, since no cancel or deadline may end it locally. It keeps its ordering key.
func (m *Machine) markInDoubt(c *call, cause string) {
	m.events[eventCallInDoubt]++
	m.editCall(c)
	m.removeFromBacklog(c)
	c.State, c.Phase, c.AllowsEarlyResult = base.StateInDoubt, record.PhaseBound, false
	c.Error = &base.Error{Code: base.CodeInDoubt, Message: cause + `, so it may or may not have taken effect; find out and run "callkernel resolve"`}
	m.updateTimerEntry(c)
}

// resubmittedKey is the metadata key of a call that an operator has sent again although a run of it may be among lost
// commits. That run may have made children, so those of the new run start in doubt.
const resubmittedKey = "callkernel-resubmitted"

// IsResubmitted reports whether the call of r has resubmittedKey, so that every call that r makes starts in doubt.
func IsResubmitted(r *record.RunRecord) bool {
	_, found := r.Metadata[resubmittedKey]
	return found
}

// IsResubmittedCall is IsResubmitted for the caller's record.
func IsResubmittedCall(c *record.CallRecord) bool {
	_, found := c.GetOptions().Metadata[resubmittedKey]
	return found
}

// markPossibleDuplicate puts a new call in doubt, because lost commits of the same function may have made it already.
func (m *Machine) markPossibleDuplicate(c *call) {
	m.markInDoubt(c, "a handler or hook that may also have run in lost commits made the call")
	m.noteRisk(c, record.RiskOfDuplicate)
}

func (m *Machine) noteRisk(c *call, risk record.Risk) {
	if c.Risk != risk {
		m.editCall(c)
		c.Risk = risk
	}
}

// checkRisk returns an error if giving the call state is known to risk a second effect, or an effect under a state that denies it.
func checkRisk(stored *record.CallRecord, state base.State) error {
	var reason string
	switch {
	case stored.Risk == record.RiskOfRun && state != base.StateDone:
		reason = "its callee has received it, and may have finished it or still do so. A result from there ends the doubt"
	case stored.Risk == record.RiskOfUnlistedRun && state != base.StateDone:
		reason = `lost commits may have sent it to an instance that the recovery did not reach. Repeat "callkernel recover" once that answers`
	case stored.Method.IsTimer() && stored.IsCancelRequested() && state == base.StateDone:
		reason = "the timer has been cancelled, and its hook would run. Resolve it as cancelled"
	case state != base.StatePending: // Nothing is executed again.
	case stored.Risk == record.RiskOfChildren:
		reason = "its abandoned run has made child calls or a callback token, which a new run would make again. " +
			"Resolve it as failed or cancelled, which compensates them, or complete its work and resolve it as done"
	case stored.Risk == record.RiskOfDuplicate:
		reason = "lost commits may have made it under another id. Look for it in the recovery report"
	}
	if reason == "" {
		return nil
	}
	return base.Errorf(base.CodeInvalidArgument,
		"call %s is not resolved as %s, because %s; --force (Resolution.Force) overrides this", stored.ID, state, reason)
}

// Resolution is an operator's decision on a call in doubt. The root package documents the fields.
type Resolution struct {
	State    base.State
	Response []byte
	Reason   string
	Force    bool
}

// ResolveCall gives the call id, which is in doubt, the state that an operator established.
// StatePending says that it never took effect and is to be sent.
func (m *Machine) ResolveCall(id base.CallID, resolution Resolution) error {
	state, response, reason := resolution.State, resolution.Response, resolution.Reason
	stored, err := m.ReadCall(&Draft{}, id)
	err = cmp.Or(m.CheckAvailable(), err, record.CheckSize("response", len(response), m.limits.MaxPayloadBytes))
	switch {
	case err != nil:
		return err
	case stored.State != base.StateInDoubt:
		return base.Errorf(base.CodeInvalidArgument, "call %s is %s, not in doubt", id, stored.State)
	case state != base.StateDone && len(response) > 0:
		return base.Errorf(base.CodeInvalidArgument, "a call that is %s has no response", state)
	}
	if err := checkRisk(&stored, state); err != nil && !resolution.Force {
		return err
	}
	c := m.calls[id.Counter]
	reason = truncateText(cmp.Or(reason, "resolved by an operator"), base.MaxTextBytes)
	switch state {
	case base.StateDone:
		m.moveToSuccessor(c)
		m.finishCall(c, state, response, nil)
	case base.StateFailed:
		m.finishCall(c, state, nil, &base.Error{Code: base.CodeResolved, Message: reason})
	case base.StateCancelled:
		m.finishCall(c, state, nil, &base.Error{Code: cmp.Or(c.CancelCode, base.CodeCancelled), Message: reason})
		c.StoppedBy = min(c.CancelCount, record.DecidingCancel)
	case base.StatePending:
		if err := m.markResubmitted(c, !resolution.Force); err != nil {
			return err
		}
		m.reopenCall(c, resolution.Force)
	default:
		return base.Errorf(base.CodeInvalidArgument, "state %q is neither final nor pending", state)
	}
	return nil
}

// moveToSuccessor records that an operator has found or entered the effect of c in the database that replaced its callee's. Only the
// loss of that database then lists the call for a recovery.
func (m *Machine) moveToSuccessor(c *call) {
	if c.Sequence == 0 {
		return
	}
	bound := m.getChannel(c.Channel)
	if live := bound.peer.getLiveChannel(); live != nil && live.Incarnation != bound.Incarnation {
		m.editCall(c)
		c.RecoveredBinding = m.getBinding(&c.CallRecord)
		c.Channel, c.Sequence = live.ID, 0
	}
}

// markResubmitted sets or removes resubmittedKey. An unbound call of a recovered caller needs none, unless the caller
// could have run it itself, or a callee could not list its runs.
func (m *Machine) markResubmitted(c *call, isResubmitted bool) error {
	options := c.GetOptions()
	options.Metadata = maps.Collect(maps.All(options.Metadata))
	delete(options.Metadata, resubmittedKey)
	mayHaveLostRun := !c.Inherited || c.Channel != 0 || c.Method.Service == m.self.Service || c.Risk == record.RiskOfLostRun
	if isResubmitted && !c.Method.IsTimer() && mayHaveLostRun {
		options.Metadata[resubmittedKey] = ""
	}
	if err := m.checkRequestSize(&CallRequest{Metadata: options.Metadata}); err != nil {
		return base.Errorf(base.CodeInvalidArgument, "call %s cannot be marked as resubmitted, so it needs --force (Resolution.Force): %w", c.ID, err)
	}
	if len(options.Metadata) == 0 {
		options.Metadata = nil
	}
	m.editCall(c)
	c.Options = &options
	return nil
}

// reopenCall treats c like a new call. A call without an effect may still have finished in lost commits, and run its hooks there, so
// it stays inherited unless isForced. Only a timer that is not due yet has run none.
func (m *Machine) reopenCall(c *call, isForced bool) {
	startTime, startOffset, wasBound := c.NotBefore, c.StartOffset, c.Channel != 0
	if m.clearBinding(c, nil); !wasBound { // Only a binding shows that the start time has passed.
		c.NotBefore, c.StartOffset = startTime, startOffset
	}
	c.Inherited = c.Inherited && !isForced && (!c.Method.IsTimer() || m.getStartTime(c) <= m.now.Wall)
	c.State, c.Risk, c.Attempt, c.Progress = base.StatePending, record.NoRisk, 0, ""
	if c.IsCancelRequested() {
		m.finishCancelled(c, record.DecidingCancel)
	} else {
		m.dispatchCall(c)
	}
}
