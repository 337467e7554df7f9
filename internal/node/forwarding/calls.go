package forwarding

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const (
	// maxCachedEpochs bounds Forwarder.owners. Each takeover adds one epoch.
	maxCachedEpochs = 1 << 14
	// submitResultTimeout bounds how long a submitter lacks the id of its committed call. A repeated request finds that call
	// only while its idempotency key is retained.
	submitResultTimeout = minResendTimeout / 2
)

// Submit commits call on the instance that owns its idempotency key, and returns a call with at least its id. With
// awaitsResult, another node answers with the final state and the response of a call that ends soon, which saves a request.
func (f *Forwarder) Submit(ctx context.Context, call *protocol.CallRequest, awaitsResult bool) (engine.Call, error) {
	answer, err := f.submitToKeyOwner(ctx, call, awaitsResult)
	if err == nil {
		err = f.noteSubmittedCall(ctx, answer.call.ID, answer.instance)
	}
	return answer.call, err
}

func (f *Forwarder) noteSubmittedCall(ctx context.Context, id base.CallID, owner string) error {
	f.RememberOwner(id.Epoch, owner)
	return engine.NoteSubmittedCall(ctx, id, owner)
}

func (f *Forwarder) submitToKeyOwner(ctx context.Context, call *protocol.CallRequest, awaitsResult bool) (*response, error) {
	if err := cmp.Or(
		engine.CheckOutsideTransaction(ctx),
		checkKeyedPayloadSize("request", call.Payload, f.options.Limits.MaxPayloadBytes),
		call.CheckRoutingKey(f.options.GetDirectory(), &f.options.Limits),
		f.checkHookIsDeclared(call.Method),
	); err != nil {
		return new(response), err
	}
	engine.MarkCompensation(ctx, call)
	call.RequiresResultHook = slices.Contains(f.options.ResultHooks, call.Method)
	call.MayRepeat, call.Submitter = engine.MayRepeat(ctx), engine.GetSubmitter(ctx)
	engine.NoteUnsavedWork(ctx)
	engine.InterceptCall(ctx, f.options.Interceptor, call, f.options.Logger.Warn)
	service := f.options.Service
	owner, hasOwner := f.options.GetDirectory().GetKeyOwner(service, directory.GetShard(call.IdempotencyKey))
	if !hasOwner {
		return new(response), base.Errorf(base.CodeInvalidArgument,
			`Submit needs "instances" or "shards" for service %q in the directory, so that a key keeps its owner when a node is added`, service)
	}
	call.IsAwaitedByRedrive = engine.IsAwaitedByRedrive(ctx, owner)
	awaitsResult = awaitsResult && f.host.GetLeader(owner).Node != f.options.Node
	answer, err := f.sendRequest(ctx, &request{kind: kindSubmit, instance: owner, call: *call, awaitsResult: awaitsResult})
	if call.Instance != "" && base.GetCode(err) == base.CodeUnsupportedVersion {
		err = base.Errorf(base.CodeUnsupportedVersion, "the node that runs instance %s does not support SubmitAll and WithInstance; "+
			"finish the upgrade of service %s, and submit the call again", owner, service)
	}
	return answer, err
}

// WaitForCall is engine.WaitForCall on the instance that made the call id.
func (f *Forwarder) WaitForCall(
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	if err := engine.CheckOutsideTransaction(ctx); err != nil {
		return err
	}
	if running, kernel := f.findLocalOwner(id); running != nil && kernel.IsKnownActive(running) {
		// This copies neither a request nor the call. After an error of the engine, a request finds the next one.
		hasRead := false
		err := running.WaitForCallOutsideTransaction(ctx, id, payloads, condition, func(call *engine.Call) error {
			hasRead = true
			return read(call)
		})
		if hasRead || ctx.Err() != nil && errors.Is(err, ctx.Err()) {
			return err
		}
	}
	return f.waitForCallByRequest(ctx, id, payloads, condition, read)
}

// FindCompensation is engine.FindCompensation on the instance that made the call submittedID.
func (f *Forwarder) FindCompensation(ctx context.Context, submittedID, undoneID base.CallID) (base.CallID, base.State, error) {
	answer := new(response)
	owner, err := f.findOwner(ctx, submittedID)
	if err == nil {
		answer, err = f.sendRequest(ctx, &request{kind: kindFindCompensation, instance: owner, callID: undoneID})
	}
	return answer.call.ID, answer.call.State, err
}

