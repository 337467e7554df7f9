package callkernelhttp

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// operationTimeout bounds each commit or lookup, which waits while the instance has no leader.
	operationTimeout = 15 * time.Second
	// confirmationTimeout is how long the answer to a committed request waits for the callee of an unconfirmed call.
	confirmationTimeout = 250 * time.Millisecond
	// maxWait bounds the parameter "wait", and "timeout" of a query.
	maxWait             = 5 * time.Minute
	defaultQueryTimeout = 5 * time.Second
)

// call is the JSON form of a call.
type call struct {
	ID     callkernel.CallID `json:"id"`
	Method string            `json:"method"`
	// IsUnconfirmed replaces State, Revision, Attempt and Progress.
	IsUnconfirmed   bool              `json:"unconfirmed,omitempty"`
	State           callkernel.State  `json:"state,omitzero"`
	Revision        *uint64           `json:"revision,omitzero"`
	Attempt         *int              `json:"attempt,omitzero"`
	Progress        string            `json:"progress,omitempty"`
	CancelRequested bool              `json:"cancel_requested,omitempty"`
	RedrivenAs      callkernel.CallID `json:"redriven_as,omitzero"`
	// Stopped is set in the answer to a cancel, once the call, or its latest re-drive, is final.
	Stopped  *bool           `json:"stopped,omitempty"`
	Response json.RawMessage `json:"response,omitempty"`
	// ResponseError replaces a Response that JSON cannot represent, or that was purged.
	ResponseError *base.Error `json:"response_error,omitempty"`
	Error         *base.Error `json:"error,omitempty"`
}

func runWithTimeout[T any](ctx context.Context, operation func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return operation(ctx)
}

func (h *handler) readStatus(ctx context.Context, id callkernel.CallID) (callkernel.Status, error) {
	return runWithTimeout(ctx, func(ctx context.Context) (callkernel.Status, error) { return h.node.GetStatus(ctx, id) })
}

// readStatusAfterCommit is readStatus, but does not wait for an unreachable callee. It returns an unconfirmed call with the state 0.
func (h *handler) readStatusAfterCommit(ctx context.Context, id callkernel.CallID) (callkernel.Status, error) {
	confirmationCtx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if status, err := h.node.GetStatus(confirmationCtx, id); err == nil || confirmationCtx.Err() == nil {
		return status, err
	}
	if status, err := h.readStatus(base.AllowUnconfirmedStatus(ctx), id); err != nil || status.State == 0 {
		return status, err
	}
	return h.readStatus(ctx, id) // The previous read may have missed a later leader's re-drive.
}

// getStatus is readStatus for a call that the client of ctx may access.
func (h *handler) getStatus(ctx context.Context, id callkernel.CallID) (callkernel.Status, error) {
	status, err := h.readStatus(ctx, id)
	// A call whose retention has ended has no client, so its id gets CodeExpired whoever asks.
	isExposed := h.findResponseReader(status.Method) != nil || status.Client == getClient(ctx) // A node of another release has the route.
	if err == nil && (!isExposed || !canAccess(getClient(ctx), status)) || base.GetCode(err) == base.CodeUnknownCall {
		return callkernel.Status{}, base.Errorf(base.CodeUnknownCall, "no exposed method has a call with id %s for this client", id)
	}
	return status, err
}

// findCall returns the status of the call in the request's path.
func (h *handler) findCall(request *http.Request) (callkernel.Status, error) {
	id, err := callkernel.ParseCallID(request.PathValue("id"))
	if err != nil {
		return callkernel.Status{}, base.Errorf(base.CodeInvalidArgument, "%.60q is not a call id", request.PathValue("id"))
	}
	return h.getStatus(request.Context(), id)
}

func (h *handler) describeCall(ctx context.Context, status callkernel.Status) (call, error) {
	described := call{
		ID: status.CallID, Method: status.Method, IsUnconfirmed: status.State == 0, State: status.State, Progress: status.Progress,
		CancelRequested: status.CancelRequested, RedrivenAs: status.RedrivenAs, Error: convertError(status.Err),
	}
	if !described.IsUnconfirmed {
		described.Revision, described.Attempt = &status.Revision, &status.Attempt
	}
	if status.State != callkernel.StateDone {
		return described, nil
	}
	response, err := runWithTimeout(ctx, func(ctx context.Context) (any, error) {
		if readResponse := h.findResponseReader(status.Method); readResponse != nil {
			return readResponse(ctx, h.node, status.CallID)
		}
		return nil, base.Errorf(base.CodeUnknownMethod, "this node does not expose method %s", status.Method)
	})
	if base.GetCode(err) == base.CodeExpired {
		described.ResponseError = &base.Error{Code: base.CodeExpired, Message: "the call is done, but its response is no longer stored"}
		return described, nil
	} else if err != nil {
		return described, callReadError{err, status.CallID}
	}
	if described.Response, err = jsoncodec.MarshalOutput(response); err != nil {
		described.ResponseError = &base.Error{Code: base.CodeInvalidPayload, Message: "the call is done, but JSON cannot represent its response"}
	}
	return described, nil
}

