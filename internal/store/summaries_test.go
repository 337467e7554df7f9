package store

import (
	"bytes"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func (s *testStore) commitKeyedCall(key string, requestBytes int) *record.CallRecord {
	call := s.newBoundCall(string(make([]byte, requestBytes)))
	call.Method = base.MethodName{Service: "payments", Name: "charge"}
	call.Options = &record.CallOptions{HasIdempotencyKey: true, IdempotencyKey: key, Fingerprint: 7}
	s.SaveKey(key, record.KeyRecord{CallID: call.ID}, s.now)
	s.commitCalls(call)
	return call
}

func (s *testStore) requireStoredCall(id base.CallID, isSummary bool) record.CallRecord {
	s.t.Helper()
	call, err := s.FindCall(id)
	require.NoError(s.t, err)
	require.Equal(s.t, isSummary, call.IsSummary)
	return call
}

func TestSummaryReplacesKeyedCallUntilItsKeyExpires(t *testing.T) {
	runOnRowsAndPacks(t, func(t *testing.T, s *testStore) {
		retention, response := s.limits.Retention, bytes.Repeat([]byte("response"), payloadChunkBytes/4)
		// The call finishes in its own segment, in a later one before the sweep of its own, and after that sweep.
		for _, duration := range []time.Duration{0, retention / 2, 3 * retention} {
			for _, requestBytes := range []int{256, 2 * payloadChunkBytes} {
				call := s.commitKeyedCall("key", requestBytes)
				s.advanceTime(duration)
				finishCall(call).Response.Data = response
				s.commitCalls(call)
				s.advanceTime(retention - 1)
				s.requireStoredCall(call.ID, false)

				s.advanceTime(retention / 8)
				s.reopen()
				summary := s.requireStoredCall(call.ID, true)
				require.True(t, summary.Response.Load(s, call.ID.Counter, record.ResponseSlot))
				require.True(t, bytes.Equal(response, summary.Response.Data))
				require.Equal(t, int64(len(response)), s.queryInt(`SELECT sum(length(data)) FROM callkernel_payloads`))
				require.Zero(t, s.queryInt(`SELECT count(*) FROM callkernel_search_entries`))

				s.advanceTime(s.limits.IdempotencyKeyRetention - duration - 2*retention)
				s.requireStoredCall(call.ID, true)
				s.advanceTime(2 * retention)
				s.requireLookupCode(base.CodeExpired, call.ID)
				s.requireNoKeys()
				require.Zero(t, s.queryInt(`SELECT count(*) FROM callkernel_payloads`))
			}
		}
	})
}

func TestSummaryKeepsStatusAndLaterCancels(t *testing.T) {
	s := openTestStore(t, nil)
	id := s.commitKeyedCall("key", 1).ID
	expected := record.CallRecord{
		ID: id, Method: base.MethodName{Service: "payments", Name: "charge"}, Shard: 3, CreatedAt: s.now, FinishedAt: s.now - 5,
		State: base.StateCancelled, Phase: record.PhaseFinished, Revision: 4, Channel: 2, RunID: 9, Attempt: 2, Progress: "half",
		Sequence: 5, Inherited: true, RecoveredBinding: record.Binding{ChannelTag: 6, Sequence: 7},
		CancelCount: 1, CancelRanges: []record.CancelRange{{FirstNumber: 1, Token: 8}}, CancelCode: base.CodeCancelled, StoppedBy: 1,
		Error: &base.Error{Code: base.CodeCancelled, Message: "stopped"},
		Options: &record.CallOptions{
			HasIdempotencyKey: true, Fingerprint: 7, Instance: "payments-1", Labels: map[string]string{record.ClientLabel: "shop"},
		},
	}
	s.commitCalls(&expected)
	s.advanceTime(2 * s.limits.Retention)
	expected.IsSummary, expected.Inherited = true, false
	require.Equal(t, expected, s.requireStoredCall(id, true))

	expected.AppendCancels(1, 9)
	s.commitCalls(&expected)
	s.advanceTime(2 * s.limits.Retention)
	require.Equal(t, expected, s.requireStoredCall(id, true))
}

func TestFailedCallAndCallWithoutFingerprintKeepTheirRequest(t *testing.T) {
	s := openTestStore(t, func(limits *base.Limits) { limits.FailureRetention = time.Second })
	failed, opaque := finishCall(s.commitKeyedCall("failed", 256)), finishCall(s.commitKeyedCall("opaque", 256))
	failed.State, opaque.Options.Fingerprint = base.StateFailed, 0
	s.commitCalls(failed, opaque)
	s.advanceTime(s.limits.IdempotencyKeyRetention / 2)
	for _, call := range []*record.CallRecord{failed, opaque} {
		require.Equal(t, *call, s.requireStoredCall(call.ID, false))
	}
}

func TestKeysOfFormat5StayReadableAfterItRises(t *testing.T) {
	s := openTestStore(t, nil)
	s.exec(`UPDATE callkernel_meta SET version = 5`)
	s.RaiseFormat(record.EnvelopeFormat)
	digest := sha256.Sum256(nil)
	s.SaveKey("old", record.KeyRecord{Digest: digest}, s.now)
	s.commitCalls()
	s.RaiseFormat(record.SummaryFormat)
	require.NoError(t, s.Rollback())
	s.SaveKey("older", record.KeyRecord{Digest: digest}, s.now)
	require.Equal(t, int64(2), s.queryInt(`SELECT count(*) FROM callkernel_key_log WHERE key IN ('old', 'older') AND digest = ?`, digest[:]))

	s.RaiseFormat(record.SummaryFormat)
	s.SaveKey("new", record.KeyRecord{Digest: digest}, s.now)
	for _, key := range []string{"old", "older", "new"} {
		first, found := s.LoadKey(key)
		require.True(t, found && first.HasDigest(digest), key)
	}
}

func TestOneCommitDeletesFewLargeResponsesOfExpiredKeys(t *testing.T) {
	const callCount = 3
	s := openTestStore(t, nil)
	for number := range callCount {
		call := finishCall(s.commitKeyedCall(formatKey(number), 1))
		call.Response.Data = make([]byte, maxSegmentBytes)
		s.commitCalls(call)
	}
	s.advanceTime(s.limits.IdempotencyKeyRetention - 1)
	s.now = s.now.Add(time.Hour)
	s.commitCalls()
	require.Equal(t, int64(callCount-1), s.queryInt(`SELECT count(*) FROM callkernel_summaries`))
	s.advanceTime(time.Second)
	s.requireNoKeys()
}
