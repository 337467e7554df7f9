package callkernel

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
)

// Query is the typed declaration of a read-only request to the instance that owns a key. Caller and callee share it like
// a [Method].
//
// A query is not stored and costs no sync. It sees every commit that the owner had confirmed when the query began, also
// across a failover. Its handler can run more than once.
//
// Its service must assign its shards. Like a call, a query waits until a peer has confirmed a new database, which might replace a
// lost one.
type Query[Req, Resp any] struct {
	name    base.MethodName
	options methodOptions
	// err is the error of an invalid declaration, returned on use.
	err error
}

// NewQuery declares the query name of service. It takes the options of [NewMethod]. [WithRetryPolicy] has no effect, since a
// handler's error is returned at once, and queries beyond [WithConcurrencyLimit] get [ErrBacklogFull].
func NewQuery[Req, Resp any](service, name string, options ...MethodOption) *Query[Req, Resp] {
	return &Query[Req, Resp]{
		name:    base.MethodName{Service: service, Name: name},
		options: defaultMethodOptions.extend(options),
		err:     errors.Join(base.ValidateName("service", service), base.ValidateName("query", name)),
	}
}

// String returns "SERVICE.NAME".
func (q *Query[Req, Resp]) String() string { return q.name.String() }

// Service returns the service whose instances answer the query.
func (q *Query[Req, Resp]) Service() string { return q.name.Service }

// Handle registers the query's handler, which runs like the function of [Kernel.View]. Its context ends when the caller
// stops waiting. Like every registration, Handle panics after [Kernel.Start], and Start reports any other misuse.
//
// An instance holds up to 4,096 queries of one kind, or [WithConcurrencyLimit]. It runs as many of their handlers at once as fit 32
// MiB, by the size of recent responses, and at least 8. A burst starts with 8 and gains one with each response, up to 64. That
// delays a query by at most a quarter of the part of its timeout that the handler's last duration leaves. Further queries wait,
// oldest first; after a handler has been interrupted, the newest goes first until the next response. A handler may run other
// queries with its context, and these limits apply separately to each of up to 8 levels of nesting.
func (q *Query[Req, Resp]) Handle(k *Kernel, handler func(ctx context.Context, tx *Tx, request Req) (Resp, error), options ...HandlerOption) {
	policy, err := q.options.policy, q.err
	for _, option := range options {
		option(&policy)
	}
	if handler == nil {
		err = base.Errorf(CodeInvalidArgument, "the handler of query %s is nil", q.name)
	}
	k.engine.RegisterQuery(q.name, policy, func(ctx context.Context, tx *engine.Tx, payload []byte) (func() ([]byte, error), error) {
		request, err := decodePayload[Req](q.options.codec, "request", payload)
		if err != nil {
			return nil, err
		}
		response, err := handler(ctx, (*Tx)(tx), request)
		if err != nil {
			return nil, err
		}
		return func() ([]byte, error) { return encodePayload(q.options.codec, "response", response) }, nil
	}, err)
}

// Run asks the instance that owns routingKey, and returns its response or its handler's error. It tries again through a
// failover or a restart, and returns context.DeadlineExceeded at the deadline of ctx, or after 5 seconds if ctx has none.
//
// Run waits for another process, so a transaction function cannot call it. A long handler can, preferably in a step.
func (q *Query[Req, Resp]) Run(ctx context.Context, k *Kernel, routingKey string, request Req) (response Resp, err error) {
	return q.run(ctx, k.engine.Node, forwarding.QueryTarget{RoutingKey: routingKey}, request)
}

// RunAt is [Query.Run] at a node, which need not run any instance.
func (q *Query[Req, Resp]) RunAt(ctx context.Context, node *Node, routingKey string, request Req) (Resp, error) {
	return q.run(ctx, node.runtime, forwarding.QueryTarget{RoutingKey: routingKey}, request)
}

func (q *Query[Req, Resp]) run(ctx context.Context, runtime *node.Node, target forwarding.QueryTarget, request Req) (response Resp, err error) {
	if q.err != nil {
		return response, q.err
	}
	payload, err := encodePayload(q.options.codec, "request", request)
	if err == nil {
		payload, err = runtime.Forwarder.Query(ctx, q.name, target, payload)
	}
	if err != nil {
		return response, err
	}
	return decodePayload[Resp](q.options.codec, "response", payload)
}
