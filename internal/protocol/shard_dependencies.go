package protocol

import (
	"cmp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/handoff"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// releaseTraces ends the wait cycles of a shard's handoff. The old owner releases a shard once its runs have closed, and those
// can wait for calls that no instance accepts until such a release:
//
//  1. A rejection with CodeWrongShard names the instance that still holds the shard.
//  2. That instance starts the trace of a drain at each run and call that keeps a shard that it is releasing.
//  3. A rejected call that a trace reaches is bound to the holder, with wire.CallTerms.IsAwaited.
//  4. The holder accepts it while it owns the shard, so the shard still has one owner.
//
// All of this state is a hint, and needs no undo: an instance that does not own the shard rejects the call again.
type releaseTraces struct {
	// nextEntry is the entry of record.ShardIndex at which the next trace starts, not before nextTraceAt.
	nextEntry   record.Entry
	nextTraceAt time.Duration
	// scanBound is the latest id at the start of the current scan of that index. It ends the scan however fast entries are added.
	scanBound base.RecordID
	// holders has the instances that the latest rejections have named.
	holders map[serviceShard]string
	// senders admits the calls that may send an awaited signal, which no trace reaches.
	senders handoff.SenderAdmission
}

// A handoff counts as stalled once a call has been rejected for Limits.RejectionTimeout/stalledHandoffDivisor and for minHandoffStall.
const (
	stalledHandoffDivisor = 32
	minHandoffStall       = time.Second
)

// The first stall timeout of handoff.SenderAdmission is Limits.RejectionTimeout/senderStallDivisor, and at least minHandoffStall.
const senderStallDivisor = 64

type serviceShard struct {
	service string
	shard   wire.Shard
}

// traceReleasedShards starts a trace at the next maxTracedCalls runs and calls that keep shards, and at the ticks that keep schedule.Shard.
func (m *Machine) traceReleasedShards(shards directory.ShardSet) {
	h := &m.handoff
	if m.now.Monotonic < h.nextTraceAt {
		return
	}
	h.nextTraceAt = m.now.Monotonic + waitgraph.MinTraceInterval
	if shards.Contains(schedule.Shard) {
		for _, id := range m.listOpenTicks() {
			if c := m.loadCall(id.Counter); c != nil {
				m.traceCallOrBlockerForDrain(c)
			}
		}
	}
	keys, budget := listShardKeys(shards), maxTracedCalls
	if oldestID := m.findOldestShardRecord(keys); oldestID != 0 {
		h.senders.Advance(oldestID, m.lastID, m.now.Monotonic, max(m.limits.RejectionTimeout/senderStallDivisor, minHandoffStall))
	}
	if h.nextEntry == (record.Entry{}) {
		h.scanBound = m.lastID
	}
	for _, key := range keys {
		if key < h.nextEntry.Key {
			continue
		} else if key > h.nextEntry.Key {
			h.nextEntry = record.Entry{Key: key}
		}
		for _, entry := range m.storage.ListEntries(record.ShardIndex, h.nextEntry, key, budget) {
			if entry.Call > h.scanBound {
				break
			}
			m.traceShardEntry(entry)
			h.nextEntry.Call, budget = entry.Call+1, budget-1
		}
		if budget == 0 {
			return
		}
	}
	h.nextEntry = record.Entry{}
	h.senders.EndScan()
}

// findOldestShardRecord returns the lowest id under keys in record.ShardIndex, or 0.
func (m *Machine) findOldestShardRecord(keys []int64) (oldestID base.RecordID) {
	for _, key := range keys {
		for _, entry := range m.storage.ListEntries(record.ShardIndex, record.Entry{Key: key}, key, 1) {
			oldestID = min(cmp.Or(oldestID, entry.Call), entry.Call)
		}
	}
	return oldestID
}

// listShardKeys returns the keys of shards in record.ShardIndex, in ascending order.
func listShardKeys(shards directory.ShardSet) []int64 {
	var runKeys, callKeys []int64
	for shard := range shards.All {
		runKeys, callKeys = append(runKeys, int64(shard)), append(callKeys, record.GetOriginShardKey(shard))
	}
	return append(runKeys, callKeys...)
}

func (m *Machine) traceShardEntry(entry record.Entry) {
	senders := &m.handoff.senders
	if entry.Key >= record.GetOriginShardKey(0) {
		if c := m.loadCall(entry.Call); c != nil && !c.State.IsFinal() {
			m.traceCallOrBlockerForDrain(c)
			senders.NoteWait()
		}
		return
	}
	r := m.readTracedRun(entry.Call)
	m.traceRun(r, wire.Trace{})
	if stored := m.readRun(entry.Call); stored.Wait != nil || r != nil && len(r.listCallWaits()) > 0 {
		kind := handoff.Parent
		if stored.Wait != nil && len(stored.Wait.Signals) > 0 {
			kind = handoff.Receiver
		}
		senders.NoteWait()
		senders.NoteRecord(stored.Method, kind, m.lastID)
	}
}

// noteShardHook follows the creation of c by a function of the method origin.
func (m *Machine) noteShardHook(c *call, origin base.MethodName) {
	if c.GetShardEntry().Call != 0 && !m.handoff.listed.Contains(int(c.OriginShard.Shard)) {
		kind := handoff.CallWithHook
		if c.Method.IsTimer() {
			kind = handoff.Timer
		}
		m.handoff.senders.NoteRecord(origin, kind, m.lastID)
	}
}

// noteShardSender precedes the signals and cancels of draft.
func (m *Machine) noteShardSender(draft *Draft) {
	if len(draft.signals) > 0 || len(draft.cancels) > 0 {
		m.NoteSender(draft.Origin.Method, len(draft.signals) > 0)
	}
}

// NoteSender reports that a function of method sends a signal if isSignal is set, and otherwise a cancel.
func (m *Machine) NoteSender(method base.MethodName, isSignal bool) {
	m.handoff.senders.NoteSender(method, isSignal)
}

// findShardHolder returns the instance whose release of shard is awaited, or "" if this instance knows none.
func (m *Machine) findShardHolder(shard int, caller string) string {
	if m.meta.Shards.Owned.Contains(shard) {
		return m.self.Name
	}
	if owner, _ := m.directory.GetOwner(m.self.Service, shard); owner == caller && owner != m.self.Name {
		return owner // Only the old owner has the new directory, and this instance gets it after the release.
	}
	return m.handoff.FindHolder(shard)
}

// FindOtherShardHolder returns another instance that may serve queries and submissions for shard, or "". It names none while an earlier
// release can run, since that would serve them without owning the shard.
func (m *Machine) FindOtherShardHolder(shard int) string {
	owner, _ := m.directory.GetOwner(m.self.Service, shard)
	if holder := m.findShardHolder(shard, owner); holder != m.self.Name && m.hasFormat(record.DecisionFormat) {
		return holder
	}
	return ""
}

// offerToShardHolder follows the rejection of c by the instance rejecter. No trace reaches a call whose handler sends an awaited signal, so
// the holder has to decide on each. Another instance is asked only once the handoff has stalled.
func (m *Machine) offerToShardHolder(c *call, rejecter string) {
	holder := m.handoff.holders[serviceShard{c.Method.Service, c.Shard}]
	if holder == "" || holder == rejecter {
		return
	}
	owner, _ := m.directory.GetOwner(c.Method.Service, int(c.Shard))
	hasStalled := time.Duration(m.getRetentionTime()-c.FirstRejectedAt) >= max(m.limits.RejectionTimeout/stalledHandoffDivisor, minHandoffStall)
	if owner == rejecter && (holder == m.self.Name || hasStalled) {
		m.bindToShardHolder(c, false)
	}
}

func (m *Machine) noteShardHolder(c *call, rejection *wire.Status) {
	h, key := &m.handoff, serviceShard{c.Method.Service, c.Shard}
	if holder, _ := m.directory.GetInstance(rejection.Progress); rejection.Error.Code != base.CodeWrongShard || holder.Service != key.service {
		delete(h.holders, key)
		return
	}
	if h.holders == nil {
		h.holders = map[serviceShard]string{}
	}
	h.holders[key] = rejection.Progress
}

// bindToShardHolder does nothing unless c waits for its next offer after a rejection that named a holder.
func (m *Machine) bindToShardHolder(c *call, isAwaited bool) {
	holder := m.handoff.holders[serviceShard{c.Method.Service, c.Shard}]
	if holder == "" || c.Phase != record.PhaseDelayed || c.Error == nil || c.Error.Code != base.CodeWrongShard {
		return
	}
	r := route{method: c.task.method, isFixed: true, instance: holder}
	w := m.findDrainingWindow(r)
	if windows := m.appendWindows(nil, r, 1); len(windows) > 0 {
		w = windows[0]
	}
	if m.canBindDependency(c, w) {
		m.events[eventShardDependencyBound]++
		m.bindCall(c, w, wire.LaneFresh)
		if isAwaited {
			c.awaitedSequence = c.Sequence
		}
	}
}
