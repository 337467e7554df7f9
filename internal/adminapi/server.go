package adminapi

import (
	"cmp"
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The routes that the client uses. Each addresses one instance, named by the parameter "instance".
const (
	summaryRoute = "GET /api/v1/summary"
	statsRoute   = "GET /api/v1/stats"
	listRoute    = "POST /api/v1/records/list"
	findRoute    = "POST /api/v1/records/find"
	cancelRoute  = "POST /api/v1/cancel"
	drainRoute   = "POST /api/v1/drain"
	retryRoute   = "POST /api/v1/hooks/retry"
	retireRoute  = "POST /api/v1/retire"
	resolveRoute = "POST /api/v1/resolve"
)

// The client's routes that address a node.
const (
	statusRoute           = "GET /api/v1/status"
	serviceInstancesRoute = "GET /api/v1/service/instances"
	nodeRoute             = "GET /api/v1/node"
	forceRoute            = "POST /api/v1/node/force"
	recoverRoute          = "POST /api/v1/node/recover"
)

const (
	jsonMediaType = "application/json"
	bearerPrefix  = "Bearer "
	idleTimeout   = time.Minute
	// contentSecurityPolicy makes the browser refuse inline script and any conversion of text to markup.
	contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed page
var pageFiles embed.FS

var statusCodes = map[base.Code]int{
	base.CodeInvalidArgument:  http.StatusBadRequest,
	base.CodePayloadTooLarge:  http.StatusRequestEntityTooLarge,
	base.CodePermissionDenied: http.StatusForbidden,
	base.CodeUnknownMethod:    http.StatusNotFound,
	base.CodeCallFinished:     http.StatusConflict,
	base.CodeNotReady:         http.StatusServiceUnavailable,
	base.CodeUnknownCall:      http.StatusNotFound,
	base.CodeExpired:          http.StatusGone,
	base.CodeFenced:           http.StatusServiceUnavailable,
	base.CodeStopped:          http.StatusServiceUnavailable,
	base.CodeMoved:            http.StatusServiceUnavailable,
	CodeUnreachable:           http.StatusBadGateway,
}

type errorResponse struct {
	Error *base.Error `json:"error"`
}

// Server serves the API and the status page for a deployment.
type Server struct {
	GetDeployment func() Deployment
	// Node is the server's own node. It is nil in the callkernel command.
	Node NodeController
	// IdentifyOperator returns the operator's name, or the error that refuses the request.
	IdentifyOperator func(*http.Request) (string, error)
	// IdentifyDataOperator is IdentifyOperator for the routes of DataController, which are not served if it is nil.
	IdentifyDataOperator func(*http.Request) (string, error)
	// PurgeCalls purges the calls that request selects at the instances of selected, and follows them through all services.
	// It is nil unless the server reaches every instance of the directory.
	PurgeCalls func(ctx context.Context, selected Fleet, request PurgeRequest) (PurgeTotals, error)
	// Logger records who changed what.
	Logger *slog.Logger
	// MaxPayloadBytes bounds the response of a ResolveRequest. Default: base.PayloadBytesCeiling.
	MaxPayloadBytes int

	largeRequestTurn *semaphore.Weighted
}

// NewHandler returns the handler. The page's static files need no credentials; all data does.
func (s Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	s.largeRequestTurn = semaphore.NewWeighted(1)
	if s.Node != nil {
		mux.Handle(nodeRoute, s.requireOperator(func(request *http.Request, _ string) (any, error) { return s.Node.GetNodeStats(request.Context()) }))
		mux.Handle(forceRoute, s.requireOperator(serveNodeChange(s, s.Node.ForceInstance)))
		mux.Handle(recoverRoute, removeWriteTimeout(s.requireOperator(serveNodeChange(s, s.Node.RecoverInstance))))
		mux.Handle(initRoute, removeWriteTimeout(s.requireOperator(serveNodeChange(s, s.Node.InitService))))
		mux.Handle(confirmRoute, removeWriteTimeout(s.requireOperator(serveNodeChange(s, s.Node.ConfirmInstance))))
		mux.Handle(successorRoute, removeWriteTimeout(s.requireOperator(serveNodeChange(s, s.Node.CreateSuccessor))))
		mux.Handle(restoreRoute, removeWriteTimeout(s.requireOperator(serveNodeChange(s, s.Node.RestoreInstance))))
	}
	if s.IdentifyDataOperator != nil {
		s.addDataRoutes(mux)
	}
	mux.Handle(pagePurgeRoute, removeWriteTimeout(s.requireOperator(s.servePagePurge)))
	board := &dashboard{server: s, monitor: Monitor{MaxWait: statusWait}}
	for route, serve := range map[string]endpoint{
		statusRoute:               s.serveStatus,
		serviceInstancesRoute:     s.serveServiceInstances,
		serviceLockRoute:          s.serveServiceLock,
		"GET /api/v1/fleet":       board.serveFleet,
		"POST /api/v1/calls/list": board.serveListing,
		"GET /api/v1/calls/{id}":  board.serveTrace,
		summaryRoute:              serveGet(s, Inspector.GetSummary),
		statsRoute:                serveGet(s, Inspector.GetStats),
		listRoute:                 serveQuery(s, Inspector.ListRecords),
		findRoute:                 serveQuery(s, Inspector.FindRecord),
		cancelRoute:               serveChange(s, Controller.CancelCalls),
		holdRoute:                 serveChange(s, Controller.HoldRuns),
		releaseRoute:              serveChange(s, Controller.ReleaseHolds),
		pauseRoute:                serveChange(s, Controller.Pause),
		resumeRoute:               serveChange(s, Controller.Resume),
		terminateRoute:            serveChange(s, Controller.TerminateRun),
		purgeRoute:                serveChange(s, Controller.Purge),
		redriveRoute:              serveChange(s, Controller.RedriveCalls),
		drainRoute:                serveChange(s, Controller.Drain),
		retryRoute:                serveChange(s, Controller.RetryHooks),
		retireRoute:               serveChange(s, Controller.RetirePeer),
		resolveRoute:              serveChange(s, Controller.ResolveCall),
	} {
		mux.Handle(route, s.requireOperator(serve))
	}
	servePage := func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, pageFiles, "page/"+cmp.Or(request.PathValue("file"), "index.html"))
	}
	mux.HandleFunc("GET /{$}", servePage)
	mux.HandleFunc("GET /{file}", servePage)
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(writer, request)
	})
}

