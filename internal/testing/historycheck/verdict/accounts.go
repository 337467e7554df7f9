package verdict

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

type account struct{ service, name string }

func getAccount(order history.Order) account { return account{order.Callee, order.Account} }

// checkAccounts treats each account as a register whose writes are ordered by their sequence numbers.
func (c *checker) checkAccounts() {
	effects := map[account][]history.Row{}
	for _, row := range c.record.Rows {
		if row.Kind != history.EffectRow {
			continue
		}
		key := getAccount(row.Order)
		effects[key] = append(effects[key], row)
		c.expect(RowsSurvive,
			row.Receipt.Sequence == int64(len(effects[key])) && row.Instance == effects[key][0].Instance && strings.HasPrefix(row.Instance, key.service),
			"effect %d of account %v has the sequence number %d, on %s", len(effects[key]), key, row.Receipt.Sequence, row.Instance)
	}
	c.expect(RowsSurvive, reflect.DeepEqual(c.record.Rows, c.record.RowsAfterPowerLoss),
		"the %d rows differ from the %d after the final power loss", len(c.record.Rows), len(c.record.RowsAfterPowerLoss))
	responses := map[account][]*history.Operation{}
	for position := range c.record.Operations {
		operation := &c.record.Operations[position]
		if response := operation.Response; response.Receipt.Sequence > 0 || operation.Request.Kind == history.Query && response.ErrorCode == "" {
			key := getAccount(operation.Request.Order)
			responses[key] = append(responses[key], operation)
		}
	}
	for key, operations := range responses {
		c.checkQueries(effects[key], operations)
	}
}

// checkQueries takes the effects of one account in order, and the operations that have returned one of its sequence numbers.
func (c *checker) checkQueries(effects []history.Row, operations []*history.Operation) {
	slices.SortFunc(operations, func(a, b *history.Operation) int { return cmp.Compare(a.End, b.End) })
	// highest[i] is the highest sequence number among the first i responses.
	highest := make([]int64, len(operations)+1)
	for position, operation := range operations {
		receipt := operation.Response.Receipt
		highest[position+1] = max(highest[position], receipt.Sequence)
		if operation.Request.Kind != history.Query {
			continue
		}
		earlierCount, _ := slices.BinarySearchFunc(operations[:position], operation.Start, func(o *history.Operation, start history.Time) int {
			return cmp.Compare(o.End, start)
		})
		isCommitted := receipt.Sequence == 0 || receipt.Sequence <= int64(len(effects)) && effects[receipt.Sequence-1].Receipt.Nonce == receipt.Nonce
		c.expect(ReadIsCommitted, isCommitted && receipt.Sequence >= highest[earlierCount],
			"the query of %v at %s from %d has returned %+v after the sequence number %d; committed: %v",
			getAccount(operation.Request.Order), operation.Node, operation.Start, receipt, highest[earlierCount], isCommitted)
	}
}

// checkOrdering relies on the rows of one instance being listed in commit order.
func (c *checker) checkOrdering() {
	type queue struct {
		instance string
		account
	}
	latest := map[queue]int64{}
	for _, row := range c.record.Rows {
		subject := c.calls[row.CallID]
		if row.Kind != history.CallRow || !subject.order.request.IsOrdered {
			continue
		}
		key := queue{row.Instance, getAccount(row.Order)}
		for _, effect := range subject.listRows(history.EffectRow) {
			c.expect(OrderIsKept, effect.Receipt.Sequence > latest[key], "call %s took effect before an earlier one of %v", subject.id, key)
			latest[key] = effect.Receipt.Sequence
		}
	}
}
