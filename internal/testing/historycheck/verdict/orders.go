package verdict

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// checkOrder checks what holds for all calls with one token together.
func (c *checker) checkOrder(o *order) {
	token, redriveCount := o.request.Order.Token, 0
	for _, subject := range o.calls {
		c.expect(SavedIfCommitted, subject.order == o, "order %s and another one have call %s", token, subject.id)
		redriveCount += countIf(subject.isRedrive)
	}
	if o.request.Kind == history.Call {
		c.checkTransaction(o)
	} else {
		c.expect(KeyGivesOneCall, len(o.calls)-redriveCount <= 1, "key %s has %d calls", token, len(o.calls)-redriveCount)
	}
	for _, operation := range o.operations {
		if operation.Request.IsConflicting {
			c.expect(KeyGivesOneCall, operation.Response.ErrorCode != "", "key %s was accepted with another request", token)
		} else if operation.Request.Kind == history.Submit {
			c.expect(KeyGivesOneCall, operation.Response.ErrorCode != conflictCode, "key %s was refused with its own request", token)
		}
	}
	effects := o.listEffects(o.request.Order.Method)
	c.expect(OneEffect, len(effects) <= 1, "order %s has %d effects", token, len(effects))
	for _, effect := range effects {
		c.expect(SavedIfCommitted, o.findCall(effect.CallID) != nil, "order %s has an effect of call %s, which was not saved", token, effect.CallID)
	}
	if redriveCount > 0 {
		c.expect(RedriveIsUnique, redriveCount == 1, "order %s has %d re-drives", token, redriveCount)
	}
	if o.request.Order.Method == history.Book {
		c.checkChildren(o)
	}
}

// checkTransaction checks the one transaction that has tried to make the order's call.
func (c *checker) checkTransaction(o *order) {
	token, rowCount := o.request.Order.Token, len(o.selectRows(history.CallRow, nil))
	position := slices.IndexFunc(o.operations, func(operation *history.Operation) bool { return operation.Request.Kind == history.Call })
	response, isPossible := o.operations[position].Response, !o.request.RollsBack && mayHaveCommitted(o.operations[position])
	c.expect(SavedIfCommitted, countIf(response.ErrorCode == "") <= rowCount && rowCount <= countIf(isPossible),
		"the transaction of order %s has returned %q, and has %d rows", token, response.ErrorText, rowCount)
	if o.request.SetsTimer {
		timerCount := len(o.selectRows(history.TimerRow, nil))
		c.expect(TimerFiresOnce, timerCount == rowCount, "order %s has committed %d timers, and %d have fired", token, rowCount, timerCount)
	}
	if rowCount > 0 {
		return
	}
	c.expect(SavedIfCommitted, len(o.rows)+len(o.events) == 0, "order %s was not saved, but has the rows %+v and events %+v", token, o.rows, o.events)
	for _, operation := range o.operations {
		if o.request.RollsBack && operation.Request.Kind == history.GetStatus {
			c.expect(SavedIfCommitted, len(operation.Response.Statuses) == 0, "rolled-back call %s has a status", operation.Request.CallID)
		}
	}
}