// waitUntilFinal returns the latest status within wait. The call continues either way.
func (h *handler) waitUntilFinal(ctx context.Context, status callkernel.Status, wait time.Duration) callkernel.Status {
	if wait == 0 || status.State.IsFinal() {
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, min(wait, maxWait))
	defer cancel()
	for latest, err := range h.node.WatchStatus(ctx, status.CallID) {
		if err == nil {
			status = latest
		}
	}
	return status
}

func (h *handler) writeCall(writer http.ResponseWriter, request *http.Request, status callkernel.Status) error {
	described, err := h.describeCall(request.Context(), status)
	if err != nil {
		return err
	}
	if status.State.IsFinal() {
		return writeJSON(writer, http.StatusOK, described)
	}
	return writeJSON(writer, http.StatusAccepted, described)
}

func (h *handler) serveSubmit(writer http.ResponseWriter, request *http.Request) error {
	var submit submitFunc[callkernel.CallID]
	if route := h.methods[request.PathValue("method")]; route != nil {
		submit = route.submit
	}
	id, wait, err := submitRequest(h, writer, request, submit, false)
	if err != nil {
		return err
	}
	status, err := h.getSubmittedStatus(request.Context(), id)
	if err != nil {
		return err
	}
	return h.writeCall(writer, request, h.waitUntilFinal(request.Context(), status, wait))
}

// getSubmittedStatus checks no client: the key has shown that the call is this one's, also if an earlier release has stored none.
func (h *handler) getSubmittedStatus(ctx context.Context, id callkernel.CallID) (callkernel.Status, error) {
	status, err := h.readStatusAfterCommit(ctx, id)
	if err != nil {
		return status, callReadError{err, id}
	}
	return status, nil
}

// submitRequest passes request to submit, which is nil for a method that is not exposed. It also returns the parameter "wait".
func submitRequest[Submitted any](
	h *handler, writer http.ResponseWriter, request *http.Request, submit submitFunc[Submitted], isForAllInstances bool,
) (submitted Submitted, wait time.Duration, _ error) {
	ctx := request.Context()
	parameterOptions, wait, parameterErr := readSubmitParameters(request)
	key, keyErr := readIdempotencyKey(request)
	options := []callkernel.CallOption{callkernel.WithLabel(record.ClientLabel, getClient(ctx))}
	lookUpKey := h.newCallKeyLookup(request.PathValue("method"), key, options, isForAllInstances)
	if submit == nil {
		refusal := base.Errorf(base.CodeUnknownMethod, "method %.300q is not exposed", request.PathValue("method"))
		return submitted, 0, confirmRefusal(ctx, refusal, nil, lookUpKey)
	}
	if err := cmp.Or(parameterErr, keyErr); err != nil {
		return submitted, 0, err
	}
	body, err := h.bodies.readBody(writer, request)
	if err != nil {
		return submitted, 0, err
	}
	defer body.release() // A wait for the call does not need it.
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	submitted, err = submit(ctx, h.node, key, body, append(options, parameterOptions...))
	return submitted, wait, confirmRefusal(ctx, err, body, lookUpKey)
}

func (h *handler) serveGet(writer http.ResponseWriter, request *http.Request) error {
	durations, err := readDurations(request, "wait")
	if err != nil {
		return err
	}
	status, err := h.findCall(request)
	if err != nil {
		return err
	}
	return h.writeCall(writer, request, h.waitUntilFinal(request.Context(), status, durations["wait"]))
}

// serveWatch writes one line for each status. An error after the first line breaks the connection, so that the client
// does not take it for the end.
func (h *handler) serveWatch(writer http.ResponseWriter, request *http.Request) error {
	first, err := h.findCall(request)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	hasWritten := false
	for status, err := range h.node.WatchStatus(request.Context(), first.CallID) {
		var described call
		if err == nil {
			described, err = h.describeCall(request.Context(), status)
		}
		if err != nil && !hasWritten {
			return err
		}
		if err != nil || writeStatusLine(writer, described) != nil {
			panic(http.ErrAbortHandler)
		}
		hasWritten = true
	}
	return nil
}

