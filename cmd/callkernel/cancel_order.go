package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// A cancel of several calls must start no work. A parent whose child is cancelled first gets an error and can take a fallback,
// so a child waits until its selected ancestors have ended. The cancel of an ordered call binds its successor, so that goes first.
// The cancel of a running call frees a concurrency slot, so the calls of its method that wait for one go first.
//
// A handler can also wait for a call that it has submitted, which therefore counts as its detached child. See unlinkSuccessors for exceptions.

// ancestorPollInterval separates the lookups of ancestors whose cancel is undecided.
const ancestorPollInterval = 50 * time.Millisecond

// orderingQueue identifies the calls that run one after another. It is zero for a call without an ordering key.
type orderingQueue struct{ instance, service, key string }

// plannedCall is a selected call or an ancestor of one. Outcome is empty until a request has returned one.
type plannedCall struct {
	adminapi.CancelResult

	// parentID is the parent, the submitter, or the re-drive, which takes over the waits of a failed call.
	parentID base.CallID
	callee   string
	queue    orderingQueue
	// selectionIndex is the index of a selected call in cancelPlan.selectedCalls.
	selectionIndex int
	// isParentKnown is false until a lookup has found an ancestor, or a call that an earlier release has listed.
	isParentKnown bool
	// hasEnded can be newer than State. It is also set if no known instance stores the call.
	hasEnded                        bool
	isSelected, isBound, isDetached bool
	isSubmitted, isDelayed          bool
}

func newPlannedCall(call *adminapi.Record) *plannedCall {
	planned := &plannedCall{
		CancelResult:  adminapi.CancelResult{CallID: call.CallID, State: call.State},
		isParentKnown: call.IsRoot || !call.Parent.IsZero(), isBound: call.Bound, isDelayed: !call.Bound && !call.WakeAt.IsZero(),
	}
	planned.applyRecord(call)
	return planned
}

// applyRecord sets the fields that an ancestor needs.
func (c *plannedCall) applyRecord(call *adminapi.Record) {
	c.Instance, c.Method, c.callee, c.hasEnded = call.Instance, call.Method, call.Peer, call.State.IsFinal()
	switch c.isSubmitted = !call.Submitter.IsZero() && !c.hasEnded; {
	case c.isSubmitted:
		c.parentID, c.isDetached = call.Submitter, true
	case !call.RedrivenAs.IsZero():
		c.parentID, c.isDetached = call.RedrivenAs, false
	default:
		c.parentID, c.isDetached = call.Parent, call.Detached
	}
	if call.OrderingKey != "" {
		service, _, _ := strings.Cut(call.Method, ".")
		c.queue = orderingQueue{call.Instance, service, call.OrderingKey}
	}
}

func (c *plannedCall) isRunning() bool { return c.isBound && c.State == base.StateRunning }

// mayTakeSlot reports whether the call may start as soon as a running call of its method has ended.
func (c *plannedCall) mayTakeSlot() bool { return !c.isRunning() && !c.isDelayed }

// isQueued reports whether the call may wait for a predecessor with its ordering key.
func (c *plannedCall) isQueued() bool { return c.queue != orderingQueue{} && !c.isBound }

// mayStart reports whether the end of another call can start this one.
func (c *plannedCall) mayStart() bool { return c.isQueued() || c.mayTakeSlot() }

// cancelPlan sends the cancel requests of one command.
type cancelPlan struct {
	*session

	selectedCalls []*plannedCall
	// listingFailures names the instances whose calls may match the filter without being in selectedCalls.
	listingFailures []adminapi.Failure
	// outcomeDeadline ends the wait for outcomes. If it is zero, no request waits.
	outcomeDeadline time.Time
	// keepsOrder says that the operator has chosen the order of selectedCalls. A handler can wait for a call that it has not made.
	keepsOrder bool

	callsByID       map[base.CallID]*plannedCall
	requestFailures []adminapi.Failure
	// lookupErr is an error that has left the parent or the state of a call unknown.
	lookupErr error
}

