package main

import (
	"slices"
	"time"
)

// maxLoss bounds the age of a commit that the restore of a lost service lacks.
const maxLoss = 5 * time.Second

type findingKey struct{ name, callID string }

func checkRestoreReports(c *checker) {
	if len(c.ServiceRestores) == 0 {
		return
	}
	findings, restores, counts := map[findingKey]finding{}, map[findingKey]serviceRestore{}, map[string]int{}
	for _, restore := range slices.Backward(c.ServiceRestores) {
		for _, f := range restore.Findings {
			findings[findingKey{f.Name, f.CallID}], restores[findingKey{f.Name, f.CallID}] = f, restore
			counts[f.Name]++
		}
	}
	assertFinding := func(isExpected bool, name, id, methodName, account string) {
		f, isReported := findings[findingKey{name, id}]
		if isExpected || isReported {
			c.assertTrue(isExpected && f.Method == methodName && f.RoutingKey == account && f.Labels[accountLabel] == account,
				"%s of %s %s for %s: expected %t, and the report has %+v", name, methodName, id, account, isExpected, f)
		}
	}
	var oldestLoss time.Duration
	accounts := map[string]string{}
	for _, call := range c.Calls {
		if accounts[call.Request.Key] = call.Request.Account; call.Method == bookMethod.String() {
			continue // Its effect is in PostgreSQL.
		}
		effects := c.getEffects(call.Method, call.Request.Key)
		isReplaced := hasEffectOfOtherRun(call.getLastOutcome(), effects)
		isLost := call.Outcome.State == stateDone && len(effects) == 0 || isReplaced
		if isReplaced {
			assertFinding(true, findingExtraEffect, call.ID, call.Method, call.Request.Account)
		}
		assertFinding(isLost, findingLostEffect, call.ID, call.Method, call.Request.Account)
		if restore, isReported := restores[findingKey{findingLostEffect, call.ID}]; isReported {
			age := restore.LossStart.Sub(call.Outcome.SeenAt)
			oldestLoss = max(oldestLoss, age)
			c.assertTrue(age <= maxLoss, "%s is lost, and was confirmed %v before the restored time", call.ID, age)
		}
		if call.Outcome.WasInDoubt {
			assertFinding(true, findingInDoubt, call.ID, call.Method, call.Request.Account)
		}
	}
	for _, e := range c.Effects {
		if e.Kind == notifyMethod.String() {
			isLost := !slices.ContainsFunc(c.getEffects(depositMethod.String(), e.Key), func(deposit effect) bool { return deposit.Value == e.Value })
			assertFinding(isLost, findingLostCall, e.Value, e.Kind, accounts[e.Key])
		}
	}
	c.addFigure("%d restores, findings %v; the oldest lost effect was confirmed %v before the restored time", len(c.ServiceRestores), counts, oldestLoss)
}
