package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// A cancel of several calls must start no work: the end of one call frees a slot or an ordering key for another, and lets a handler that
// waits for it take its fallback. So the command first holds their runs and those of their attached descendants, in two passes:
//
//  1. A short hold keeps them from starting or resuming. A refusal after it has disturbed no handler.
//  2. A long hold also ends the current attempts, whose slots no held run can take any more. If the command dies while it cancels,
//     the remaining runs stay held for base.MaxHoldDuration.
//
// journal/bulk-cancel-holds.md has the alternatives.

const (
	// minFirstHoldDuration is extended by the timeouts of unresponsive instances.
	minFirstHoldDuration = time.Minute
	// protectedRunPollInterval separates the checks of runs that are past DisableCancel.
	protectedRunPollInterval = 50 * time.Millisecond
)

// runHolder holds the runs of one cancel command.
type runHolder struct {
	*session

	isForced bool
	// requiredInstances are the callees of bound, selected calls. Any other instance has no selected run, so its failure is no refusal.
	requiredInstances map[string]bool
	// isProtectionRefused has the selected calls, and those whose handlers have made one.
	isProtectionRefused map[base.CallID]bool

	// names are those of the holds so far, and contacted the instances that may have stored one.
	names     []string
	contacted map[string]bool
	// errorsByInstance has the first failure of each instance, which gets no further hold.
	errorsByInstance map[string]*base.Error
	// heldCalls are those of the latest pass, with their descendants.
	heldCalls []base.HeldCall
}

func newRunHolder(s *session, isForced bool) *runHolder {
	return &runHolder{
		session: s, isForced: isForced, requiredInstances: map[string]bool{}, isProtectionRefused: map[base.CallID]bool{},
		contacted: map[string]bool{}, errorsByInstance: map[string]*base.Error{},
	}
}

// holdSelectedCalls runs both passes for the open calls. After an error, it has released their holds.
func (h *runHolder) holdSelectedCalls(ctx context.Context, selected []*selectedCall) error {
	calls := make([]base.HeldCall, len(selected))
	for index, call := range selected {
		calls[index] = call.run
		h.isProtectionRefused[call.run.CallID], h.isProtectionRefused[call.makerID] = true, true
		if call.isBound {
			h.requiredInstances[call.run.Callee] = true
		}
	}
	for _, request := range []adminapi.HoldRequest{
		{Duration: min(minFirstHoldDuration+4*h.timeout, base.MaxHoldDuration)}, {Duration: base.MaxHoldDuration, Interrupts: true},
	} {
		request.Name = h.addName()
		if err := errors.Join(h.checkHolds(ctx, request, h.holdWithDescendants(ctx, request, calls)), ctx.Err()); err != nil {
			h.releaseHolds(context.WithoutCancel(ctx), h.names)
			return err
		}
	}
	for _, instance := range slices.Sorted(maps.Keys(h.errorsByInstance)) {
		h.printNotice("%s holds no run, so the cancels can start work there: %v", instance, h.errorsByInstance[instance])
	}
	return nil
}

func (h *runHolder) addName() string {
	h.names = append(h.names, "cancel-"+rand.Text())
	return h.names[len(h.names)-1]
}

// holdWithDescendants sets heldCalls, and returns those that are past DisableCancel.
func (h *runHolder) holdWithDescendants(ctx context.Context, request adminapi.HoldRequest, calls []base.HeldCall) (protected []base.HeldCall) {
	callsByID := map[base.CallID]base.HeldCall{}
	for h.heldCalls = nil; len(calls) > 0; {
		for _, call := range calls {
			callsByID[call.CallID] = call
		}
		h.heldCalls = append(h.heldCalls, calls...)
		report := h.sendHolds(ctx, request, calls)
		for _, id := range report.CancelDisabled {
			protected = append(protected, callsByID[id])
		}
		calls = slices.DeleteFunc(report.Children, func(child base.HeldCall) bool { return callsByID[child.CallID].CallID == child.CallID })
	}
	return protected
}

