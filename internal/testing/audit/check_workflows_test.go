package main

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTicksAreRequiredUntilLastClientCall(t *testing.T) {
	for name, c := range map[string]struct {
		expectedViolationCount int
		lastPlan               plan
	}{
		"client call": {2, plan{Token: "b"}},
		"child":       {0, plan{Token: "a/0", Parent: "a"}},
		"follow-up":   {0, plan{Token: "a" + followUpSuffix}},
	} {
		t.Run(name, func(t *testing.T) {
			tick := event{Kind: tickRow, Token: "-", Since: time.Unix(10, 0)}
			lastCall := event{Kind: callPlanned, Token: c.lastPlan.Token, Plan: &c.lastPlan, Time: time.Unix(12, 0).Add(scheduleMargin)}
			require.Len(t, checkEvents(plan{}, failoverRun, tick, lastCall).verdicts[tickFiresOnce].violations, c.expectedViolationCount)
		})
	}
}

func listWorkflowCases() []violationCase {
	buildEvent := func(kind eventKind, value string) event {
		return event{Kind: kind, Token: "-", Value: value, Since: recordStart}
	}
	buildTick := func(second int64) event { return event{Kind: tickRow, Token: "-", Since: time.Unix(second, 0)} }
	var (
		first, second, last = buildEvent(signalRow, "1"), buildEvent(signalRow, "2"), buildEvent(signalRow, lastSignal)
		effect              = buildEvent(signalEffectRow, "1 end")
		set, fire           = buildEvent(uniqueSetRow, "1"), buildEvent(uniqueFireRow, "1")
		row, swap           = buildAccess(registerRow, "w", swapAccess, 0, ""), buildAccess(registerAccessed, "w", swapAccess, 0, "")
	)
	redrive := []event{
		failoverRun, buildEvent(partRow, ""), buildEvent(redriveRow, "1"), buildEvent(redriveEffectRow, ""),
		{Kind: redriveResultRow, Token: "-", Value: "1", State: done},
	}
	return []violationCase{
		{signalsArriveInOrder, plan{}, []event{failoverRun, first, last, second, effect, effect}},
		{signalsArriveInOrder, plan{}, []event{failoverRun, first, buildEvent(signalEffectRow, "1"), last}},
		{signalsArriveInOrder, plan{}, []event{failoverRun, buildEvent(caseSelected, "1")}},
		{signalsArriveInOrder, plan{}, []event{failoverRun, buildEvent(workflowFailed, "error")}},
		{selectionIsSaved, plan{}, []event{failoverRun, buildEvent(caseSelected, "1"), buildEvent(caseSelected, "1"), buildEvent(caseSelected, "")}},
		{tickFiresOnce, plan{}, []event{failoverRun, buildTick(1), buildTick(2), buildTick(2)}},
		{tickFiresOnce, plan{}, []event{failoverRun, buildTick(1), buildTick(3)}},
		{uniqueTimerHolds, plan{}, []event{failoverRun, set, set, fire, fire}},
		{uniqueTimerHolds, plan{}, []event{failoverRun, set, fire, set}},
		{uniqueTimerHolds, plan{}, []event{failoverRun, set, fire, buildEvent(uniqueSetRow, "2")}},
		{redriveContinuesRun, plan{}, append(slices.Clone(redrive), buildEvent(partRow, ""))},
		{redriveContinuesRun, plan{}, append(slices.Clone(redrive), buildEvent(redriveRepeated, "2"))},
		{searchFindsCalls, plan{}, []event{failoverRun, buildEvent(redriveRepeated, "1")}},
		{queriesAreLinearizable, plan{}, []event{failoverRun, row, swap, buildAccess(registerAccessed, "r", queryAccess, 6, "")}},
		{queriesAreLinearizable, plan{}, []event{failoverRun, buildEvent(queryFailed, "")}},
	}
}
