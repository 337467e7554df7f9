package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Recover runs engine.Recover on the instance of the node's name. If that is replicated and has no majority, recovery.Force
// continues it from this node's replica.
func Recover(ctx context.Context, options Options, recovery base.RecoverOptions) (report base.RecoveryReport, err error) {
	options.isRecovery = true
	n := newPinnedNode(options)
	recovered := n.getInstance(options.Self.Name)
	recovered.isRecovering = true
	if err := n.open(ctx); err != nil {
		return report, err
	}
	if n.update(func() { err = n.checkLock(recovered.name) }); err != nil {
		return report, errors.Join(err, n.close())
	}
	if n.getReplicas() != nil {
		err = n.requireLeader(ctx, recovered.name, recovery)
	} else if n.getService().Replicas > 1 {
		err = n.checkNoOtherReplica(ctx, recovered.name, recovery)
	}
	if err == nil {
		report, err = n.runRecovery(ctx, recovered, recovery)
	}
	if replicas := n.getReplicas(); replicas != nil && base.GetCode(err) == base.CodeMoved {
		status, _ := replicas.GetStatus(recovered.name)
		err = cmp.Or(status.Err, err) // A failed replica ends the leadership, and no other node continues this recovery.
	}
	return report, errors.Join(err, n.close())
}

// requireLeader waits up to recovery.Timeout for the instance to have a leader, and for this node to have its data. With recovery.Force,
// it then forces the instance to continue here.
func (n *Node) requireLeader(ctx context.Context, instance string, recovery base.RecoverOptions) error {
	timeout := recovery.Timeout
	if n.getService().Replicas == 1 { // Its election needs no other node, and a forced replica could not be confirmed.
		timeout = max(timeout, electionWait)
	}
	var failure error
	if n.waitForReplica(ctx, instance, timeout, func() bool {
		status := n.statuses[instance]
		failure = n.getReplicaFailure(instance)
		return failure != nil || status.HasQuorum && status.HasData && status.AppliedIndex > 0
	}) || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), failure)
	}
	if status, _ := n.getReplicas().GetStatus(instance); status.LogErr != nil { // Force would not help.
		return fmt.Errorf("instance %s has no leader after %v, because this node cannot write its log: %w", instance, timeout, status.LogErr)
	}
	if !recovery.Force {
		return base.Errorf(base.CodeInvalidArgument, "instance %s has no leader after %v, and other replicas may have later commits. Start their nodes; "+
			"if they are lost for good, --force (RecoverOptions.Force) continues from this replica%s", instance, timeout, n.describeProblem())
	}
	return n.forceInstance(ctx, instance)
}

// waitForReplica returns true once isSatisfied does, or false after timeout. The timeout restarts while the replica of instance waits
// only for this node's disk, as during the verification of a large database.
func (n *Node) waitForReplica(ctx context.Context, instance string, timeout time.Duration, isSatisfied func() bool) (hasSucceeded bool) {
	for isOpening := true; isOpening && !hasSucceeded && ctx.Err() == nil && n.lifetime.Err() == nil; {
		n.waitAtMost(ctx, timeout, func() bool {
			status := n.statuses[instance]
			isElectingItself := n.getReplicaCount() == 1 && len(status.Members) == 1 && status.IsVoter && status.HasData && !status.HasQuorum &&
				!status.IsUnconfirmedSoleVoter && !status.HasLocalFault
			hasSucceeded, isOpening = isSatisfied(), status.IsOpening || isElectingItself
			return hasSucceeded
		})
	}
	return hasSucceeded
}

// isRecoveringWithoutLog reports whether Recover has opened a file of which other nodes may have a group.
func (n *Node) isRecoveringWithoutLog() bool {
	return n.options.isRecovery && n.replicas == nil && n.getService().Replicas > 1
}

// checkNoOtherReplica refuses a recovery that would retire a group which no peer has fenced. Unresponsive nodes may have one, so
// they need recovery.Force, except for a file that was last used as a single copy, as by an earlier recovery.
func (n *Node) checkNoOtherReplica(ctx context.Context, name string, recovery base.RecoverOptions) error {
	kind, _, err := engine.ClassifyFile(n.getDatabasePath(name), name, n.options.Environment)
	if err != nil {
		return err
	}
	n.waitAtMost(ctx, recovery.Timeout, n.members.hasReportsOfAllNodes)
	n.update(func() {
		isFenced := slices.ContainsFunc(n.members.listResponding(), func(m *member) bool { return slices.Contains(m.report.Fenced, name) })
		if n.isHeldElsewhere(name) && !isFenced || n.findConfirmedInstances()[name] {
			err = base.Errorf(base.CodeInvalidArgument, "other nodes have a replica of instance %s, which this recovery would retire. "+
				`Start the node instead, and follow "callkernel status"`, name)
		} else if unresponsive := n.members.listUnresponsiveTargets(); len(unresponsive) > 0 && !isFenced && !recovery.Force &&
			kind != engine.SingleCopyFile {
			err = base.Errorf(base.CodeInvalidArgument, "these nodes may have a replica of instance %s, which this recovery would retire, and have "+
				"not answered: %s. Start them, or recover with force if their replicas are lost", name, formatNames(unresponsive))
		}
	})
	return cmp.Or(ctx.Err(), err)
}

