package callkernel

import (
	"context"
	"iter"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Submit commits a call, without other work, on the instance of node's service that owns idempotencyKey, wherever that runs.
// It waits through a failover until ctx ends. A request that is submitted again with the same key, at any node, returns the id
// of the first call; see [WithIdempotencyKey]. After an error of ctx, or [ErrCommitUnknown], submit it again.
// A method that has a [Method.OnResult] hook must be in NodeConfig.ResultHooks.
//
// The key is hashed like a routing key, so the node's service must set [Service.Instances] or assign its shards. A key keeps
// its owner. If release b445def9 has moved its shard, Submit also waits for the former owner, until that one's keys have expired.
// The keys of an instance that is removed from the directory end with it.
//
// [WithOrderingKey] and [WithSameInstanceAs] apply only within that instance, so they do not relate calls whose idempotency keys have
// different owners. To order those, submit a call with a routing key, and make the ordered calls in its handler.
func (m *Method[Req, Resp]) Submit(ctx context.Context, node *Node, idempotencyKey string, request Req, options ...CallOption) (CallID, error) {
	submitted, err := m.submitCall(ctx, node, idempotencyKey, request, options, false)
	return submitted.ID, err
}

func (m *Method[Req, Resp]) submitCall(
	ctx context.Context, node *Node, idempotencyKey string, request Req, options []CallOption, awaitsResult bool,
) (submitted engine.Call, err error) {
	var call protocol.CallRequest
	if err := m.fillCall(&call, request, append(slices.Clip(options), WithIdempotencyKey(idempotencyKey))); err != nil {
		return submitted, err
	}
	_, err = m.sendCall(&call, request, func() (_ CallID, err error) {
		submitted, err = node.runtime.Forwarder.Submit(ctx, &call, awaitsResult)
		return submitted.ID, err
	})
	return submitted, err
}

// WaitAt is [Method.Wait] for a call of any instance of node's service. It continues through failovers.
func (m *Method[Req, Resp]) WaitAt(ctx context.Context, node *Node, id CallID) (Resp, error) {
	return m.waitForResponse(ctx, node.runtime.Forwarder.WaitInAttempt, id)
}

// GetStatus is [Kernel.GetStatus] for a call of any instance of the node's service.
func (n *Node) GetStatus(ctx context.Context, id CallID) (Status, error) {
	return waitForRevision(ctx, n.runtime.Forwarder.WaitForCall, id, 0)
}

// WatchStatus is [Kernel.WatchStatus] for a call of any instance of the node's service. It continues through failovers.
func (n *Node) WatchStatus(ctx context.Context, id CallID) iter.Seq2[Status, error] {
	return watchStatus(ctx, n.runtime.Forwarder.WaitInAttempt, id)
}

// Cancel commits a cancel request, like [Tx.Cancel], for a call of any instance of the node's service. It continues through
// failovers. After an error of ctx, or [ErrCommitUnknown], the request may have been committed.
func (n *Node) Cancel(ctx context.Context, id CallID) (CancelID, error) {
	return n.runtime.Forwarder.Cancel(ctx, id)
}

// WaitCancel is [Kernel.WaitCancel] for a call of any instance of the node's service.
func (n *Node) WaitCancel(ctx context.Context, id CancelID) (CancelOutcome, error) {
	return waitForCancel(ctx, n.runtime.Forwarder.WaitInAttempt, id)
}
