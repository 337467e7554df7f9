package main

import (
	"cmp"
	"fmt"
	"slices"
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
		waiting := slices.DeleteFunc(slices.Clone(others), (*plannedCall).isRunning)
		return [][]*plannedCall{first, waiting, slices.DeleteFunc(others, (*plannedCall).mayTakeSlot)}
	}
	sortBySelection(others)
	batches := [][]*plannedCall{first}
	for _, methodCalls := range splitConsecutiveCalls(others, func(call *plannedCall) string { return call.Method }) {
		batches = append(batches, listMethodBatches(methodCalls)...)
	}
	return batches
}

// sortBySelection restores the operator's order, except that no call that may take a slot follows the first running call of its method.
func sortBySelection(calls []*plannedCall) {
	slices.SortFunc(calls, func(a, b *plannedCall) int { return cmp.Compare(a.selectionIndex, b.selectionIndex) })
	firstRunningIndexes := map[string]int{}
	for _, call := range slices.Backward(calls) {
		if call.isRunning() {
			firstRunningIndexes[call.Method] = call.selectionIndex
		}
	}
	getIndex := func(call *plannedCall) int {
		if index, hasRunningCall := firstRunningIndexes[call.Method]; hasRunningCall && call.mayTakeSlot() {
			return min(index, call.selectionIndex)
		}
		return call.selectionIndex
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
