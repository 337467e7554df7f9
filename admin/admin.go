// Package admin serves the health checks, JSON API and status page of a node or a kernel. The callkernel
// command is a client of it.
//
//	GET /healthz  200 while it runs and no transaction function blocks a kernel
//	GET /servez   200 while each kernel is started and accepts transactions, and one from Open is not draining
//	GET /readyz   200 while /servez is, and callkernel.Node.CheckReady returns nil
//	GET /metrics  Options.Metrics
//	GET /         the status page
//	    /api/v1/  the JSON API
//
// The API, which is also the source of the page's data, needs an operator certificate or
// Options.Token. An instance's certificate is not an operator's. Queries read short snapshots on
// their own connections, so they never stall the writer.
//
// Each request's certificate is verified against the node's CA file, on a server of the service's own too. Under
// NodeConfig.Insecure, only Options.Token and Options.AllowAnonymous admit anyone. A change that another site's page requests is
// always refused.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"unicode"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
)

const minTokenBytes = 16

// The names of the operators that have no certificate, in Options.DataOperators and in the log.
const (
	TokenOperator     = "(token)"
	AnonymousOperator = "(anonymous)"
)

// Options configures the handlers and servers. The zero value admits only operator certificates.
type Options struct {
	// Token, if not empty, also admits requests with the header "Authorization: Bearer TOKEN". The
	// status page asks for it. It needs at least 16 bytes.
	Token string
	// AllowAnonymous lets everyone who can connect read payloads and change state. Use it for local
	// development, or behind the service's own authentication.
	AllowAnonymous bool
	// DataOperators, unless nil, lists who may run "callkernel sql", "backup" and "repair", which read and change the service's own
	// tables: names of operator certificates, [TokenOperator] and [AnonymousOperator]. Default: every operator certificate.
	DataOperators []string
	// AllowedHosts lists the host names under which a server without TLS answers anonymous requests
	// and /metrics, besides IP addresses, "localhost" and the host of the instance's AdminAddress.
	// Other names are refused, which prevents DNS rebinding.
	AllowedHosts []string
	// Metrics, if not nil, is served at /metrics without credentials. See package callkernelprom.
	Metrics http.Handler
	// ListenAddress is the local address that Start and StartNode bind.
	// Default: the node's AdminAddress, or its service's AdminPort.
	ListenAddress string
}

// NewNodeHandler returns the handler for a server of the service's own; [StartNode] needs none. It serves whichever
// instances node runs, and works below a prefix that http.StripPrefix removes. A node that runs no instance is healthy
// and serves, since it can pass requests on and take instances over.
func NewNodeHandler(node *callkernel.Node, options Options) (http.Handler, error) {
	return newHandler(newNodeProcess(node), options)
}

// NewHandler is [NewNodeHandler] for a kernel from callkernel.Open. Its resources are released when k stops.
func NewHandler(k *callkernel.Kernel, options Options) (http.Handler, error) {
	return newHandler(newKernelProcess(k), options)
}

func newHandler(p *process, options Options) (http.Handler, error) {
	credentials, err := p.loadCredentials()
	if err != nil {
		return nil, err
	}
	return buildHandler(p, options, credentials)
}

func buildHandler(p *process, options Options, credentials *certs.Credentials) (http.Handler, error) {
	if options.Token != "" && (len(options.Token) < minTokenBytes || strings.ContainsFunc(options.Token, unicode.IsSpace)) {
		return nil, base.Errorf(base.CodeInvalidArgument, "admin.Options.Token needs at least %d bytes and no white space", minTokenBytes)
	}
	adminHost, _, _ := net.SplitHostPort(p.getAdminAddress()) // Empty without an admin address.
	access := &authorizer{options: options, credentials: credentials, hostNames: append([]string{"localhost", adminHost}, options.AllowedHosts...)}

	mux := http.NewServeMux()
	mux.Handle("/", adminapi.Server{
		GetDeployment: p.getDeployment, Node: p, IdentifyOperator: access.identifyOperator, IdentifyDataOperator: access.identifyDataOperator,
		Logger: p.logger, MaxPayloadBytes: cmp.Or(p.maxPayloadBytes, base.NewDefaultLimits().MaxPayloadBytes),
	}.NewHandler())
	mux.Handle("GET /healthz", serveCheck(p.checkHealth))
	mux.Handle("GET /servez", serveCheck(p.checkServing))
	mux.Handle("GET /readyz", serveCheck(p.checkReadiness))
	if options.Metrics != nil {
		mux.Handle("GET /metrics", access.requireKnownHost(options.Metrics))
	}
	return mux, nil
}

// serveCheck reports only the code of an error, because its message can name files and peers.
func serveCheck(check func(context.Context) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := check(request.Context()); err != nil {
			http.Error(writer, string(cmp.Or(base.GetCode(err), base.CodeUnresponsive)), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	}
}
