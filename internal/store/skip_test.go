package store

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// doneCallCollector is a Matcher that copies the done calls, and rejects them.
type doneCallCollector []record.CallRecord

func (*doneCallCollector) MatchesState(state base.State) bool { return state == base.StateDone }

func (c *doneCallCollector) MatchesRecord(record Record) bool {
	*c = append(*c, *record.Call)
	return false
}

// A short request also occurs in other fields of its call's body.
func TestMatcherSeesPackedCallIntactExceptForItsRequest(t *testing.T) {
	s := openTestStore(t, func(limits *base.Limits) { limits.PackRecords = 1 })
	for _, request := range []string{"1", "r", string(rune(base.StateDone))} {
		call := s.newBoundCall(request)
		call.Method = base.MethodName{Service: "payments", Name: "charge-v1"}
		s.commitCalls(call)
		s.commitCalls(finishCall(call))

		var collected doneCallCollector
		_, err := s.reader.SkipMismatches(&Scan{After: call.ID.Counter - 1, Before: math.MaxInt64}, &collected)
		require.NoError(t, err)
		call.Request.Data = []byte{0}
		require.Equal(t, doneCallCollector{*call}, collected)
	}
}
