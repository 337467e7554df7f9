package protocol

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/deadlineclock"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// This file connects package schedule to the calls.

const (
	// tickRetryDelay is the wait of a due tick that cannot fire yet.
	tickRetryDelay = time.Second
	// maxTicksPerCycle bounds the missed ticks of one schedule in one transaction.
	maxTicksPerCycle = 64
)

// Schedule makes a call for each tick of its definition.
type Schedule struct {
	schedule.Definition
	Method base.MethodName
	// IsOnEveryInstance makes each instance fire the ticks for itself, with its own cursor.
	IsOnEveryInstance bool
	// FillRequest sets the method, the payload and the options of the call for tick.
	FillRequest func(request *CallRequest, tick time.Time) error
	// Sample is the result of FillRequest for an arbitrary tick.
	Sample CallRequest
}

// scheduleTable holds the declared schedules, sorted by name.
type scheduleTable struct {
	declared []*Schedule
	// timer is armed while no tick is due.
	timer timer
}

func (t *scheduleTable) findSchedule(name string) (index int, found bool) {
	return slices.BinarySearchFunc(t.declared, name, func(s *Schedule, name string) int { return cmp.Compare(s.Name, name) })
}

// RegisterSchedule adds declared, which is valid.
func (m *Machine) RegisterSchedule(declared *Schedule) error {
	index, found := m.schedules.findSchedule(declared.Name)
	switch {
	case found:
		return base.Errorf(base.CodeInvalidArgument, "schedule %s is declared twice on one kernel", declared.Name)
	case len(m.schedules.declared) == base.MaxSchedules:
		return base.Errorf(base.CodeInvalidArgument, "schedule %s exceeds the limit of %d schedules", declared.Name, base.MaxSchedules)
	}
	if err := declared.Sample.CheckRoutingKey(m.directory, &m.limits); err != nil {
		return fmt.Errorf("schedule %q: %w", declared.Name, err)
	}
	m.schedules.declared = slices.Insert(m.schedules.declared, index, declared)
	return nil
}

// startSchedules is part of Start.
func (m *Machine) startSchedules() {
	m.pruneSchedules()
	if len(m.schedules.declared) > 0 {
		m.armScheduleTimer(0)
	}
}

// pruneSchedules requires that all schedules are registered. The cursor of a schedule that another instance now fires would fall behind, so that
// counts as undeclared here.
func (m *Machine) pruneSchedules() {
	owner := cmp.Or(m.directory.GetScheduleOwner(m.self.Service), m.self.Name)
	m.saveSchedules(schedule.PruneRecords(m.meta.Schedules, func(name string) bool {
		index, found := m.schedules.findSchedule(name)
		return found && (m.schedules.declared[index].IsOnEveryInstance || owner == m.self.Name)
	}, m.now.Wall))
}

func (m *Machine) saveSchedules(state record.ScheduleState, isChanged bool) {
	if isChanged {
		m.editMeta().Schedules = state
	}
}

func (m *Machine) armScheduleTimer(delay time.Duration) {
	m.armTimer(&m.schedules.timer, delay, timerFunc(func(*Machine) {}))
}

// skipLostTicks follows the loss of commits in which the instance may have fired ticks.
func (m *Machine) skipLostTicks() {
	state := &m.editMeta().Schedules
	state.LostThrough = max(state.LostThrough, m.now.Wall)
}

// ownsSchedules is false for an owner that lacks schedule.Shard after an unfinished move, since it also lacks the cursors.
func (m *Machine) ownsSchedules() bool {
	_, isSharded := m.directory.GetOwner(m.self.Service, schedule.Shard)
	return m.directory.GetScheduleOwner(m.self.Service) == m.self.Name && (!isSharded || m.ownsShard(schedule.Shard))
}

// mayFireTicks is false once only the ticks' own work could keep a drain from ending.
func (m *Machine) mayFireTicks() bool { return !m.meta.Draining || m.hasWorkFromBeforeDrain() }

// isOwnSchedule reports whether this instance fires the ticks of s.
func (m *Machine) isOwnSchedule(s *Schedule) bool { return s.IsOnEveryInstance || m.ownsSchedules() }

func (m *Machine) hasWorkFromBeforeDrain() bool {
	first := cmp.Or(m.storage.FindFirstEviction(0), math.MaxInt64)
	for id := range m.runs {
		first = min(first, id)
	}
	for id := range m.calls {
		first = min(first, id)
	}
	for _, entry := range m.storage.ListEntries(record.TimerIndex, record.Entry{}, math.MaxInt64, 1) {
		first = min(first, entry.Call)
	}
	return first <= m.meta.DrainStartedAfter
}

func (m *Machine) isCallOpen(id base.CallID) bool {
	if id.IsZero() {
		return false
	}
	stored, err := m.ReadCall(&Draft{}, id) // The call may have expired.
	return err == nil && !stored.State.IsFinal()
}

// isCallUnconfirmed reports whether the record of the call id is open although a Wait may have returned its outcome.
func (m *Machine) isCallUnconfirmed(id base.CallID) bool {
	c := m.calls[id.Counter] // A call with a mark is resident.
	return c != nil && c.ID == id && m.early.table.IsUnconfirmed(&c.CallRecord)
}

