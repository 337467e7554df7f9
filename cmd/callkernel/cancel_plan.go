package main

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const forcedCancelAdvice = "--force cancels the calls anyway, which can start a waiting one, or the fallback of a handler that waits for one. " +
	"To avoid fallbacks, cancel the handlers in an earlier command."

// selectedCall is a call that a cancel command has selected. Outcome is empty until a request has returned one.
type selectedCall struct {
	adminapi.CancelResult

	// The remaining fields describe the call that the cancel can stop, which is the latest re-drive of a failed one.
	run base.HeldCall
	// makerID is the parent or the submitter, or zero.
	makerID         base.CallID
	isOpen, isBound bool
}

// findService returns the service of method, which is SERVICE.NAME. Both names can contain dots, so it takes the longest of known.
func findService(known adminapi.Fleet, method string) string {
	service, _, _ := strings.Cut(method, ".")
	for _, target := range known {
		if len(target.Service) > len(service) && strings.HasPrefix(method, target.Service+".") {
			service = target.Service
		}
	}
	return service
}

func newSelectedCall(known adminapi.Fleet, call, latest *adminapi.Record) *selectedCall {
	service := findService(known, latest.Method)
	isOpen := latest.Kind == adminapi.KindCall && !latest.State.IsFinal() && latest.State != base.StateInDoubt
	selected := &selectedCall{
		CancelResult: adminapi.CancelResult{Instance: call.Instance, CallID: call.CallID, Method: call.Method, State: latest.State},
		run:          base.HeldCall{CallID: latest.CallID, RunID: latest.RunID, Service: service, Callee: latest.Peer},
		makerID:      cmp.Or(latest.Parent, latest.Submitter), isOpen: isOpen, isBound: isOpen && latest.Bound,
	}
	if latest.CallID != call.CallID {
		selected.Redrive = latest.CallID
	}
	return selected
}

// cancelPlan sends the requests of one cancel command.
type cancelPlan struct {
	*session

	calls []*selectedCall
	// listingFailures names the instances whose calls may match the filter without being in calls.
	listingFailures, requestFailures []adminapi.Failure
	// methodFilter is Filter.Method of that filter.
	methodFilter string
	// outcomeTimeout bounds the wait for the outcomes of all requests.
	outcomeTimeout time.Duration
}

// cancelCalls gives each call an outcome, unless its instance is among requestFailures. After an error, it has cancelled nothing.
func (p *cancelPlan) cancelCalls(ctx context.Context, isForced bool) error {
	open := slices.DeleteFunc(slices.Clone(p.calls), func(call *selectedCall) bool { return !call.isOpen })
	if len(open) > 0 && !isForced {
		if err := cmp.Or(p.checkMakersListed(open), p.checkUnlistedRuns(ctx, open)); err != nil {
			return err
		}
	}
	if len(open) < 2 {
		p.sendRequests(ctx)
		return nil
	}
	holder := newRunHolder(p.session, isForced)
	if err := holder.holdSelectedCalls(ctx, open); err != nil {
		return err
	}
	if p.sendRequests(ctx); len(p.requestFailures) > 0 {
		p.printNotice("calls that were not cancelled stay held for %s. Repeat the command, or let them continue with 'callkernel cancel --release-holds'.",
			base.MaxHoldDuration)
		return nil
	}
	hasEnded := map[base.CallID]bool{}
	for _, call := range open {
		hasEnded[call.run.CallID] = call.Outcome != adminapi.CancelRequested
	}
	holder.shrinkHolds(ctx, hasEnded)
	return nil
}

// checkMakersListed refuses the cancel of a call whose parent or submitter may match the filter on an instance that has not answered.
func (p *cancelPlan) checkMakersListed(open []*selectedCall) error {
	if len(p.listingFailures) == 0 {
		return nil
	}
	isSelected := map[base.CallID]bool{}
	for _, call := range open {
		isSelected[call.CallID] = true
	}
	for _, call := range open {
		if failure := p.listingFailures[0]; !call.makerID.IsZero() && !isSelected[call.makerID] {
			return newExitError(getExitCode(failure.Error), "nothing was cancelled, because call %s, whose handler has made the selected call %s, "+
				"may match on an instance that has not answered; %s: %v\n%s", call.makerID, call.CallID, failure.Instance, failure.Error, forcedCancelAdvice)
		}
	}
	return nil
}

