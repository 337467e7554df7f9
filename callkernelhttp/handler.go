// Package callkernelhttp lets curl or a program in any language submit, watch, signal and cancel calls, and run queries,
// with JSON over HTTP. Any node of a service can serve any request. docs/http.md describes the endpoints.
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