// cancelCalls gives each selected call an outcome, unless its instance is among requestFailures.
// It skips the remaining children once none has become ready for half of --timeout.
func (p *cancelPlan) cancelCalls(ctx context.Context) {
	p.findAncestors(ctx)
	remaining := slices.Clone(p.selectedCalls)
	slices.SortFunc(remaining, func(a, b *plannedCall) int { return cmp.Compare(b.CallID.Counter, a.CallID.Counter) })
	for progressTime := time.Now(); len(remaining) > 0; {
		isLastPass := time.Since(progressTime) > p.timeout/2 || ctx.Err() != nil
		if isLastPass {
			p.unlinkSuccessors(ctx, remaining, true)
		}
		ready, awaitedIDs := p.listReadyCalls(remaining, isLastPass)
		for _, batch := range p.listBatches(ready) {
			p.sendRequests(ctx, batch)
		}
		remaining = slices.DeleteFunc(remaining, func(call *plannedCall) bool {
			return call.Outcome != "" || hasFailure(p.requestFailures, call.Instance)
		})
		switch {
		case isLastPass:
			for _, call := range remaining {
				call.Outcome = adminapi.CancelSkipped
			}
			return
		case len(ready) > 0:
			progressTime = time.Now()
		default:
			time.Sleep(ancestorPollInterval)
		}
		if p.refreshCalls(ctx, awaitedIDs) > 0 {
			progressTime = time.Now()
		}
	}
}

func hasFailure(failures []adminapi.Failure, instance string) bool {
	return slices.ContainsFunc(failures, func(failure adminapi.Failure) bool { return failure.Instance == instance })
}

// findAncestors fills callsByID. The path between two selected calls can lead through others.
func (p *cancelPlan) findAncestors(ctx context.Context) {
	p.callsByID = map[base.CallID]*plannedCall{}
	mayHaveAncestors := len(p.listingFailures) > 0
	for index, call := range p.selectedCalls {
		call.isSelected, call.selectionIndex, p.callsByID[call.CallID] = true, index, call
		mayHaveAncestors = mayHaveAncestors || call.isBound && len(p.selectedCalls) > 1
	}
	if !mayHaveAncestors {
		for _, call := range p.selectedCalls {
			call.isParentKnown = true
		}
		return
	}
	var unknownIDs []base.CallID
	for _, call := range p.selectedCalls {
		if !call.isParentKnown {
			unknownIDs = append(unknownIDs, call.CallID)
		}
		unknownIDs = p.addParent(unknownIDs, call)
	}
	p.refreshCalls(ctx, unknownIDs)
	p.unlinkSuccessors(ctx, p.selectedCalls, false)
}

// resourceSet has the ordering keys and concurrency slots that some calls hold.
type resourceSet struct {
	queues  map[orderingQueue]bool
	methods map[string]bool
}

func newResourceSet() resourceSet { return resourceSet{map[orderingQueue]bool{}, map[string]bool{}} }

func (s resourceSet) addHolder(call *plannedCall) {
	s.queues[call.queue], s.methods[call.Method] = true, true
}

// mayBlock reports whether call may wait for a resource in s.
func (s resourceSet) mayBlock(call *plannedCall) bool {
	if call.isQueued() {
		return s.queues[call.queue]
	}
	return call.mayTakeSlot() && s.methods[call.Method]
}

