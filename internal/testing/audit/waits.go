package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// waitCondition names a promise of progress, which must hold within settleTimeout.
type waitCondition string

const (
	copiesCondition    waitCondition = "copies"
	outageCondition    waitCondition = "outage"
	reconnectCondition waitCondition = "reconnect"
)

// recordWait records the outcome err of a wait, and returns it.
func (c *cluster) recordWait(condition waitCondition, err error) error {
	ended := event{Kind: waitEnded, Value: string(condition)}
	if err != nil {
		err = fmt.Errorf("wait for %s: %w", condition, err)
		ended.Message = fmt.Sprintf("%.*s", maxMessageBytes, err)
	}
	c.history.record(ended)
	return err
}

// waitForWrites returns once each instance that does not need the node absent has committed a swap that began after the call.
func (c *cluster) waitForWrites(ctx context.Context, absent *node) error {
	start := time.Now()
	remaining := slices.DeleteFunc(c.listInstanceNames(), func(name string) bool { return name == absent.Name && !absent.UsesNode })
	err := c.history.waitForEvent(ctx, func(e event) bool {
		if e.Kind == registerAccessed && e.Access.Mode == swapAccess && !e.Access.HasFailed && e.Since.After(start) {
			remaining = slices.DeleteFunc(remaining, func(name string) bool { return name == e.Instance })
		}
		return len(remaining) == 0
	})
	if err != nil {
		err = fmt.Errorf("%v committed nothing without %s: %w", remaining, absent.Name, err)
	}
	return c.recordWait(outageCondition, err)
}

// waitForRemoteCall returns once n has made a call and seen another instance finish it.
func (c *cluster) waitForRemoteCall(ctx context.Context, n *node) error {
	planned := map[string]bool{}
	return c.history.waitForEvent(ctx, func(e event) bool {
		if e.Kind == callPlanned && e.getNode() == n.Name {
			planned[e.Token] = true
		}
		// A node that runs no instance submits its calls through others. It does not submit any under a short retention.
		return e.Kind == statusSeen && e.getNode() == n.Name && planned[e.Token] &&
			e.State == callkernel.StateDone && e.Callee != e.Instance && e.Callee != "" || n.UsesNode && n.Retention > 0
	})
}

// replicaReport has the fields of callkernel.ReplicaStats that show whether a copy is current.
type replicaReport struct {
	Instance, Leader, Problem string
	Running                   bool
	Copies                    int
	HasData                   bool   `json:"has_data"`
	CommitIndex               uint64 `json:"commit_index"`
	Members                   []memberReport
}

type memberReport struct {
	Node              string
	Voter, Responding bool
}

// nodeReport is the content of a node's file with statsSuffix.
type nodeReport struct {
	Time     time.Time
	Replicas []replicaReport
	// NotReady is the error of Node.CheckReady.
	NotReady string
}

// readReport returns false unless the node has a current report that was made after start.
func (n *node) readReport(start time.Time) (latest nodeReport, isCurrent bool) {
	err := readJSON(n.getFilePath(statsSuffix), &latest)
	return latest, err == nil && !latest.Time.Before(start) && time.Since(latest.Time) <= time.Second
}

// waitForReadiness returns once all nodes are ready at the same time.
func (c *cluster) waitForReadiness(ctx context.Context) (err error) {
	start := time.Now()
	for deadline := start.Add(settleTimeout); ctx.Err() == nil && time.Now().Before(deadline); sleep(ctx, 20*time.Millisecond) {
		err = applyToNodes(c.nodes, func(n *node) error {
			if latest, isCurrent := n.readReport(start); !isCurrent || latest.NotReady != "" {
				return fmt.Errorf("%s was not ready within %v: %s", n.Name, settleTimeout, latest.NotReady)
			}
			return nil
		})
		if err == nil {
			return nil
		}
	}
	return errors.Join(err, ctx.Err())
}

// waitForCopies returns once each instance runs, and all its voters have committed what it had at the call.
func (c *cluster) waitForCopies(ctx context.Context) (err error) {
	start, commitIndexes := time.Now(), map[string]uint64{}
	for deadline := start.Add(settleTimeout); ctx.Err() == nil && time.Now().Before(deadline); sleep(ctx, 100*time.Millisecond) {
		reports := c.readReplicaReports(start)
		for _, instance := range c.listInstanceNames() {
			if err = checkCopies(instance, reports[instance], commitIndexes, c.countCopies()); err != nil {
				break
			}
		}
		if err == nil {
			break
		}
	}
	return c.recordWait(copiesCondition, err)
}

// readReplicaReports returns the current reports that were made after start, by instance and node.
func (c *cluster) readReplicaReports(start time.Time) map[string]map[string]replicaReport {
	reports := map[string]map[string]replicaReport{}
	for _, n := range c.nodes {
		stats, isCurrent := n.readReport(start)
		if !isCurrent {
			continue
		}
		for _, replica := range stats.Replicas {
			if reports[replica.Instance] == nil {
				reports[replica.Instance] = map[string]replicaReport{}
			}
			reports[replica.Instance][n.Name] = replica
		}
	}
	return reports
}

// checkCopies stores the first commit index that it sees of instance in commitIndexes.
func checkCopies(instance string, reports map[string]replicaReport, commitIndexes map[string]uint64, expectedCount int) error {
	for _, leader := range reports {
		if !leader.Running {
			continue
		}
		if commitIndexes[instance] == 0 {
			commitIndexes[instance] = leader.CommitIndex
		}
		currentCount := 0
		for _, member := range leader.Members {
			replica := reports[member.Node]
			if member.Voter && member.Responding && replica.HasData && replica.Problem == "" && replica.CommitIndex >= commitIndexes[instance] {
				currentCount++
			}
		}
		if currentCount == expectedCount && len(leader.Members) == expectedCount && leader.Copies == expectedCount {
			return nil
		}
	}
	return fmt.Errorf("%s lacks a leader or a copy: %+v", instance, reports)
}
