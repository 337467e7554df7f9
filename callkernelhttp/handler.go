// Package callkernelhttp lets curl or a program in any language submit, watch, signal and cancel calls, and run queries,
// with JSON over HTTP. Any node of a service can serve any request. docs/http.md describes the endpoints.
//
// # Calls
//
// A call has the fields id, method, state, revision, attempt, progress, cancel_requested, redriven_as, response and error. A done
// call has response_error instead of response if JSON cannot represent that, or if it was purged. After a failover, a submission or
// a cancel can get status 202 with "unconfirmed": true and no state. If the call exists and only reading it has failed, the error
// of status 503 has its id.
//
// A cancel also applies to the call's re-drives and prevents a later one; its response then describes the latest re-drive. A watch
// needs a ResponseWriter with Flush or Unwrap, or its lines can arrive together at the end.
//
// # Requests
//
// A body is refused if it has an unknown field that the type does not declare as renamed or removed, a repeated member, the wrong
// number of elements for an array, null for a field that cannot be nil, or a number that its field would round.
//
// An idempotency key lasts for NodeConfig.IdempotencyKeyRetention. It is stored with the prefix "http:", and so never matches one
// of the service's own code. Two bodies are the same if they decode to the same value. Each call has its client's name as the label
// callkernel.client.
//
// # Limits
//
// A body has at most NodeConfig.MaxPayloadBytes, also with its omitted fields filled in. Decoded, it may take 4 times that, and at
// least 16 MiB. A larger one gets 413.
//
// Bodies above 64 KiB share a budget of 8 times the first limit, and values above 256 KiB one of 4 times the second. A request
// waits for those for up to 15 seconds, and then gets 429. While one waits, so does an upload that is too slow to finish within a
// minute.
package callkernelhttp

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

type handler struct {
	node    *callkernel.Node
	bodies  *bodyLimiter
	methods map[string]*methodRoute
	signals map[string]*signalRoute
	queries map[string]*queryRoute
	// methodsOnAll and queriesOnAll address every instance.
	methodsOnAll map[string]*methodOnAllRoute
	queriesOnAll map[string]*queryOnAllRoute
	openAPI      []byte
}

// newRouteTable returns a handler that has only its routes.
func newRouteTable(routes []Route) (_ *handler, err error) {
	h := &handler{
		methods: map[string]*methodRoute{}, signals: map[string]*signalRoute{}, queries: map[string]*queryRoute{},
		methodsOnAll: map[string]*methodOnAllRoute{}, queriesOnAll: map[string]*queryOnAllRoute{},
	}
	for _, route := range routes {
		err = errors.Join(err, route.addTo(h))
	}
	return h, err
}

// NewHandler returns a handler for the paths /calls/, /queries/ and /openapi.json. It serves only what routes expose, and hides the calls
// of other methods and other clients. A body is bounded by NodeConfig.MaxPayloadBytes.
func NewHandler(node *callkernel.Node, options Options, routes ...Route) (http.Handler, error) {
	authenticate, err := options.buildAuthenticator()
	origins, originErr := options.buildOriginPolicy()
	h, routeErr := newRouteTable(routes)
	if err = errors.Join(err, originErr, routeErr); err != nil {
		return nil, err
	}
	h.node, h.bodies = node, newBodyLimiter(int64(cmp.Or(node.Config().MaxPayloadBytes, base.NewDefaultLimits().MaxPayloadBytes)))
	if h.openAPI, err = h.marshalOpenAPI(options); err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"POST /calls/{method}":            h.serveSubmit,
		"GET /calls/{id}":                 h.serveGet,
		"GET /calls/{id}/watch":           h.serveWatch,
		"POST /calls/{id}/cancel":         h.serveCancel,
		"POST /calls/{id}/signals/{name}": h.serveSignal,
		"POST /queries/{name}":            h.serveQuery,
		"POST /calls/{method}/all":        h.serveSubmitAll,
		"POST /queries/{name}/all":        h.serveQueryOnAll,
		"GET /openapi.json":               h.serveOpenAPI,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				writeError(writer, err)
			}
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		switch isAllowed := origins.allowOrigin(writer.Header(), request); {
		case isPreflight(request) && isAllowed:
			acceptPreflight(writer, request)
			return
		case isPreflight(request):
			writeError(writer, newOriginError(request))
			return
		}
		client, err := authenticate(request)
		if err != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeError(writer, errUnauthenticated)
			return
		}
		if err := origins.checkRequest(request); err != nil {
			writeError(writer, err)
			return
		}
		if _, pattern := mux.Handler(request); pattern == "" {
			writer = unmatchedWriter{writer}
		}
		mux.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), clientKey{}, client)))
	}), nil
}

// unmatchedWriter replaces the plain text with which a ServeMux answers a request that matches no pattern.
type unmatchedWriter struct{ http.ResponseWriter }

func (w unmatchedWriter) WriteHeader(statusCode int) {
	failure := &base.Error{Code: base.CodeUnknownMethod, Message: "no endpoint has this path and HTTP method"}
	_ = writeJSON(w.ResponseWriter, statusCode, errorBody{Error: failure}) // An error is always JSON.
}

func (unmatchedWriter) Write(text []byte) (int, error) { return len(text), nil }
