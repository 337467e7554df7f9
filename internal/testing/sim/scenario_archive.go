package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	archivePollInterval = 250 * time.Millisecond
	// maxArchiveLag holds across one takeover at a time, while the store works.
	maxArchiveLag = 5 * time.Second
)

// archiveScenario is failoverScenario with an archive, whose store is slow or fails. Every restored state must be the committed one of its
// time. A seed ends with a step of a clock, with a deploy without the archive, or with the loss of all disks under load, a restore in place
// and the return of the lost disks.
var archiveScenario = Scenario{
	Name:              "archive",
	run:               runArchiveScenario,
	coverageSeedCount: 200,
	needsTrueClocks:   true, // Its checks state restore times by the true time, and stepClock has its own steps.
	requiredCounters: []string{
		"archive_store_down", "archive_store_hung", "archive_store_full", "archive_store_slow", "archive_store_ambiguous", "archive_late_write",
		"archive_gap", "archive_object_pruned", "archive_state_restored", "archive_lag_bounded", "deposed_kernel_read",
		"archive_restored_in_place", "archive_restore_interrupted", "archive_lost_effect_reported", "archive_lost_call_reported",
		"archive_former_leader_restored", "archive_clock_stepped", "archive_deploy_without_archive", "archive_replaced_nodes_returned",
	},
}

// archivedFleet is a fleet whose service trucks has an archive.
type archivedFleet struct {
	*fleet
	store *objectStore
	logs  map[string]*stateLog
	// archivedChecksums has a state of each instance that its node has reported as archived, and completions each such report.
	archivedChecksums map[string]uint64
	completions       []restoredState
	restored          []restoredState
	// boundsLag says that maxArchiveLag applies, and that no gap may arise.
	boundsLag bool
	// samplesFormerLeaders is false during the last fault of a run, in which the end of the archive can have an upper bound as its time.
	samplesFormerLeaders bool
	// omitsArchive applies to the processes that start.
	omitsArchive bool
	// hasReplacedNodes says that the nodes run on the disks that a restore has replaced, so that no stateLog has their commits.
	hasReplacedNodes bool
}

func runArchiveScenario(s *simulation) error {
	random := s.Random()
	trucks, nodeCount := callkernel.Service{Name: "trucks"}, world.DrawElement(random, 3, 3, 4)
	if form := random.IntN(4); form > 0 {
		trucks.Instances, trucks.Keyed = world.DrawElement(random, 1, 2, 3), true
		if form == 3 {
			trucks.DNS = "trucks:7000"
		}
	}
	s.Tracef(world.TopicFault, "all", "%d nodes of %+v", nodeCount, trucks)
	s.appConfig.Retry = callkernel.RetryPolicy{MaxAttempts: 3, InitialBackoff: 10 * time.Millisecond, MaxBackoff: time.Second}
	f, err := newFleet(s, trucks, nodeCount)
	if err != nil {
		return err
	}
	a := newArchivedFleet(f)
	if random.IntN(4) > 0 { // A log is trimmed only after a rotation.
		s.limits.Replication.RotationBytes, s.limits.Replication.RotationInterval = 16<<10, time.Second
	}
	run := f.runSingleFaults
	if a.boundsLag = random.IntN(4) == 0; !a.boundsLag {
		a.drawArchiveLimits()
		a.scheduleStoreFaults(30 * time.Second)
		run = world.DrawElement(random, f.runOverlappingFaults, f.runOverlappingFaults, run)
	}
	for range 4 {
		s.Controller().Go(func() {
			if s.SleepContext(s.Controller().Context(), s.drawOffset(25*time.Second)) == nil {
				s.Fail(a.sampleEnd(world.DrawElement(random, f.instanceNames[1:]...)))
			}
		})
	}
	stopPolling := a.startPolling()
	defer stopPolling()
	if err := run(); err != nil {
		return err
	}
	s.Sleep(30*time.Second - min(s.Elapsed(), 30*time.Second))
	if err := cmp.Or(a.waitUntilSubmitted(), a.checkArchive(), f.checkFinalHistory()); err != nil {
		return err
	}
	stopPolling()
	a.samplesFormerLeaders = false
	return world.DrawElement(random, a.loseAllDisks, a.stepClock, a.deployWithoutArchive)()
}

func newArchivedFleet(f *fleet) *archivedFleet {
	a := &archivedFleet{fleet: f, logs: map[string]*stateLog{}, archivedChecksums: map[string]uint64{}, samplesFormerLeaders: true}
	a.store = &objectStore{
		simulation: f.simulation, objects: map[string]storedObject{}, latency: world.DrawLogUniform(f.Random(), time.Millisecond, 50*time.Millisecond),
	}
	a.store.observeMarks = a.sampleFormerLeader
	for _, instance := range f.instanceNames[1:] {
		a.logs[instance] = &stateLog{
			states: map[uint64]proposedState{}, parents: map[*cluster.Process]uint64{}, formerLeaders: map[*cluster.Process]*formerLeader{},
		}
	}
	f.limits.SendsCallTags = true
	f.adjustNode = func(process *cluster.Process, config *callkernel.NodeConfig, environment *base.Environment) {
		if config.Service != f.trucks.Name {
			return
		}
		if !a.omitsArchive {
			config.Archive = &callkernel.ArchiveConfig{Store: remoteStore{a.store, process}}
		}
		environment.ObserveProposal = func(instance string, changes []byte) {
			if process.IsAlive() && !a.hasReplacedNodes {
				f.Fail(a.logs[instance].recordProposal(process, changes, f.getTrueTime()))
			}
		}
	}
	return a
}

