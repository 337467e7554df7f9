package forwarding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// defaultQueryTimeout applies to a query whose context has no deadline.
	defaultQueryTimeout = 5 * time.Second
	// defaultQueryLimit bounds the queries of one kind that an instance holds at once, most of which wait for a reader.
	defaultQueryLimit = 4096
	// maxGrownStackCount bounds those of them that hold a stack of SQLite's size while they wait.
	maxGrownStackCount = 256
	// maxQueryDepth is the last depth with its own snapshots and admission. It bounds the snapshots of an endless recursion.
	maxQueryDepth = 8
)

// QueryHandler answers a query in a read-only transaction, which also includes the call of encodeResponse.
type QueryHandler func(ctx context.Context, tx *engine.Tx, request []byte) (encodeResponse func() ([]byte, error), err error)

type registeredQuery struct {
	handler     QueryHandler
	policy      protocol.Policy
	activeCount atomic.Int64
	// admissions is indexed by query depth: in a shared one, the outer queries could hold every slot while they wait for their inner ones.
	admissions [maxQueryDepth + 1]*queryAdmission
	// encoders records no response, and so admits minRunningQueryCount. It bounds the codec's copies of responses that admission has underestimated.
	encoders *queryAdmission
}

func newRegisteredQuery(handler QueryHandler, policy protocol.Policy) *registeredQuery {
	query := &registeredQuery{handler: handler, policy: policy, encoders: newQueryAdmission()}
	for queryDepth := range query.admissions {
		query.admissions[queryDepth] = newQueryAdmission()
	}
	return query
}

func (q *registeredQuery) buildResponse(ctx context.Context, scheduler base.Scheduler, tx *engine.Tx, request []byte) ([]byte, error) {
	encodeResponse, err := q.handler(ctx, tx, request)
	if err != nil {
		return nil, err
	}
	if err := q.encoders.acquireSlot(ctx, scheduler, defaultQueryTimeout); err != nil {
		return nil, err
	}
	defer q.encoders.releaseSlot()
	return encodeResponse()
}

// QueryRegistry holds the queries of a kernel. The zero value is empty.
type QueryRegistry struct {
	mutex  sync.Mutex
	byName map[base.MethodName]*registeredQuery
	// err holds the invalid registrations, which Start reports.
	err       error
	isStarted bool
}

// Register adds the handler of an instance of service at Start, which also reports declarationErr.
func (r *QueryRegistry) Register(service string, name base.MethodName, policy protocol.Policy, handler QueryHandler, declarationErr error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.isStarted:
		panic(fmt.Sprintf("callkernel: handler of query %s after Start", name))
	case declarationErr != nil:
		r.err = errors.Join(r.err, declarationErr)
	case name.Service != service:
		r.err = errors.Join(r.err, base.Errorf(base.CodeInvalidArgument, "query %s cannot be handled by service %s", name, service))
	case r.byName[name] != nil:
		r.err = errors.Join(r.err, base.Errorf(base.CodeInvalidArgument, "query %s has two handlers", name))
	case r.byName == nil:
		r.byName = map[base.MethodName]*registeredQuery{name: newRegisteredQuery(handler, policy)}
	default:
		r.byName[name] = newRegisteredQuery(handler, policy)
	}
}

// Start ends the registration, unless it returns the errors of invalid ones.
func (r *QueryRegistry) Start() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStarted = r.err == nil
	return r.err
}