// unlinkSuccessors clears parentID of each submitted one of calls that would start while it is held back, because the command cannot delay
// the release of its ordering key or its slot. If that is due to an ancestor or to the last pass, a call whose submitter waits for it stays
// linked. Other calls stay linked without that check, since a handler that restarts after a failover has yet to repeat its wait.
func (p *cancelPlan) unlinkSuccessors(ctx context.Context, calls []*plannedCall, isLastPass bool) {
	childResources, ancestorResources := newResourceSet(), newResourceSet()
	var heldCalls []*plannedCall
	for _, call := range calls {
		if ancestor, _ := p.findUndecidedAncestor(call); ancestor == nil || call.hasEnded {
			continue
		}
		if !call.isDetached && call.isBound && (call.isRunning() || call.queue != orderingQueue{}) {
			childResources.addHolder(call) // The cancel of its parent ends it.
		}
		if !call.mayStart() {
			continue
		}
		for ancestor := p.callsByID[call.parentID]; ancestor != nil; ancestor = p.callsByID[ancestor.parentID] {
			ancestorResources.addHolder(ancestor)
		}
		if call.isSubmitted && p.callsByID[call.parentID] != nil && p.callsByID[call.parentID].isParentKnown {
			heldCalls = append(heldCalls, call)
		}
	}
	callsBySubmitterMethod := map[string][]*plannedCall{}
	for _, call := range heldCalls {
		switch submitter := p.callsByID[call.parentID]; {
		case childResources.mayBlock(call) || call.isQueued() && call.queue == submitter.queue:
			call.parentID = base.CallID{}
		case ancestorResources.mayBlock(call) || isLastPass:
			callsBySubmitterMethod[submitter.Method] = append(callsBySubmitterMethod[submitter.Method], call)
		}
	}
	for method, submittedCalls := range callsBySubmitterMethod {
		isAwaited, failures := p.listAwaitedCalls(ctx, method)
		for _, call := range submittedCalls {
			if !isAwaited[call.CallID] && !hasFailure(failures, p.callsByID[call.parentID].callee) {
				call.parentID = base.CallID{}
			}
		}
	}
}

// listAwaitedCalls returns the calls for which the handlers of method wait now.
func (p *cancelPlan) listAwaitedCalls(ctx context.Context, method string) (isAwaited map[base.CallID]bool, _ []adminapi.Failure) {
	filter := adminapi.Filter{Kinds: []adminapi.Kind{adminapi.KindRun}, States: []base.State{base.StateRunning}, Method: method, NewestFirst: true}
	replies := adminapi.Broadcast(p.known, func(callee adminapi.Target) (ids []base.CallID, _ error) {
		err := visitRecords(ctx, callee, filter, func(run adminapi.Record) { ids = append(ids, run.AwaitedCalls...) })
		return ids, err
	})
	isAwaited = map[base.CallID]bool{}
	for _, reply := range replies {
		for _, id := range reply.Result {
			isAwaited[id] = true
		}
	}
	return isAwaited, adminapi.ListFailures(replies)
}

// addParent appends the id of the parent of call to unknownIDs if it is new in callsByID.
func (p *cancelPlan) addParent(unknownIDs []base.CallID, call *plannedCall) []base.CallID {
	if call.parentID.IsZero() {
		return unknownIDs
	}
	if p.callsByID[call.parentID] == nil {
		p.callsByID[call.parentID] = &plannedCall{CancelResult: adminapi.CancelResult{CallID: call.parentID}}
		unknownIDs = append(unknownIDs, call.parentID)
	}
	return unknownIDs
}

// refreshCalls reads the state and the parent of each of ids and of their new ancestors, and returns how many of them have ended.
func (p *cancelPlan) refreshCalls(ctx context.Context, ids []base.CallID) (finalCount int) {
	var parentIDs []base.CallID
	visitCalls(ctx, p.known, ids, func(id base.CallID, found adminapi.Record, err error) {
		switch call := p.callsByID[id]; {
		case err == nil:
			call.applyRecord(&found)
			call.isParentKnown = true
			if parentIDs = p.addParent(parentIDs, call); call.hasEnded {
				finalCount++
			}
		case isMissingCall(err): // It has ended, or its caller is outside the directory and so is not selected.
			call.isParentKnown, call.hasEnded = true, true
		default:
			p.lookupErr = err
		}
	})
	if len(parentIDs) > 0 {
		finalCount += p.refreshCalls(ctx, parentIDs)
	}
	return finalCount
}

