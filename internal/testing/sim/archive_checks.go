package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// proposedState is a state of a database that a leader has proposed. The checksum of all pages identifies it.
type proposedState struct {
	// parent is the state on which it was proposed, which that proves to be committed.
	parent     uint64
	proposedAt time.Time
}

// stateLog has the proposals of one instance. It does not depend on the archive or on the replicas' logs.
type stateLog struct {
	states map[uint64]proposedState
	latest uint64
	// parents has the parent of each process's latest proposal.
	parents map[*cluster.Process]uint64
	// leader has made the latest proposal, and formerLeaders has the other proposers.
	leader        *cluster.Process
	formerLeaders map[*cluster.Process]*formerLeader
}

func (l *stateLog) recordProposal(process *cluster.Process, changes []byte, now time.Time) error {
	before, after, err := pagefile.ReadChecksums(changes)
	if _, isKnown := l.states[after]; !isKnown {
		l.states[after] = proposedState{before, now}
	}
	if l.leader != nil && l.leader != process {
		l.formerLeaders[l.leader] = &formerLeader{supersededAt: now}
	}
	delete(l.formerLeaders, process)
	l.latest, l.parents[process], l.leader = after, before, process
	return err
}

// listCommittedStates returns the ancestors of the latest proposal and that itself, oldest first. The instance must be idle.
func (l *stateLog) listCommittedStates() (checksums []uint64) {
	for checksum := l.latest; ; checksum = l.states[checksum].parent {
		if _, isProposed := l.states[checksum]; !isProposed || len(checksums) > len(l.states) {
			slices.Reverse(checksums)
			return checksums
		}
		checksums = append(checksums, checksum)
	}
}

// restoredState is the result of a restore, which checkRestoredStates compares with the commits once those are known.
type restoredState struct {
	instance string
	checksum uint64
	// at is the requested time, or that of the restore. minChecksum, unless 0, is a state that the result must include.
	at          time.Time
	minChecksum uint64
	// completeUntil is the time until which the restore claims to have every commit.
	completeUntil time.Time
}

// restoreState restores target from the present content of the store, and checks the structure of the result. rows may be nil.
func (a *archivedFleet) restoreState(target archive.Target, rows *checker.History) (restoredState, error) {
	return a.restoreSnapshot(a.store.takeSnapshot(), target, rows)
}

func (a *archivedFleet) restoreSnapshot(snapshot *objectStore, target archive.Target, rows *checker.History) (restoredState, error) {
	ctx, state := a.Controller().Context(), restoredState{instance: target.Instance, at: cmp.Or(target.At, a.getTrueTime())}
	err := a.RunOnEmptyDisk(func(environment base.Environment) error {
		reader, err := archive.OpenReader(ctx, archive.ReaderOptions{Store: snapshot, Service: a.trucks.Name, Environment: environment})
		if err != nil {
			return err
		}
		plan, err := reader.PlanRestore(ctx, target)
		if err != nil {
			return err
		}
		position, err := reader.Restore(ctx, plan, cluster.DatabasePath, func(int64) {})
		if err != nil {
			return err
		}
		state.checksum, state.completeUntil = position.Checksum, plan.CompleteUntil
		db, err := database.Open(database.Options{Path: cluster.DatabasePath, Environment: environment})
		if err != nil {
			return err
		}
		if err = checkIntegrity(db); err == nil && rows != nil {
			err = a.readRows(db, rows)
		}
		return errors.Join(err, db.Close())
	})
	if err != nil {
		return state, fmt.Errorf("restore %s at %q: %w", target.Instance, archive.FormatTime(target.At), err)
	}
	a.Counters["archive_state_restored"]++
	return state, nil
}

// sampleEnd restores the end of the archive of instance, which must be intact whatever the nodes are doing.
func (a *archivedFleet) sampleEnd(instance string) error {
	minChecksum := a.archivedChecksums[instance]
	if minChecksum == 0 && !a.hasManifest(instance) {
		return nil
	}
	sample, err := a.restoreState(archive.Target{Instance: instance}, nil)
	sample.minChecksum = minChecksum
	a.restored = append(a.restored, sample)
	return err
}

func (a *archivedFleet) hasManifest(instance string) bool {
	for name := range a.store.objects {
		if strings.Contains(name, "/"+instance+"/bases/") {
			return true
		}
	}
	return false
}