// writeStatusLine accepts a writer that cannot flush, whose client gets the same lines later.
func writeStatusLine(writer http.ResponseWriter, described call) error {
	encoded, err := json.Marshal(described)
	if err == nil {
		err = writeLine(writer, encoded)
	}
	controller := http.NewResponseController(writer)
	if err == nil {
		if err = controller.Flush(); errors.Is(err, http.ErrNotSupported) {
			err = nil
		}
	}
	_ = controller.SetWriteDeadline(time.Time{}) // The next status can take any time. A wrapped writer may have no deadlines.
	return err
}

func (h *handler) serveCancel(writer http.ResponseWriter, request *http.Request) error {
	ctx := request.Context()
	durations, err := readDurations(request, "wait")
	if err != nil {
		return err
	}
	status, err := h.findCall(request.WithContext(base.AllowUnconfirmedStatus(ctx))) // cancelCall reads the state again.
	if err != nil {
		return err
	}
	latest, err := h.cancelCall(ctx, status)
	if err != nil {
		return err
	}
	if latest = h.waitUntilFinal(ctx, latest, durations["wait"]); latest.CallID == status.CallID {
		status = latest
	} else if status, err = h.getStatus(ctx, status.CallID); err != nil { // The re-drive may be newer than the first status.
		return err
	}
	described, err := h.describeCall(ctx, status)
	if err != nil {
		return err
	}
	if !latest.State.IsFinal() {
		return writeJSON(writer, http.StatusAccepted, described)
	}
	described.Stopped = new(latest.State == callkernel.StateCancelled && latest.RedrivenAs.IsZero())
	return writeJSON(writer, http.StatusOK, described)
}

// cancelCall commits a cancel request unless the call is done, and returns the status of the call or of its latest re-drive. The request
// also prevents a re-drive of a call that has failed or expired. CancelRequested may stem from a deadline, which does not.
func (h *handler) cancelCall(ctx context.Context, status callkernel.Status) (callkernel.Status, error) {
	// One pass is enough, except after a forced re-drive, or at a leader of the previous release, which cancels no re-drive.
	for id := status.CallID; status.State != callkernel.StateDone && !id.IsZero(); id = status.RedrivenAs {
		cancelID, err := runWithTimeout(ctx, func(ctx context.Context) (callkernel.CancelID, error) { return h.node.Cancel(ctx, id) })
		if err == nil {
			status, err = h.readStatusAfterCommit(ctx, cancelID.CallID)
		}
		if err != nil {
			return status, err
		}
	}
	return status, nil
}

func (h *handler) serveSignal(writer http.ResponseWriter, request *http.Request) error {
	name := request.PathValue("name")
	key, err := readIdempotencyKey(request)
	if err != nil {
		return err
	}
	body, err := h.bodies.readBody(writer, request)
	if err != nil {
		return err
	}
	defer body.release()
	status, err := h.findCall(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), operationTimeout)
	defer cancel()
	err = base.Errorf(base.CodeUnknownMethod, "signal %.300q is not exposed", name)
	if route := h.signals[name]; route != nil {
		err = route.submit(ctx, h.node, status.CallID, key, body)
	}
	if err != nil {
		return confirmRefusal(ctx, err, body, h.newSignalKeyLookup(name, status.CallID, key))
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (h *handler) serveQuery(writer http.ResponseWriter, request *http.Request) error {
	route := h.queries[request.PathValue("name")]
	if route == nil {
		return base.Errorf(base.CodeUnknownMethod, "query %.300q is not exposed", request.PathValue("name"))
	}
	durations, err := readDurations(request, "timeout")
	if err != nil {
		return err
	}
	body, err := h.bodies.readBody(writer, request)
	if err != nil {
		return err
	}
	defer body.release()
	ctx, cancel := context.WithTimeout(request.Context(), min(cmp.Or(durations["timeout"], defaultQueryTimeout), maxWait))
	defer cancel()
	response, err := route.run(ctx, h.node, body)
	if body.release(); err != nil {
		return convertQueryError(err)
	}
	encoded, err := jsoncodec.MarshalOutput(response)
	if err != nil {
		return base.Errorf(base.CodeHandlerFailed, "JSON cannot represent the response: %w", err)
	}
	writeEncodedJSON(writer, http.StatusOK, encoded)
	return nil
}

// convertQueryError does not blame a request that this node has accepted. In a deploy, the owner can have another release.
func convertQueryError(err error) error {
	switch _, isRefusal := errors.AsType[forwarding.OwnerRefusalError](err); {
	case !isRefusal:
		return err
	case base.GetCode(err) == base.CodePayloadTooLarge:
		return base.Errorf(base.CodeHandlerFailed, "the response exceeds the limit")
	}
	return base.Errorf(codeUnavailable, "the instance has answered with %s, as another release does; repeat the request", base.GetCode(err))
}
