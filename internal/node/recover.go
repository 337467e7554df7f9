package node

import (
	"cmp"
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
)

// Recover runs engine.Recover on the instance of the node's name. If that is replicated and has no majority, it
// continues from this node's replica.
func Recover(ctx context.Context, options Options, recovery base.RecoverOptions) (report base.RecoveryReport, err error) {
	n := newPinnedNode(options)
	recovered := n.getInstance(options.Self.Name)
	n.isRecovering, recovered.isRecovering = true, true
	if err := n.open(ctx); err != nil {
		return report, err
	}
	if n.getReplicas() != nil {
		err = n.requireLeader(ctx, recovered.name, recovery.Timeout)
	}
	if err == nil {
		report, err = n.runRecovery(ctx, recovered, recovery)
	}
	return report, errors.Join(err, n.close())
}

// RecoverInstance runs engine.Recover on an instance that this node leads and does not run.
func (n *Node) RecoverInstance(ctx context.Context, name string, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	var recovered *instance
	var refusal error
	n.update(func() {
		if n.isIsolated { // The peers would retire the database of the other deployment.
			refusal = base.Errorf(base.CodeFenced, "node %s cannot recover instance %q. %s", n.options.Self.Name, name, n.explainForeignNodes())
		} else if known := n.instances[name]; known != nil && !known.isRecovering && !known.isReady() && (n.replicas == nil || n.statuses[name].IsLeader) {
			recovered, known.isRecovering = known, true
		}
	})
	if recovered == nil {
		return base.RecoveryReport{}, cmp.Or[error](refusal, base.Errorf(base.CodeInvalidArgument,
			"node %s cannot recover instance %q: it must lead the instance, which must not be running", n.options.Self.Name, name))
	}
	defer n.update(func() { recovered.isRecovering, recovered.backoffEnd = false, 0 })
	return n.runRecovery(ctx, recovered, recovery)
}

// runRecovery waits until the node may write recovered, which is reserved for it, and runs engine.Recover.
func (n *Node) runRecovery(ctx context.Context, recovered *instance, recovery base.RecoverOptions) (base.RecoveryReport, error) {
	var options engine.Options
	var failure error
	err := n.waitUntil(ctx, &n.waiters, func() (isDone bool) {
		if recovered.engine != nil { // It is quarantined, or about to find its fence.
			recovered.abort(base.Errorf(base.CodeMoved, "instance %s is being recovered", recovered.name))
		} else if failure = n.getReplicaFailure(recovered.name); failure == nil {
			options, isDone = n.acquireDatabase(recovered)
		}
		return isDone || failure != nil
	})
	if err = cmp.Or(err, failure); err != nil {
		return base.RecoveryReport{}, err
	}
	options.Recovery = &recovery
	return engine.Recover(ctx, options)
}