// findLocalOwner returns the engine that made the call id, or nil unless the node knows that it runs that engine.
func (f *Forwarder) findLocalOwner(id base.CallID) (*engine.Engine, Kernel) {
	return f.host.FindEngine(f.getOwner(id.Epoch))
}

func (f *Forwarder) waitForCallByRequest(
	ctx context.Context, id base.CallID, payloads engine.Payloads, condition record.WaitCondition, read func(*engine.Call) error,
) error {
	if condition.Kind == record.WaitForResult && condition != record.AnyRecord && payloads != engine.AllPayloads {
		if stopped := f.takeStoppedCall(id); stopped != nil {
			return read(stopped)
		}
	}
	owner, err := f.findOwner(ctx, id)
	for message := (&request{kind: kindRead, instance: owner, callID: id, payloads: payloads, condition: condition}); err == nil; {
		var answer *response
		if answer, err = f.sendRequest(ctx, message); err == nil && condition.IsSatisfiedBy(answer.call.Summarize()) {
			if err = read(&answer.call); condition.Kind == record.WaitForCancel && answer.call.State == base.StateCancelled {
				f.cacheStoppedCall(&answer.call)
			}
			return err
		}
		message.condition.MinRevision = answer.call.Revision + 1
	}
	return err
}

// RememberOwner records that instance has made the calls of epoch.
func (f *Forwarder) RememberOwner(epoch base.Epoch, instance string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.owners) == maxCachedEpochs && f.owners[epoch] != instance {
		clear(f.owners)
	}
	f.owners[epoch] = instance
}

func (f *Forwarder) getOwner(epoch base.Epoch) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.owners[epoch]
}

// findOwner returns the instance that made the call id.
func (f *Forwarder) findOwner(ctx context.Context, id base.CallID) (string, error) {
	if owner := f.getListedOwner(id.Epoch); owner != "" {
		return owner, nil
	}
	// The first search of a burst answers those that wait for the window.
	byteCount := max(len(f.options.GetDirectory().ListServiceNames(f.options.Service)), 1) * requestBytes
	flow, err := f.acquireWindow(ctx, windowKey{kind: kindRead}, flowKey{epoch: id.Epoch}, 0, byteCount)
	if err != nil {
		return "", err
	}
	defer f.releaseWindow(flow, byteCount)
	if owner := f.getListedOwner(id.Epoch); owner != "" {
		return owner, nil
	}
	return f.searchOwner(ctx, id)
}

// getListedOwner returns "" unless the owner of epoch is known and in the directory.
func (f *Forwarder) getListedOwner(epoch base.Epoch) string {
	owner := f.getOwner(epoch)
	if _, isListed := f.options.GetDirectory().GetInstance(owner); !isListed {
		return ""
	}
	return owner
}

// searchOwner asks all instances at once.
func (f *Forwarder) searchOwner(ctx context.Context, id base.CallID) (owner string, err error) {
	searchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	names, ended := f.options.GetDirectory().ListServiceNames(f.options.Service), f.scheduler.NewSignal()
	search := &ownerSearch{remainingCount: len(names)}
	for _, name := range names {
		f.scheduler.Go(func() {
			_, err := f.sendRequest(searchCtx, &request{kind: kindRead, instance: name, callID: id, condition: record.AnyRecord})
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if search.addAnswer(name, err) {
				ended.Notify()
			}
		})
	}
	if len(names) > 0 {
		if err := ended.Wait(ctx); err != nil {
			return "", err
		}
	}
	f.mutex.Lock()
	owner, err = search.owner, search.err
	f.mutex.Unlock()
	if owner == "" {
		if unlisted := f.host.ListUnlistedInstances(); err == nil && len(unlisted) > 0 {
			return "", newUnlistedError(unlisted[0])
		}
		return "", cmp.Or(err, error(base.Errorf(base.CodeUnknownCall, "no instance of service %s has made call %q", f.options.Service, id)))
	}
	f.RememberOwner(id.Epoch, owner)
	return owner, nil
}