// samplePast restores the time of expected, unless that precedes the first base or the retention. Only a fault of the store can
// have left a gap there, and the earlier state must then have expected.minChecksum.
func (a *archivedFleet) samplePast(expected restoredState) error {
	target := archive.Target{Instance: expected.instance, At: expected.at}
	sample, err := a.restoreState(target, nil)
	awaitsMark := errors.Is(err, archive.ErrAfterEnd) && a.getTrueTime().Sub(expected.at) < maxArchiveLag
	if base.GetCode(err) == base.CodeExpired && (awaitsMark || !a.boundsLag || expected.minChecksum == 0) {
		a.Counters["archive_time_refused"]++
		target.AllowsEarlier = true
		sample, err = a.restoreState(target, nil)
	}
	isPruned := a.getTrueTime().Sub(expected.at) > a.limits.Archive.Retention
	if base.GetCode(err) == base.CodeExpired && (isPruned || expected.minChecksum == 0) {
		return nil
	}
	sample.minChecksum = expected.minChecksum
	a.restored = append(a.restored, sample)
	return err
}

// checkRestoredStates requires that each restore has returned a committed state, without a commit that began after its time, and with
// each that was confirmed before the time that it claims. The proposal of the next state proves such a confirmation.
func (a *archivedFleet) checkRestoredStates() error {
	for _, instance := range a.instanceNames[1:] {
		log := a.logs[instance]
		committed := log.listCommittedStates()
		for _, restored := range a.restored {
			index := slices.Index(committed, restored.checksum)
			switch {
			case restored.instance != instance:
			case index < 0:
				return fmt.Errorf("the restore of %s at %v has returned checksum %016x, which was never committed", instance, restored.at, restored.checksum)
			case log.states[restored.checksum].proposedAt.After(restored.at):
				return fmt.Errorf("the restore of %s at %v has a commit of %v", instance, restored.at, log.states[restored.checksum].proposedAt)
			case index+2 < len(committed) && log.states[committed[index+2]].proposedAt.Before(restored.completeUntil):
				return fmt.Errorf("the restore of %s claims every commit until %v, but lacks one that was confirmed before %v", instance,
					restored.completeUntil, log.states[committed[index+2]].proposedAt)
			case index < slices.Index(committed, restored.minChecksum):
				return fmt.Errorf("the restore of %s at %v ends with the commit of %v, although the archive had that of %v", instance, restored.at,
					log.states[restored.checksum].proposedAt, log.states[restored.minChecksum].proposedAt)
			}
		}
	}
	a.restored = nil
	return nil
}

// checkEndEqualsDatabases requires that the end of the archive has the last commit and the rows of each idle instance.
func (a *archivedFleet) checkEndEqualsDatabases() error {
	var liveRows, restoredRows checker.History
	if err := a.readAllRows(&liveRows, map[int][]base.CallID{}); err != nil {
		return err
	}
	for _, instance := range a.instanceNames[1:] {
		state, err := a.restoreState(archive.Target{Instance: instance}, &restoredRows)
		if err != nil {
			return err
		}
		if state.checksum != a.logs[instance].latest {
			return fmt.Errorf("the archive of %s lacks its last commit", instance)
		}
	}
	liveRows = slices.DeleteFunc(liveRows, func(row checker.Event) bool { return row.Instance == a.caller.Name })
	if !slices.Equal(liveRows, restoredRows) {
		return fmt.Errorf("the archive has %d rows, which differ from the %d of the instances", len(restoredRows), len(liveRows))
	}
	return nil
}

// checkArchive waits until the archive is complete, and checks its end and some of its past.
func (a *archivedFleet) checkArchive() error {
	if err := a.waitUntilSettled(func() error {
		return cmp.Or(a.checkIdle(), a.checkIsArchived(), a.checkEndEqualsDatabases())
	}); err != nil {
		return err
	}
	random := a.Random()
	random.Shuffle(len(a.completions), func(i, j int) { a.completions[i], a.completions[j] = a.completions[j], a.completions[i] })
	samples := a.completions[:min(len(a.completions), 3)]
	for range 3 {
		instance := a.instanceNames[1+random.IntN(len(a.instanceNames)-1)]
		committed := a.logs[instance].listCommittedStates()
		at := a.logs[instance].states[committed[random.IntN(len(committed))]].proposedAt.Add(a.drawOffset(20*time.Millisecond) - 10*time.Millisecond)
		samples = append(samples, restoredState{instance: instance, at: at})
	}
	for _, sample := range samples {
		if err := a.samplePast(sample); err != nil {
			return err
		}
	}
	return a.checkRestoredStates()
}

func (a *archivedFleet) checkIsArchived() error {
	for _, instance := range a.instanceNames[1:] {
		if stats := a.getArchiveStats(instance); stats == nil || !stats.HasBase || stats.Lag > 0 {
			return fmt.Errorf("the archive of %s is behind: %+v", instance, stats)
		}
	}
	return nil
}
