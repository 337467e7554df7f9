package forwarding

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const ownerName = "booking-1"

func (remoteHost) FollowInstance(string) {}

func (remoteHost) DrawRandom() uint64 { return 1 }

func (remoteHost) FindEngine(string) (*engine.Engine, Kernel) { return nil, nil }

// newForwarderWithOwner knows that ownerName has made the calls of epoch 1.
func newForwarderWithOwner(t *testing.T) (*Forwarder, *congestedConn) {
	snapshot, err := directory.New(directory.Instance{Name: ownerName, Service: "booking", Address: "localhost:1"})
	require.NoError(t, err)
	f, conn := newConnectedForwarder()
	f.options.GetDirectory = func() *directory.Snapshot { return snapshot }
	f.RememberOwner(1, ownerName)
	return f, conn
}

func TestOnlyCancelledOutcomeAnswersOneWaitForResult(t *testing.T) {
	id, method := base.CallID{Epoch: 1, Counter: 7}, base.MethodName{Service: "trucks", Name: "hold"}
	for state, expectedHitCount := range map[base.State]int{base.StateCancelled: 1, base.StateDone: 0, base.StateInDoubt: 0} {
		f, conn := newForwarderWithOwner(t)
		f.scheduler = frozenClock{f.scheduler}
		go func() {
			answer := response{call: engine.Call{CallRecord: record.CallRecord{ID: id, Method: method, State: state}}}
			_ = f.requests.receiveResponse(conn, answer.encode(receiveRequest(t, conn).id)) // The wait would not end after an error.
		}()
		checkState := func(call *engine.Call) error {
			require.Equal(t, state, call.State)
			return nil
		}
		require.NoError(t, f.WaitForCall(t.Context(), id, engine.NoPayloads, record.WaitCondition{Kind: record.WaitForCancel}, checkState))

		endedCtx, cancel := context.WithCancel(t.Context()) // Any request fails.
		cancel()
		require.Error(t, f.WaitForCall(endedCtx, id, engine.NoPayloads, record.WaitCondition{}, checkState), "a status can still change")
		hitCount, condition := 0, record.WaitCondition{Kind: record.WaitForResult, Method: method}
		for range 2 {
			if f.WaitForCall(endedCtx, id, engine.ResponsePayload, condition, checkState) == nil {
				hitCount++
			}
		}
		require.Equal(t, expectedHitCount, hitCount, state)
	}
}
