package callkernelhttp

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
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

// readDurations returns the value of each of names in the URL, or 0. Any other parameter is an error.
func readDurations(request *http.Request, names ...string) (map[string]time.Duration, error) {
	parameters, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "the query string is not valid: %w", err)
	}
	durations := map[string]time.Duration{}
	for _, name := range names {
		if len(parameters[name]) > 1 {
			return nil, base.Errorf(base.CodeInvalidArgument, "parameter %s occurs %d times", name, len(parameters[name]))
		}
		if text := parameters.Get(name); parameters.Has(name) {
			duration, err := time.ParseDuration(text)
			if err != nil || duration <= 0 {
				return nil, base.Errorf(base.CodeInvalidArgument, "parameter %s is %.40q; expected a positive duration such as 500ms or 10s", name, text)
			}
			durations[name] = duration
		}
		parameters.Del(name)
	}
	for name := range parameters {
		return nil, base.Errorf(base.CodeInvalidArgument, "unknown parameter %.40q; expected any of %q", name, names)
	}
	return durations, nil
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return base.Errorf(base.CodeHandlerFailed, "the response is not JSON: %w", err)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = writeLine(writer, encoded) // The client has gone, and can repeat the request.
	return nil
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

// convertError hides the text of an error that a handler did not give a code, which can hold SQL, addresses or a stack.
func convertError(err error) *base.Error {
	coded, isCoded := errors.AsType[*callkernel.Error](err)
	switch {
	case !isCoded:
		return nil
	case coded.Code == base.CodeHandlerFailed || coded.Code == base.CodePanic:
		return &base.Error{Code: coded.Code, Message: "the service has the cause"}
	}
	return coded
}