// RecoverInstance runs engine.Recover on an instance that this node leads. It fails with CodeMoved if another attempt, at the node
// that leads the instance then, can succeed.
func (n *Node) RecoverInstance(ctx context.Context, name string, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	var recovered *instance
	var err error
	n.waitForFirstReports(ctx)
	// Force would put the open calls of a running instance in doubt, although the operator may only be repeating a command.
	mayStop := !recovery.Force && n.isRunningRecovered(ctx, name, recovery.Restore)
	if n.update(func() { recovered, err = n.reserveForRecovery(name, mayStop) }); err != nil {
		return base.RecoveryReport{}, fmt.Errorf("node %s cannot recover instance %q: %w", n.options.Self.Name, name, err)
	}
	report, err := n.runRecovery(ctx, recovered, recovery)
	n.update(func() {
		recovered.isRecovering, recovered.backoffEnd = false, 0
		if recovered.wasFenced() && (err == nil || base.GetCode(err) == base.CodeUnaccounted) {
			recovered.problem = nil // The status would otherwise advise another recovery until Setup has returned.
		}
	})
	return report, err
}

// isRunningRecovered reports whether the node runs the instance on a database that has been recovered. The report of that recovery
// may have been lost or incomplete. If restore has a time, the recovery must have begun with the download of that time.
func (n *Node) isRunningRecovered(ctx context.Context, name string, restore *base.RestoreOptions) bool {
	var running *engine.Engine
	n.update(func() {
		if known := n.instances[name]; known != nil && known.isReady() {
			running = known.engine
		}
	})
	isRecovered := false
	return running != nil && running.Read(ctx, func(machine *protocol.Machine) {
		isRecovered = machine.HasPredecessors() && (restore == nil || restore.At.IsZero() || restore.At.Equal(machine.GetRestoreTime()))
	}) == nil && isRecovered
}

// reserveForRecovery refuses an instance that runs, unless mayStop is set.
func (n *Node) reserveForRecovery(name string, mayStop bool) (*instance, error) {
	known := n.instances[name]
	switch {
	case n.checkLock(name) != nil && known != nil:
		return nil, n.checkLock(name)
	case known == nil:
		return nil, base.Errorf(base.CodeInvalidArgument, "it has no replica of the instance")
	case n.replicas != nil && !n.statuses[name].IsLeader:
		return nil, base.Errorf(base.CodeMoved, "it does not lead the instance")
	case !known.isReady() && n.findConfirmedInstances()[name]:
		return nil, base.Errorf(base.CodeMoved, "another node runs it. If that lasts, this replica is of a history that a restore has replaced, "+
			"so restart its nodes with empty disks")
	case known.isRecovering:
		return nil, base.Errorf(base.CodeMoved, "another recovery has not ended")
	case known.isReady() && !mayStop:
		return nil, base.Errorf(base.CodeInvalidArgument, "the instance is running; only an earlier recovery can be repeated then, and without force")
	case n.isRestorePending(known):
		return nil, base.Errorf(base.CodeMoved, "the restored file on node %s may yet replace its database", n.findRestorer(name))
	}
	known.isRecovering, known.fenceTerm = true, 0
	return known, nil
}

// runRecovery waits until the node may write recovered, which is reserved for it, and runs engine.Recover.
func (n *Node) runRecovery(ctx context.Context, recovered *instance, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	var options engine.Options
	var failure error
	timeout := recovery.Timeout + electionWait
	if !n.waitForReplica(ctx, recovered.name, timeout, func() (isDone bool) {
		if recovered.engine != nil {
			recovered.stopForRecovery()
		} else if failure = n.getReplicaFailure(recovered.name); failure == nil {
			options, isDone = n.acquireDatabase(recovered)
		}
		return isDone || failure != nil
	}) {
		failure = cmp.Or(ctx.Err(), n.Err(), error(base.Errorf(base.CodeMoved, "node %s could not write instance %s within %v%s",
			n.options.Self.Name, recovered.name, timeout, n.describeProblem())))
	}
	if failure != nil {
		return base.RecoveryReport{}, failure
	}
	options.Recovery = &recovery
	if options.Leadership == nil {
		return engine.Recover(ctx, options)
	}
	recoveryCtx, cancelRecovery := context.WithCancel(ctx)
	defer cancelRecovery()
	var hasLostMajority atomic.Bool
	n.scheduler.Go(func() {
		hasLostMajority.Store(n.waitForMajorityLoss(recoveryCtx, recovered.name, timeout))
		cancelRecovery()
	})
	report, err := engine.Recover(recoveryCtx, options)
	if err != nil && hasLostMajority.Load() {
		err = base.Errorf(base.CodeMoved, "instance %s has had no majority for %v, so its recovery is incomplete. Start the other nodes and repeat it. "+
			`If they are lost or exit as fenced, repeat it with --force (RecoverOptions.Force), or after "callkernel force" if this node keeps running`,
			recovered.name, timeout)
	}
	return report, err
}

// waitForMajorityLoss returns true once instance has had no majority for timeout, or false if ctx ends first.
func (n *Node) waitForMajorityLoss(ctx context.Context, instance string, timeout time.Duration) bool {
	for n.waitUntil(ctx, &n.waiters, func() bool { return !n.statuses[instance].HasQuorum }) == nil {
		if !n.waitForMajority(ctx, instance, timeout) {
			return ctx.Err() == nil
		}
	}
	return false
}

func (n *Node) waitForMajority(ctx context.Context, instance string, timeout time.Duration) (hasMajority bool) {
	n.waitAtMost(ctx, timeout, func() bool {
		hasMajority = n.statuses[instance].HasQuorum
		return hasMajority
	})
	return hasMajority
}

func (i *instance) stopForRecovery() {
	cause := base.Errorf(base.CodeMoved, "instance %s is being recovered", i.name)
	if !i.isStarted { // It is quarantined, or about to find its fence.
		i.abort(cause)
	} else if !i.isStopping {
		i.isStopping = true
		i.engine.HandOver(cause)
	}
}
