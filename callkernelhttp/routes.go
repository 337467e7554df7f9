package callkernelhttp

import (
	"context"
	"reflect"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Route is a method, signal or query that a handler exposes. Its payloads are JSON over HTTP, whatever its codec is.
type Route interface{ addTo(*handler) error }

func addRoute[T any](routes map[string]*T, kind, name string, route *T) error {
	if routes[name] != nil {
		return base.Errorf(base.CodeInvalidArgument, "%s %s is exposed twice", kind, name)
	}
	routes[name] = route
	return nil
}

type callOptions = []callkernel.CallOption

type submitFunc[Submitted any] func(ctx context.Context, node *callkernel.Node, key string, body *requestBody, options callOptions) (Submitted, error)

type methodRoute struct {
	name         string
	types        payloadTypes
	submit       submitFunc[callkernel.CallID]
	readResponse responseReader
}

type responseReader func(context.Context, *callkernel.Node, callkernel.CallID) (any, error)

func newResponseReader[Req, Resp any](method *callkernel.Method[Req, Resp]) responseReader {
	return func(ctx context.Context, node *callkernel.Node, id callkernel.CallID) (any, error) {
		return method.WaitAt(ctx, node, id)
	}
}

// findResponseReader returns nil unless a route exposes method.
func (h *handler) findResponseReader(method string) responseReader {
	if route := h.methods[method]; route != nil {
		return route.readResponse
	}
	if route := h.methodsOnAll[method]; route != nil {
		return route.readResponse
	}
	return nil
}

func (r *methodRoute) addTo(h *handler) error { return addRoute(h.methods, "method", r.name, r) }

// ExposeMethod lets clients call method. getRoutingKey derives the routing key from a request, so that a client cannot send
// it to an instance that lacks its rows. It is nil for a method without one.
func ExposeMethod[Req, Resp any](method *callkernel.Method[Req, Resp], getRoutingKey func(Req) string) Route {
	return &methodRoute{
		name: method.String(), types: getPayloadTypes[Req, Resp](),
		submit: func(ctx context.Context, node *callkernel.Node, key string, body *requestBody, options callOptions) (callkernel.CallID, error) {
			request, err := decodeBody[Req](ctx, body)
			if err != nil {
				return callkernel.CallID{}, err
			}
			if getRoutingKey != nil {
				options = append(options, callkernel.WithRoutingKey(getRoutingKey(request)))
			}
			return method.Submit(ctx, node, key, request, options...)
		},
		readResponse: newResponseReader(method),
	}
}

type signalRoute struct {
	name        string
	payloadType reflect.Type
	submit      func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, key string, body *requestBody) error
}

func (r *signalRoute) addTo(h *handler) error { return addRoute(h.signals, "signal", r.name, r) }

// ExposeSignal lets clients send signal to the calls of the exposed methods.
func ExposeSignal[T any](signal *callkernel.Signal[T]) Route {
	submit := func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, key string, body *requestBody) error {
		payload, err := decodeBody[T](ctx, body)
		if err != nil {
			return err
		}
		return signal.Submit(ctx, node, id, key, payload)
	}
	return &signalRoute{name: signal.Name(), payloadType: reflect.TypeFor[T](), submit: submit}
}

type queryRoute struct {
	name  string
	types payloadTypes
	run   func(ctx context.Context, node *callkernel.Node, body *requestBody) (any, error)
}

func (r *queryRoute) addTo(h *handler) error {
	if r.run == nil {
		return base.Errorf(base.CodeInvalidArgument, "query %s is exposed without getRoutingKey", r.name)
	}
	return addRoute(h.queries, "query", r.name, r)
}

// ExposeQuery lets clients run query, at the owner of the key that getRoutingKey derives from a request.
//
// An error of the handler that has a code gets status 422, unless the code has a status of its own, as invalid_argument and
// permission_denied do.
func ExposeQuery[Req, Resp any](query *callkernel.Query[Req, Resp], getRoutingKey func(Req) string) Route {
	route := &queryRoute{name: query.String(), types: getPayloadTypes[Req, Resp]()}
	if getRoutingKey != nil {
		route.run = func(ctx context.Context, node *callkernel.Node, body *requestBody) (any, error) {
			request, err := decodeBody[Req](ctx, body)
			if err != nil {
				return nil, err
			}
			return query.RunAt(ctx, node, getRoutingKey(request), request)
		}
	}
	return route
}
