package verdict

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

func (c *checker) checkEffects(subject *call) {
	effects := subject.listRows(history.EffectRow)
	if subject.finalState != "" {
		c.expect(OneEffect, len(effects) == countIf(subject.finalState == history.Done),
			"call %s is %s, and has %d effects", subject.id, subject.finalState, len(effects))
	}
	for _, operation := range subject.operations {
		if kind := operation.Request.Kind; operation.Response.GetFinalState() == history.Done && (isWait(kind) || kind == history.ViewResult) {
			c.expect(ResponseIsCommitted, len(effects) > 0 && effects[0].Receipt == operation.Response.Receipt,
				"%s of call %s has returned %+v, which no effect has", kind, subject.id, operation.Response.Receipt)
		}
	}
	if subject.order.request.Order.Method != history.PostWithHook {
		return
	}
	results := subject.listRows(history.ResultRow)
	holds := len(results) == 1 && (subject.finalState == "" || results[0].State == subject.finalState) &&
		len(effects) == countIf(results[0].State == history.Done) && (len(effects) == 0 || results[0].Receipt == effects[0].Receipt)
	c.expect(ResultHookCommits, holds, "call %s is %q with %d effects, and its hook has stored %+v",
		subject.id, subject.finalState, len(effects), results)
}

func (c *checker) checkFinalState(subject *call) {
	request, isExpired := subject.order.request, c.checkExpiry(subject)
	c.expect(CallEnds, subject.finalState != "" || isExpired, "no client has seen the end of call %s", subject.id)
	mayBeCancelled := slices.ContainsFunc(subject.order.operations, func(operation *history.Operation) bool {
		return isCancel(operation.Request.Kind) && !operation.Request.RollsBack && mayHaveCommitted(operation)
	})
	mustFail := request.Order.Fails && !subject.isRedrive
	if subject.finalState == "" && isExpired && !mayBeCancelled && request.CallTimeout == 0 {
		effectCount := len(subject.listRows(history.EffectRow))
		c.expect(OneEffect, effectCount == countIf(!mustFail), "call %s has expired with %d effects", subject.id, effectCount)
	}
	for _, seen := range subject.observations {
		c.expect(NoDoubt, seen.State != history.InDoubt, "call %s: %v", subject.id, seen)
		if !seen.State.IsFinal() {
			continue
		}
		c.expect(OneFinalState, seen.State == subject.finalState, "call %s is %s, but %v", subject.id, subject.finalState, seen)
		if !isWaitCancel(seen.operation.Request.Kind) { // It returns no code.
			c.expect(StateHasCause, hasCause(seen.Status, mustFail, mayBeCancelled, request.CallTimeout > 0),
				"call %s: %v, code %q", subject.id, seen, seen.ErrorCode)
		}
	}
}

func hasCause(status history.Status, mustFail, mayBeCancelled, hasDeadline bool) bool {
	switch status.State {
	case history.Failed:
		return mustFail && status.ErrorCode == history.DeclinedCode
	case history.Cancelled:
		return status.ErrorCode == cancelledCode && mayBeCancelled || status.ErrorCode == deadlineCode && hasDeadline
	default:
		return !mustFail
	}
}

// checkExpiry reports whether a client was told that the call has expired.
func (c *checker) checkExpiry(subject *call) bool {
	expiredAt := never
	for _, operation := range subject.operations {
		code := operation.Response.ErrorCode
		isGone := code == expiredCode || code == history.NotFound
		if isGone && c.record.HasShortRetention {
			expiredAt = min(expiredAt, operation.End)
		} else if operation.Start > subject.confirmedAt && !isWaitCancel(operation.Request.Kind) {
			c.expect(SavedCallIsKnown, !isGone && code != unknownCode,
				"%s of call %s at %s at %d: %s", operation.Request.Kind, subject.id, operation.Node, operation.Start, operation.Response.ErrorText)
		}
	}
	if expiredAt == never {
		return false
	}
	isReopened := slices.ContainsFunc(subject.observations, func(o observation) bool { return o.operation.Start > expiredAt && !o.State.IsFinal() })
	effectCount := len(subject.listRows(history.EffectRow))
	c.expect(ExpiredCallStaysOnce, !isReopened && effectCount <= 1,
		"call %s has expired at %d, has %d effects, and was open later: %v", subject.id, expiredAt, effectCount, isReopened)
	return true
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

func isWait(kind history.Kind) bool {
	return kind == history.WaitAt || kind == history.LocalWait || kind == history.SubmitAndWait
}

func isCancel(kind history.Kind) bool { return kind == history.Cancel || kind == history.LocalCancel }

func isWaitCancel(kind history.Kind) bool {
	return kind == history.WaitCancel || kind == history.LocalWaitCancel
}
