package callkernelhttp

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
	"github.com/gulmarfreight/callkernel/internal/paging"
	"github.com/gulmarfreight/callkernel/internal/system"
)

const (
	// An answer requests no further page once it has pageBytes of responses or has taken pageDuration, but includes those under way.
	pageBytes    = 1 << 20
	pageDuration = time.Second
	// maxListedResponseBytes is the size of the responses after which a list of calls omits the others.
	maxListedResponseBytes = 4 << 20
)

// instanceError is the failure of one instance, which the answer names.
type instanceError struct {
	error

	instance string
}

func (e instanceError) Unwrap() error { return e.error }

type methodOnAllRoute struct {
	name         string
	types        payloadTypes
	submit       submitFunc[[]callkernel.InstanceCall]
	readResponse responseReader
}

func (r *methodOnAllRoute) addTo(h *handler) error {
	return addRoute(h.methodsOnAll, "method", r.name, r)
}

// ExposeMethodOnAll lets clients call method on every instance of its service, as [callkernel.Method.SubmitAll] does.
//
// The response has "calls", each with its "instance", and a "state": "running" with status 202, "done", or "failed" if any call is
// not done. Repeat the request with the same key to poll. After 4 MiB of responses, the others need GET /calls/ID.
func ExposeMethodOnAll[Req, Resp any](method *callkernel.Method[Req, Resp]) Route {
	submit := func(ctx context.Context, node *callkernel.Node, key string, body *requestBody, options callOptions) ([]callkernel.InstanceCall, error) {
		request, err := decodeBody[Req](ctx, body)
		if err != nil {
			return nil, err
		}
		return method.SubmitAll(ctx, node, key, request, options...)
	}
	return &methodOnAllRoute{name: method.String(), types: getPayloadTypes[Req, Resp](), submit: submit, readResponse: newResponseReader(method)}
}

// callList is the JSON form of the calls to every instance.
type callList struct {
	// State is running until all calls are final, and then done or, if any call is not, failed.
	State callkernel.State `json:"state"`
	Calls []instanceCall   `json:"calls"`
}

type instanceCall struct {
	Instance string `json:"instance"`
	call
}

func (h *handler) serveSubmitAll(writer http.ResponseWriter, request *http.Request) error {
	var submit submitFunc[[]callkernel.InstanceCall]
	if route := h.methodsOnAll[request.PathValue("method")]; route != nil {
		submit = route.submit
	}
	calls, wait, err := submitRequest(h, writer, request, submit, true)
	if err != nil {
		return err
	}
	deadline, list, responseBytes := time.Now().Add(min(wait, maxWait)), callList{State: callkernel.StateDone}, 0
	for _, submitted := range calls {
		status, err := h.getSubmittedStatus(request.Context(), submitted.ID)
		var described call
		if err == nil {
			described, err = h.describeCall(request.Context(), h.waitUntilFinal(request.Context(), status, max(time.Until(deadline), 0)))
		}
		if err != nil {
			return instanceError{err, submitted.Instance}
		}
		if responseBytes += len(described.Response); responseBytes > maxListedResponseBytes && described.Response != nil {
			described.Response = nil
			described.ResponseError = base.Errorf(base.CodePayloadTooLarge, "the list omits the response; GET /calls/%s has it", submitted.ID)
		}
		list.addCall(instanceCall{submitted.Instance, described})
	}
	if list.State == callkernel.StateRunning {
		return writeJSON(writer, http.StatusAccepted, list)
	}
	return writeJSON(writer, http.StatusOK, list)
}

func (l *callList) addCall(added instanceCall) {
	l.Calls = append(l.Calls, added)
	if !added.State.IsFinal() {
		l.State = callkernel.StateRunning
	} else if added.State != callkernel.StateDone && l.State == callkernel.StateDone {
		l.State = callkernel.StateFailed
	}
}

type queryOnAllRoute struct {
	name  string
	types payloadTypes
	run   func(ctx context.Context, node *callkernel.Node, body *requestBody, start *cursor, timeout time.Duration) (queryPage, error)
}

