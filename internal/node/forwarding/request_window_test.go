package forwarding

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// remoteHost has its instances at the node "leader".
type remoteHost struct{ Host }

func (remoteHost) GetLeader(string) Leader { return Leader{Node: "leader", IsReady: true} }

func (remoteHost) ParksWaits(string) bool { return true }

func newConnectedForwarder() (*Forwarder, *congestedConn) {
	f, conn := New(remoteHost{}, Options{Scheduler: system.NewScheduler()}), &congestedConn{frames: make(chan []byte, 1024)}
	f.requests.conns["leader"] = conn
	return f, conn
}

func TestSubmissionWaitsWhileWindowOfItsInstanceIsFull(t *testing.T) {
	f, conn := newConnectedForwarder()
	forwardSubmit := func(ctx context.Context, instance, key string, payloadBytes int) {
		call := protocol.CallRequest{IdempotencyKey: key, Payload: make([]byte, payloadBytes)}
		f.executeInWindow(ctx, &request{kind: kindSubmit, instance: instance, call: call}, "leader")
	}
	receiveKey := func() string {
		for {
			message, err := decodeRequest(<-conn.frames)
			require.NoError(t, err)
			if message.kind == kindSubmit {
				return message.call.IdempotencyKey
			}
		}
	}
	largeCtx, cancelLarge := context.WithCancel(t.Context())
	defer cancelLarge()
	for range 2 {
		go forwardSubmit(largeCtx, "payments-1", "large", 8<<20) // The leader needs 32 MiB for it, which is half of the window.
		require.Equal(t, "large", receiveKey())
	}
	abandonedCtx, cancel := context.WithCancel(t.Context())
	cancel()
	forwardSubmit(abandonedCtx, "payments-1", "abandoned", 1)
	go forwardSubmit(t.Context(), "payments-1", "waiting", 1)
	go forwardSubmit(t.Context(), "payments-2", "other instance", 1)
	require.Equal(t, "other instance", receiveKey())
	cancelLarge()
	require.Equal(t, "waiting", receiveKey())
}

func TestFullSubmissionWindowDelaysNoOtherRequestKind(t *testing.T) {
	f, conn := newConnectedForwarder()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	submission := request{kind: kindSubmit, call: protocol.CallRequest{Payload: make([]byte, maxForwardedBytes/2/payloadFactor)}}
	repetition := submission
	repetition.isRepeated = true
	for _, message := range []request{repetition, repetition, submission, submission, {kind: kindCancel}, {kind: kindRead}, {kind: kindSignal}} {
		go f.executeInWindow(ctx, &message, "leader")
		for isSent := false; !isSent; {
			select {
			case frame := <-conn.frames:
				sent, err := decodeRequest(frame)
				require.NoError(t, err)
				isSent = sent.kind == message.kind
			case <-ctx.Done():
				t.Fatalf("the request of kind %d was not forwarded", message.kind)
			}
		}
	}
}

// receiveRequest skips the probes and the abandonments.
func receiveRequest(t *testing.T, conn *congestedConn) request {
	for {
		message, err := decodeRequest(<-conn.frames)
		require.NoError(t, err)
		if message.kind != kindProbe && message.kind != kindAbandon {
			return message
		}
	}
}

func TestFullWindowOfOneMethodDelaysNoOtherMethod(t *testing.T) {
	f, conn := newConnectedForwarder()
	for _, name := range []string{"slow", "fast"} {
		call := protocol.CallRequest{Method: base.MethodName{Service: "trucks", Name: name}, Payload: make([]byte, maxForwardedBytes/payloadFactor)}
		go f.executeInWindow(t.Context(), &request{kind: kindSubmit, call: call}, "leader")
		require.Equal(t, name, receiveRequest(t, conn).call.Method.Name)
	}
}

func TestWaitingCancelsAreSentInOrderOfTheirCalls(t *testing.T) {
	f, conn := newForwarderWithOwner(t)
	window := windowKey{instance: ownerName, kind: kindCancel}
	f.getFlow(window, flowKey{}).minDuration = cancelDuration // The window keeps its size.
	startCancel := func(ctx context.Context, counter base.RecordID) {
		go f.Cancel(ctx, base.CallID{Epoch: 1, Counter: counter}) //nolint:errcheck // It ends with ctx.
	}
	var endRequests []context.CancelFunc
	for range minOpenCancels {
		ctx, cancel := context.WithCancel(t.Context())
		endRequests = append(endRequests, cancel)
		startCancel(ctx, 1)
		receiveRequest(t, conn)
	}
	for _, counter := range []base.RecordID{30, 50, 10, 40, 20} {
		startCancel(t.Context(), counter)
	}
	require.Eventually(t, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return f.getFlow(window, flowKey{}).waiters.Len() == 5
	}, time.Minute, time.Millisecond)
	for index, expected := range []base.RecordID{10, 50, 20, 40, 30} {
		endRequests[index]()
		require.Equal(t, expected, receiveRequest(t, conn).callID.Counter)
	}
}
