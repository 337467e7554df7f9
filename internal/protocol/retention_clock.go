package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Retention periods and RejectionTimeout pass on the retention clock, which counts only monotonic time. Each process continues it from
// Meta.RetentionTime, since it cannot tell downtime from a wrong wall clock. So no wall clock shortens them.

func (m *Machine) getRetentionTime() base.WallTime {
	return m.retentionOrigin.Add(m.now.Monotonic)
}

// saveRetentionTime is part of each commit. It bounds the time that a crash takes off the clock.
func (m *Machine) saveRetentionTime() {
	const savesPerRetention, maxInterval = 16, time.Minute
	interval := min(m.limits.Retention/savesPerRetention, maxInterval)
	if now := m.getRetentionTime(); now >= m.meta.RetentionTime.Add(interval) {
		m.editMeta().RetentionTime = now
	}
}

// needsMaintenanceCommit reports whether GC has work, or waits for a retention clock whose saved reading is old. Without the latter, an
// idle instance would lose all its running time at each crash or failover, and might never delete a key.
func (m *Machine) needsMaintenanceCommit() bool {
	const maxUnsavedTime = 15 * time.Minute
	due := m.storage.GetMaintenanceTime()
	isReadingOld := m.meta.RetentionTime != 0 && m.getRetentionTime() >= m.meta.RetentionTime.Add(maxUnsavedTime)
	return due != 0 && (due <= m.now.Wall || isReadingOld)
}
