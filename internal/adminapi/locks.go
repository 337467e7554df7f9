package adminapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	serviceLockRoute = "GET /api/v1/service/lock"
	// maxLockAge is how long a node's answer says which lock it has accepted.
	maxLockAge = time.Second
)

func (s Server) serveServiceLock(*http.Request, string) (any, error) {
	return s.GetDeployment().Lock, nil
}

// lockComparison is the difference between the operator's directory and the lock that a node has accepted.
type lockComparison struct {
	// problem is nil if they agree.
	problem error
	// missesInstances says that a command on the directory's instances would not cover those of the node's service.
	missesInstances bool
}

// lockChecker compares one version of the operator's directory with the lock of each node that a request reaches.
type lockChecker struct {
	snapshot    *directory.Snapshot
	comparisons cache[*Client, poller[lockComparison]]
}

// compareWithNode finds no problem at a node that has no lock, or whose release does not serve it.
func (c *lockChecker) compareWithNode(ctx context.Context, node *Client) (lockComparison, error) {
	return c.comparisons.getValue(node).getResult(ctx, maxLockAge, func(ctx context.Context) (lockComparison, error) {
		accepted, err := sendRequest[*directory.Lock](ctx, node, serviceLockRoute, nil)
		switch {
		case errors.Is(err, ErrUnknownRoute):
			return lockComparison{}, nil
		case err != nil || accepted == nil:
			return lockComparison{}, err
		}
		return compareWithLock(c.snapshot, accepted), nil
	})
}

// compareWithRunner is compareWithNode for the node that runs instance.
func (c *lockChecker) compareWithRunner(ctx context.Context, instance *Client) (lockComparison, error) {
	ctx, cancel := context.WithTimeout(ctx, instance.options.Timeout)
	defer cancel()
	node, _, err := instance.locate(ctx)
	if err != nil {
		return lockComparison{}, err
	}
	return c.compareWithNode(ctx, node)
}

// checkCoverage returns an error unless the directory has each instance of the service of node.
func (c *lockChecker) checkCoverage(ctx context.Context, node *Client) error {
	comparison, err := c.compareWithNode(ctx, node)
	if comparison.missesInstances {
		return comparison.problem
	}
	return err
}

func compareWithLock(snapshot *directory.Snapshot, accepted *directory.Lock) lockComparison {
	service, lock := accepted.Service, accepted
	if local := snapshot.GetLock(service); local != nil && accepted.ID != directory.DevelopmentID {
		var err error
		if lock, err = accepted.Merge(local); err != nil {
			return lockComparison{missesInstances: true, problem: base.Errorf(base.CodeInvalidArgument,
				"the lock file of service %q beside the directory is not that of its nodes: %w; check that the addresses and the lock belong to one deployment",
				service, err)}
		}
	}
	locked, listedNames := snapshot.WithLocks(directory.Locks{service: {Lock: lock}}), snapshot.ListServiceNames(service)
	comparison := lockComparison{problem: locked.CheckLayout(service)}
	for _, name := range locked.ListServiceNames(service) {
		if !slices.Contains(listedNames, name) {
			return lockComparison{missesInstances: true, problem: cmp.Or[error](comparison.problem, base.Errorf(base.CodeInvalidArgument,
				"the nodes of service %q have instance %q, which the directory and its lock file lack; use the current directory, with its lock files beside it",
				service, name))}
		}
	}
	return comparison
}

// findContradiction returns the problem that the first of nodes that runs an instance has with the directory, or nil.
func (c *lockChecker) findContradiction(ctx context.Context, nodes []NodeStatus) error {
	index := slices.IndexFunc(nodes, func(node NodeStatus) bool {
		return slices.ContainsFunc(node.Result.Replicas, func(replica base.ReplicaStats) bool { return replica.Running })
	})
	if index < 0 {
		return nil
	}
	comparison, _ := c.compareWithNode(ctx, nodes[index].Controller.(*nodeClient).Client) // The caller has an error of its own.
	return comparison.problem
}

// getCheckedSummary adds the problems of the operator's directory and lock file to the instance's own.
func (t Target) getCheckedSummary(ctx context.Context) (Summary, error) {
	summary, err := t.Inspector.GetSummary(ctx)
	if err != nil || t.compareLocks == nil {
		return summary, err
	}
	comparison, err := t.compareLocks(ctx)
	for _, problem := range []error{t.Directory.GetLocks()[t.Service].Err, comparison.problem} {
		if problem != nil {
			summary.Problems = append(slices.Clip(summary.Problems), convertError(problem).Message)
		}
	}
	return summary, err
}
