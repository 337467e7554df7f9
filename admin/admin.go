// Package admin serves an instance's health checks, JSON API and status page. The callkernel
// command is a client of it.
//
//	GET /healthz  200 while the kernel runs and no transaction function blocks it
//	GET /readyz   200 while it is started, accepts transactions and is not draining
//	GET /metrics  Options.Metrics
//	GET /         the status page
//	    /api/v1/  the JSON API
//
// The API, which is also the source of the page's data, needs an operator certificate or
// Options.Token. An instance's certificate is not an operator's. Queries read short snapshots on
// their own connections, so they never stall the writer.
package admin

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/certs"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/inspector"
)

const (
	minTokenBytes    = 16
	readinessTimeout = 2 * time.Second
)

// Options configures [NewHandler] and [Start]. The zero value admits only operator certificates.
type Options struct {
	// Token, if not empty, also admits requests with the header "Authorization: Bearer TOKEN". The
	// status page asks for it. It needs at least 16 bytes.
	Token string
	// AllowAnonymous lets everyone who can connect read payloads and change state. Use it for local
	// development, or behind the service's own authentication.
	AllowAnonymous bool
	// AllowedHosts lists the host names under which a server without TLS answers anonymous requests
	// and /metrics, besides IP addresses, "localhost" and the host of the instance's AdminAddress.
	AllowedHosts []string
	// Metrics, if not nil, is served at /metrics without credentials. See package callkernelprom.
	Metrics http.Handler
	// ListenAddress is the local address that Start binds. Default: the instance's AdminAddress.
	ListenAddress string
}

// NewHandler returns the handler for a server of the service's own; [Start] needs none. It works
// below a prefix that http.StripPrefix removes. Its resources are released when k stops.
func NewHandler(k *callkernel.Kernel, options Options) (http.Handler, error) {
	credentials, err := loadCredentials(k.Config())
	if err != nil {
		return nil, err
	}
	return buildHandler(k, options, credentials)
}

// loadCredentials returns nil under Config.Insecure.
func loadCredentials(config callkernel.Config) (*certs.Credentials, error) {
	if config.TLS == nil {
		return nil, nil
	}
	return certs.LoadCredentials(config.TLS.CAFile, config.TLS.CertFile, config.TLS.KeyFile)
}

func buildHandler(k *callkernel.Kernel, options Options, credentials *certs.Credentials) (http.Handler, error) {
	if options.Token != "" && (len(options.Token) < minTokenBytes || strings.ContainsFunc(options.Token, unicode.IsSpace)) {
		return nil, base.Errorf(base.CodeInvalidArgument, "admin.Options.Token needs at least %d bytes and no white space", minTokenBytes)
	}
	config := k.Config()
	reader, err := inspector.Open(inspector.Options{
		Path: config.Path, GetStats: k.GetStats, GetDirectory: func() (*directory.Snapshot, error) { return buildSnapshot(config.Directory) },
	})
	if err != nil {
		return nil, err
	}
	go func() {
		<-k.Done()
		reader.Close()
	}()
	adminHost, _, _ := net.SplitHostPort(getAdminAddress(config)) // Empty without an admin address.
	access := &authorizer{options: options, credentials: credentials, hostNames: append([]string{"localhost", adminHost}, options.AllowedHosts...)}

	mux := http.NewServeMux()
	mux.Handle("/", adminapi.Server{
		Fleet:            adminapi.Fleet{{Name: config.Instance, Inspector: reader, Controller: controller{k, reader}}},
		IdentifyOperator: access.identifyOperator,
		Logger:           getLogger(config),
	}.NewHandler())
	mux.Handle("GET /healthz", serveCheck(func(context.Context) error { return k.CheckHealth() }))
	mux.Handle("GET /readyz", serveCheck(func(ctx context.Context) error { return checkReadiness(ctx, k) }))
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

func checkReadiness(ctx context.Context, k *callkernel.Kernel) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	switch stats, err := k.GetStats(ctx); {
	case err != nil:
		return err
	case !stats.Started:
		return &base.Error{Code: "not_started"}
	case stats.Mode != base.ModeActive && stats.Mode != base.ModeUnconfirmed:
		// An unconfirmed instance commits, and its calls wait as for any peer that is down. That peer may be
		// waiting for this one to become ready, as in the ordered start of a StatefulSet.
		return &base.Error{Code: base.Code(stats.Mode)}
	case stats.Draining:
		return &base.Error{Code: base.CodeDraining}
	}
	return nil
}

func buildSnapshot(source *callkernel.Directory) (*directory.Snapshot, error) {
	var instances []directory.Instance
	for _, instance := range source.ListInstances() {
		instances = append(instances, directory.Instance(instance))
	}
	return directory.New(instances...)
}

func getAdminAddress(config callkernel.Config) string {
	for _, instance := range config.Directory.ListInstances() {
		if instance.Name == config.Instance {
			return instance.AdminAddress
		}
	}
	return ""
}

func getLogger(config callkernel.Config) *slog.Logger { return cmp.Or(config.Logger, slog.Default()) }