// NewHTTPServer returns a server whose timeouts end the connections of unresponsive clients. It logs
// failed handshakes at debug level, since any port scan causes them.
func NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      time.Minute,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

// HasToken reports whether request carries token as its bearer token. An empty token never matches.
func HasToken(request *http.Request, token string) bool {
	return token != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(bearerPrefix+token)) == 1
}

// endpoint answers the request of an authenticated operator.
type endpoint func(request *http.Request, operator string) (any, error)

func (s Server) requireOperator(serve endpoint) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var result any
		operator, err := s.IdentifyOperator(request)
		if err == nil {
			result, err = s.serveInTurn(serve, writer, request, operator)
		} else {
			writer.Header().Set("Connection", "close") // A client can present a renewed certificate only in a new handshake.
		}
		writeResponse(writer, result, err)
	}
}

func writeResponse(writer http.ResponseWriter, result any, err error) {
	writer.Header().Set("Content-Type", jsonMediaType)
	if coded := convertError(err); coded != nil {
		writer.WriteHeader(cmp.Or(statusCodes[coded.Code], http.StatusInternalServerError))
		result = errorResponse{&base.Error{Code: coded.Code, Message: base.ShortenText(coded.Message, maxErrorBytes)}}
	}
	_ = json.NewEncoder(writer).Encode(result) // It fails only if the client has disconnected.
}

