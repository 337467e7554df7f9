package checker

import "github.com/gulmarfreight/callkernel/internal/base"

// checkToken checks that a resubmission, or a child step of a later attempt, made no second call.
// It also counts the calls that were refused before they had an id.
func (e *evaluator) checkToken() {
	var first base.CallID
	for index := range e.events {
		switch event := &e.events[index]; {
		case event.CallID.IsZero():
			e.countDiscard(event)
		case first.IsZero():
			first = event.CallID
			e.countCheck(Idempotency, true)
		case event.CallID != first && !e.hasViolation:
			e.reportViolation(Idempotency, "one request became the calls %s and %s", first, event.CallID)
		}
	}
}

// checkOrderingKey checks the commit order of the rows of calls that share an ordering key. The
// counters of one caller's call ids increase in the order in which the calls were made.
func (e *evaluator) checkOrderingKey() {
	e.checkResultOrder()
	e.checkEffectOrder()
}

// checkResultOrder reads the rows of one database, so even an undetected loss excuses nothing.
func (e *evaluator) checkResultOrder() {
	e.isLossUndetected = false
	// A call that is cancelled while it waits ends early, so only a done call bounds the others.
	var latestDone *Event
	for _, result := range e.byKind[KindResultRow] {
		if result.HasFlag(FlagHookFails) {
			continue // The row may have been committed later than the final state.
		}
		e.checkRowOrder(latestDone, result)
		// A recovery can learn the outcome of a restored call before that of its predecessor.
		if result.State == base.StateDone && !e.lineage.scopes[result.CallID].isAffectedAtCaller {
			latestDone = result
		}
	}
}

func (e *evaluator) checkEffectOrder() {
	latestEffects := make(map[string]*Event)
	for _, effect := range e.byKind[KindEffectRow] {
		// A database that was replaced reuses counters, under a new epoch.
		if latest := latestEffects[effect.Instance]; latest != nil && (latest.CallID.Epoch == effect.CallID.Epoch || !e.hasCallerLostCommits(effect)) {
			e.isLossUndetected = e.lineage.scopes[effect.CallID].isLossUndetected
			e.checkRowOrder(latest, effect)
		}
		latestEffects[effect.Instance] = effect
	}
}

func (e *evaluator) checkRowOrder(earlier, later *Event) {
	if earlier == nil {
		return
	}
	e.countCheck(Ordering, true)
	if later.CallID.Counter < earlier.CallID.Counter {
		e.events = []Event{*earlier, *later} // The timeline omits the key's other calls.
		e.reportViolation(Ordering, "the %s of call %s precedes that of the earlier call %s", later.Kind, earlier.CallID, later.CallID)
	}
}
