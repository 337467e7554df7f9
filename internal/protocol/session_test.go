package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A session keeps its buffer, and every message in that would wait for the large one.
func TestLargeMessageBypassesSessionBuffer(t *testing.T) {
	payload, id := make([]byte, 2*frameTargetBytes), base.CallID{Epoch: 1, Counter: 1}
	status := wire.Status{Sequence: 1, CallID: id, RunID: 1, State: base.StateDone, Response: payload}
	lateResult := wire.LateResult{Method: testMethod, Status: status}
	for name, message := range map[string]wire.Message{
		"Call":       &wire.Call{Sequence: 1, CallID: id, Method: testMethod, Request: payload},
		"Status":     &status,
		"LateResult": &lateResult,
		"RecordPage": &wire.RecordPage{Runs: []wire.LateResult{lateResult}},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(ShortHandler)
			pair.startCall()
			s := pair.callee.getSession()
			pair.callee.machine.send(s, message)
			require.NoError(t, pair.violation)
			require.Less(t, cap(s.messages), len(payload))
		})
	}
}