// newUnlistedError does not deny a call or a token, which instance may have.
func newUnlistedError(instance string) error {
	return base.Errorf(base.CodeCommitUnknown, "the directory of this node lacks instance %s; repeat the request once it lists that", instance)
}

// ownerSearch collects the answers of searchOwner. Forwarder.mutex guards it.
type ownerSearch struct {
	remainingCount int
	owner          string
	// err is the failure of an instance that may be the owner.
	err error
}

func (s *ownerSearch) addAnswer(instance string, err error) (isDone bool) {
	s.remainingCount--
	switch code := base.GetCode(err); {
	case err == nil || code == base.CodeExpired:
		s.owner = instance
	case code != base.CodeUnknownCall:
		s.err = err
	}
	return s.owner != "" || s.remainingCount == 0
}

// executeRequest runs message on this node. An error has CodeMoved if another attempt may succeed.
func (f *Forwarder) executeRequest(ctx context.Context, message *request) *response {
	switch now := f.scheduler.Now(); {
	case message.kind == kindClock:
		return &response{clock: processTime{f.options.ProcessID, now.Monotonic}}
	case message.startTime == processTime{}:
		message.call.SetSubmitTime(now.Monotonic)
	case message.startTime.processID != f.options.ProcessID:
		return newFailure(errRerouted)
	default:
		message.call.SetSubmitTime(message.startTime.monotonic)
		if message.startWallTime != 0 {
			ownStartWallTime := now.Wall.Add(min(message.startTime.monotonic-now.Monotonic, 0))
			message.call.ShiftAbsoluteTimes(time.Duration(ownStartWallTime - message.startWallTime))
		}
	}
	running, kernel := f.host.FindEngine(message.instance)
	if running == nil {
		return newFailure(errRerouted)
	}
	// A new database may replace a lost one, which has the keys and the calls.
	answer, err := new(response), kernel.WaitUntilActive(ctx)
	if err == nil {
		*answer, err = f.executeOnEngine(ctx, running, message)
	}
	if err == nil && message.kind == kindSubmit && message.awaitsResult && answer.instance == "" {
		f.awaitResult(ctx, running, message.call.Method, &answer.call)
	}
	isDamaged := base.GetCode(err) == base.CodeCorrupt && kernel.IsStoppedBy(ctx, running, err)
	// The repetitions keep failing here, which makes this node hand the instance over.
	awaitsMove := base.GetCode(err) == base.CodeDiskFull && f.host.CanLeaveFullDisk(message.instance)
	if cause := running.Err(); isDamaged || awaitsMove || cause != nil && errors.Is(err, cause) {
		err = errRerouted
	}
	answer.err = err
	return answer
}

// awaitResult completes submitted, which has only its id, if that call ends within submitResultTimeout.
func (f *Forwarder) awaitResult(ctx context.Context, running *engine.Engine, method base.MethodName, submitted *engine.Call) {
	ctx, cancel := base.WithTimeout(ctx, f.scheduler, submitResultTimeout)
	defer cancel()
	condition := record.WaitCondition{Kind: record.WaitForResult, Method: method}
	// After an error, the submitter waits with a request of its own, which reports a lasting one.
	_ = running.WaitForCall(ctx, submitted.ID, engine.ResponsePayload, condition, func(call *engine.Call) error {
		*submitted = *call
		return nil
	})
}

func (f *Forwarder) executeOnEngine(ctx context.Context, running *engine.Engine, message *request) (response, error) {
	var answer response
	var err error
	switch message.kind {
	case kindSubmit:
		return f.executeSubmit(ctx, running, message)
	case kindCancel:
		err = running.Update(ctx, func(_ context.Context, tx *engine.Tx) (err error) {
			answer.cancelID, err = tx.CancelWithToken(message.callID, message.cancelToken)
			return err
		})
	case kindSignal:
		err = executeSignal(ctx, running, message)
	case kindCallback:
		answer, err = executeCallback(ctx, running, message)
	case kindFindCompensation:
		answer.call.ID, answer.call.State, err = running.FindCompensation(ctx, message.callID)
	case kindRead:
		err = running.WaitForCall(ctx, message.callID, message.payloads, message.condition, func(call *engine.Call) error {
			answer.call = *call
			return nil
		})
	default:
		err = newUnknownKindError(message.kind)
	}
	if err != nil {
		return response{}, err
	}
	return answer, nil
}
