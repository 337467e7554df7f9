package protocol

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// countTransitions adds what the committing transaction did to the totals.
func (m *Machine) countTransitions() {
	for index := range m.transaction.calls {
		image := &m.transaction.calls[index]
		c, stats := image.call, &image.call.task.method.stats
		if image.before.State == 0 {
			stats.CallsStarted++
		}
		if countFinish(&stats.CallsFinished, image.before.State, c.State) {
			base.RecordDuration(&stats.CallDuration, time.Duration(c.FinishedAt-c.CreatedAt))
		}
	}
	for index := range m.transaction.runs {
		image := &m.transaction.runs[index]
		if r := image.run; !r.Rejected {
			countFinish(&r.task.method.stats.RunsFinished, image.before.State, r.State)
		}
	}
}

func countFinish(counts *base.FinalCounts, before, after base.State) (hasFinished bool) {
	switch {
	case before.IsFinal() || !after.IsFinal():
		return false
	case after == base.StateDone:
		counts.Done++
	case after == base.StateFailed:
		counts.Failed++
	default:
		counts.Cancelled++
	}
	return true
}

// GetStats returns the machine's part of the instance's figures.
func (m *Machine) GetStats() base.Stats {
	stats := base.Stats{
		Instance:    m.self.Name,
		Service:     m.self.Service,
		Incarnation: m.meta.Incarnation.String(),
		Position:    m.position.String(),
		Mode:        m.GetMode(),
		Started:     m.started.Get(),
		Draining:    m.meta.Draining,
		Events:      m.GetEvents(),
		Methods:     m.getMethodStats(),
	}
	owned := m.getOwnedShards()
	stats.OwnedShards, stats.ShardHandoff = owned.String(), cmp.Or(m.describeShardConflict(), m.describeUnlistedFormerOwner())
	stats.FormerOwners = m.listFormerOwnerNames()
	stats.HeldRuns, stats.Pauses = m.countHeldRuns(), m.ListPauses()
	stats.RateLimits = m.getRateLimitStats()
	stats.NextTimerAt, stats.Schedules = m.readNextDueTime().Time(), m.getScheduleStats()
	for _, c := range m.calls {
		if c.HasPendingHook() {
			stats.PendingHooks++
		}
	}
	backlogCounts := map[string]int{}
	for _, q := range m.backlog.ListQueues() {
		backlogCounts[q.Route.instance] += q.CountCalls()
	}
	for _, p := range m.listPeers() {
		stats.Peers = append(stats.Peers, m.getPeerStats(p, backlogCounts[p.name]))
	}
	return stats
}

func (m *Machine) getMethodStats() []base.MethodStats {
	byMethod := make(map[*method]*base.MethodStats, len(m.methods))
	for _, target := range m.methods {
		stats := target.stats
		stats.Method, stats.ActiveAttempts = target.name.String(), target.tasks.CountUsedSlots()
		stats.BoundCalls, stats.OpenRuns = target.evicted.Get().Calls, target.evicted.Get().Runs
		stats.SuspendedRuns, stats.IsPaused = len(target.suspendedChildren), m.isMethodPaused(target.name)
		if target.rateLimit != nil {
			stats.RateLimit = target.rateLimit.name
		}
		byMethod[target] = &stats
	}
	for _, q := range m.backlog.ListQueues() {
		byMethod[q.Route.method].BacklogCalls += q.CountCalls()
	}
	for _, c := range m.calls {
		stats := byMethod[c.task.method]
		c.CountProblems(stats)
		switch {
		case c.State == base.StateInDoubt:
			stats.InDoubtCalls++
		case c.Phase == record.PhaseBound:
			stats.BoundCalls++
		}
	}
	for _, r := range m.runs {
		stats := byMethod[r.task.method]
		if stats == nil {
			continue // The run was rejected because its method is unknown.
		}
		if r.CountProblems(stats); !r.State.IsFinal() {
			stats.OpenRuns++
		}
	}
	list := make([]base.MethodStats, 0, len(byMethod))
	for _, stats := range byMethod {
		list = append(list, *stats)
	}
	slices.SortFunc(list, func(a, b base.MethodStats) int { return strings.Compare(a.Method, b.Method) })
	return list
}

func (m *Machine) getPeerStats(p *peer, backlogCalls int) base.PeerStats {
	stats := base.PeerStats{
		Instance:     p.name,
		Witness:      m.fencing.IsWitness(p.name),
		Retired:      len(p.channels) > 0,
		BacklogCalls: backlogCalls,
	}
	if p.dialer.LastError != nil {
		stats.LastError = p.dialer.LastError.Error()
	}
	if retired := p.listRetiredIncarnations(); len(retired) > 0 {
		stats.Incarnation = retired[len(retired)-1].String()
	}
	if ch := p.getLiveChannel(); ch != nil {
		stats.IsSuccessor = stats.Incarnation != ""
		stats.Retired, stats.Incarnation = false, ch.Incarnation.String()
		stats.BoundCalls, stats.OpenRuns = ch.countCalls(), ch.countRuns()
	}
	if s := p.session; s != nil {
		stats.Connected, stats.Draining, stats.RoundTrip = true, s.peerIsDraining, s.timeouts.GetMeanRoundTrip()
		for _, w := range s.windows {
			for lane := range wire.LaneCount {
				stats.CreditCalls += w.GetUsed(lane).Calls + max(w.GetAvailable(lane, m.now.Monotonic).Calls, 0)
				stats.CreditCallsUsed += w.GetUsed(lane).Calls
			}
		}
	}
	return stats
}