func (r *queryOnAllRoute) addTo(h *handler) error {
	return addRoute(h.queriesOnAll, "query", r.name, r)
}

// queryPage is the JSON form of a part of the responses of every instance.
type queryPage struct {
	Responses []instanceResponse `json:"responses"`
	// NextCursor is nil in the last part.
	NextCursor *string `json:"next_cursor"`
}

type instanceResponse struct {
	Instance string          `json:"instance"`
	Response json.RawMessage `json:"response"`
}

// ExposeQueryOnAll lets clients run query on every instance of its service. nextPage is that of [callkernel.Query.RunOnAll], and may be nil.
// The requests that it returns pass through the client, as JSON in a cursor.
//
// The response has "responses", each with "instance" and "response", and "next_cursor". Until that is null, send the same body with
// the parameter "cursor". If an instance fails, the whole response is an error that names it in "instance"; repeat the request with
// the same cursor.
func ExposeQueryOnAll[Req, Resp any](query *callkernel.Query[Req, Resp], nextPage func(request Req, response Resp) (next Req, hasMore bool)) Route {
	run := func(ctx context.Context, node *callkernel.Node, body *requestBody, start *cursor, timeout time.Duration) (page queryPage, err error) {
		pager := &paging.Pager[Req, Resp]{Scheduler: system.NewScheduler(), NextPage: nextPage}
		pager.Fetch = func(ctx context.Context, page paging.Page[Req]) (Resp, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return query.RunOnInstanceAt(ctx, node, page.Instance, page.Request)
		}
		pager.CopyRequest = func() (Req, error) { return decodeBody[Req](ctx, body) }
		if pager.Instances = node.Config().Directory.ListInstanceNames(query.Service()); len(pager.Instances) == 0 {
			return page, base.Errorf(base.CodeUnknownService, "the directory has no instance of service %s", query.Service())
		}
		if start != nil { // This goes first, because a request must not wait for the value budget while it holds a share.
			if err := resumePager(ctx, pager, start, body.limiter); err != nil {
				return page, err
			}
		}
		if pager.Request, err = decodeBody[Req](ctx, body); err != nil {
			return page, err
		}
		return fetchPage(ctx, pager)
	}
	return &queryOnAllRoute{name: query.String(), types: getPayloadTypes[Req, Resp](), run: run}
}

func fetchPage[Req, Resp any](ctx context.Context, pager *paging.Pager[Req, Resp]) (queryPage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer pager.DiscardActivePages()
	defer cancel()
	page, startTime, responseBytes := queryPage{Responses: []instanceResponse{}}, time.Now(), 0
	for pager.StartRequests(ctx); pager.HasActivePage(); {
		instance, response, err := pager.Next()
		if err != nil {
			return page, instanceError{convertQueryError(err), instance}
		}
		encoded, err := jsoncodec.MarshalOutput(response)
		if err != nil {
			return page, instanceError{base.Errorf(base.CodeHandlerFailed, "JSON cannot represent the response: %w", err), instance}
		}
		page.Responses = append(page.Responses, instanceResponse{instance, encoded})
		if responseBytes += len(instance) + len(encoded); responseBytes < pageBytes && time.Since(startTime) < pageDuration {
			pager.StartRequests(ctx)
		}
	}
	var err error
	page.NextCursor, err = encodeCursor(pager)
	return page, err
}

func (h *handler) serveQueryOnAll(writer http.ResponseWriter, request *http.Request) error {
	route := h.queriesOnAll[request.PathValue("name")]
	if route == nil {
		return base.Errorf(base.CodeUnknownMethod, "query %.300q is not exposed on every instance", request.PathValue("name"))
	}
	request, start, err := takeCursor(request)
	if err != nil {
		return err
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
	page, err := route.run(request.Context(), h.node, body, start, min(cmp.Or(durations["timeout"], defaultQueryTimeout), maxWait))
	if body.release(); err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, page)
}
