package main

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// checkRegisters builds the history of each register from the operations that succeeded, and the swaps that committed
// although their client saw no outcome.
func (k *checker) checkRegisters() {
	unconfirmed, histories := map[string]event{}, map[string][]event{}
	addOperation := func(e event) {
		name := e.Instance + " " + e.Access.Register
		histories[name] = append(histories[name], e)
	}
	for _, row := range k.instanceEvents[registerRow] {
		unconfirmed[row.Token] = row
	}
	for _, e := range k.instanceEvents[registerAccessed] {
		_, hasRow := unconfirmed[e.Token]
		k.checkRegisterAccess(e, hasRow)
		if !e.Access.HasFailed {
			delete(unconfirmed, e.Token)
			addOperation(e)
		}
	}
	for _, row := range unconfirmed {
		row.Time = time.Time{}
		addOperation(row)
	}
	for _, name := range slices.Sorted(maps.Keys(histories)) {
		modes := groupEvents(histories[name], func(e event) accessMode { return e.Access.Mode })
		basic := slices.Concat(modes[swapAccess], modes[viewAccess], modes[emptyUpdateAccess])
		k.checkHistory(registersAreLinearizable, name, basic, len(basic))
		k.checkHistory(failedUpdatesAreLinearizable, name, slices.Concat(basic, modes[failedUpdateAccess]), len(modes[failedUpdateAccess]))
		k.checkHistory(queriesAreLinearizable, name, slices.Concat(basic, modes[queryAccess]), len(modes[queryAccess]))
	}
}

func (k *checker) checkHistory(tested promise, name string, operations []event, observationCount int) {
	if observationCount > 0 {
		k.observe(tested, name, isLinearizable(operations))
		k.verdicts[tested].observationCount += observationCount - 1
	}
}

func (k *checker) checkRegisterAccess(e event, hasRow bool) {
	subject := fmt.Sprintf("%s %s %s", e.Token, e.Access.Mode, e.Code)
	if k.isDeposedAt(e, e.Since) {
		k.observe(deposedLeaderAnswersNothing, subject, e.Access.HasFailed)
	}
	switch {
	case !e.Access.HasFailed && e.Access.Mode == swapAccess:
		k.observe(commitIsSaved, subject, hasRow)
		if k.precedesReplicaLoss(e.Time) {
			k.observe(replicaLossKeepsCommits, subject, hasRow)
		}
	case e.Code == callkernel.CodeCommitUnknown:
		k.observe(unknownCommitIsAtomic, subject, e.Stopped)
	case e.Access.HasFailed:
		k.observe(getCommitFailurePromise(e.Code), subject, !hasRow)
		isExpected := e.Stopped && (e.Code == "" || e.Code == callkernel.CodeStopped) || k.hasFaultCause(e)
		k.observe(exitFailsOnlyItsFunction, subject, isExpected)
	}
}
