package verdict

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

func (c *checker) checkNodes() {
	c.expect(NoUnexpectedExit, len(c.record.UnexpectedExits) == 0, "%v", c.record.UnexpectedExits)
	for position := range c.record.Operations {
		operation := &c.record.Operations[position]
		code := operation.Response.ErrorCode
		c.expect(NoDoubt, code != inDoubtCode && code != fencedCode,
			"%s at %s at %d: %s", operation.Request.Kind, operation.Node, operation.Start, operation.Response.ErrorText)
		if c.needsUnavailableNode(operation) {
			c.expect(OutageCommitsNothing, code != "", "%s of order %s at %s from %d to %d has succeeded",
				operation.Request.Kind, operation.Request.Order.Token, operation.Node, operation.Start, operation.End)
		}
	}
	for _, kill := range c.record.Kills {
		c.Recoveries = append(c.Recoveries, c.measureRecovery(kill))
	}
}

// needsUnavailableNode reports whether operation needs a majority, and began and ended within an outage of every node that could serve it.
func (c *checker) needsUnavailableNode(operation *history.Operation) bool {
	switch operation.Request.Kind {
	case history.Call, history.LocalCancel:
		return c.isInOutage(operation.Node, operation.Start, operation.End)
	case history.Query:
		return slices.ContainsFunc(c.record.Outages, func(outage history.Outage) bool {
			return outage.IsServiceWide && outage.Service == operation.Request.Order.Callee && operation.Start > outage.Start && operation.End < outage.End
		})
	default:
		return false
	}
}

// measureRecovery returns an upper bound, since it includes the wait for the next order of each instance.
func (c *checker) measureRecovery(kill history.Fault) time.Duration {
	firstConfirmations := map[string]history.Time{}
	for _, operation := range c.record.Operations {
		kind, response := operation.Request.Kind, operation.Response
		if kind != history.Call && kind != history.Submit || response.ErrorCode != "" || operation.Service != kill.Service || operation.Start < kill.Start {
			continue
		}
		instance := cmp.Or(response.Instance, operation.Request.Instance)
		firstConfirmations[instance] = min(cmp.Or(firstConfirmations[instance], never), operation.End)
	}
	latest := kill.Start
	for _, first := range firstConfirmations {
		latest = max(latest, first)
	}
	return time.Duration(latest - kill.Start)
}
