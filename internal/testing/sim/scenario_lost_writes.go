package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// blockBytes is the size of a write that a disk loses.
const blockBytes = 4 << 10

// lostWritesScenario is lostMachinesScenario with disks that return earlier, well-formed content.
var lostWritesScenario = Scenario{
	Name: "lost-writes",
	run: func(s *simulation) error {
		return s.runMachineFaults([]machineFault{(*replicatedService).loseSyncedWrite, (*replicatedService).failWritebacks})
	},
	coverageSeedCount: 200,
	requiredCounters:  []string{"machine_lost_write", "machine_lost_write_before_restart", "machine_failed_writeback"},
}

type fileBlock struct {
	name   string
	offset int
}

// listOverwrittenBlocks returns the blocks of databases and WALs that differ between two snapshots.
func listOverwrittenBlocks(before, after disk.Snapshot) (blocks []fileBlock) {
	for _, name := range slices.Sorted(maps.Keys(before)) {
		if !strings.HasSuffix(name, ".db") && !strings.HasSuffix(name, ".db-wal") {
			continue
		}
		for offset := 0; offset+blockBytes <= min(len(before[name]), len(after[name])); offset += blockBytes {
			if !bytes.Equal(before[name][offset:][:blockBytes], after[name][offset:][:blockBytes]) {
				blocks = append(blocks, fileBlock{name, offset})
			}
		}
	}
	return blocks
}

// loseSyncedWrite returns one block to an earlier version, under the running process or before its next start.
func (r *replicatedService) loseSyncedWrite(target *node) error {
	before := target.Disk.TakeSnapshot()
	err := r.runLoad()
	blocks := listOverwrittenBlocks(before, target.Disk.TakeSnapshot())
	if len(blocks) == 0 {
		return err
	}
	lost := world.DrawElement(r.Random(), blocks...)
	r.announceLoss(target, "machine_lost_write")
	target.Tracef("revert %s at offset %d", lost.name, lost.offset)
	target.wasDamaged = true
	target.Disk.RevertRange(lost.name, lost.offset, before[lost.name][lost.offset:][:blockBytes])
	if r.Random().IntN(2) == 0 {
		r.Counters["machine_lost_write_before_restart"]++
		target.Kill()
	}
	err = cmp.Or(err, r.runLoad(), r.waitForCopies())
	r.Sleep(r.limits.Replication.VerifyInterval + time.Second) // The loss stays latent until a verification has read the block.
	return err
}

// failWritebacks loses unsynced writes for up to a second, as a short outage of a network disk does.
func (r *replicatedService) failWritebacks(target *node) error {
	if err := r.runLoad(); err != nil {
		return err
	}
	duration := world.DrawLogUniform(r.Random(), 10*time.Millisecond, time.Second)
	err := r.scheduleLoad(r.mix, 4*len(r.members), duration)
	for range 16 {
		if target.Disk.FailWriteback() {
			r.announceLoss(target, "machine_failed_writeback")
			target.wasDamaged = true
		}
		r.Sleep(duration / 16)
	}
	return err
}
