package sim

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// loseAllDisks destroys every node of trucks under load, and takes the steps of "callkernel restore --in-place". It must be the last
// step of a run, since the history then lacks rows.
func (a *archivedFleet) loseAllDisks() error {
	const loadDuration = 4 * time.Second
	a.messageFaults, a.ReachPoint = netfault.Faults{}, nil
	if err := a.scheduleFleetLoad(loadDuration); err != nil {
		return err
	}
	a.Sleep(a.drawOffset(loadDuration))
	clear(a.submissions.ids) // Their idempotency keys may be lost.
	nodes, lostDisks, lostAt := a.listTrucksNodes(), map[*machine]disk.Snapshot{}, a.getTrueTime()
	for _, instance := range a.instanceNames[1:] {
		a.unrecoveredInstances[instance] = true
	}
	for _, m := range nodes {
		m.Tracef("loses its disk for good")
		killNode(m)
		m.Disk.LosePower()
		lostDisks[m] = m.Disk.TakeSnapshot()
		m.Disk.RestoreSnapshot(nil)
	}
	a.Sleep(loadDuration)
	for _, m := range nodes {
		m.Start()
	}
	if a.Random().IntN(2) == 0 {
		a.scheduleAction(a.drawOffset(8*time.Second), func() error {
			a.Counters["archive_restore_interrupted"]++
			victim := world.DrawElement(a.Random(), nodes...)
			if victim.Kill(); a.Random().IntN(2) == 0 {
				victim.Disk.LosePower()
			}
			return nil
		})
	}
	reports, err := a.restoreInPlace(nodes)
	if err != nil {
		return fmt.Errorf("liveness: the restore in place: %w", err)
	}
	a.Counters["archive_restored_in_place"]++
	if err := a.waitUntilSettled(func() error { return cmp.Or(a.checkIsArchived(), a.checkEndEqualsDatabases()) }); err != nil {
		return fmt.Errorf("after the restore in place: %w", err)
	}
	if err := a.checkReports(reports); err != nil {
		return err
	}
	return a.startReplacedNodes(nodes, lostDisks, lostAt)
}

// runOnNode returns the result of operation in the process of m.
func (a *archivedFleet) runOnNode(m *machine, operation func(context.Context, *callkernel.Node) error) (err error) {
	if err := m.CheckNodeOpen(); err != nil {
		return err
	}
	process, done := m.Process, make(chan struct{})
	process.Go(func() {
		defer close(done)
		err = operation(process.Context(), process.Node)
	})
	if a.WaitClosed(done); !process.IsAlive() {
		return errKilled
	}
	return err
}

// restoreInPlace repeats each step until it succeeds, as an operator repeats the command.
func (a *archivedFleet) restoreInPlace(nodes []*machine) (reports []callkernel.RecoveryReport, _ error) {
	instances := a.instanceNames[1:]
	if err := a.WaitUntil(repairTimeout, func() error {
		for _, isInstalling := range []bool{false, true} {
			if err := a.runForInstances(len(instances), func(instance string) error {
				index := slices.IndexFunc(nodes, func(m *machine) bool { return m.Name == instance })
				if index < 0 {
					index = slices.Index(instances, instance) % len(nodes)
				}
				return a.runOnNode(nodes[index], func(ctx context.Context, node *callkernel.Node) (err error) {
					if isInstalling {
						return node.InstallRestore(ctx, instance)
					}
					_, err = node.DownloadRestore(ctx, instance, callkernel.RestoreOptions{})
					return err
				})
			}); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	a.Sleep(a.drawOffset(5 * time.Second))
	clear(a.unrecoveredInstances)
	recoverInstance := func(instance string) error {
		return a.WaitUntil(repairTimeout, func() error {
			report, err := a.recoverOnLeader(nodes, instance)
			if err == nil {
				reports = append(reports, report)
			}
			return err
		})
	}
	if err := a.runForInstances(len(instances), recoverInstance); err != nil {
		return nil, err
	}
	err := a.runForInstances(1, func(instance string) error {
		return a.WaitUntil(repairTimeout, func() error {
			if err := cmp.Or(a.WaitUntil(repairTimeout, a.checkHealthy), recoverInstance(instance)); err != nil {
				return err
			}
			if peers := reports[len(reports)-1].UnreachablePeers; len(peers) > 0 {
				return fmt.Errorf("the recovery of %s misses %v", instance, peers)
			}
			return nil
		})
	})
	return reports, err
}

// runForInstances calls run for each instance of trucks, on up to taskCount tasks.
func (a *archivedFleet) runForInstances(taskCount int, run func(instance string) error) error {
	return archive.RunForEach(a.Controller().Context(), a.Controller(), len(a.instanceNames)-1, taskCount, func(_ context.Context, index int) error {
		return run(a.instanceNames[1+index])
	})
}

func (a *archivedFleet) recoverOnLeader(nodes []*machine, instance string) (report callkernel.RecoveryReport, err error) {
	for _, m := range nodes {
		err = a.runOnNode(m, func(ctx context.Context, node *callkernel.Node) (err error) {
			report, err = node.RecoverInstance(ctx, instance, callkernel.RecoverOptions{})
			return err
		})
		if m.Tracef("the recovery of %s returns %v", instance, err); err == nil || callkernel.GetCode(err) == callkernel.CodeUnaccounted {
			return report, nil
		}
	}
	return report, fmt.Errorf("%w: %s", err, describeReplicas(a.Instances, instance))
}

// checkReports requires that no call has two effects, and that the reports name each call that only one side has kept.
func (a *archivedFleet) checkReports(reports []callkernel.RecoveryReport) error {
	var rows checker.History
	if err := a.WaitUntil(time.Minute, func() error { return a.readAllRows(&rows, map[int][]callkernel.CallID{}) }); err != nil {
		return err
	}
	isLostEffect, isLostCall, isCalled := map[callkernel.CallID]bool{}, map[callkernel.CallID]bool{}, map[callkernel.CallID]bool{}
	for _, report := range reports {
		for _, entry := range report.LostEffects {
			isLostEffect[entry.CallID] = true
		}
		for _, entry := range report.LostCalls {
			isLostCall[entry.CallID] = true
		}
	}
	for _, event := range a.history { // A child gets its row only when its parent is done.
		isCalled[event.CallID] = isCalled[event.CallID] || !event.Parent.IsZero()
	}
	effectCounts := map[callkernel.CallID]int{}
	for _, row := range rows {
		isCalled[row.CallID] = isCalled[row.CallID] || row.Kind == checker.KindCallRow
		if row.Kind == checker.KindEffectRow {
			effectCounts[row.CallID]++
		}
	}
	for _, row := range rows {
		isDone := row.Kind == checker.KindResultRow && row.State == callkernel.StateDone
		switch {
		case effectCounts[row.CallID] > 1:
			return fmt.Errorf("call %s has %d effects", row.CallID, effectCounts[row.CallID])
		case isDone && effectCounts[row.CallID] == 0:
			if a.Counters["archive_lost_effect_reported"]++; !isLostEffect[row.CallID] {
				return fmt.Errorf("call %s of %s is done without an effect, and no report has it", row.CallID, row.Instance)
			}
		case row.Kind == checker.KindEffectRow && !isCalled[row.CallID]:
			if a.Counters["archive_lost_call_reported"]++; !isLostCall[row.CallID] {
				return fmt.Errorf("call %s has an effect at %s that its caller has lost, and no report has it", row.CallID, row.Instance)
			}
		}
	}
	return nil
}
