package restore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestAuditDetectsEachKindOfViolation(t *testing.T) {
	const key = "order-7"
	id, lostAt := callkernel.CallID{Epoch: 1, Counter: 2}, time.Unix(100, 0)
	recent, old := lostAt.Add(-time.Second).UnixNano(), lostAt.Add(-6*time.Second).UnixNano()
	reported := loss{lostEffects: map[string]callkernel.CallID{key: id}, lostCalls: map[string]bool{key: true}}
	for name, test := range map[string]struct {
		answer                           callAnswer
		entryTimes                       []int64
		receiptCount, expectedViolations int
		lost                             loss
	}{
		"intact":               {callAnswer{id, callkernel.StateDone, old}, []int64{old}, 1, 0, loss{}},
		"reported loss":        {callAnswer{id, callkernel.StateDone, recent}, nil, 1, 0, reported},
		"resolved":             {callAnswer{id, callkernel.StateCancelled, 0}, nil, 0, 0, loss{inDoubt: map[string]bool{key: true}}},
		"unreported loss":      {callAnswer{id, callkernel.StateDone, recent}, nil, 1, 2, loss{}},
		"false report":         {callAnswer{id, callkernel.StateDone, recent}, []int64{recent}, 1, 2, reported},
		"second entry":         {callAnswer{id, callkernel.StateDone, old}, []int64{old, old}, 1, 1, loss{}},
		"second receipt":       {callAnswer{id, callkernel.StateDone, old}, []int64{old}, 2, 1, loss{}},
		"missing receipt":      {callAnswer{id, callkernel.StateDone, old}, []int64{old}, 0, 1, loss{}},
		"entry of another run": {callAnswer{id, callkernel.StateDone, old}, []int64{recent}, 1, 1, loss{}},
		"failed with an entry": {callAnswer{id, callkernel.StateFailed, 0}, []int64{old}, 1, 2, loss{}},
	} {
		var result Report
		test.lost.lostAt = lostAt
		result.auditOrder(7, &order{callAnswer: test.answer}, test.entryTimes, test.receiptCount, &test.lost)
		assert.EqualValues(t, test.expectedViolations, result.Violations, "%s: %q", name, result.ViolationExamples)
	}
}

func TestLossOfAnOldCommitFailsTheRun(t *testing.T) {
	id, lostAt := callkernel.CallID{Epoch: 1, Counter: 2}, time.Unix(100, 0)
	lost := loss{lostAt: lostAt, lostEffects: map[string]callkernel.CallID{"order-7": id}}
	for age, isTooOld := range map[time.Duration]bool{5 * time.Second: false, 6 * time.Second: true} {
		var result Report
		result.auditOrder(7, &order{callAnswer: callAnswer{id, callkernel.StateDone, lostAt.Add(-age).UnixNano()}}, nil, 0, &lost)
		assert.Equal(t, isTooOld, result.Err() != nil, age)
	}
}
