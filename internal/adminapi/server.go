package adminapi

import (
	"cmp"
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"time"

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

const (
	jsonMediaType = "application/json"
	bearerPrefix  = "Bearer "
	idleTimeout   = time.Minute
	// maxRequestBytes allows the largest response of a ResolveRequest in base64.
	maxRequestBytes = base.MaxFrameBytes * 4 / 3
	// contentSecurityPolicy makes the browser refuse inline script and any conversion of text to markup.
	contentSecurityPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed page
var pageFiles embed.FS

var statusCodes = map[base.Code]int{
	base.CodeInvalidArgument:  http.StatusBadRequest,
	base.CodePayloadTooLarge:  http.StatusRequestEntityTooLarge,
	base.CodePermissionDenied: http.StatusForbidden,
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

// Server serves the API and the status page for a fleet.
type Server struct {
	Fleet Fleet
	// IdentifyOperator returns the operator's name, or the error that refuses the request.
	IdentifyOperator func(*http.Request) (string, error)
	// Logger records who changed what.
	Logger *slog.Logger
}

// NewHandler returns the handler. The page's static files need no credentials; all data does.
func (s Server) NewHandler() http.Handler {
	mux := http.NewServeMux()
	for route, serve := range map[string]endpoint{
		"GET /api/v1/status":     s.serveStatus,
		"GET /api/v1/calls/{id}": s.serveTrace,
		summaryRoute:             serveGet(s, Inspector.GetSummary),
		statsRoute:               serveGet(s, Inspector.GetStats),
		listRoute:                serveQuery(s, Inspector.ListRecords),
		findRoute:                serveQuery(s, Inspector.FindRecord),
		cancelRoute:              serveChange(s, Controller.CancelCalls),
		drainRoute:               serveChange(s, Controller.Drain),
		retryRoute:               serveChange(s, Controller.RetryHooks),
		retireRoute:              serveChange(s, Controller.RetirePeer),
		resolveRoute:             serveChange(s, Controller.ResolveCall),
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

// NewHTTPServer returns a server whose timeouts end the connections of silent clients. It logs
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
			result, err = serve(request, operator)
		} else {
			writer.Header().Set("Connection", "close") // A client can present a renewed certificate only in a new handshake.
		}
		writer.Header().Set("Content-Type", jsonMediaType)
		if coded := convertError(err); coded != nil {
			writer.WriteHeader(cmp.Or(statusCodes[coded.Code], http.StatusInternalServerError))
			result = errorResponse{coded}
		}
		_ = json.NewEncoder(writer).Encode(result) // It fails only if the client has disconnected.
	}
}

func (s Server) serveStatus(request *http.Request, _ string) (any, error) {
	return s.Fleet.GetStatus(request.Context()), nil
}

func (s Server) serveTrace(request *http.Request, _ string) (any, error) {
	id, err := base.ParseCallID(request.PathValue("id"))
	if err != nil {
		return nil, err
	}
	return s.Fleet.TraceCall(request.Context(), s.Fleet, id, request.URL.Query().Get("payloads") == "true")
}

func (s Server) selectTarget(request *http.Request) (Target, error) {
	name := request.URL.Query().Get("instance")
	if name == "" && len(s.Fleet) == 1 {
		return s.Fleet[0], nil
	}
	if target, ok := s.Fleet.GetTarget(name); ok {
		return target, nil
	}
	return Target{}, base.Errorf(CodeUnreachable, "this admin address does not serve instance %q", name)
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
		result, err := change(target.Controller, request.Context(), body)
		s.Logger.Info("operator request", "operator", operator, "path", request.URL.Path, "instance", target.Name, "request", body, "error", err)
		return result, err
	}
}

// parseRequest requires the JSON media type, which a browser sends across origins only after a
// preflight. It rejects unknown fields, since a misspelled one would change a request's meaning.
func (s Server) parseRequest(request *http.Request, body any) (Target, error) {
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != jsonMediaType {
		return Target{}, base.Errorf(base.CodeInvalidArgument, "Content-Type is %q; expected %q", mediaType, jsonMediaType)
	}
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, maxRequestBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil && !errors.Is(err, io.EOF) {
		return Target{}, base.Errorf(base.CodeInvalidArgument, "request body: %s", convertError(err).Message)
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
