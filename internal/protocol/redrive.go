package protocol

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A re-drive is a new call with the request of a failed one (journal/redrive-and-search.md). Its invariants:
//
//  1. A call has at most one re-drive, since RedrivenAs commits with the new call.
//  2. The re-drives of a call that had started share its id as their Origin, under which the callee keeps the steps.
//     redrive_runs.go has the callee's part.

// RedriveRequest holds the arguments of DraftRedrive.
type RedriveRequest struct {
	ID base.CallID
	// Force starts without the steps of the failed run.
	Force bool
	// IsInResultHook says that the result hook of the call makes the request, and so commits with it.
	IsInResultHook bool
}

// DraftRedrive adds the re-drive of a call to draft, unless it has one. It returns the id of either.
func (m *Machine) DraftRedrive(draft *Draft, request RedriveRequest) (id base.CallID, payloadBytes int, _ error) {
	failed, err := m.readConfirmedCall(draft, request.ID)
	if err != nil || !failed.RedrivenAs.IsZero() {
		return failed.RedrivenAs, 0, err
	}
	if reason := m.explainRedriveRefusal(&failed, request); reason != "" {
		return id, 0, base.Errorf(base.CodeInvalidArgument, "call %s is not re-driven, because %s", failed.ID, reason)
	}
	if !failed.Request.Load(m.storage, failed.ID.Counter, record.RequestSlot) {
		return id, 0, base.Errorf(base.CodeStorageFailed, "the request of call %s cannot be read", failed.ID)
	}
	options := failed.GetOptions()
	repeated := CallRequest{
		Method: failed.Method, Payload: failed.Request.Data, RoutingKey: options.RoutingKey, OrderingKey: options.OrderingKey,
		Metadata: maps.Clone(options.Metadata), Labels: options.Labels, IsCompensation: options.IsCompensation, Compensates: options.Compensates,
		RequiresResultHook: failed.RequiresResultHook, Precedence: options.Precedence,
		AllowsAnyInstance: true, // The failed call was accepted, and its shard or instance is copied below.
	}
	if options.HasDeadline() {
		repeated.Deadline = NewRelativeTime(failed.GetTimeout())
	}
	if request.Force {
		delete(repeated.Metadata, resubmittedKey)
	}
	if id, err = m.draftNewCall(draft, &repeated, 0); err != nil {
		return id, 0, err
	}
	c := draft.findCall(id)
	c.Options = cmp.Or(c.Options, &record.CallOptions{})
	c.Shard, c.Options.Redrives = failed.Shard, failed.ID // A call of an earlier format has a shard without its key.
	c.OriginShard, c.Options.FollowsCancel = failed.OriginShard, options.FollowsCancel
	if repeated.IdempotencyKey = options.IdempotencyKey; failed.HasStoredOwner() {
		repeated.RecordOwner() // The re-drive has no fingerprint, which may be all that shows the owner of the failed call.
	}
	c.Options.IdempotencyKey, c.Options.Labels = repeated.IdempotencyKey, repeated.Labels
	if _, isListed := m.directory.GetInstance(options.Instance); isListed || options.Origin.IsZero() && !request.Force {
		c.Options.Instance = options.Instance
	}
	if !request.Force {
		m.continueFailedCall(c, &failed)
		payloadBytes = m.draftKeptSignals(draft, c, &failed)
	}
	setDraftEntry(draft, &draft.redrives, failed.ID.Counter, id)
	return id, payloadBytes + len(repeated.Payload), nil
}

func (m *Machine) explainRedriveRefusal(failed *record.CallRecord, request RedriveRequest) string {
	const override = "; --force (RedriveOptions.Force) runs it from the start"
	switch {
	case !failed.IsFailure() || failed.Method.IsTimer():
		return "it is " + failed.State.String() + ", and only a failed call can be"
	case failed.IsPurged:
		return "its request was purged"
	case !failed.IsIndependent():
		return "it is a child call; re-drive its parent"
	case failed.ResultPending && !request.IsInResultHook:
		return "its OnResult hook has not committed yet"
	case request.Force:
		return ""
	case failed.CancelCode == base.CodeCancelled || len(failed.CancelRanges) > 0: // A deadline's request has no token.
		return "its caller has asked to cancel it" + override
	case failed.Error != nil && failed.Error.Code == base.CodeResolved:
		return "it was in doubt, so its steps are not known" + override
	case m.mayBeUnstartedForcedRedrive(failed):
		return "it has never started, and it or an earlier re-drive may have been forced, so that it continues no steps" + override
	case m.mayPrecedeRecovery(failed):
		return "this instance has lost commits, which may have re-driven it" + override
	case failed.OriginShard.IsSet && failed.RequiresResultHook && !m.meta.Shards.Owned.Contains(int(failed.OriginShard.Shard)):
		return fmt.Sprintf("a run of shard %d made it, and its OnResult hook would run on this instance, which has released that shard; "+
			"make the call again on the new owner", failed.OriginShard.Shard) + override
	case m.hasExpiredSignals(failed):
		return "the signals that its handler had not received have expired" + override
	case m.lacksFailedSteps(failed):
		return "the release of its callee keeps no steps of failed runs" + override
	}
	return ""
}

