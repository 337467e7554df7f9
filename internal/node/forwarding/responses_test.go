package forwarding

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/system"
)

type congestedConn struct {
	base.Conn

	bufferedBytes atomic.Int64
	frames        chan []byte
}

func (c *congestedConn) BufferedBytes() int { return int(c.bufferedBytes.Load()) }

func (c *congestedConn) Send(frame []byte) { c.frames <- frame }

func TestLargeResponseWaitsForItsConnection(t *testing.T) {
	table := newRequestTable(&Forwarder{scheduler: system.NewScheduler()}, nil)
	conn := &congestedConn{frames: make(chan []byte, 3)}
	conn.bufferedBytes.Store(maxQueuedBytes + 1)
	sendResponse := func(ctx context.Context, timeout time.Duration) {
		var answer response
		answer.call.Response.Data = make([]byte, minPacedBytes)
		table.sendResponse(ctx, conn, &request{kind: kindQuery, call: protocol.CallRequest{Deadline: protocol.NewRelativeTime(timeout)}}, &answer)
	}
	receiveResponse := func() response {
		_, answer, err := decodeResponse(<-conn.frames)
		require.NoError(t, err)
		return answer
	}
	go sendResponse(t.Context(), time.Hour)
	go sendResponse(t.Context(), time.Hour)
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	sendResponse(abandoned, time.Hour)
	require.Empty(t, conn.frames)
	sendResponse(t.Context(), time.Millisecond)
	require.Equal(t, base.CodeBacklogFull, base.GetCode(receiveResponse().err))
	conn.bufferedBytes.Store(0)
	for range 2 {
		require.Len(t, receiveResponse().call.Response.Data, minPacedBytes)
	}
}