func (s Server) serveStatus(request *http.Request, _ string) (any, error) {
	return new(Monitor).GetStatus(request.Context(), s.GetDeployment()).Instances, nil
}

func newNotServedError(instance string) error {
	return base.Errorf(CodeUnreachable, "this admin address does not serve instance %q", instance)
}

// explainNotServed returns why instance runs nowhere if the server's own node knows that, as it does for a single copy that is fenced.
func (s Server) explainNotServed(ctx context.Context, instance string) error {
	if deployment := s.GetDeployment(); deployment.IsOneNode {
		for _, waiting := range listWaitingInstances(Status{Nodes: new(Monitor).ListNodes(ctx, deployment.Services...)}) {
			if waiting.Instance == instance {
				return waiting.Error
			}
		}
	}
	return newNotServedError(instance)
}

func (s Server) selectTarget(request *http.Request) (Target, error) {
	name, fleet := request.URL.Query().Get("instance"), s.GetDeployment().Instances
	switch target, isServed := fleet.GetTarget(name); {
	case isServed:
		return target, nil
	case name != "":
		return target, s.explainNotServed(request.Context(), name)
	case len(fleet) != 1:
		return target, base.Errorf(base.CodeInvalidArgument, `this admin address serves %d instances; name one in the parameter "instance"`, len(fleet))
	}
	return fleet[0], nil
}

func serveGet[Result any](s Server, get func(Inspector, context.Context) (Result, error)) endpoint {
	return func(request *http.Request, _ string) (any, error) {
		target, err := s.selectTarget(request)
		if err != nil {
			return nil, err
		}
		return get(target.Inspector, request.Context())
	}
}

func serveQuery[Body, Result any](s Server, query func(Inspector, context.Context, Body) (Result, error)) endpoint {
	return func(request *http.Request, _ string) (any, error) {
		var body Body
		target, err := s.parseRequest(request, &body)
		if err != nil {
			return nil, err
		}
		return query(target.Inspector, request.Context(), body)
	}
}

func serveChange[Body, Result any](s Server, change func(Controller, context.Context, Body) (Result, error)) endpoint {
	return func(request *http.Request, operator string) (any, error) {
		var body Body
		target, err := s.parseRequest(request, &body)
		if err != nil {
			return nil, err
		}
		if attributed, isAttributed := any(&body).(interface{ setOperator(name string) }); isAttributed {
			attributed.setOperator(operator)
		}
		result, err := change(target.Controller, request.Context(), body)
		s.Logger.Info("operator request", "operator", operator, "path", request.URL.Path, "instance", target.Name, "request", body, "error", err)
		return result, err
	}
}

func serveNodeChange[Body, Result any](s Server, change func(context.Context, Body) (Result, error)) endpoint {
	return func(request *http.Request, operator string) (any, error) {
		var body Body
		if err := s.decodeBody(request, &body); err != nil {
			return nil, err
		}
		result, err := change(request.Context(), body)
		s.Logger.Info("operator request", "operator", operator, "path", request.URL.Path, "request", body, "error", err)
		return result, err
	}
}

// removeWriteTimeout lets a request take as long as its client waits.
func removeWriteTimeout(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{}) // A wrapped writer keeps its server's timeout.
		next.ServeHTTP(writer, request)
	}
}

func (s Server) parseRequest(request *http.Request, body any) (Target, error) {
	if err := s.decodeBody(request, body); err != nil {
		return Target{}, err
	}
	return s.selectTarget(request)
}

// convertError gives err a code, so that it can be encoded. It keeps nil.
func convertError(err error) *base.Error {
	coded, ok := errors.AsType[*base.Error](err)
	if ok || err == nil {
		return coded
	}
	return &base.Error{Code: "internal", Message: err.Error()}
}

func (s Server) serveServiceInstances(*http.Request, string) (any, error) {
	if listInstances := s.GetDeployment().ListServiceInstances; listInstances != nil {
		return listInstances(), nil
	}
	return []string{}, nil
}
