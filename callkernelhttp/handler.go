// Package callkernelhttp lets curl or a program in any language submit, watch, signal and cancel calls, and run queries,
// with JSON over HTTP. Any node of a service can serve any request. docs/http.md describes the endpoints.
package callkernelhttp

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"strings"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const minTokenBytes = 16

// Options says who may use a handler. Exactly one field must be set. Every client that passes may use all exposed methods,
// and any call of those methods.
type Options struct {
	// Tokens lists the values that are accepted in the header "Authorization: Bearer TOKEN". Each has at least 16 bytes.
	// List two while you replace one. Serve the handler over TLS, since a token is sent as plain text.
	Tokens []string
	// Authenticate decides instead, for example by a client certificate. An error refuses the request, and is not shown.
	Authenticate func(*http.Request) error
	// AllowAnonymous accepts every request, for a listener that only trusted clients can reach.
	AllowAnonymous bool
}

var errUnauthenticated = callkernel.NewError("unauthenticated", "the request has no valid credentials")

func (o Options) buildAuthenticator() (func(*http.Request) error, error) {
	var digests [][sha256.Size]byte
	for index, token := range o.Tokens {
		if token = strings.TrimSpace(token); len(token) < minTokenBytes { // A token from a file often ends with a newline.
			return nil, base.Errorf(base.CodeInvalidArgument, "Options.Tokens[%d] has %d bytes; it needs at least %d", index, len(token), minTokenBytes)
		}
		digests = append(digests, sha256.Sum256([]byte(token)))
	}
	switch hasTokens, hasFunction := len(digests) > 0, o.Authenticate != nil; {
	case o.AllowAnonymous && !hasTokens && !hasFunction:
		return func(*http.Request) error { return nil }, nil
	case o.AllowAnonymous || hasTokens == hasFunction:
		return nil, base.Errorf(base.CodeInvalidArgument, "set exactly one of Tokens, Authenticate and AllowAnonymous in callkernelhttp.Options")
	case hasFunction:
		return o.Authenticate, nil
	}
	return func(request *http.Request) error {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		presented, matchCount := sha256.Sum256([]byte(strings.TrimSpace(token))), 0
		for _, digest := range digests {
			matchCount += subtle.ConstantTimeCompare(digest[:], presented[:])
		}
		if matchCount == 0 || !strings.EqualFold(scheme, "Bearer") {
			return errUnauthenticated
		}
		return nil
	}, nil
}

type handler struct {
	node         *callkernel.Node
	maxBodyBytes int64
	methods      map[string]*methodRoute
	signals      map[string]*signalRoute
	queries      map[string]*queryRoute
}

// NewHandler returns a handler for the paths /calls/ and /queries/. It serves only what routes expose, and hides the calls
// of other methods. A body is bounded by NodeConfig.MaxPayloadBytes.
func NewHandler(node *callkernel.Node, options Options, routes ...Route) (http.Handler, error) {
	authenticate, err := options.buildAuthenticator()
	h := &handler{
		node: node, maxBodyBytes: int64(cmp.Or(node.Config().MaxPayloadBytes, base.NewDefaultLimits().MaxPayloadBytes)),
		methods: map[string]*methodRoute{}, signals: map[string]*signalRoute{}, queries: map[string]*queryRoute{},
	}
	for _, route := range routes {
		err = errors.Join(err, route.addTo(h))
	}
	if err != nil {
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
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				writeError(writer, err)
			}
		})
	}
	// A browser sends cookies and client certificates with the requests of other sites too.
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		if authenticate(request) != nil {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeError(writer, errUnauthenticated)
			return
		}
		protected.ServeHTTP(writer, request)
	}), nil
}
