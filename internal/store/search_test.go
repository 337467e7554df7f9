package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func (s *testStore) searchCalls(routingKey string, isDescending bool) (ids []base.RecordID) {
	for scan := (Scan{Before: math.MaxInt64, Descending: isDescending}); ; {
		cursor, err := s.reader.SearchBatch(scan, &record.SearchTerms{RoutingKey: routingKey}, func(found Record) bool {
			ids = append(ids, found.ID)
			return len(ids)%7 != 0
		})
		require.NoError(s.t, err)
		switch {
		case cursor == 0:
			return ids
		case isDescending:
			scan.Before = cursor
		default:
			scan.After = cursor
		}
	}
}

func TestSearchFindsExactlyTheStoredCallsUntilGCEmptiesTheIndex(t *testing.T) {
	runOnRowsAndPacks(t, func(t *testing.T, s *testStore) {
		s.limits.SegmentRecords, s.limits.FailureRetention = 16, 5*time.Hour
		random := rand.New(rand.NewPCG(1, 2))
		var calls, open []*record.CallRecord
		for range 400 {
			call := s.newBoundCall("request")
			call.Options = &record.CallOptions{RoutingKey: strconv.Itoa(random.IntN(4))}
			if random.IntN(10) == 0 {
				s.saveChanges(record.Changes{Calls: []*record.CallRecord{call}})
				require.NoError(t, s.Rollback())
				delete(s.resident, call.ID.Counter)
				continue
			}
			s.commitCalls(call)
			calls, open = append(calls, call), append(open, call)
			for len(open) > 0 && random.IntN(2) == 0 {
				index := random.IntN(len(open))
				if finishCall(open[index]); random.IntN(5) == 0 {
					open[index].State, open[index].Method.Service = base.StateFailed, "payments"
				}
				s.commitCalls(open[index])
				open = slices.Delete(open, index, index+1)
			}
			if s.advanceTime(time.Duration(random.IntN(3)) * time.Minute); random.IntN(30) == 0 {
				s.reopen()
			}
			var expected []base.RecordID
			for _, other := range calls {
				if _, err := s.FindCall(other.ID); err == nil && other.Options.RoutingKey == call.Options.RoutingKey {
					expected = append(expected, other.ID.Counter)
				}
			}
			require.Equal(t, expected, s.searchCalls(call.Options.RoutingKey, false))
			slices.Reverse(expected)
			require.Equal(t, expected, s.searchCalls(call.Options.RoutingKey, true))
		}
		for _, call := range open {
			s.commitCalls(finishCall(call))
		}
		require.NotZero(t, s.queryInt(`SELECT count(*) FROM callkernel_search_entries`))
		s.advanceTime(8 * time.Hour)
		for _, table := range []string{"search_entries", "search_blocks", "failures"} {
			require.Zero(t, s.queryInt(`SELECT count(*) FROM callkernel_`+table), table)
		}
	})
}

func TestFailedCallsAreBoundedByAgeAndSize(t *testing.T) {
	runOnRowsAndPacks(t, func(_ *testing.T, s *testStore) {
		s.limits.FailureRetentionBytes = 2500
		var ids []base.CallID
		for range 3 {
			call := finishCall(s.newBoundCall(string(make([]byte, 1000))))
			call.State, call.Method.Service = base.StateFailed, "payments"
			s.commitCalls(call)
			ids = append(ids, call.ID)
		}
		s.advanceTime(s.limits.FailureRetention - time.Minute)
		s.reopen()
		s.requireLookupCode(base.CodeExpired, ids[0])
		s.requireLookupCode("", ids[1])
		s.advanceTime(2 * time.Hour)
		s.requireLookupCode(base.CodeExpired, ids[2])
	})
}

func TestDoneCompensationsHaveSeparateSizeLimit(t *testing.T) {
	runOnRowsAndPacks(t, func(t *testing.T, s *testStore) {
		s.limits.FailureRetentionBytes = 2500
		var ids []base.CallID
		for _, state := range []base.State{base.StateFailed, base.StateDone, base.StateDone, base.StateDone} {
			call := finishCall(s.newBoundCall(string(make([]byte, 1000))))
			call.State, call.Method.Service = state, "payments"
			call.Options = &record.CallOptions{IdempotencyKey: "refund", IsAwaitedByRedrive: true}
			s.commitCalls(call)
			ids = append(ids, call.ID)
			s.reopen()
		}
		s.advanceTime(s.limits.FailureRetention - time.Minute)
		for index, expected := range []base.Code{"", base.CodeExpired, "", ""} {
			s.requireLookupCode(expected, ids[index])
		}
		failedCount, isComplete, err := s.GetReader().CountFailedCalls(1)
		require.NoError(t, err)
		require.Equal(t, 1, failedCount)
		require.True(t, isComplete)
		s.advanceTime(2 * time.Hour)
		for _, id := range ids {
			s.requireLookupCode(base.CodeExpired, id)
		}
	})
}