// listReadyCalls returns those of remaining, which is newest first, that can be cancelled now, and the ancestors for which the others wait.
// Before the last pass, the calls whose cancel would start a waiting one wait too, unless a call that may start waits for their end.
func (p *cancelPlan) listReadyCalls(remaining []*plannedCall, isLastPass bool) (ready []*plannedCall, awaitedIDs []base.CallID) {
	isAwaited, hasWaitingCall := map[base.CallID]bool{}, map[orderingQueue]bool{}
	hasSlotWaiter, isExempt := map[string]bool{}, map[*plannedCall]bool{}
	for _, call := range remaining {
		if ancestor, _ := p.findUndecidedAncestor(call); !call.hasEnded && call.mayStart() {
			isExempt[ancestor] = true
		}
	}
	for _, call := range remaining {
		ancestor, _ := p.findUndecidedAncestor(call)
		switch {
		case !call.hasEnded && ancestor != nil:
			isAwaited[ancestor.CallID] = true
			hasWaitingCall[call.queue] = hasWaitingCall[call.queue] || call.isQueued()
		case !hasWaitingCall[call.queue] || isExempt[call] || isLastPass:
			ready = append(ready, call)
			continue
		}
		hasSlotWaiter[call.Method] = hasSlotWaiter[call.Method] || call.mayTakeSlot()
	}
	ready = slices.DeleteFunc(ready, func(call *plannedCall) bool {
		return hasSlotWaiter[call.Method] && call.isRunning() && !isExempt[call] && !isLastPass
	})
	return ready, slices.Collect(maps.Keys(isAwaited))
}

// findUndecidedAncestor returns the outermost open ancestor of call that this command cancels or may cancel, or nil. That can be call itself,
// if its parent is unknown. isAffected says that the command ends call, directly or through its parent.
func (p *cancelPlan) findUndecidedAncestor(call *plannedCall) (ancestor *plannedCall, isAffected bool) {
	if !call.isParentKnown {
		return call, true
	}
	isAffected = call.isSelected || hasFailure(p.listingFailures, call.Instance)
	parent := p.callsByID[call.parentID]
	if parent == nil {
		return nil, isAffected
	}
	ancestor, isParentAffected := p.findUndecidedAncestor(parent)
	if ancestor == nil && isParentAffected && !parent.hasEnded {
		ancestor = parent
	}
	return ancestor, isAffected || isParentAffected && !call.isDetached
}

// sendRequests cancels calls, in their order on each instance.
func (p *cancelPlan) sendRequests(ctx context.Context, calls []*plannedCall) {
	idsByInstance := map[string][]base.CallID{}
	for _, call := range calls {
		if !hasFailure(p.requestFailures, call.Instance) {
			idsByInstance[call.Instance] = append(idsByInstance[call.Instance], call.CallID)
		}
	}
	replies := adminapi.Broadcast(p.selected, func(caller adminapi.Target) (results []adminapi.CancelResult, _ error) {
		for ids := range slices.Chunk(idsByInstance[caller.Name], adminapi.MaxPageSize) {
			pageResults, err := caller.Controller.CancelCalls(ctx, adminapi.CancelRequest{CallIDs: ids, Wait: max(0, time.Until(p.outcomeDeadline))})
			if results = append(results, pageResults...); err != nil {
				return results, err
			}
		}
		return results, nil
	})
	for _, reply := range replies {
		for _, result := range reply.Result {
			call := p.callsByID[result.CallID]
			call.CancelResult, call.hasEnded = result, result.Outcome != adminapi.CancelRequested
		}
	}
	p.requestFailures = append(p.requestFailures, adminapi.ListFailures(replies)...)
}

// explainSkip returns the error for call, whose outcome is CancelSkipped.
func (p *cancelPlan) explainSkip(call *plannedCall) error {
	ancestor, _ := p.findUndecidedAncestor(call)
	ancestor = cmp.Or(ancestor, p.callsByID[call.parentID]) // The requests of the last pass can have ended it.
	cause := "has not ended"
	if !ancestor.isParentKnown {
		cause = fmt.Sprintf("cannot be read (%v)", p.lookupErr)
	}
	return newExitError(exitFailure, "calls such as %s were skipped, because call %s %s, and the handler that made them could answer their cancel "+
		"with a fallback; repeat the command later, or cancel such a call alone by its id", call.CallID, ancestor.CallID, cause)
}
