package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestCallMovesOnlyAfterPossibleRejection(t *testing.T) {
	var (
		short          = plan{Kind: shortCall}
		first, retry   = event{Kind: attemptStarted, Attempt: 1}, event{Kind: attemptStarted, Attempt: 2}
		local          = event{Kind: attemptStarted, Attempt: 1, Caller: "caller"}
		moved          = event{Kind: attemptStarted, Attempt: 1, Instance: "other"}
		running        = event{Kind: statusSeen, State: callkernel.StateRunning, Callee: "caller"}
		exit, shutdown = event{Kind: functionExited, Token: "-"}, event{Kind: shutdownSignaled, Token: "-"}
		row, restart   = event{Kind: fireRow, Token: "-"}, event{Kind: processStarted, Token: "-"}
		removal        = event{Kind: faultStarted, Token: "-", Value: removalFaultName}
		drained, added = event{Kind: drainFinished, Token: "-"}, event{Kind: instanceAdded, Token: "-"}
	)
	for name, c := range map[string]struct {
		expectedViolationCount int
		plan                   plan
		events                 []event
	}{
		"Goexit and shutdown": {0, short, []event{shutdown, first, exit, row, moved}},
		"Goexit and drain":    {0, short, []event{removal, restart, first, exit, row, moved, drained, added}},
		"kill and drain":      {0, short, []event{first, removal, restart, moved, drained, added}},

		"move before the shutdown":       {1, short, []event{first, exit, moved, shutdown, moved}},
		"move before the Goexit":         {1, short, []event{shutdown, first, moved, exit, moved}},
		"move and return":                {1, short, []event{moved, shutdown, first, exit, moved}},
		"move before the drain restarts": {1, short, []event{first, exit, removal, moved, restart, drained, added}},
		"local call and shutdown":        {1, short, []event{shutdown, local, exit, moved}},
		"local call and drain":           {1, short, []event{local, removal, restart, moved, drained, added}},
		"status proves a committed run":  {1, short, []event{first, running, exit, shutdown, moved}},
		"retry proves a committed run":   {1, short, []event{first, retry, removal, restart, moved, drained, added}},
		"rerun without a rollback":       {1, short, []event{shutdown, first, exit, first, row, moved}},
		"shutdown of another process":    {1, short, []event{{Kind: shutdownSignaled, Token: "-", Process: 1}, first, exit, moved}},
		"Goexit in another process":      {1, short, []event{shutdown, first, {Kind: functionExited, Token: "-", Process: 1}, moved}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Len(t, checkEvents(c.plan, c.events...).verdicts[unreachableCallWaits].violations, c.expectedViolationCount)
		})
	}
}

func TestExtraAttemptRequiresInterruption(t *testing.T) {
	for name, c := range map[string]struct {
		expectedViolationCount    int
		processes, attemptNumbers []int
	}{
		"takeover":                      {0, []int{1, 1, 2, 2, 2}, []int{1, 2, 2, 3, 4}},
		"paused leader writes last":     {0, []int{1, 2, 2, 2, 1}, []int{1, 2, 3, 4, 2}},
		"no takeover":                   {1, []int{1, 1, 1, 1, 1}, []int{1, 2, 3, 4, 2}},
		"takeover and too few attempts": {1, []int{1, 2, 2}, []int{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			var events []event
			for index, process := range c.processes {
				events = append(events, event{Kind: attemptStarted, Process: process, Attempt: c.attemptNumbers[index]})
			}
			events = append(events, event{Kind: resultRow, State: failed, Code: codeBusy})
			require.Len(t, checkEvents(plan{Kind: shortCall}, events...).verdicts[errorsAreRetried].violations, c.expectedViolationCount)
		})
	}
}
