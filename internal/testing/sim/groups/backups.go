package groups

import (
	"maps"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// waitingBackup is "callkernel backup --database", which copies a replica after its second mark.
type waitingBackup struct {
	instance *instance
	// visibleSequences is that of instance when the backup began.
	visibleSequences map[uint64]uint64
	markCount        int
}

// startBackups backs up random replicas until the faults end.
func (r *run) startBackups() {
	r.scheduleAction(r.drawDuration(100*time.Millisecond, 5*time.Second), func() {
		if !r.isHealed {
			r.drawHost().startBackup(world.DrawElement(r.Random(), r.instances...))
			r.startBackups()
		}
	})
}

// startBackup does nothing unless the host has an open replica of i without a waiting backup.
func (h *host) startBackup(i *instance) {
	if h.process == nil {
		return
	}
	if d := h.process.databases[i.name]; d != nil && d.waitingBackup == nil {
		d.waitingBackup = &waitingBackup{instance: i, visibleSequences: maps.Clone(i.visibleSequences)}
	}
}

func (d *database) HasWaitingBackup() bool { return d.waitingBackup != nil }

// advanceBackup follows each mark.
func (d *database) advanceBackup() {
	backup := d.waitingBackup
	if backup == nil {
		return
	}
	if backup.markCount++; backup.markCount < 2 {
		return
	}
	d.waitingBackup = nil
	d.process.host.run.counters["backups_checked"]++
	var state stateKey
	if written := backup.instance.attempts[d.version.Checksum]; written != nil {
		state = written.stateKey
	}
	if expected := backup.visibleSequences[state.lineage]; state.sequence < expected {
		d.process.failf("%s: a backup has commit %d, but commit %d was visible before it began", d.instance, state.sequence, expected)
	}
}