// drawArchiveLimits makes a short run reach large commits, several bases, the retention and gaps.
func (a *archivedFleet) drawArchiveLimits() {
	random, limits := a.Random(), &a.limits
	shrinkLimit(random, &limits.Archive.Interval, 100*time.Millisecond, time.Second)
	shrinkLimit(random, &limits.Archive.Retention, 4*time.Second, 40*time.Second)
	shrinkLimit(random, &limits.Archive.SegmentBytes, 256, 64<<10)
	shrinkLimit(random, &limits.Archive.BaseBytesPerSecond, 64<<10, 4<<20)
	shrinkLimit(random, &limits.Replication.SliceBytes, 1<<10, 16<<10)
	limits.Archive.PartBytes = world.DrawElement(random, 64<<10, limits.Archive.PartBytes)
	if random.IntN(2) == 0 {
		limits.Archive.MinReplayBytes, limits.Archive.MinBaseInterval = 1, time.Second
	}
	limits.CheckpointPages = world.DrawLogUniform(random, 4, 1000)
	if random.IntN(2) == 0 {
		limits.Replication.RetainedBytes = world.DrawLogUniform(random, 64<<10, 256<<10)
	}
}

// scheduleStoreFaults ends them all after duration.
func (a *archivedFleet) scheduleStoreFaults(duration time.Duration) {
	setFault := func(delay time.Duration, fault storeFault) {
		a.scheduleAction(delay, func() error {
			a.Tracef(world.TopicFault, "all", "the fault of the archive's store is %q", fault)
			if a.store.fault = fault; fault != "" {
				a.Counters["archive_store_"+string(fault)]++
			}
			return nil
		})
	}
	if a.limits.Replication.RetainedBytes < base.NewDefaultLimits().Replication.RetainedBytes && a.Random().IntN(2) == 0 {
		setFault(time.Second, storeDown) // Few shorter outages exceed RetainedBytes.
		setFault(duration, "")
		return
	}
	for range 1 + a.Random().IntN(4) {
		start := a.drawOffset(duration * 2 / 3)
		setFault(start, world.DrawElement(a.Random(), storeDown, storeHung, storeFull, storeSlow, storeAmbiguous))
		setFault(min(duration, start+world.DrawLogUniform(a.Random(), time.Second, duration)), "")
	}
}

func (a *archivedFleet) waitUntilSubmitted() error {
	return a.waitUntilSettled(func() error {
		if a.submissions.activeCount > 0 {
			return errors.New("a submission has not returned")
		}
		return nil
	})
}

// getArchiveStats returns nil unless a node runs instance.
func (a *archivedFleet) getArchiveStats(instance string) *callkernel.ArchiveStats {
	if running := a.findActivation(instance); running != nil {
		for _, replica := range running.process.Node.GetStats().Replicas {
			if replica.Instance == instance {
				return replica.Archive
			}
		}
	}
	return nil
}

// startPolling records what the nodes report of the archive, until stop is called.
func (a *archivedFleet) startPolling() (stop context.CancelFunc) {
	ctx, stop := context.WithCancel(a.Controller().Context())
	a.Controller().Go(func() {
		for a.SleepContext(ctx, archivePollInterval) == nil {
			for _, instance := range a.instanceNames[1:] {
				a.Fail(a.pollInstance(instance))
			}
		}
	})
	return stop
}

func (a *archivedFleet) pollInstance(instance string) error {
	stats := a.getArchiveStats(instance)
	if stats == nil {
		return nil
	}
	if stats.Gaps > 0 {
		a.Counters["archive_gap"] = 1
		if a.limits.Replication.RetainedBytes == base.NewDefaultLimits().Replication.RetainedBytes {
			return fmt.Errorf("the archive of %s has a gap, although the commits of a run fit RetainedBytes: %+v", instance, *stats)
		}
	}
	// A later kernel may have proposed a commit before it has run Setup, so only the proposals of the reporting process count.
	checksum := a.logs[instance].parents[a.findActivation(instance).process]
	if stats.HasBase && stats.Lag == 0 && checksum != a.archivedChecksums[instance] {
		a.archivedChecksums[instance] = checksum
		a.completions = append(a.completions, restoredState{instance: instance, at: a.getTrueTime(), minChecksum: checksum})
	}
	if !a.boundsLag {
		return nil
	}
	a.Counters["archive_lag_bounded"] = 1
	if max(stats.Lag, stats.MaxLag) > maxArchiveLag || stats.Gaps > 0 {
		return fmt.Errorf("the archive of %s is behind or has a gap, although its store works: %+v", instance, *stats)
	}
	return nil
}

// listTrucksNodes returns the published nodes that are not stopped for good.
func (a *archivedFleet) listTrucksNodes() []*machine {
	return slices.DeleteFunc(a.listEnabledMachines(), func(m *machine) bool { return !m.isInDNS })
}
