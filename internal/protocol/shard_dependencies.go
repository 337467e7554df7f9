package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// releaseTraces ends the wait cycles of a shard's handoff. The old owner releases a shard once its runs have closed, and those
// can wait for calls that no instance accepts until such a release:
//
//  1. A rejection with CodeWrongShard names the instance that still holds the shard.
//  2. That instance starts the trace of a drain at each open run of the shards that it is releasing.
//  3. A rejected call that a trace reaches is bound to the holder, with wire.CallTerms.IsAwaited.
//  4. The holder accepts it while it owns the shard, so the shard still has one owner.
//
// All of this state is a hint, and needs no undo: an instance that does not own the shard rejects the call again.
type releaseTraces struct {
	// nextRun is the entry of record.ShardIndex at which the next trace starts, not before nextTraceAt.
	nextRun     record.Entry
	nextTraceAt time.Duration
	// holders has the instances that the latest rejections have named.
	holders map[serviceShard]string
}

// A handoff counts as stalled once a call has been rejected for Limits.RejectionTimeout/stalledHandoffDivisor and for minHandoffStall.
const (
	stalledHandoffDivisor = 32
	minHandoffStall       = time.Second
)

type serviceShard struct {
	service string
	shard   wire.Shard
}

// traceReleasedShards starts a trace at the next maxTracedCalls open runs of shards, and at the ticks that keep schedule.Shard.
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
	budget := maxTracedCalls
	for shard := range shards.All {
		if key := int64(shard); key < h.nextRun.Key {
			continue
		} else if key > h.nextRun.Key {
			h.nextRun = record.Entry{Key: key}
		}
		for _, entry := range m.storage.ListEntries(record.ShardIndex, h.nextRun, h.nextRun.Key, budget) {
			m.traceRun(m.readTracedRun(entry.Call), wire.Trace{})
			h.nextRun.Call, budget = entry.Call+1, budget-1
		}
		if budget == 0 {
			return
		}
	}
	h.nextRun = record.Entry{}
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

// maySendAwaitedSignal reports whether one of the oldest open runs of shard waits for a signal that the handler of target may send. That
// excludes the methods of the waiting runs, whose new calls would keep the shard for ever.
func (m *Machine) maySendAwaitedSignal(shard int, target *method) (isAwaited bool) {
	for _, entry := range m.storage.ListEntries(record.ShardIndex, record.Entry{Key: int64(shard)}, int64(shard), maxTracedCalls) {
		if stored := m.readRun(entry.Call); stored.Wait != nil && len(stored.Wait.Signals) > 0 {
			if stored.Method == target.name {
				return false
			}
			isAwaited = true
		}
	}
	return isAwaited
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
