package main

import (
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel"
)

// checkData looks for the data of another call in everything that the kernel returned for c.
// checkEffects and checkOutcome cover the response.
func (k *checker) checkData(c *call) {
	var id callkernel.CallID
	if commits := slices.Concat(c.events[callCommitted], c.events[callRow]); len(commits) > 0 {
		id = commits[0].CallID
	}
	method, requestHash := "timer:reminder", c.buildRequest().computeHash()
	if c.Kind != timerCall {
		method = serviceName + "." + string(c.Kind)
	}
	for kind, events := range c.events {
		for _, e := range events {
			if e.Code == codeBusy || e.Code == codeDeclined {
				k.observe(dataBelongsToCall, c.Token, e.Message == c.Token)
			}
			switch kind {
			case statusSeen, statusPolled:
				k.observe(dataBelongsToCall, c.Token, e.CallID == id && e.Method == method)
			case resultRow, compensationRow:
				k.observe(dataBelongsToCall, c.Token, e.RequestHash == requestHash)
			case resultRead:
				result := c.getResult()
				isSame := e.State == result.State && e.Code == result.Code && e.Value == result.Value
				mayLackRequest := c.IsIdempotent && e.Retention > 0
				k.observe(storedPayloadsAreIntact, c.Token, e.CallID == id && (e.RequestHash == requestHash || mayLackRequest) && isSame)
			case attemptStarted:
				hasOwnMetadata := maps.Equal(e.Metadata, map[string]string{tokenMetadataKey: c.Token})
				k.observe(dataBelongsToCall, c.Token, e.RequestHash == requestHash && e.Method == method && e.Caller == c.caller && hasOwnMetadata)
			}
		}
	}
}

// getFailureCode returns the code of the planned failures that application.failFunction causes.
func (p *plan) getFailureCode() callkernel.Code {
	if p.Exit != "" {
		return callkernel.CodePanic
	}
	return codeBusy
}

func (k *checker) checkUpdateError(c *call) {
	for _, e := range c.events[callRolledBack] {
		// The end of the context has no code.
		isExpected := e.Code == "" || e.Code == callkernel.CodeStopped || c.RollsBack && e.Code == c.getFailureCode() || k.hasFaultCause(e)
		if e.Code == callkernel.CodeMoved || e.Code == callkernel.CodeDiskFull {
			k.observe(getCommitFailurePromise(e.Code), c.Token, !c.has(callRow))
		}
		k.observe(exitFailsOnlyItsFunction, c.Token, isExpected)
	}
	if c.RollsBack {
		k.observe(exitFailsOnlyItsFunction, c.Token, !c.has(callCommitted))
	}
}

func (k *checker) checkPolls(c *call) {
	var previous event
	for _, poll := range c.events[statusPolled] {
		conflictCount := c.countEvents(statusSeen, func(e event) bool { return e.Revision == poll.Revision && !hasSameStatus(e, poll) })
		k.observe(pollsAreConsistent, c.Token, poll.Revision >= previous.Revision && conflictCount == 0)
		previous = poll
	}
}

func hasSameStatus(first, second event) bool {
	return first.State == second.State && first.Callee == second.Callee && first.Value == second.Value
}
