package protocol

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// When one side of a channel takes a new incarnation, its runs can still settle calls that are in
// doubt. A result that was never acknowledged stays resident, and is pushed on the next channel as
// a late result. Any other retained record is listed only for a peer that recovers and asks.

// hasOutcomeForCaller reports whether the run decides its call.
func hasOutcomeForCaller(r *record.RunRecord) bool { return !r.Rejected && !r.Abandoned }

// getDeliveryChannel returns the channel that carries the status of r, or nil if nobody needs it.
func (r *run) getDeliveryChannel() *channel {
	switch {
	case !r.channel.Retired:
		return r.channel
	case r.State.IsFinal() && (hasOutcomeForCaller(&r.RunRecord) || r.HadChildren):
		return r.channel.peer.getLiveChannel()
	}
	return nil
}

func (m *Machine) receiveLateResult(s *session, result *wire.LateResult) {
	if result.Status.State.IsFinal() {
		m.applyLateResult(s, result)
	} else if c := m.findCallInDoubt(result.Status.CallID); c != nil { // The run was abandoned after it had made children.
		m.noteRisk(c, record.RiskOfChildren)
	}
	m.sendAfterCommit(s, &wire.LateAck{RunID: result.Status.RunID})
}

func (m *Machine) findCallInDoubt(id base.CallID) *call {
	if c := m.calls[id.Counter]; c != nil && c.ID == id && c.State == base.StateInDoubt {
		return c
	}
	return nil
}

// applyLateResult needs no match of channel or sequence: however often a call was bound, at most
// one of its runs was not rejected, unless the caller ran on a database that was rolled back.
func (m *Machine) applyLateResult(s *session, result *wire.LateResult) {
	status := &result.Status
	entry := newRecoveryEntry(status.CallID, result.Method, m.self.Name, s.peer.name, status.State)
	run := peerRun{peer: s.peer.name, method: result.Method, status: *status, channelTag: result.ChannelTag}
	switch c := m.findCallInDoubt(status.CallID); {
	case c != nil && status.State.IsFinal():
		m.finishInDoubtCall(s, c, result)
		m.addFinding(findingRecovered, entry)
	case c != nil:
		m.noteRisk(c, record.RiskOfRun)
		if m.recovery != nil {
			m.recovery.openRuns = append(m.recovery.openRuns, run)
		}
	default:
		if contains, ok := m.containsPosition(base.Position{Epoch: status.CallID.Epoch, Commit: status.CallID.Counter}); contains {
			m.checkPeerRun(run)
		} else if ok {
			m.addChannelFinding(findingLostCall, result.ChannelTag, entry)
		}
	}
}

func (m *Machine) finishInDoubtCall(s *session, c *call, result *wire.LateResult) {
	status := &result.Status
	m.events[eventLateResultApplied]++
	m.editCall(c)
	if m.GetPeerName(c.Channel) != s.peer.name {
		c.Channel, c.Sequence = s.channel.ID, 0 // The channel only names the callee.
	}
	c.Risk = record.NoRisk
	if c.Inherited {
		c.RecoveredBinding = record.Binding{ChannelTag: result.ChannelTag, Sequence: status.Sequence}
	}
	if status.State == base.StateCancelled { // The request may be among the lost commits.
		cause := cmp.Or(status.Error, &base.Error{Code: base.CodeCancelled})
		c.CancelCode, c.CancelCount = cause.Code, max(c.CancelCount, status.CancelNumber)
	}
	m.copyStatus(c, status)
}

func (m *Machine) receiveLateAck(s *session, ack *wire.LateAck) {
	if r := m.runs[ack.RunID]; r != nil && r.channel.Retired && r.getDeliveryChannel() == s.channel {
		r.ackedCounter = r.Counter
		m.touch(r)
	}
}

// receiveRecordQuery reads one batch of records, so a peer's recovery does not stall this instance.
func (m *Machine) receiveRecordQuery(s *session, query *wire.RecordQuery) {
	if !s.isEstablished() {
		return // The retirement is not stored yet. The peer asks again.
	}
	isListed := func(id record.ChannelID) bool {
		return id != 0 && m.getChannel(id).peer == s.peer && m.getChannel(id).Retired
	}
	calls, runs, last := m.storage.ListRecords(query.After, m.limits.BatchSize)
	page := &wire.RecordPage{After: query.After}
	// A channel's records precede its retirement. Without that bound, a scan might never end under load.
	if slices.ContainsFunc(s.peer.channels, func(ch *channel) bool { return ch.Retired && ch.UpdatedAt > last }) {
		page.Next = last
	}
	payloadBytes := 0
	for index := range runs {
		stored := &runs[index]
		if !isListed(stored.Channel) || !hasOutcomeForCaller(stored) || !stored.Response.Load(m.storage, stored.ID, record.ResponseSlot) {
			continue
		}
		page.Runs = append(page.Runs, wire.LateResult{
			ChannelTag: m.computeIncomingTag(m.getChannel(stored.Channel)), Method: stored.Method, Status: buildStatus(stored),
		})
		appendTags(s, page, stored.CallID, stored.Tags)
		payloadBytes += stored.Response.Size() + len(stored.Tags)
		if payloadBytes > sessionstate.FrameTargetBytes {
			page.Next = stored.ID
			if len(page.Runs) > 1 { // A large response gets a page of its own.
				page.Runs, page.Next = page.Runs[:len(page.Runs)-1], stored.ID-1
			}
			break
		}
	}
	for index := range calls {
		if stored := &calls[index]; isListed(stored.Channel) && stored.State >= base.StateInDoubt {
			if binding := m.getBinding(stored); binding.Sequence != 0 {
				page.Calls = append(page.Calls, wire.RetainedCall{
					ChannelTag: binding.ChannelTag, Sequence: binding.Sequence,
					CallID: stored.ID, Method: stored.Method, State: stored.State, RunID: stored.RunID,
				})
				appendTags(s, page, stored.ID, encodeCallTags(stored.GetOptions()))
			}
		}
	}
	if page.Next == 0 {
		page.Summary = m.buildRecordSummary(s.peer)
	}
	m.sendAfterCommit(s, page)
}

// getBinding returns how the callee knows a call that has a channel.
func (m *Machine) getBinding(stored *record.CallRecord) record.Binding {
	ch := m.getChannel(stored.Channel)
	tag := computeChannelTag(m.getOwnIncarnation(ch), ch.Incarnation)
	return cmp.Or(stored.RecoveredBinding, record.Binding{ChannelTag: tag, Sequence: stored.Sequence})
}

// computeIncomingTag returns the tag of the frames that the peer sends on ch.
func (m *Machine) computeIncomingTag(ch *channel) uint64 {
	return computeChannelTag(ch.Incarnation, m.getOwnIncarnation(ch))
}

// getOwnIncarnation returns the incarnation of this instance to which ch belongs.
func (m *Machine) getOwnIncarnation(ch *channel) base.Incarnation {
	return cmp.Or(ch.Predecessor, m.meta.Incarnation)
}
