package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/ratelimit"
	"github.com/gulmarfreight/callkernel/internal/protocol/scheduler"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file connects package ratelimit to the scheduler, the sessions and the storage. The gate of a limit is open while its limiter
// can issue a permit. A task takes that when it starts or resumes a function, and an attempt that needs another one parks.

// RateLimit is the limit of a method. The zero value is none.
type RateLimit struct {
	// SharedName is empty unless IsShared is set.
	SharedName      string
	Rate            ratelimit.Rate
	IsSet, IsShared bool
}

func (l RateLimit) getName(method base.MethodName) string {
	return cmp.Or(l.SharedName, method.String())
}

// checkRateLimit is part of Register.
func (m *Machine) checkRateLimit(name base.MethodName, limit RateLimit) error {
	switch rate := limit.Rate; {
	case !limit.IsSet:
		return nil
	case rate.Count < 1 || rate.Count > ratelimit.MaxCount:
		return base.Errorf(base.CodeInvalidArgument, "the rate limit of %s has the count %d; expected 1 to %d", name, rate.Count, ratelimit.MaxCount)
	case rate.Period < ratelimit.MinPeriod || rate.Period > ratelimit.MaxPeriod:
		return base.Errorf(base.CodeInvalidArgument, "the rate limit of %s has the period %s; expected %s to %s",
			name, rate.Period, ratelimit.MinPeriod, ratelimit.MaxPeriod)
	}
	if limit.IsShared {
		if err := base.ValidateName("shared rate limit", limit.SharedName); err != nil {
			return err
		}
	}
	for _, other := range listByMethod(m.getMethodSet()) {
		if known := other.policy.RateLimit; other.hasHandler() && other.name != name && name.Service == m.self.Service && known.IsSet &&
			known.getName(other.name) == limit.getName(name) && known.Rate != limit.Rate {
			return base.Errorf(base.CodeInvalidArgument, "the rate limit %q is %d per %s for %s, but %d per %s for %s; pass both the same values",
				limit.getName(name), limit.Rate.Count, limit.Rate.Period, name, known.Rate.Count, known.Rate.Period, other.name)
		}
	}
	return nil
}

type rateLimitTable struct {
	// stored is that of the snapshot, until Start.
	stored []*record.RateLimit
	// list has the registered limits, and the stored ones of earlier releases.
	list []*rateLimit
	// directory and canExchange are the source of the limiters' members.
	directory   *directory.Snapshot
	canExchange bool
}

type rateLimit struct {
	*ratelimit.Limiter
	reconcileFlag

	name    string
	machine *Machine
	gate    scheduler.Gate[*task]
	// advancedAt is the time of the latest Advance, and wakeAt its result.
	advancedAt, wakeAt time.Duration
	// hasIssued says that a task has taken a permit since.
	hasIssued bool
}

// startRateLimits is part of Start, which a rollback repeats.
func (m *Machine) startRateLimits() {
	t := &m.rateLimits
	for _, target := range listByMethod(m.getMethodSet()) {
		if limit := target.policy.RateLimit; limit.IsSet && target.rateLimit == nil && (target.hasHandler() || target.has(AbortHook)) {
			target.rateLimit = m.ensureRateLimit(limit.getName(target.name), limit.Rate)
			target.rateLimit.gate.AddMethod(&target.tasks)
		}
	}
	for _, stored := range t.stored {
		m.ensureRateLimit(stored.Name, ratelimit.Rate{})
	}
	t.stored = nil
}

func (m *Machine) findRateLimit(name string) *rateLimit {
	for _, limit := range m.rateLimits.list {
		if limit.name == name {
			return limit
		}
	}
	return nil
}

func (m *Machine) ensureRateLimit(name string, rate ratelimit.Rate) *rateLimit {
	if limit := m.findRateLimit(name); limit != nil {
		return limit
	}
	t, limit := &m.rateLimits, &rateLimit{name: name, machine: m}
	options := ratelimit.Options{
		Name: name, Rate: rate, Self: m.self.Name, Incarnation: m.meta.Incarnation, HasPredecessors: len(m.meta.Predecessors) > 0,
		Host: limit, Random: m.random,
	}
	if index := slices.IndexFunc(t.stored, func(stored *record.RateLimit) bool { return stored.Name == name }); index >= 0 {
		options.Stored = t.stored[index]
	}
	limit.Limiter, t.list = ratelimit.New(options, m.getMembers(), m.now.Monotonic), append(t.list, limit)
	return limit
}

func (m *Machine) getMembers() ratelimit.Members {
	service, _ := m.directory.GetService(m.self.Service)
	return ratelimit.Members{
		Names:   slices.Sorted(slices.Values(m.directory.ListServiceNames(m.self.Service))),
		IsFixed: service.Instances > 0 && !m.directory.IsSeparated(m.self.Service), CanExchange: m.hasFormat(record.Format8),
	}
}

// advanceRateLimits is part of NextJob, whose time follows the arrival of each frame of the transaction.
func (m *Machine) advanceRateLimits() {
	t, now := &m.rateLimits, m.now.Monotonic
	if canExchange := m.hasFormat(record.Format8); t.directory != m.directory || t.canExchange != canExchange {
		t.directory, t.canExchange = m.directory, canExchange
		for _, limit := range t.list {
			limit.SetMembers(m.getMembers())
		}
	}
	for _, limit := range t.list {
		mayContinue := limit.advancedAt == now && limit.CanIssue() && limit.gate.CountQueued() > 0
		if !limit.NeedsAdvance() && !limit.gate.HasNewTasks && (limit.wakeAt == 0 || now < limit.wakeAt) && (!limit.hasIssued || mayContinue) {
			continue
		}
		load := ratelimit.Load{CommitDuration: m.writerLoad.CommitDuration}
		load.WaitingCount, load.Priority = m.scheduler.CountRunnable(&limit.gate)
		load.KeyCount = limit.gate.CountKeys(load.Priority)
		limit.advancedAt, limit.wakeAt, limit.hasIssued = now, limit.Advance(now, load), false
		m.scheduler.SetGateOpen(&limit.gate, limit.CanIssue())
	}
}

