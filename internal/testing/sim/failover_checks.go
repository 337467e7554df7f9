package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// checkHealthy returns an error unless every instance runs with all of its copies.
func (f *fleet) checkHealthy() error {
	for _, name := range f.instanceNames {
		running := f.findActivation(name)
		if running == nil {
			return fmt.Errorf("no node runs %s: %s", name, describeReplicas(f.Instances, name))
		}
		for _, replica := range running.process.Node.GetStats().Replicas {
			isUnsettled := func(member callkernel.MemberStats) bool { return !member.Voter || !member.Responding }
			lacksCopies := replica.Problem != "" || replica.Copies != replica.DesiredCopies
			if replica.Instance == name && (lacksCopies || slices.ContainsFunc(replica.Members, isUnsettled)) {
				return fmt.Errorf("%s is not settled: %s", name, describeReplicas(f.Instances, name))
			}
		}
	}
	return nil
}

func (f *fleet) checkCallerRuns() error {
	if f.findActivation(f.caller.Name) == nil {
		return errors.New("the caller does not run")
	}
	return nil
}

// checkBalanced returns an error unless each node runs at most its share of the instances of trucks.
func (f *fleet) checkBalanced() error {
	counts, nodeCount := map[string]int{}, len(f.listEnabledMachines())
	for _, name := range f.instanceNames {
		if running := f.findActivation(name); running != nil && running.process.Instance != f.caller.Instance {
			counts[running.process.Name()]++
		}
	}
	share := (len(f.instanceNames) - 1 + nodeCount - 1) / nodeCount
	if slices.ContainsFunc(slices.Collect(maps.Values(counts)), func(count int) bool { return count > share }) {
		f.KeepHeartbeats() // A node's penalty ends only with a tick.
		return fmt.Errorf("the nodes run %v instances, but their share is %d", counts, share)
	}
	return nil
}

// checkIdle returns an error unless no kernel has work or clients left.
func (f *fleet) checkIdle() error {
	commitCount := f.GetCommitCount()
	for _, name := range f.instanceNames {
		running := f.findActivation(name)
		if running == nil {
			return fmt.Errorf("no node runs %s", name)
		}
		stats, err := running.kernel.GetStats(running.ctx)
		if err == nil {
			err = cluster.CheckStatsIdle(stats)
		}
		if taskCount := running.app.GetCounters().ActiveTasks; err == nil && taskCount > 0 {
			err = fmt.Errorf("%d clients have not returned", taskCount)
		}
		if err != nil {
			return fmt.Errorf("instance %s: %w", name, err)
		}
	}
	if f.GetCommitCount() != commitCount {
		return errors.New("the instances keep committing")
	}
	return nil
}

// readAllRows reads every instance through its kernel.
func (f *fleet) readAllRows(rows *checker.History, bookings map[int][]callkernel.CallID) error {
	*rows = slices.Clone(f.removedRows)
	clear(bookings)
	for _, name := range f.instanceNames {
		running := f.findActivation(name)
		if running == nil {
			return fmt.Errorf("no node runs %s", name)
		}
		if err := running.kernel.View(running.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return errors.Join(workload.ReadRows(ctx, tx, rows), readBookings(ctx, tx, bookings))
		}); err != nil {
			return fmt.Errorf("read %s: %w", name, err)
		}
	}
	return nil
}

// checkFinalHistory checks the rows against what clients have seen.
func (f *fleet) checkFinalHistory() error {
	var rows checker.History
	bookings := map[int][]callkernel.CallID{}
	// An instance can just be returning to a node whose backoff has ended.
	if err := f.WaitUntil(time.Second, func() error { return f.readAllRows(&rows, bookings) }); err != nil {
		return err
	}
	isSubmission, err := f.submissions.checkBookings(bookings)
	if err != nil {
		return err
	}
	historyChecker := checker.New("")
	defer historyChecker.Close()
	observed := slices.DeleteFunc(slices.Clone(f.history), func(event checker.Event) bool { return isSubmission[event.CallID] })
	observed.Replay(historyChecker)
	rows.Replay(historyChecker)
	summary, err := historyChecker.Check(checker.Options{})
	if err != nil {
		return err
	}
	f.report = checker.Merge(summary)
	return f.report.Err()
}