// checkUnlistedRuns refuses the command while a callee has an open run that may match the filter, and whose caller has not answered.
// Its handler would not be held, and can wait for a selected call to which no record links it.
func (p *cancelPlan) checkUnlistedRuns(ctx context.Context, open []*selectedCall) error {
	calleeFailures := slices.Clone(p.listingFailures)
	callees := slices.DeleteFunc(slices.Clone(p.known), func(callee adminapi.Target) bool { return hasFailure(p.listingFailures, callee.Name) })
	for _, failure := range p.listingFailures {
		filter := adminapi.Filter{Kinds: []adminapi.Kind{adminapi.KindRun}, States: adminapi.OpenStates, Method: p.methodFilter, Peer: failure.Instance}
		replies := adminapi.Broadcast(callees, func(callee adminapi.Target) (id base.CallID, _ error) {
			err := visitRecords(ctx, callee, filter, func(run adminapi.Record) {
				if !run.IsCompensation {
					id = run.CallID
				}
			})
			return id, err
		})
		calleeFailures = append(calleeFailures, adminapi.ListFailures(replies)...)
		for _, reply := range replies {
			if !reply.Result.IsZero() {
				return newExitError(getExitCode(failure.Error), "nothing was cancelled, because call %s, which %s runs, may match on an instance "+
					"that has not answered; %s: %v\nA --method that excludes that call avoids this. %s",
					reply.Result, reply.Instance, failure.Instance, failure.Error, forcedCancelAdvice)
			}
		}
	}
	return p.checkUnlistedCallees(calleeFailures, open)
}

// checkUnlistedCallees is checkUnlistedRuns for the callees that have not answered either. Only a handler of the service that has made a
// call can wait for it.
func (p *cancelPlan) checkUnlistedCallees(failures []adminapi.Failure, open []*selectedCall) error {
	if len(failures) == 0 {
		return nil
	}
	callsByService := map[string]base.CallID{}
	for _, call := range open {
		caller, _ := p.known.GetTarget(call.Instance)
		callsByService[caller.Service] = call.CallID
	}
	for _, failure := range failures {
		callee, _ := p.known.GetTarget(failure.Instance)
		if id, hasCall := callsByService[callee.Service]; hasCall && mayMatchService(p.methodFilter, callee.Service) {
			return newExitError(getExitCode(failure.Error), "nothing was cancelled, because a handler that matches the filter may wait for the "+
				"selected call %s on an instance that has not answered; %s: %v\nA --method that excludes the methods of %s avoids this. %s",
				id, failure.Instance, failure.Error, callee.Service, forcedCancelAdvice)
		}
	}
	return nil
}

// mayMatchService reports whether methodFilter, a value of Filter.Method, can select a method of service.
func mayMatchService(methodFilter, service string) bool {
	prefix, isPrefix := strings.CutSuffix(methodFilter, "*")
	return methodFilter == "" || strings.HasPrefix(prefix, service+".") || isPrefix && strings.HasPrefix(service+".", prefix)
}

// sendRequests cancels the unbound calls first, newest first. Those then end at their caller, without getting the credit or the ordering key
// of a cancelled predecessor.
func (p *cancelPlan) sendRequests(ctx context.Context) {
	outcomeDeadline := time.Now().Add(p.outcomeTimeout)
	for _, isBound := range []bool{false, true} {
		callsByInstance := map[string][]*selectedCall{}
		for _, call := range p.calls {
			if call.isBound == isBound && !hasFailure(p.requestFailures, call.Instance) {
				callsByInstance[call.Instance] = append(callsByInstance[call.Instance], call)
			}
		}
		p.requestFailures = append(p.requestFailures, adminapi.ListFailures(adminapi.Broadcast(p.selected, func(caller adminapi.Target) (any, error) {
			return nil, cancelAtCaller(ctx, caller, callsByInstance[caller.Name], outcomeDeadline)
		}))...)
	}
}

func cancelAtCaller(ctx context.Context, caller adminapi.Target, calls []*selectedCall, outcomeDeadline time.Time) error {
	slices.SortFunc(calls, func(a, b *selectedCall) int { return cmp.Compare(b.run.CallID.Counter, a.run.CallID.Counter) })
	for page := range slices.Chunk(calls, adminapi.MaxPageSize) {
		request := adminapi.CancelRequest{Wait: max(0, time.Until(outcomeDeadline))}
		for _, call := range page {
			request.CallIDs = append(request.CallIDs, call.CallID)
		}
		results, err := caller.Controller.CancelCalls(ctx, request)
		if err != nil {
			return err
		}
		for index, result := range results {
			page[index].CancelResult = result
		}
	}
	return nil
}

func hasFailure(failures []adminapi.Failure, instance string) bool {
	return slices.ContainsFunc(failures, func(failure adminapi.Failure) bool { return failure.Instance == instance })
}
