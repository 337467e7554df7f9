package callkernelhttp

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	maxKeyBytes = 255
	// codeUnavailable is the code of every answer with status 503.
	codeUnavailable base.Code = "unavailable"
	// bodyTimeout bounds the upload of a request, and the write of one response or line.
	bodyTimeout = time.Minute
)

// readIdempotencyKey accepts a key with or without the quotes of a structured header field.
func readIdempotencyKey(request *http.Request) (string, error) {
	key := request.Header.Get("Idempotency-Key")
	if len(key) >= 2 && strings.HasPrefix(key, `"`) && strings.HasSuffix(key, `"`) {
		key = key[1 : len(key)-1]
	}
	if key == "" || len(key) > maxKeyBytes {
		return "", base.Errorf(base.CodeInvalidArgument, "the header Idempotency-Key has %d bytes; it needs 1 to %d", len(key), maxKeyBytes)
	}
	return record.HTTPKeyPrefix + key, nil
}

// readParameters returns the parameters of the URL. Each must be one of names, and occur once.
func readParameters(request *http.Request, names ...string) (url.Values, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "the query string is not valid: %w", err)
	}
	for name, values := range parameters {
		if !slices.Contains(names, name) {
			return nil, base.Errorf(base.CodeInvalidArgument, "unknown parameter %.40q; expected any of %q", name, names)
		}
		if len(values) > 1 {
			return nil, base.Errorf(base.CodeInvalidArgument, "parameter %s occurs %d times", name, len(values))
		}
	}
	return parameters, nil
}

// readDurations returns the value of each of names in the URL, or 0. Any other parameter is an error.
func readDurations(request *http.Request, names ...string) (map[string]time.Duration, error) {
	parameters, err := readParameters(request, names...)
	if err != nil {
		return nil, err
	}
	return parseDurations(parameters, names...)
}

func parseDurations(parameters url.Values, names ...string) (map[string]time.Duration, error) {
	durations := map[string]time.Duration{}
	for _, name := range names {
		if text := parameters.Get(name); parameters.Has(name) {
			duration, err := time.ParseDuration(text)
			if err != nil || duration <= 0 {
				return nil, base.Errorf(base.CodeInvalidArgument, "parameter %s is %.40q; expected a positive duration such as 500ms or 10s", name, text)
			}
			durations[name] = duration
		}
	}
	return durations, nil
}

// readSubmitParameters returns the call options in the URL of a submission, and its parameter "wait".
func readSubmitParameters(request *http.Request) (options []callkernel.CallOption, wait time.Duration, _ error) {
	parameters, err := readParameters(request, "wait", "timeout", "priority", "fairness_key")
	if err != nil {
		return nil, 0, err
	}
	durations, err := parseDurations(parameters, "wait", "timeout")
	if timeout := durations["timeout"]; timeout != 0 {
		options = append(options, callkernel.WithTimeout(timeout))
	}
	if text := parameters.Get("priority"); parameters.Has("priority") {
		priority, parseErr := strconv.Atoi(strings.TrimSpace(text)) // A plus sign is decoded as a space.
		if parseErr != nil || priority < -wire.MaxPriority || priority > wire.MaxPriority {
			return nil, 0, base.Errorf(base.CodeInvalidArgument,
				"parameter priority is %.40q; expected an integer from %d to %d", text, -wire.MaxPriority, wire.MaxPriority)
		}
		options = append(options, callkernel.WithPriority(priority))
	}
	if key := parameters.Get("fairness_key"); parameters.Has("fairness_key") {
		options, err = append(options, callkernel.WithFairnessKey(key)), cmp.Or(err, base.ValidateKey("parameter fairness_key", key))
	}
	return options, durations["wait"], err
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return base.Errorf(base.CodeHandlerFailed, "the response is not JSON: %w", err)
	}
	writeEncodedJSON(writer, statusCode, encoded)
	return nil
}

func writeEncodedJSON(writer http.ResponseWriter, statusCode int, encoded []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = writeLine(writer, encoded) // The client has gone, and can repeat the request.
}

func writeLine(writer http.ResponseWriter, encoded []byte) error {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(bodyTimeout)) // A wrapped writer may have no deadlines.
	_, err := writer.Write(append(encoded, '\n'))
	return err
}

