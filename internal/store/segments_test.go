package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSweepDeletesOneLargePayloadPerCommit(t *testing.T) {
	const payloadCount, payloadBytes = 4, 4 << 20
	s := openTestStore(t, nil)
	for range payloadCount {
		s.commitCalls(finishCall(s.newBoundCall(string(make([]byte, payloadBytes)))))
	}
	countStoredBytes := func() int64 { return s.queryInt(`SELECT coalesce(sum(length(data)), 0) FROM callkernel_payloads`) }
	require.EqualValues(t, payloadCount*payloadBytes, countStoredBytes())
	for due := s.GetMaintenanceTime(); due != 0; due = s.GetMaintenanceTime() {
		previousBytes := countStoredBytes()
		s.now = max(s.now, due)
		s.commitCalls()
		require.LessOrEqual(t, previousBytes-countStoredBytes(), int64(payloadBytes))
	}
	require.Zero(t, countStoredBytes())
}