// getRateLimitWakeTime is part of GetWakeTime.
func (m *Machine) getRateLimitWakeTime() (wakeAt time.Duration) {
	for _, limit := range m.rateLimits.list {
		if limit.NeedsAdvance() || limit.gate.HasNewTasks || limit.hasIssued {
			return m.now.Monotonic
		}
		wakeAt = base.PickEarliest(wakeAt, limit.wakeAt)
	}
	return wakeAt
}

// receiveRateLimitMessage takes a message about the limit name.
func (m *Machine) receiveRateLimitMessage(s *session, name string, message wire.Message) {
	if sender, _ := m.directory.GetInstance(s.peer.name); sender.Service != m.self.Service || !s.hasVersion6() || !m.canExecute() {
		return
	}
	if limit := m.findRateLimit(name); limit != nil {
		limit.Receive(s.peer.name, message)
		return
	}
	// This release lacks the limit, so the instance has no share. It keeps no state, so that a peer cannot grow any.
	switch message := message.(type) {
	case *wire.PermitDemand:
		if message.NeedsReply {
			m.sendAfterCommit(s, &wire.PermitGrant{Limit: name, LinkID: message.LinkID})
		}
	case *wire.ShareQuery:
		if message.Fingerprint == ratelimit.ComputeFingerprint(m.getMembers().Names...) {
			m.forceCommit() // The successor of a deposed leader may have a share.
			m.sendAfterCommit(s, &wire.ShareReport{Limit: name, Nonce: message.Nonce})
		}
	}
}

// GetSession implements ratelimit.Host.
func (l *rateLimit) GetSession(instance string) uint64 {
	m := l.machine
	if !m.hasFormat(record.Format8) || !m.isReady() {
		return 0
	}
	p := m.getPeer(instance)
	if m.requestConnection(p); p.session == nil || !p.session.hasVersion6() {
		return 0
	}
	return p.session.id
}

// Send implements ratelimit.Host.
func (l *rateLimit) Send(instance string, message wire.Message) {
	if s := l.machine.getPeer(instance).session; s != nil && s.hasVersion6() {
		l.machine.sendAfterCommit(s, message)
	}
}

// NoteMissingAnswer implements ratelimit.Host.
func (l *rateLimit) NoteMissingAnswer(instance string) {
	if s := l.machine.getPeer(instance).session; s != nil {
		l.machine.noteTimeout(s)
	}
}

// Save implements ratelimit.Host.
func (l *rateLimit) Save(stored *record.RateLimit) {
	m := l.machine
	m.storage.SaveRateLimit(stored)
	m.forceCommit()
	m.onRollback(func() { l.EndTransaction(false) })
	m.markForReconcile(l)
}

// reconcile follows a transaction that has called Save. After a rollback, nothing is left for it to do.
func (l *rateLimit) reconcile(*Machine) { l.EndTransaction(true) }

// issuePermit returns nil for a method without a limit. Otherwise the gate of that must be open.
func (m *Machine) issuePermit(target *method) *ratelimit.Permit {
	limit := target.rateLimit
	if limit == nil {
		return nil
	}
	permit := limit.IssuePermit()
	limit.hasIssued = true
	m.scheduler.SetGateOpen(&limit.gate, limit.CanIssue())
	return permit
}

// givePermit lets the current attempt of r start or resume, if its method has a limit.
func (m *Machine) givePermit(r *run) {
	if permit := m.issuePermit(r.task.method); permit != nil {
		r.current.newPermit.Swap(permit).End(m.now.Monotonic) // The previous one belongs to a transaction that was rolled back.
	}
}

// HasRateLimit reports whether a needs permits. Any task may call it.
func (a *Attempt) HasRateLimit() bool { return a.run.task.method.rateLimit != nil }

// HasNewPermit reports whether TakePermit has a result. Any task may call it.
func (a *Attempt) HasNewPermit() bool { return a.newPermit.Load() != nil }

// TakePermit returns the permit with which a was started or resumed, once, and otherwise nil. Any task may call it.
func (a *Attempt) TakePermit() *ratelimit.Permit { return a.newPermit.Swap(nil) }

// AwaitPermit parks a until it has a further permit. a must have passed CheckAttempt.
func (m *Machine) AwaitPermit(a *Attempt) {
	a.WaitContext = DeadlineContext     // A new attempt could outlast its permit before the same step again.
	if a.run.Execution.HasCrashMarker { // The attempt runs no function while it waits, but has made no progress either.
		m.editExecution(&a.run.task).HasCrashMarker = false
	}
	m.parkAttempt(a.run, true)
	m.scheduleTask(&a.run.task)
}

// RestartAttempt replaces a, whose permit or context has expired before a function could start. That counts as no failure.
func (m *Machine) RestartAttempt(a *Attempt) { m.interruptAttempt(a.run) }

func (m *Machine) getRateLimitStats() (list []base.RateLimitStats) {
	for _, limit := range m.rateLimits.list {
		if stats := limit.getStats(); stats.Count > 0 {
			list = append(list, stats)
		}
	}
	return list
}

func (l *rateLimit) getStats() base.RateLimitStats {
	stats := l.GetStats()
	stats.WaitingRuns = l.gate.CountQueued()
	return stats
}
