package cluster

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/gulmarfreight/callkernel"
)

// CheckIdle returns an error that says what is left, unless every enabled instance is serving and has
// no open call, run, timer, hook or unacknowledged result.
func (c *Cluster) CheckIdle() error {
	commitCount := c.commitCount
	for _, instance := range c.Instances {
		if err := instance.checkIdle(); err != nil {
			return fmt.Errorf("instance %s: %w", instance.Name, err)
		}
	}
	if c.commitCount != commitCount {
		// Work can have moved to an instance that was already checked.
		return errors.New("the instances keep committing")
	}
	return nil
}

func (i *Instance) checkIdle() error {
	if !i.isEnabled {
		return nil
	}
	allStats, err := i.ListStats()
	for _, stats := range allStats {
		err = cmp.Or(err, CheckStatsIdle(stats))
	}
	return err
}

// GetCommitCount returns the number of commits of all kernels so far.
func (c *Cluster) GetCommitCount() uint64 { return c.commitCount }

// CheckStatsIdle returns an error that says what work a kernel has left, if any.
func CheckStatsIdle(stats callkernel.Stats) error {
	if stats.Mode == callkernel.ModeWaiting { // Its statistics are empty.
		return errors.New("the kernel waits for a majority of its replicas")
	}
	if !stats.NextTimerAt.IsZero() {
		return fmt.Errorf("a timer or delayed call is due at %s", stats.NextTimerAt)
	}
	if stats.PendingHooks > 0 {
		return fmt.Errorf("%d hooks are pending", stats.PendingHooks)
	}
	for _, method := range stats.Methods {
		if method.BacklogCalls+method.BoundCalls+method.InDoubtCalls+method.OpenRuns+method.ActiveAttempts+method.FailingHooks != 0 {
			return fmt.Errorf("%s has %d unbound calls, %d bound calls, %d calls in doubt, %d open runs, %d active attempts and %d failing hooks",
				method.Method, method.BacklogCalls, method.BoundCalls, method.InDoubtCalls, method.OpenRuns, method.ActiveAttempts, method.FailingHooks)
		}
	}
	for _, peer := range stats.Peers {
		if peer.BoundCalls+peer.OpenRuns+peer.CreditCallsUsed != 0 {
			return fmt.Errorf("peer %s has %d bound calls, %d unacknowledged runs and %d calls of credit in use",
				peer.Instance, peer.BoundCalls, peer.OpenRuns, peer.CreditCallsUsed)
		}
	}
	return nil
}

// GetStats returns the statistics of the instance's current kernel.
func (i *Instance) GetStats() (callkernel.Stats, error) {
	if err := i.CheckServing(); err != nil {
		return callkernel.Stats{}, err
	}
	return i.Process.Kernel.GetStats(i.Process.Context())
}

// ListStats is GetStats for each kernel that the process runs, which may be a node.
func (i *Instance) ListStats() (allStats []callkernel.Stats, _ error) {
	if !i.IsNode() {
		stats, err := i.GetStats()
		return []callkernel.Stats{stats}, err
	}
	process := i.Process
	if err := i.CheckNodeOpen(); err != nil {
		return nil, err
	}
	for _, kernel := range process.Node.ListKernels() {
		stats, err := kernel.GetStats(process.Context())
		if err != nil {
			return nil, err
		}
		allStats = append(allStats, stats)
	}
	return allStats, nil
}