// mayBeUnstartedForcedRedrive reports whether the call leads to no steps, although a call that it re-drives may have had effects.
func (m *Machine) mayBeUnstartedForcedRedrive(failed *record.CallRecord) bool {
	if !getStepOrigin(failed).IsZero() {
		return false
	}
	for options := failed.GetOptions(); options.Parent == 0 && !options.Redrives.IsZero(); {
		earlier, err := m.ReadCall(&Draft{}, options.Redrives)
		if err != nil || !getStepOrigin(&earlier).IsZero() || m.mayPrecedeRecovery(&earlier) {
			return true
		}
		options = earlier.GetOptions()
	}
	return false
}

// getStepOrigin returns the CallOptions.Origin of a re-drive of failed, which is zero if that has neither started nor inherited steps.
func getStepOrigin(failed *record.CallRecord) base.CallID {
	origin := failed.GetOptions().Origin
	if origin.IsZero() && (failed.Attempt > 0 || failed.MayHaveEffect()) {
		return failed.ID
	}
	return origin
}

// lacksFailedSteps reports whether the call had started at a callee of wire version 2.
func (m *Machine) lacksFailedSteps(failed *record.CallRecord) bool {
	return failed.Attempt > 0 && failed.Channel != 0 && m.getChannel(failed.Channel).Service == ""
}

// mayPrecedeRecovery reports whether the call may have been made by an earlier incarnation of this instance.
func (m *Machine) mayPrecedeRecovery(stored *record.CallRecord) bool {
	if stored.Channel == 0 {
		return len(m.meta.Predecessors) > 0
	}
	return stored.Inherited || m.getChannel(stored.Channel).Predecessor != 0 // A late result gives an unbound call the live channel.
}

// continueFailedCall directs the drafted call c, which has options, to the steps that the runs of failed have left.
func (m *Machine) continueFailedCall(c *call, failed *record.CallRecord) {
	if c.Options.Origin = getStepOrigin(failed); !c.Options.Origin.IsZero() {
		m.directToSameCallee(c, failed)
	}
}

// directToSameCallee sends the drafted call c to the instance of earlier, unless c has a route of its own.
func (m *Machine) directToSameCallee(c *call, earlier *record.CallRecord) {
	if c.Shard != wire.NoShard || c.Options.Instance != "" {
		return
	}
	// An earlier re-drive may never have been bound. Any other instance runs a short handler, and refuses a long one.
	if callee, isListed := m.directory.GetInstance(cmp.Or(earlier.GetOptions().Instance, m.GetPeerName(earlier.Channel))); isListed {
		c.Options.Instance = callee.Name
	}
}

// linkNewCall stores what other records have to know of the new call c.
func (m *Machine) linkNewCall(c *call) {
	if c.Options == nil {
		return
	}
	m.replaceEntry(record.CompensationIndex, record.Entry{}, c.GetCompensationEntry())
	if c.Options.Redrives.IsZero() {
		return
	}
	if failed := m.loadCall(c.Options.Redrives.Counter); failed != nil {
		m.events[eventCallRedriven]++
		m.editCall(failed)
		failed.RedrivenAs = c.ID
		failed.Revision++
		m.settleCompensation(failed)
		if failed.SignalCount > 0 {
			m.storage.DeleteSignals(failed.ID.Counter)
		}
	}
}

// settleCompensation must follow each change of the finished call c that can end its entry in CompensationIndex.
func (m *Machine) settleCompensation(c *call) {
	if c.Options == nil || c.Options.Compensates.IsZero() {
		return
	}
	if c.GetCompensationEntry().Call == 0 {
		m.storage.SettleCompensation(record.Entry{Key: record.GetCompensationKey(c.Options.Compensates), Call: c.ID.Counter})
	}
}

// noteOutcome must follow the change of c to its final state. The log omits the error's message, which can quote a payload.
func (m *Machine) noteOutcome(c *call) {
	if m.settleCompensation(c); c.State == base.StateFailed && c.Error != nil {
		m.Warn("a call has failed", "method", c.Method.String(), "call", c.ID, "code", c.Error.Code)
	}
}