// isUnorderedCallOpen reports whether id is open and has no ordering key, like the tick of an earlier policy.
func (m *Machine) isUnorderedCallOpen(id base.CallID) bool {
	stored, err := m.ReadCall(&Draft{}, id)
	return err == nil && !stored.State.IsFinal() && stored.GetOptions().OrderingKey == ""
}

// getTickTime returns the time by which ticks are due. A tick cannot be taken back, so it ignores a recent forward step of the wall clock.
func (m *Machine) getTickTime() base.WallTime { return m.clock.GetSettledTime(m.now.Wall) }

func (m *Machine) advanceSchedules() {
	if m.schedules.timer.isArmed() || !slices.ContainsFunc(m.schedules.declared, m.isOwnSchedule) || m.stopping {
		return
	}
	delay := tickRetryDelay
	if m.isReady() && m.mayFireTicks() {
		if delay = wallClockRecheck; m.getTickTime() < m.now.Wall {
			m.Warn("the wall clock has stepped forward, and schedules ignore that until it has lasted; check the clocks of the service",
				"step", time.Duration(m.now.Wall-m.getTickTime()), "timeout", deadlineclock.SettleTime)
		}
		for _, s := range m.schedules.declared {
			if m.isOwnSchedule(s) {
				delay = min(delay, m.advanceSchedule(s))
			}
		}
	}
	m.armScheduleTimer(delay)
	m.onRollback(func() { m.armScheduleTimer(0) })
}

// advanceSchedule handles the due ticks of s, and returns the delay until it has more to do.
func (m *Machine) advanceSchedule(s *Schedule) time.Duration {
	now := m.getTickTime()
	current := s.GetRecord(m.meta.Schedules, now)
	defer func() { m.saveSchedules(schedule.SetRecord(m.meta.Schedules, current)) }()
	if schedule.IsAheadOfClock(&current, now) {
		m.Warn("a schedule has handled ticks that are ahead of the clock, which do not fire again; check the clocks of the service",
			"schedule", s.Name, "handled_through", current.Through.Time(), "next_tick", s.GetNextTick(current, now).Time())
	}
	for range maxTicksPerCycle {
		cursor := schedule.FindCursor(&current, now)
		tick, mustFire, hasMissed := s.FindDueTick(*cursor, now)
		switch {
		case tick == 0:
			return time.Duration(max(cmp.Or(s.Ticks.GetNext(*cursor), record.Never)-now, 0))
		case !mustFire: // The warning below covers it.
		case s.Overlap == schedule.SkipOverlap && m.isCallUnconfirmed(current.LastCall):
			return tickRetryDelay
		case s.Overlap == schedule.SkipOverlap && m.isCallOpen(current.LastCall):
			m.events[eventTickOverlapped]++
			m.Warn("a schedule skips a tick because its previous call is open", "schedule", s.Name, "tick", tick.Time(), "call", current.LastCall)
		case s.Overlap == schedule.QueueOverlap && m.isUnorderedCallOpen(current.LastCall):
			return tickRetryDelay
		default:
			id, err := m.fireTick(s, tick)
			if err != nil {
				m.Warn("the call of a schedule's tick was refused and will be retried", "schedule", s.Name, "tick", tick.Time(), "error", err)
				return tickRetryDelay
			}
			current.LastTickAt, current.LastCall = tick, id
		}
		if !hasMissed {
			*cursor = tick
			continue
		}
		m.events[eventTickMissed]++
		m.Warn("a schedule has missed ticks", "schedule", s.Name, "after", cursor.Time(), "latest", tick.Time(), "fires_latest", mustFire)
		if !mustFire {
			tick = now // The gap includes the latest tick.
		}
		schedule.SkipTo(&current, cursor, tick)
	}
	return 0
}

func (m *Machine) fireTick(s *Schedule, tick base.WallTime) (base.CallID, error) {
	var request CallRequest
	if err := s.FillRequest(&request, tick.Time().In(s.Ticks.GetLocation())); err != nil {
		return base.CallID{}, err
	}
	if s.Overlap == schedule.QueueOverlap {
		request.OrderingKey, request.TimeoutExcludesQueue = cmp.Or(request.OrderingKey, "callkernel-schedule/"+s.Name), true
	}
	var draft Draft
	id, err := m.DraftCall(&draft, &request)
	if err == nil {
		m.events[eventTickFired]++
		m.ApplyDraft(&draft)
	}
	return id, err
}

func (m *Machine) getScheduleStats() (list []base.ScheduleStats) {
	for _, s := range m.schedules.declared {
		stats := base.ScheduleStats{
			Name: s.Name, Cron: s.Ticks.Expression, TimeZone: s.Ticks.GetLocation().String(), Method: s.Method.String(),
			Owner: m.directory.GetScheduleOwner(m.self.Service), IsFiring: m.isReady() && m.isOwnSchedule(s) && m.mayFireTicks(),
		}
		if s.IsOnEveryInstance {
			stats.Owner, stats.IsOnEveryInstance = m.self.Name, true
		}
		if stats.IsFiring {
			current := s.GetRecord(m.meta.Schedules, m.getTickTime())
			stats.LastTickAt, stats.LastCall, stats.NextTickAt = current.LastTickAt.Time(), current.LastCall, s.GetNextTick(current, m.getTickTime()).Time()
		}
		list = append(list, stats)
	}
	return list
}
