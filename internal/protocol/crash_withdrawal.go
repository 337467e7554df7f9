package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxPresumedCrashCount bounds Meta.PresumedCrashes, which keeps the latest ones.
const maxPresumedCrashCount = 8

// crashCounts are the counts of a task before the latest crash.
type crashCounts struct{ crashCount, attributedCrashCount int }

// crashBaseline is the evidence that this process found at its start, before it added the previous one's exit.
type crashBaseline struct {
	uncleanExits int
	// counts is nil unless that exit was taken for a crash.
	counts map[base.CallID]crashCounts
}

func (m *Machine) saveCrashBaseline(tasks []*task) {
	baseline := crashBaseline{uncleanExits: m.meta.UncleanExits, counts: map[base.CallID]crashCounts{}}
	for _, t := range tasks {
		baseline.counts[t.getCallID()] = crashCounts{t.getExecution().CrashCount, t.getExecution().AttributedCrashCount}
	}
	m.scheduler.crashBaseline = baseline
}

func (m *Machine) recordPresumedCrash() {
	if m.predecessorProcessID != 0 {
		processIDs := append(slices.Clip(m.meta.PresumedCrashes), m.predecessorProcessID)
		m.editMeta().PresumedCrashes = processIDs[max(len(processIDs)-maxPresumedCrashCount, 0):]
	}
}

// WithdrawEarlierCrashes removes the evidence that earlier leaders have recorded for an exit of one of liveProcessIDs.
// The counts from before those exits are not stored, so each exit lowers every count by one.
func (m *Machine) WithdrawEarlierCrashes(liveProcessIDs []uint64) {
	remaining := slices.DeleteFunc(m.ListPresumedCrashes(), func(processID uint64) bool { return slices.Contains(liveProcessIDs, processID) })
	withdrawnCount := len(m.meta.PresumedCrashes) - len(remaining)
	if withdrawnCount == 0 {
		return
	}
	meta := m.editMeta()
	meta.PresumedCrashes, meta.UncleanExits, meta.CrashTakeovers = remaining, max(meta.UncleanExits-withdrawnCount, 0), min(meta.CrashTakeovers, 1)
	baseline := &m.scheduler.crashBaseline
	baseline.uncleanExits = max(baseline.uncleanExits-withdrawnCount, 0)
	for id, counts := range baseline.counts {
		baseline.counts[id] = crashCounts{max(counts.crashCount-withdrawnCount, 0), max(counts.attributedCrashCount-withdrawnCount, 0)}
	}
	for _, t := range m.listTasks() {
		if current := t.getExecution(); current.CrashCount > 0 || current.AttributedCrashCount > 0 {
			execution := m.editExecution(t)
			execution.CrashCount = max(execution.CrashCount-withdrawnCount, 0)
			execution.AttributedCrashCount = max(execution.AttributedCrashCount-withdrawnCount, 0)
		}
	}
}

// ListPresumedCrashes returns a copy of Meta.PresumedCrashes.
func (m *Machine) ListPresumedCrashes() []uint64 { return slices.Clone(m.meta.PresumedCrashes) }

// WithdrawCrash removes the evidence of the previous leader's exit, because its process has turned out to be alive.
func (m *Machine) WithdrawCrash() {
	baseline := m.scheduler.crashBaseline
	if baseline.counts == nil {
		return
	}
	meta := m.editMeta()
	if last := len(meta.PresumedCrashes) - 1; last >= 0 && meta.PresumedCrashes[last] == m.predecessorProcessID {
		meta.PresumedCrashes = meta.PresumedCrashes[:last]
	}
	meta.UncleanExits, meta.CrashTakeovers = min(meta.UncleanExits, baseline.uncleanExits), 0
	for _, t := range m.listTasks() {
		before, wasOpen := baseline.counts[t.getCallID()]
		if current := t.getExecution(); wasOpen && (current.CrashCount > before.crashCount || current.AttributedCrashCount > before.attributedCrashCount) {
			execution := m.editExecution(t)
			execution.CrashCount = min(execution.CrashCount, before.crashCount)
			execution.AttributedCrashCount = min(execution.AttributedCrashCount, before.attributedCrashCount)
		}
	}
}
