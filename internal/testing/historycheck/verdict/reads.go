package verdict

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// checkReads compares each pair of observations of which one had returned before the operation of the other started.
func (c *checker) checkReads(subject *call) {
	for _, earlier := range subject.observations {
		kind := earlier.operation.Request.Kind
		isOutcome := earlier.State.IsFinal() && (isWait(kind) || isWaitCancel(kind))
		isEarly := isOutcome && c.isEarlyResult(earlier)
		for _, later := range subject.observations {
			if earlier.ReturnedAt >= later.ReturnedAt {
				continue
			}
			c.compareRevisions(subject, earlier, later)
			if earlier.ReturnedAt >= later.operation.Start {
				continue
			}
			promise := RevisionsIncrease
			if isEarly && later.operation.Node != earlier.operation.Node {
				promise = EarlyResultIsFinal
			} else if isOutcome {
				promise = OutcomeIsFinal
			}
			c.expect(promise, (later.Revision == 0 || later.Revision >= earlier.Revision) && (later.State.IsFinal() || !earlier.State.IsFinal()),
				"call %s: %v; then %v", subject.id, earlier, later)
		}
	}
}

func (c *checker) compareRevisions(subject *call, earlier, later observation) {
	if earlier.operation == later.operation {
		c.expect(RevisionsIncrease, later.Revision > earlier.Revision && !earlier.State.IsFinal(),
			"call %s, in one watch: %v; then %v", subject.id, earlier, later)
	} else if earlier.Revision == later.Revision && earlier.Revision != 0 {
		first, second := earlier.Status, later.Status
		first.ReturnedAt = second.ReturnedAt
		c.expect(RevisionIsImmutable, first == second, "call %s: %+v, and %+v", subject.id, earlier.Status, later.Status)
	}
}

// isEarlyResult reports whether a kernel has returned the outcome while it could commit nothing, or just before its process stopped.
func (c *checker) isEarlyResult(outcome observation) bool {
	operation := outcome.operation
	return operation.Request.ProcessSignal != 0 ||
		operation.Response.Instance != "" && c.isInOutage(operation.Node, outcome.ReturnedAt, outcome.ReturnedAt)
}

func (c *checker) isInOutage(node string, start, end history.Time) bool {
	return slices.ContainsFunc(c.record.Outages, func(outage history.Outage) bool {
		return start > outage.Start && end < outage.End && slices.Contains(outage.Nodes, node)
	})
}
