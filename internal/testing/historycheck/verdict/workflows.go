package verdict

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// checkRun checks the steps, signals and OnAbort hook of one call of Book.
func (c *checker) checkRun(subject *call) {
	request := subject.order.request.Order
	if request.Method != history.Book {
		return
	}
	executions, returns := subject.listEvents(history.StepExecuted), subject.listEvents(history.StepReturned)
	for _, event := range returns {
		isExecuted := slices.ContainsFunc(executions, func(execution history.Event) bool { return execution.Nonce == event.Nonce })
		// A re-drive that returned the step of the failed run, which OnAbort has undone, has no execution of its own.
		c.expect(StepIsSaved, isExecuted && event == returns[0], "call %s: Do has returned %+v, and first %+v", subject.id, event, returns[0])
	}
	keyedEvents := slices.Concat(executions, subject.listEvents(history.AbortExecuted))
	for _, event := range keyedEvents {
		c.expect(StepIsSaved, event.IdempotencyKey == keyedEvents[0].IdempotencyKey,
			"call %s has the events %+v and %+v", subject.id, keyedEvents[0], event)
	}
	for _, event := range subject.order.events {
		if subject.isRedrive && len(executions) > 0 && event.CallID != subject.id && event.Kind == history.StepExecuted {
			c.expect(RedriveIsUnique, event.IdempotencyKey != executions[0].IdempotencyKey, "re-drive %s has the key that OnAbort has voided", subject.id)
		}
	}
	effects, aborts := subject.listRows(history.EffectRow), subject.listRows(history.AbortRow)
	for _, effect := range effects {
		c.expect(StepIsSaved, len(returns) > 0 && effect.StepNonce == returns[0].Nonce, "call %s has committed another result of its step", subject.id)
		if request.SignalCount > 0 {
			c.expect(SignalsArriveOnce, isSequence(effect.Signals, request.SignalCount), "call %s has received the signals %v", subject.id, effect.Signals)
		}
	}
	isAborted := len(effects) == 0
	holds := countIf(isAborted && len(executions) > 0) <= len(aborts) && len(aborts) <= countIf(isAborted) &&
		(len(aborts) == 0 || subject.finalState == "" || aborts[0].State == subject.finalState)
	c.expect(AbortCommitsOnce, holds, "call %s is %q after %d executions of its step, and OnAbort has stored %+v",
		subject.id, subject.finalState, len(executions), aborts)
}

func isSequence(values []int, count int) bool {
	for index, value := range values {
		if value != index {
			return false
		}
	}
	return len(values) == count
}

// checkChildren checks that the effects of children that no Release has undone are those of the done run, if there is one.
func (c *checker) checkChildren(o *order) {
	token, deposits := o.request.Order.Token, o.listEffects(history.Post)
	c.expect(ChildrenStandOnce, len(deposits) <= 1, "order %s has %d deposits", token, len(deposits))
	var standing []uint64
	for _, hold := range o.listEffects(history.Hold) {
		standing = append(standing, hold.Receipt.Nonce)
	}
	for _, release := range o.listEffects(history.Release) {
		position := slices.Index(standing, release.Order.HoldNonce)
		c.expect(ChildIsCompensated, position >= 0, "order %s: call %s has released a hold that does not stand", token, release.CallID)
		if position >= 0 {
			standing = slices.Delete(standing, position, position+1)
		}
	}
	effects := o.listEffects(history.Book)
	if len(effects) == 0 {
		c.expect(ChildIsCompensated, len(standing) == 0, "order %s is not done, and %d holds stand", token, len(standing))
		return
	}
	for _, deposit := range deposits {
		standing = append(standing, deposit.Receipt.Nonce)
	}
	slices.Sort(standing)
	c.expect(ChildrenStandOnce, slices.Equal(standing, slices.Sorted(slices.Values(effects[0].ChildNonces))),
		"order %s has seen the children %v, and %v stand", token, effects[0].ChildNonces, standing)
}
