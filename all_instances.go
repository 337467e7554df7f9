package callkernel

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
	"github.com/gulmarfreight/callkernel/internal/paging"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// InstanceCall is the call to one of the instances of a service.
type InstanceCall struct {
	Instance string
	ID       CallID
}

// CallAll adds one call for each instance of the method's service to tx, as [Method.Call] does with [WithInstance], and returns them sorted
// by instance. Each has its own status and result. With [WithIdempotencyKey], a repetition returns the same calls. With [WithOrderingKey], they
// run one after another. After an error, tx may have some of the calls, so return that error from the transaction function.
func (m *Method[Req, Resp]) CallAll(ctx context.Context, tx *Tx, request Req, options ...CallOption) ([]InstanceCall, error) {
	var shared protocol.CallRequest
	if err := m.fillCallForAll(&shared, request, options); err != nil {
		return nil, err
	}
	names, err := tx.unwrap().ListInstanceNames(m.name.Service)
	calls := make([]InstanceCall, len(names))
	for index := 0; index < len(names) && err == nil; index++ {
		call := shared.CopyForInstance(names[index])
		calls[index].Instance = call.Instance
		calls[index].ID, err = m.sendCall(&call, request, func() (CallID, error) { return tx.unwrap().Call(ctx, &call) })
	}
	if err != nil {
		return nil, err
	}
	return calls, nil
}

// SubmitAll is [Method.Submit] for [Method.CallAll]. All of its calls commit together, and take effect once on each instance however often it is
// repeated with idempotencyKey. Pass each id to [Method.WaitAt].
func (m *Method[Req, Resp]) SubmitAll(
	ctx context.Context, node *Node, idempotencyKey string, request Req, options ...CallOption,
) (calls []InstanceCall, _ error) {
	var call protocol.CallRequest
	if err := m.fillCallForAll(&call, request, append(slices.Clip(options), WithIdempotencyKey(idempotencyKey))); err != nil {
		return nil, err
	}
	_, err := m.sendCall(&call, request, func() (CallID, error) {
		submitted, err := node.runtime.Forwarder.SubmitAll(ctx, &call)
		for _, call := range submitted {
			calls = append(calls, InstanceCall(call))
		}
		return CallID{}, err
	})
	return calls, err
}

func (m *Method[Req, Resp]) fillCallForAll(call *protocol.CallRequest, request Req, options []CallOption) error {
	if err := m.fillCall(call, request, options); err != nil {
		return err
	}
	if call.Instance != "" {
		return base.Errorf(CodeInvalidArgument, "a call to every instance does not take WithInstance")
	}
	call.Instance = protocol.AllInstances
	return nil
}

// InstanceResponse is a page of one instance's answer to a query.
type InstanceResponse[Resp any] struct {
	Instance string
	Response Resp
}

// RunOnAll runs the query on every instance of its service, and yields each response. An instance that fails or does not answer yields an
// error with its name, and the others follow if the loop continues. So the answer is complete if the loop has seen no error.
//
// nextPage returns the request for an instance's next page, or false after its last one. It is nil if one response is enough. It may change
// its argument, which for each instance begins as a copy of request, with the fields that the codec keeps. Each page
// is a query with its own snapshot, and has 5 seconds unless ctx has a deadline. Up to 16 instances are asked at a time, so their pages alternate.
func (q *Query[Req, Resp]) RunOnAll(
	ctx context.Context, k *Kernel, request Req, nextPage func(request Req, response Resp) (next Req, hasMore bool),
) iter.Seq2[InstanceResponse[Resp], error] {
	return q.runOnAll(ctx, k.engine.Node, request, nextPage)
}

// RunOnAllAt is [Query.RunOnAll] at a node, which need not run any instance.
func (q *Query[Req, Resp]) RunOnAllAt(
	ctx context.Context, node *Node, request Req, nextPage func(request Req, response Resp) (next Req, hasMore bool),
) iter.Seq2[InstanceResponse[Resp], error] {
	return q.runOnAll(ctx, node.runtime, request, nextPage)
}

// RunOnInstance is [Query.Run] for the named instance, whose service needs no shards; see [Directory.ListInstanceNames].
func (q *Query[Req, Resp]) RunOnInstance(ctx context.Context, k *Kernel, instance string, request Req) (Resp, error) {
	return q.run(ctx, k.engine.Node, forwarding.QueryTarget{Instance: instance, IsByName: true}, request)
}

// RunOnInstanceAt is [Query.RunOnInstance] at a node, which need not run any instance.
func (q *Query[Req, Resp]) RunOnInstanceAt(ctx context.Context, node *Node, instance string, request Req) (Resp, error) {
	return q.run(ctx, node.runtime, forwarding.QueryTarget{Instance: instance, IsByName: true}, request)
}

func (q *Query[Req, Resp]) runOnAll(
	ctx context.Context, runtime *node.Node, request Req, nextPage func(Req, Resp) (Req, bool),
) iter.Seq2[InstanceResponse[Resp], error] {
	return func(yield func(InstanceResponse[Resp], error) bool) {
		names, err := runtime.Forwarder.ListInstanceNames(q.name.Service)
		if err := cmp.Or(q.err, err, engine.CheckOutsideTransaction(ctx)); err != nil {
			yield(InstanceResponse[Resp]{}, err)
			return
		}
		pager := paging.Pager[Req, Resp]{Scheduler: runtime.Forwarder.GetScheduler(), NextPage: nextPage, Instances: names, Request: request}
		pager.CopyRequest = func() (copied Req, _ error) {
			payload, err := encodePayload(q.options.codec, "request", request)
			if err != nil {
				return copied, err
			}
			return decodePayload[Req](q.options.codec, "request", payload)
		}
		pager.Fetch = func(ctx context.Context, page paging.Page[Req]) (Resp, error) {
			return q.run(ctx, runtime, forwarding.QueryTarget{Instance: page.Instance, IsByName: true}, page.Request)
		}
		fetchCtx, cancel := context.WithCancel(ctx)
		defer pager.DiscardActivePages()
		defer cancel()
		for pager.StartRequests(fetchCtx); pager.HasActivePage(); {
			instance, response, err := pager.Next()
			if pager.StartRequests(fetchCtx); err != nil {
				err = fmt.Errorf("instance %s: %w", instance, err)
			}
			if !yield(InstanceResponse[Resp]{instance, response}, err) {
				return
			}
		}
	}
}
