package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestInboundHandshakeWaitsForAdmission(t *testing.T) {
	limited, err := New(Options{Instance: "server"})
	require.NoError(t, err)
	var isAdmitted atomic.Bool
	refusals := make(chan struct{}, 1)
	limited.(base.AcceptLimiter).LimitAccepts(func() bool {
		select {
		case refusals <- struct{}{}:
		default:
		}
		return isAdmitted.Load()
	})
	server := &endpoint{opened: make(chan base.Conn, 1), closeErrors: make(chan error, 1)}
	require.NoError(t, limited.Listen("127.0.0.1:0", server))
	defer limited.Close()

	client := newEndpoint(t, "client", nil)
	client.Dial("server", limited.(*network).listener.Addr().String())
	for range 3 {
		receiveEvent(t, refusals)
	}
	require.Empty(t, server.opened)
	isAdmitted.Store(true)
	receiveEvent(t, server.opened)
	receiveEvent(t, client.opened)
}
