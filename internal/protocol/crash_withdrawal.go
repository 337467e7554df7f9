package protocol

import "github.com/gulmarfreight/callkernel/internal/base"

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

// WithdrawCrash removes the evidence of the previous leader's exit, because its process has turned out to be alive.
func (m *Machine) WithdrawCrash() error {
	baseline := m.scheduler.crashBaseline
	if baseline.counts == nil {
		return nil
	}
	meta := m.editMeta()
	meta.UncleanExits, meta.CrashTakeovers = min(meta.UncleanExits, baseline.uncleanExits), 0
	for _, t := range m.listTasks() {
		before, wasOpen := baseline.counts[t.getCallID()]
		if current := t.getExecution(); wasOpen && (current.CrashCount > before.crashCount || current.AttributedCrashCount > before.attributedCrashCount) {
			execution := m.editExecution(t)
			execution.CrashCount = min(execution.CrashCount, before.crashCount)
			execution.AttributedCrashCount = min(execution.AttributedCrashCount, before.attributedCrashCount)
		}
	}
	return nil
}
