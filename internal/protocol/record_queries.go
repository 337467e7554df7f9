package protocol

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file answers the record queries of a peer that recovers.

// maxDigestedBytes ends a page once that many bytes of responses have been read for its digests.
const maxDigestedBytes = 4 << 20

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
			ChannelTag: m.getChannel(stored.Channel).ComputeIncomingTag(m.meta.Incarnation), Method: stored.Method, Status: buildStatus(stored),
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
	digestedBytes := 0
	for index := range calls {
		if page.Next != 0 && calls[index].ID.Counter > page.Next {
			break
		}
		if stored := &calls[index]; isListed(stored.Channel) && stored.State >= base.StateInDoubt {
			if binding := m.getBinding(stored); binding.Sequence != 0 {
				page.Calls = append(page.Calls, wire.RetainedCall{
					ChannelTag: binding.ChannelTag, Sequence: binding.Sequence,
					CallID: stored.ID, Method: stored.Method, State: stored.State, RunID: stored.RunID,
				})
				appendTags(s, page, stored.ID, record.EncodeCallTags(stored.GetOptions()))
				digestedBytes += m.appendResponseDigest(s, page, stored)
			}
		}
		if digestedBytes > maxDigestedBytes {
			page.Next = calls[index].ID.Counter
		}
	}
	if page.Next == 0 {
		page.Summary = m.buildRecordSummary(s.peer)
	}
	m.sendAfterCommit(s, page)
}

// appendResponseDigest follows each element of page.Calls, and returns the size of the response that it has read.
func (m *Machine) appendResponseDigest(s *session, page *wire.RecordPage, stored *record.CallRecord) (byteCount int) {
	if !s.hasVersion7() {
		return 0
	}
	var digest uint64
	if stored.State == base.StateDone && !stored.IsPurged {
		digest, byteCount = m.computeResponseDigest(stored.ID.Counter, stored.Response), stored.Response.Size()
	}
	page.ResponseDigests = append(page.ResponseDigests, digest)
	return byteCount
}

// computeResponseDigest returns 0 after a storage failure.
func (m *Machine) computeResponseDigest(id base.RecordID, response record.Payload) uint64 {
	if !response.Load(m.storage, id, record.ResponseSlot) {
		return 0
	}
	return wire.ComputeResponseDigest(response.Data)
}

// getBinding returns how the callee knows a call that has a channel.
func (m *Machine) getBinding(stored *record.CallRecord) record.Binding {
	tag := m.getChannel(stored.Channel).ComputeOutgoingTag(m.meta.Incarnation)
	return cmp.Or(stored.RecoveredBinding, record.Binding{ChannelTag: tag, Sequence: stored.Sequence})
}

// appendTags adds the tags of a listed call or run to page.
func appendTags(s *session, page *wire.RecordPage, id base.CallID, tags wire.CallTags) {
	if tags != "" && s.hasVersion6() {
		page.Tags = append(page.Tags, wire.TaggedCall{CallID: id, Tags: tags})
	}
}

// buildRecordSummary describes the retired channels between this incarnation and p.
func (m *Machine) buildRecordSummary(p *peer) *wire.RecordSummary {
	summary := &wire.RecordSummary{}
	summary.CollectedThrough, summary.CollectedUntil = m.storage.GetCollectionHorizon()
	for _, ch := range p.channels {
		if ch.Retired && ch.Predecessor == 0 {
			summary.Channels = append(summary.Channels, wire.ChannelSummary{
				Incarnation: ch.Incarnation, LastSent: ch.LastSequence, LastReceived: ch.Received.GetLast(),
			})
		}
	}
	return summary
}