// findQuery returns a nil query if name has no handler. The registry can be nil.
func (r *QueryRegistry) findQuery(name base.MethodName) (query *registeredQuery, isStarted bool) {
	if r == nil {
		return nil, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.byName[name], r.isStarted
}

func newQueryTable(f *Forwarder) requestTable {
	table := newRequestTable(f, f.options.QueryNetwork)
	table.execute, table.noteMissingAnswer, table.closesOnMove = f.answerQuery, f.options.SuspectInstance, true
	table.hasLeft = func(string, string) bool { return false } // The multiplexer closes the connection then.
	return table
}

// Query asks the instance of target, and repeats that through failovers until its timeout.
func (f *Forwarder) Query(ctx context.Context, name base.MethodName, target QueryTarget, payload []byte) ([]byte, error) {
	if err := engine.CheckOutsideTransaction(ctx); err != nil {
		return nil, err
	}
	if err := record.CheckSize("request", len(payload), f.options.Limits.MaxPayloadBytes); err != nil {
		return nil, err
	}
	timeout := defaultQueryTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = deadline.Sub(f.scheduler.Now().Wall.Time())
	} else {
		var cancel context.CancelFunc
		ctx, cancel = base.WithTimeout(ctx, f.scheduler, defaultQueryTimeout)
		defer cancel()
	}
	message := request{kind: kindQuery, call: protocol.CallRequest{Method: name, RoutingKey: target.RoutingKey, Payload: payload}}
	message.call.Deadline = protocol.NewRelativeTime(timeout)
	engine.InterceptCall(ctx, f.options.Interceptor, &message.call, f.options.Logger.Warn)
	if engine.IsInsideFunction(ctx) {
		message.queryDepth = uint8(min(database.GetQueryDepth(ctx)+1, maxQueryDepth))
	}
	lastProblem := "it has not answered"
	for attempt := 0; ctx.Err() == nil; attempt++ {
		var err error
		if message.instance, err = f.findQueryTarget(name.Service, target); err != nil {
			return nil, err
		}
		answer := f.queries.forward(ctx, &message, message.instance)
		if base.GetCode(answer.err) != base.CodeMoved {
			if answer.err == nil || ctx.Err() == nil {
				return answer.call.Response.Data, answer.getQueryError()
			}
			break
		}
		if err := f.host.Err(); err != nil {
			return nil, err
		}
		lastProblem = strings.TrimPrefix(answer.err.Error(), string(base.CodeMoved)+": ")
		if attempt > 0 { // The first failure is usually a move that has completed.
			_ = base.WaitWithTimeout(ctx, f.scheduler, f.scheduler.NewSignal(), requestRetryDelay) // The loop checks the context.
		}
	}
	return nil, fmt.Errorf("%w: query %s to instance %s: %s", context.Cause(ctx), name, message.instance, lastProblem)
}

// OwnerRefusalError says that the owner of a query lacks its handler, or has refused a payload that the querying node had accepted.
type OwnerRefusalError struct{ error }

func (e OwnerRefusalError) Unwrap() error { return e.error }

// getQueryError returns the error of the answer to a kindQuery as the application gets it.
func (r *response) getQueryError() error {
	switch coded, isCoded := errors.AsType[*base.Error](r.err); {
	case !isCoded:
	case r.isApplicationError:
		return base.NewApplicationError(base.RestoreError(coded.Code, "").Code, coded.Message)
	case coded.Code == base.CodeUnknownMethod || coded.Code == base.CodeInvalidPayload || coded.Code == base.CodePayloadTooLarge:
		return OwnerRefusalError{r.err}
	}
	return r.err
}

// applicationError is the form in which an error of a handler is sent, if base.IsApplicationError held for it.
type applicationError struct{ error }

func (e applicationError) Unwrap() error { return e.error }

func (f *Forwarder) findKeyOwner(service, routingKey string) (string, error) {
	snapshot := f.options.GetDirectory()
	if _, isListed := snapshot.GetService(service); !isListed {
		return "", base.Errorf(base.CodeUnknownService, "service %q is not in the directory", service)
	}
	owner, hasOwner := snapshot.GetOwner(service, directory.GetShard(routingKey))
	if !hasOwner {
		return "", base.Errorf(base.CodeInvalidArgument, "service %q assigns no shards in the directory, so no instance owns a key", service)
	}
	return owner, nil
}

// answerQuery serves a request of a node of callerService. Its error has CodeMoved only if another attempt may succeed.
func (f *Forwarder) answerQuery(ctx context.Context, callerService string, message *request) *response {
	name := message.call.Method
	kernel, registry := f.host.FindQueries(message.instance)
	query, isStarted := registry.findQuery(name)
	_, isListed := f.options.GetDirectory().GetService(callerService)
	switch {
	case message.kind != kindQuery:
		return newFailure(base.Errorf(base.CodePermissionDenied, "a request of kind %d is no query", message.kind))
	case !isListed && callerService != f.options.Service: // Its connection precedes this directory. A new one is refused until it is listed again.
		return newFailure(base.Errorf(base.CodeMoved, "service %q is not in the directory of node %s", callerService, f.options.Node))
	case !isStarted:
		return newFailure(base.Errorf(base.CodeMoved, "its kernel has not started on node %s", f.options.Node))
	case query == nil:
		return newFailure(base.Errorf(base.CodeUnknownMethod, "instance %s has no handler for query %s", message.instance, name))
	case query.policy.RestrictsCallers && !slices.Contains(query.policy.AllowedCallers, callerService):
		return newFailure(base.Errorf(base.CodePermissionDenied, "query %s does not allow service %s", name, callerService))
	}
	answer := new(response)
	if message.queryDepth > 0 {
		ctx = database.WithQueryDepth(ctx, min(int(message.queryDepth), maxQueryDepth))
	}
	info := base.CallInfo{Method: name.String(), Function: "Query", Caller: callerService, Metadata: message.call.Metadata}
	answer.call.Response.Data, answer.err = f.runQuery(ctx, kernel, query, message, info)
	_, answer.isApplicationError = errors.AsType[applicationError](answer.err)
	return answer
}

