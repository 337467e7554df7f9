package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// These faults leave objects in the archive that seem to prove a state, and do not.

// maxFormerLeaderSamples is the number of a former leader's writes of marks that are followed by a restore.
const maxFormerLeaderSamples = 2

// formerLeader is a process after whose proposals another has proposed at supersededAt.
type formerLeader struct {
	supersededAt time.Time
	sampleCount  int
}

// sampleFormerLeader restores each instance that writer has led, as if no other node had reached the store since the takeover.
func (a *archivedFleet) sampleFormerLeader(writer *cluster.Process) {
	for _, instance := range a.instanceNames[1:] {
		former := a.logs[instance].formerLeaders[writer]
		if former == nil || former.sampleCount == maxFormerLeaderSamples || !a.samplesFormerLeaders {
			continue
		}
		former.sampleCount++
		snapshot := a.store.takeSnapshot()
		maps.DeleteFunc(snapshot.objects, func(_ string, object storedObject) bool {
			return object.writer != writer && object.modifiedAt.After(former.supersededAt)
		})
		a.Controller().Go(func() {
			// The snapshot can lack what the successor has pruned, or every base.
			switch sample, err := a.restoreSnapshot(snapshot, archive.Target{Instance: instance}, nil); {
			case err == nil && a.samplesFormerLeaders:
				a.Counters["archive_former_leader_restored"]++
				a.restored = append(a.restored, sample)
			case base.GetCode(err) != base.CodeCorrupt && base.GetCode(err) != base.CodeWrongDatabase:
				a.Fail(err)
			}
		})
	}
}

// commitStates commits three times in each instance, and returns the times before the last commit of each.
func (a *archivedFleet) commitStates() (samples []restoredState, err error) {
	for _, instance := range a.instanceNames[1:] {
		for index := range 3 {
			if err := a.WaitUntil(time.Minute, func() error { return a.commitState(instance) }); err != nil {
				return nil, fmt.Errorf("liveness: commit in %s: %w", instance, err)
			}
			if a.Sleep(a.drawOffset(400 * time.Millisecond)); index == 1 {
				samples = append(samples, restoredState{instance: instance, at: a.getTrueTime()})
			}
		}
	}
	return samples, nil
}

func (a *archivedFleet) commitState(instance string) (err error) {
	running := a.findActivation(instance)
	if running == nil {
		return fmt.Errorf("no node runs %s", instance)
	}
	done, statement := make(chan struct{}), fmt.Sprint("PRAGMA user_version = ", a.Random().Int32())
	running.process.Go(func() {
		defer close(done)
		err = running.kernel.Update(running.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, statement)
			return err
		})
	})
	a.WaitClosed(done)
	return err
}

// checkTimesAroundFault commits before, during and after a fault. The restore of a time during it may be refused.
func (a *archivedFleet) checkTimesAroundFault(setFault func(isActive bool) error) error {
	var samples [3][]restoredState
	for phase := range samples {
		err := a.waitUntilSettled(a.checkBalanced)
		if err == nil && phase > 0 {
			err = setFault(phase == 1)
		}
		if err == nil && phase != 1 {
			err = a.waitUntilSettled(a.checkIsArchived)
		}
		if err == nil {
			samples[phase], err = a.commitStates()
		}
		if err == nil && phase != 1 {
			err = a.waitUntilSettled(a.checkIsArchived)
		}
		if err != nil {
			return err
		}
	}
	for phase, expectedStates := range samples {
		for _, expected := range expectedStates {
			// A clock that is ahead can halve the retention.
			isPruned := a.getTrueTime().Sub(expected.at) > a.limits.Archive.Retention/2
			sample, err := a.restoreState(archive.Target{Instance: expected.instance, At: expected.at}, nil)
			if err == nil {
				a.restored = append(a.restored, sample)
			} else if base.GetCode(err) != base.CodeExpired || phase != 1 && !isPruned {
				return err
			}
		}
	}
	return cmp.Or(a.waitUntilSettled(a.checkIdle), a.checkRestoredStates())
}

// stepClock steps the clock of a leader for a few seconds. The step is longer than the run, in which the clock therefore shows no time twice.
func (a *archivedFleet) stepClock() error {
	a.Counters["archive_clock_stepped"]++
	step := world.DrawLogUniform(a.Random(), a.Elapsed()+time.Minute, maxClockStep)
	step = world.DrawElement(a.Random(), step, -step)
	var stepped *cluster.Instance
	return a.checkTimesAroundFault(func(isActive bool) error {
		if isActive {
			stepped = a.findActivation(world.DrawElement(a.Random(), a.instanceNames[1:]...)).process.Instance
		} else {
			step = 0
		}
		stepped.Tracef("offset=%s", step)
		stepped.Clock.SetOffset(step)
		return nil
	})
}

// deployWithoutArchive restarts each node without NodeConfig.Archive, and then with it.
func (a *archivedFleet) deployWithoutArchive() error {
	a.Counters["archive_deploy_without_archive"]++
	return a.checkTimesAroundFault(func(isActive bool) error {
		a.omitsArchive = isActive
		for _, m := range a.listTrucksNodes() {
			previous := m.Process
			m.announcesRestart = true
			m.Restart()
			if err := a.waitUntilSettled(func() error {
				if previous.IsAlive() {
					return fmt.Errorf("%s has not restarted", m.Name)
				}
				return cmp.Or(m.CheckNodeOpen(), a.checkBalanced())
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// startReplacedNodes runs the lost disks again, while neither the restored service nor a peer that could fence them runs. The archive
// must still end with a state of the restored service.
func (a *archivedFleet) startReplacedNodes(nodes []*machine, lostDisks map[*machine]disk.Snapshot, lostAt time.Time) error {
	a.Counters["archive_replaced_nodes_returned"]++
	a.hasReplacedNodes = true
	killNode(a.caller)
	for _, m := range nodes {
		m.Tracef("returns with its lost disk")
		killNode(m)
		m.Disk.LosePower()
		m.Disk.RestoreSnapshot(lostDisks[m])
		m.isForeign = true
	}
	a.Sleep(5 * time.Second)
	for _, m := range nodes {
		m.Start()
	}
	a.Sleep(15 * time.Second)
	for _, instance := range a.instanceNames[1:] {
		state, err := a.restoreState(archive.Target{Instance: instance}, nil)
		if err != nil {
			return err
		}
		if proposed, isKnown := a.logs[instance].states[state.checksum]; !isKnown || proposed.proposedAt.Before(lostAt) {
			return fmt.Errorf("the replaced nodes have displaced the history of %s in the archive", instance)
		}
	}
	return nil
}
