package main

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
)

func countIf(isTrue bool) int {
	if isTrue {
		return 1
	}
	return 0
}

// hasEffectOfOtherRun reports whether the only effect of a done call is not the one that its response names.
func hasEffectOfOtherRun(o outcome, effects []effect) bool {
	return o.State == stateDone && len(effects) == 1 && o.Receipt != receipt{effects[0].Instance, effects[0].Sequence, effects[0].Value}
}

func checkEffects(c *checker) {
	for _, call := range c.Calls {
		effects, last := c.getEffects(call.Method, call.Request.Key), call.getLastOutcome()
		lacksEffect := len(effects) == 0 && last.State == stateDone || hasEffectOfOtherRun(last, effects)
		if lacksEffect && len(c.ServiceRestores) > 0 && call.Method != bookMethod.String() {
			continue // checkRestoreReports decides.
		}
		if last.State == stateInDoubt {
			c.assertTrue(len(c.ServiceRestores) > 0, "%s %s is in doubt without a lost majority", call.Method, call.ID)
			continue
		}
		isValid := len(effects) == countIf(last.State == stateDone) && !hasEffectOfOtherRun(last, effects)
		c.assertTrue(isValid, "%s %s has the outcome %+v and the effects %+v", call.Method, call.Request.Key, last, effects)
		hasCause := call.IsCancelRequested || call.Termination != "" || !call.Request.FailsUntil.IsZero() || last.State == stateRolledBack
		if !hasCause && call.Outcome.State != stateDone || last.WasInDoubt && len(c.ServiceRestores) == 0 {
			c.assertTrue(false, "%s %s has the outcome %+v without a cause", call.Method, call.Request.Key, call.Outcome)
		}
	}
	// This covers the calls of backlogs too, which no client knows.
	for key, effects := range c.effectsByKey {
		if len(effects) > 1 && keyedMethods[key.kind] != nil && key.kind != reserveMethod.String() && key.kind != notifyMethod.String() {
			c.assertTrue(false, "%s %s has the effects %+v", key.kind, key.key, effects)
		}
	}
	for _, e := range c.Effects {
		if e.Kind == depositMethod.String() && e.Value != "" {
			notifications := slices.DeleteFunc(slices.Clone(c.getEffects(notifyMethod.String(), e.Key)), func(n effect) bool { return n.Value != e.Value })
			c.assertTrue(len(notifications) == 1, "the call %s of the deposit %s has %d effects", e.Value, e.Key, len(notifications))
		}
	}
}

func checkResultHooks(c *checker) {
	for _, call := range c.Calls {
		if call.Method != payoutMethod.String() && call.Method != bookMethod.String() {
			continue
		}
		var expected, actual []string
		for _, o := range []outcome{call.Outcome, call.Redrive} {
			if o.isFinal() {
				expected = append(expected, o.State)
			}
		}
		for _, e := range c.getEffects(kindResult, call.Request.Key) {
			actual = append(actual, e.Value)
		}
		c.assertTrue(slices.Equal(expected, actual), "%s %s has the outcomes %v, and its hook has seen %v", call.Method, call.Request.Key, expected, actual)
	}
}

func checkTerminations(c *checker) {
	counts := map[string]int{}
	for _, call := range c.Calls {
		if call.Termination == "" {
			continue
		}
		counts[call.Termination+", "+call.Outcome.State]++
		isTerminated := call.Outcome.ErrorCode == terminationTerminated
		// An earlier run of the command can have terminated a call that a later one finds finished.
		c.assertTrue(isTerminated || call.Termination != terminationTerminated, "%s is terminated, and has the outcome %+v", call.ID, call.Outcome)
		if call.Method == payoutMethod.String() {
			_, hasStarted := c.firstRequests[call.Request.Key]
			abortCount := len(c.getEffects(kindAbort, call.Request.Key))
			// The provider's request can be of the re-drive.
			isCertain := !isTerminated || hasStarted && c.firstRequests[call.Request.Key].SentAt.Before(call.Outcome.SeenAt)
			c.assertTrue(abortCount == countIf(isTerminated) || !isCertain && abortCount == 0, "%s is %s, with %d effects of OnAbort",
				call.ID, call.Outcome.State, abortCount)
		}
	}
	c.addFigure("%v", counts)
}

func checkChildren(c *checker) {
	counts := map[string]int{}
	for _, call := range c.Calls {
		if call.Method != batchMethod.String() && call.Method != payoutMethod.String() {
			continue
		}
		counts[call.Outcome.State+", "+cmp.Or(call.Redrive.State, "no re-drive")]++
		for index := range call.Request.Count {
			key := getChildKey(call.Request.Key, index)
			effectCount, compensationCount := len(c.getEffects(reserveMethod.String(), key)), len(c.getEffects(kindCompensation, key))
			c.assertTrue(effectCount-compensationCount == countIf(call.getLastOutcome().State == stateDone) &&
				compensationCount <= countIf(call.Outcome.State != stateDone)+countIf(call.Redrive.isFinal() && call.Redrive.State != stateDone),
				"the child %s of %s (%s, re-drive %q) has %d effects and %d compensations",
				key, call.ID, call.Outcome.State, call.Redrive.State, effectCount, compensationCount)
		}
	}
	c.addFigure("parents: %v", counts)
}

func checkCallbacks(c *checker) {
	webhooksByKey, counts := map[string][]webhook{}, map[string]int{}
	for _, w := range c.Webhooks {
		webhooksByKey[w.Key] = append(webhooksByKey[w.Key], w)
		counts[strconv.Itoa(w.Status)+w.Outcome]++
	}
	for _, call := range c.Calls {
		if call.Method != settleMethod.String() || call.Outcome.State != stateDone {
			continue
		}
		result, completedCount, acceptedCount := call.Outcome.Receipt.Value, 0, 0
		for _, w := range webhooksByKey[call.Request.Key] {
			isValid := map[int]bool{
				http.StatusOK:                  result == w.Payload,
				http.StatusUnprocessableEntity: result != w.Payload && result != valueTimeout,
				http.StatusGone:                result == valueTimeout,
			}[w.Status]
			c.assertTrue(isValid && w.Token == c.firstRequests[w.Key].Token, "%s has the result %q, and the webhook %+v", call.ID, result, w)
			completedCount += countIf(w.Outcome == webhookCompleted)
			acceptedCount += countIf(w.Status == http.StatusOK)
		}
		c.assertTrue(completedCount <= 1 && (acceptedCount > 0) == (result != valueTimeout),
			"%s has the result %q, %d accepted webhooks and %d that completed it", call.ID, result, acceptedCount, completedCount)
	}
	c.addFigure("%v", counts)
}