// statusCodes lacks the codes that a service defines, which only its query handlers can return here.
var statusCodes = map[base.Code]int{
	base.GetCode(errUnauthenticated): http.StatusUnauthorized,
	base.CodeInvalidArgument:         http.StatusBadRequest,
	base.CodeInvalidPayload:          http.StatusBadRequest,
	base.CodePermissionDenied:        http.StatusForbidden,
	base.CodeUnknownCall:             http.StatusNotFound,
	base.CodeUnknownMethod:           http.StatusNotFound,
	base.CodeIdempotencyConflict:     http.StatusUnprocessableEntity,
	base.CodeCallFinished:            http.StatusConflict,
	base.CodeTooManySignals:          http.StatusConflict,
	base.CodeInDoubt:                 http.StatusConflict,
	base.CodeUnknownCallback:         http.StatusNotFound,
	base.CodeCallbackClosed:          http.StatusGone,
	base.CodeExpired:                 http.StatusGone,
	base.CodePayloadTooLarge:         http.StatusRequestEntityTooLarge,
	base.CodeBacklogFull:             http.StatusTooManyRequests,
	base.CodeHandlerFailed:           http.StatusInternalServerError,
	base.CodePanic:                   http.StatusInternalServerError,
	base.CodeStatementDenied:         http.StatusInternalServerError,
	codeUnavailable:                  http.StatusServiceUnavailable,
	base.CodeAttemptTimeout:          http.StatusGatewayTimeout,
}

// unavailableCodes, if the kernel returns them, say that the same request may succeed later or at another node.
var unavailableCodes = []base.Code{
	"", base.CodeUnknownService, base.CodeCommitUnknown, base.CodeMoved, base.CodeStopped, base.CodeDiskFull, base.CodeFenced, base.CodeDraining,
	base.CodeStorageFailed, base.CodeSyncFailed, base.CodeCorrupt, base.CodeTransactionAborted, base.CodeUnsupportedVersion,
	base.CodeNotReady, base.CodeUnresponsive, base.CodeDatabaseLocked, base.CodeWrongDatabase, base.CodeMalformedFrame, base.CodeWrongShard,
}

// callReadError is a failure to read a call that exists. It never blames the request, since the client would then use a new key.
type callReadError struct {
	error

	id callkernel.CallID
}

func (e callReadError) Unwrap() error { return e.error }

func writeError(writer http.ResponseWriter, err error) {
	code := base.GetCode(err)
	shown, statusCode := convertError(err), cmp.Or(statusCodes[code], http.StatusUnprocessableEntity)
	readErr, hasCall := errors.AsType[callReadError](err)
	// After a mismatch, a node of another release can decode the response.
	if hasCall && code != base.CodeExpired || base.IsMismatch(err) || slices.Contains(unavailableCodes, code) && !base.IsApplicationError(err) {
		// The cause can name paths and addresses of the deployment.
		shown, statusCode = &base.Error{Code: codeUnavailable, Message: "repeat the request, with the same Idempotency-Key"}, http.StatusServiceUnavailable
		if base.IsMismatch(err) {
			shown.Message = "this node's type cannot hold the response; " + shown.Message
		}
	}
	if statusCode == http.StatusServiceUnavailable || statusCode == http.StatusTooManyRequests {
		writer.Header().Set("Retry-After", "1")
	}
	instanceErr, _ := errors.AsType[instanceError](err)
	_ = writeJSON(writer, statusCode, errorBody{readErr.id, instanceErr.instance, shown}) // An error is always JSON.
}

type errorBody struct {
	ID       callkernel.CallID `json:"id,omitzero"`
	Instance string            `json:"instance,omitzero"`
	Error    *base.Error       `json:"error"`
}

// internalCodes are those that the kernel gives an error whose message can quote a handler's own error, a panic or SQL.
var internalCodes = []base.Code{
	base.CodeHandlerFailed, base.CodePanic, base.CodeSuspended, base.CodeAttemptEnded, base.CodeStatementDenied, base.CodeTransactionAborted,
}

// convertError hides the text of an error that a handler did not give a code, which can hold SQL, addresses or a stack.
func convertError(err error) *base.Error {
	coded, isCoded := errors.AsType[*callkernel.Error](err)
	switch {
	case !isCoded:
		return nil
	case slices.Contains(internalCodes, base.GetCode(coded)):
		return &base.Error{Code: coded.Code, Message: "the service has the cause"}
	}
	return coded
}