func (f *Forwarder) runQuery(
	ctx context.Context, kernel Kernel, query *registeredQuery, message *request, info base.CallInfo,
) (encoded []byte, err error) {
	limit := int64(query.policy.ConcurrencyLimit)
	if limit <= 0 {
		limit = defaultQueryLimit
	}
	defer query.activeCount.Add(-1)
	if activeCount := query.activeCount.Add(1); activeCount > limit {
		return nil, base.Errorf(base.CodeBacklogFull, "instance %s already has %d of these queries", message.instance, limit)
	} else if activeCount <= maxGrownStackCount {
		growStack(0)
	}
	timeout := base.PickEarliest(cmp.Or(message.call.GetTimeout(), defaultQueryTimeout), query.policy.AttemptTimeout)
	if query.policy.AttemptTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = base.WithTimeout(ctx, f.scheduler, query.policy.AttemptTimeout)
		defer cancel()
	}
	if err := kernel.WaitUntilActive(ctx); err != nil {
		return nil, base.Errorf(base.CodeMoved, "%w", err)
	}
	hasRun := false
	var handlerErr error
	admission := query.admissions[database.GetQueryDepth(ctx)]
	executionCtx, endExecution := engine.InterceptExecution(ctx, f.options.Interceptor, info, f.options.Logger.Warn)
	err = f.runAdmittedView(executionCtx, kernel, admission, timeout, func(ctx context.Context, tx *engine.Tx) error {
		if key := message.call.RoutingKey; key != "" { // A query without one has named its instance.
			if err := f.checkShardIsOwned(tx, message.instance, directory.GetShard(key)); err != nil {
				return err
			}
		}
		hasRun = true
		startTime := f.getTime()
		encoded, handlerErr = query.buildResponse(ctx, f.scheduler, tx, message.call.Payload)
		if handlerErr == nil || ctx.Err() == nil {
			admission.recordResponse(len(encoded), f.getTime()-startTime)
		} else {
			admission.recordInterruption()
		}
		return handlerErr
	})
	endExecution(err)
	switch {
	case err == nil:
		if err := record.CheckSize("response", len(encoded), f.options.Limits.MaxPayloadBytes); err != nil {
			return nil, err
		}
		return encoded, nil
	case errors.Is(context.Cause(ctx), context.DeadlineExceeded):
		return nil, base.Errorf(base.CodeAttemptTimeout, "the query exceeded its handler's timeout of %s", query.policy.AttemptTimeout)
	case !hasRun || kernel.Err() != nil:
		return nil, base.Errorf(base.CodeMoved, "%w", err)
	case base.GetCode(err) == base.CodeMoved && base.GetCode(handlerErr) != base.CodeMoved:
		return nil, err // View has found the replica damaged, and kernel.Err is nil until the writer has stopped.
	case base.IsApplicationError(err):
		return nil, applicationError{protocol.ConvertHandlerError(err)}
	}
	return nil, protocol.ConvertHandlerError(err)
}

// runAdmittedView waits for admission before View, so that a waiting query holds no snapshot.
func (f *Forwarder) runAdmittedView(ctx context.Context, kernel Kernel, admission *queryAdmission, timeout time.Duration, read engine.TxFunc) error {
	if err := admission.acquireSlot(ctx, f.scheduler, timeout); err != nil {
		return err
	}
	defer admission.releaseSlot()
	return kernel.View(ctx, read)
}

// growStack makes the runtime enlarge the goroutine's stack to what SQLite needs. A growth costs time for each frame on the
// stack, and took a tenth of a query's CPU time when it happened inside SQLite. index keeps the compiler from omitting the frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}