// sendHolds sends each of calls to the instances that can have its run, and merges their reports.
func (h *runHolder) sendHolds(ctx context.Context, request adminapi.HoldRequest, calls []base.HeldCall) (merged base.HoldReport) {
	callsByCallee, callsByService := map[string][]base.HeldCall{}, map[string][]base.HeldCall{}
	for _, call := range calls {
		if sent := (base.HeldCall{CallID: call.CallID, RunID: call.RunID}); call.Callee != "" {
			callsByCallee[call.Callee] = append(callsByCallee[call.Callee], sent)
		} else {
			callsByService[call.Service] = append(callsByService[call.Service], sent)
		}
	}
	callees := slices.DeleteFunc(slices.Clone(h.known), func(callee adminapi.Target) bool {
		return h.errorsByInstance[callee.Name] != nil || len(callsByCallee[callee.Name])+len(callsByService[callee.Service]) == 0
	})
	for _, reply := range adminapi.Broadcast(callees, func(callee adminapi.Target) (reports []base.HoldReport, _ error) {
		page := request
		for page.Calls = range slices.Chunk(slices.Concat(callsByCallee[callee.Name], callsByService[callee.Service]), base.MaxHeldCalls) {
			report, err := callee.Controller.HoldRuns(ctx, page)
			if reports = append(reports, report); err != nil {
				return reports, err
			}
		}
		return reports, nil
	}) {
		if reply.Error != nil {
			h.errorsByInstance[reply.Instance] = reply.Error
		}
		h.contacted[reply.Instance] = h.contacted[reply.Instance] || reply.Error == nil || len(reply.Result) > 1
		for _, report := range reply.Result {
			merged.CancelDisabled, merged.Children = append(merged.CancelDisabled, report.CancelDisabled...), append(merged.Children, report.Children...)
		}
	}
	return merged
}

// checkHolds returns the refusal of a command whose cancels could start work. It gives runs that are past DisableCancel half of --timeout to end.
func (h *runHolder) checkHolds(ctx context.Context, request adminapi.HoldRequest, protected []base.HeldCall) error {
	if h.isForced {
		return nil
	}
	protected = slices.DeleteFunc(protected, func(call base.HeldCall) bool { return !h.isProtectionRefused[call.CallID] })
	for deadline := time.Now().Add(h.timeout / 2); ; time.Sleep(protectedRunPollInterval) {
		if err := h.checkRequiredInstances(); err != nil || len(protected) == 0 {
			return err
		}
		if time.Now().After(deadline) {
			return newExitError(exitFailure, "nothing was cancelled, because handlers that have called DisableCancel are open: %d, such as that of call %s. "+
				"They could answer the cancel of another call with a fallback. Repeat the command when they have ended, or pass --force",
				len(protected), protected[0].CallID)
		}
		openIDs := h.sendHolds(ctx, request, protected).CancelDisabled
		protected = slices.DeleteFunc(protected, func(call base.HeldCall) bool { return !slices.Contains(openIDs, call.CallID) })
	}
}

func (h *runHolder) checkRequiredInstances() error {
	for _, instance := range slices.Sorted(maps.Keys(h.requiredInstances)) {
		exitCode, cause := exitFailure, fmt.Errorf("it is not among the known instances; pass a --directory that lists it")
		if failure := h.errorsByInstance[instance]; failure != nil {
			if cause = failure; failure.Code != base.CodeInvalidArgument {
				exitCode = getExitCode(failure)
			}
		} else if _, isKnown := h.known.GetTarget(instance); isKnown {
			continue
		}
		return newExitError(exitCode, "nothing was cancelled, because %s cannot hold the selected runs: %v\n%s", instance, cause, forcedCancelAdvice)
	}
	return nil
}

// shrinkHolds follows the commit of all cancel requests. It releases the holds of the calls that have ended.
func (h *runHolder) shrinkHolds(ctx context.Context, hasEnded map[base.CallID]bool) {
	released := h.names
	open := slices.DeleteFunc(slices.Clone(h.heldCalls), func(call base.HeldCall) bool { return hasEnded[call.CallID] })
	if 2*len(open) > len(h.heldCalls) {
		released = released[:1] // Their cancels have yet to reach most callees.
	} else {
		h.sendHolds(ctx, adminapi.HoldRequest{Name: h.addName(), Duration: base.MaxHoldDuration}, open)
	}
	for instance := range h.errorsByInstance {
		delete(h.contacted, instance) // It may lack the new hold.
	}
	h.releaseHolds(ctx, released)
}

func (h *runHolder) releaseHolds(ctx context.Context, names []string) {
	callees := slices.DeleteFunc(slices.Clone(h.known), func(callee adminapi.Target) bool { return !h.contacted[callee.Name] })
	for _, failure := range adminapi.ListFailures(adminapi.Broadcast(callees, func(callee adminapi.Target) (adminapi.ReleaseResult, error) {
		return callee.Controller.ReleaseHolds(ctx, adminapi.ReleaseRequest{Names: names})
	})) {
		h.printNotice("%s may still hold runs, which 'callkernel status' reports: %v", failure.Instance, failure.Error)
	}
}

// releaseAllHolds is "cancel --release-holds".
func releaseAllHolds(ctx context.Context, s *session) error {
	replies := adminapi.Broadcast(s.selected, func(callee adminapi.Target) (adminapi.ReleaseResult, error) {
		return callee.Controller.ReleaseHolds(ctx, adminapi.ReleaseRequest{})
	})
	var total adminapi.ReleaseResult
	for _, reply := range replies {
		total.RunCount += reply.Result.RunCount
	}
	return errors.Join(s.printResult(total, func(p *printer) { p.printLine("Released runs: %d", total.RunCount) }),
		s.reportFailures(adminapi.ListFailures(replies)))
}
