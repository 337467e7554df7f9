package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// listBatches splits ready, which is newest first, into the batches that are cancelled one after another. The successors in a queue
// are unbound and go first, since the cancel of a parent can end their predecessor on any instance.
func (p *cancelPlan) listBatches(ready []*plannedCall) [][]*plannedCall {
	var first, others []*plannedCall
	for _, call := range ready {
		if !call.isBound && (!p.keepsOrder || call.queue != orderingQueue{}) {
			first = append(first, call)
		} else {
			others = append(others, call)
		}
	}
	if !p.keepsOrder {
		hasSlotWaiter := map[string]bool{}
		for _, call := range others {
			hasSlotWaiter[call.Method] = hasSlotWaiter[call.Method] || call.mayTakeSlot()
		}
		var earlier, slotHolders []*plannedCall
		for _, call := range others {
			if call.isRunning() && hasSlotWaiter[call.Method] {
				slotHolders = append(slotHolders, call)
			} else {
				earlier = append(earlier, call)
			}
		}
		return [][]*plannedCall{first, earlier, slotHolders}
	}
	p.sortBySelection(others)
	batches := [][]*plannedCall{first}
	for _, methodCalls := range splitConsecutiveCalls(others, func(call *plannedCall) string { return call.Method }) {
		batches = append(batches, listMethodBatches(methodCalls)...)
	}
	return batches
}

// sortBySelection restores the operator's order, except that no call that may take a slot follows a running call of its method.
// The operator can have put a handler before a call for which it waits, and to which no record links it. So the running calls move back
// if their service has made none of the unlinked calls. Otherwise the waiting calls move forward.
func (p *cancelPlan) sortBySelection(calls []*plannedCall) {
	slices.SortFunc(calls, func(a, b *plannedCall) int { return cmp.Compare(a.selectionIndex, b.selectionIndex) })
	servicesByInstance := map[string]string{}
	for _, target := range p.known {
		servicesByInstance[target.Name] = target.Service
	}
	firstRunningIndexes, lastWaitingIndexes, hasUnlinkedCall := map[string]int{}, map[string]int{}, map[string]bool{}
	for _, call := range slices.Backward(calls) {
		if call.isRunning() {
			firstRunningIndexes[call.Method] = call.selectionIndex
		} else if call.mayTakeSlot() {
			lastWaitingIndexes[call.Method] = max(lastWaitingIndexes[call.Method], call.selectionIndex)
		}
		if call.parentID.IsZero() {
			hasUnlinkedCall[servicesByInstance[call.Instance]] = true
		}
	}
	getIndex := func(call *plannedCall) int {
		service, _, _ := strings.Cut(call.Method, ".")
		mayAwaitCall := hasUnlinkedCall[service] || hasUnlinkedCall[""] // The service of an instance can be unknown.
		switch index, hasRunningCall := firstRunningIndexes[call.Method]; {
		case mayAwaitCall && hasRunningCall && call.mayTakeSlot():
			return min(index, call.selectionIndex)
		case !mayAwaitCall && call.isRunning():
			return max(lastWaitingIndexes[call.Method], call.selectionIndex)
		default:
			return call.selectionIndex
		}
	}
	slices.SortStableFunc(calls, func(a, b *plannedCall) int { return cmp.Compare(getIndex(a), getIndex(b)) })
}

// listMethodBatches orders calls of one method. The running and the delayed ones go last, since the others would take the freed
// concurrency slots, and keep their order across instances.
func listMethodBatches(calls []*plannedCall) [][]*plannedCall {
	var unbound, waiting, others []*plannedCall
	for _, call := range calls {
		switch {
		case !call.mayTakeSlot():
			others = append(others, call)
		case call.isBound:
			waiting = append(waiting, call)
		default:
			unbound = append(unbound, call)
		}
	}
	batches := [][]*plannedCall{unbound, waiting}
	// A request ends a delayed call at once, before the callee of an earlier id in it has decided.
	batches = append(batches, splitConsecutiveCalls(others, func(call *plannedCall) string { return fmt.Sprint(call.Instance, call.isDelayed) })...)
	return slices.DeleteFunc(batches, func(batch []*plannedCall) bool { return len(batch) == 0 })
}

// splitConsecutiveCalls splits calls at each change of the result of getKey.
func splitConsecutiveCalls(calls []*plannedCall, getKey func(*plannedCall) string) (groups [][]*plannedCall) {
	for index, call := range calls {
		if index == 0 || getKey(call) != getKey(calls[index-1]) {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], call)
	}
	return groups
}
