package forwarding

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// remoteHost has its instances at the node "leader".
type remoteHost struct{ Host }

func (remoteHost) GetLeader(string) Leader { return Leader{Node: "leader", IsReady: true} }

func (remoteHost) ParksWaits(string) bool { return true }

func newConnectedForwarder() (*Forwarder, *congestedConn) {
	f, conn := New(remoteHost{}, Options{Scheduler: base.NewSystemScheduler()}), &congestedConn{frames: make(chan []byte, 1024)}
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
