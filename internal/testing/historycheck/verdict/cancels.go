package verdict

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

func (c *checker) checkCancels(subject *call) {
	var confirmedCount, possibleCount int
	confirmedAt, isCommitted := never, map[history.CancelID]bool{}
	for _, operation := range subject.operations {
		request, response := operation.Request, operation.Response
		if !isCancel(request.Kind) {
			continue
		}
		if response.ErrorCode == "" || response.ErrorCode == history.RolledBack {
			isCommitted[response.CancelID] = isCommitted[response.CancelID] || response.ErrorCode == ""
		}
		if response.ErrorCode == "" {
			confirmedAt = min(confirmedAt, operation.End)
		}
		if request.Kind == history.LocalCancel {
			confirmedCount += countIf(response.ErrorCode == "")
			possibleCount += countIf(!request.RollsBack && mayHaveCommitted(operation))
		}
	}
	if rowCount := len(subject.listRows(history.CancelRow)); rowCount+possibleCount > 0 {
		c.expect(CancelIsSaved, confirmedCount <= rowCount && rowCount <= possibleCount,
			"call %s has %d rows of cancels; expected %d to %d", subject.id, rowCount, confirmedCount, possibleCount)
	}
	for _, seen := range subject.observations {
		if seen.Revision > 0 && !seen.State.IsFinal() && seen.operation.Start > confirmedAt {
			c.expect(CancelIsSaved, seen.CancelRequested, "call %s lacks the cancel that was confirmed at %d: %v", subject.id, confirmedAt, seen)
		}
	}
	c.checkCancelOutcomes(subject, isCommitted)
	if len(subject.listEvents(history.CancelDisabled)) > 0 {
		c.expect(DisabledCancel, subject.finalState != history.Cancelled, "call %s was cancelled after DisableCancel", subject.id)
	}
}

// checkCancelOutcomes relies on cancels being numbered in commit order: if any request has stopped the call, it was the first.
func (c *checker) checkCancelOutcomes(subject *call, isCommitted map[history.CancelID]bool) {
	hasCode := func(code string) bool {
		return slices.ContainsFunc(subject.observations, func(o observation) bool { return o.State == history.Cancelled && o.ErrorCode == code })
	}
	for _, operation := range subject.operations {
		if !isWaitCancel(operation.Request.Kind) {
			continue
		}
		id, response := operation.Request.CancelID, operation.Response
		state := response.GetFinalState()
		if state != "" || response.ErrorCode == unknownCode {
			c.expect(CancelIsSaved, isCommitted[id] == (state != ""), "cancel %+v, committed: %v, has the outcome %+v", id, isCommitted[id], response)
		}
		if state == "" {
			continue
		}
		mayStop := state == history.Cancelled && id.Number == 1 && !hasCode(deadlineCode)
		mustStop := mayStop && hasCode(cancelledCode)
		c.expect(CancelOutcomeIsTrue, response.Stopped && mayStop && len(subject.listRows(history.EffectRow)) == 0 || !response.Stopped && !mustStop,
			"cancel %+v has Stopped=%v and the state %s", id, response.Stopped, state)
	}
}
