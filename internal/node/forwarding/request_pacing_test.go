package forwarding

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/system"
)

func newCongestedTable(bufferedBytes int64) (*requestTable, *congestedConn) {
	table, conn := newRequestTable(&Forwarder{scheduler: system.NewScheduler()}, nil), &congestedConn{frames: make(chan []byte, 100)}
	table.hasLeft, table.conns["leader"] = func(string, string) bool { return false }, conn
	conn.bufferedBytes.Store(bufferedBytes)
	return &table, conn
}

func startSubmit(ctx context.Context, table *requestTable, payloadBytes int) {
	go table.forward(ctx, &request{kind: kindSubmit, instance: "a", call: protocol.CallRequest{Payload: make([]byte, payloadBytes)}}, "leader")
	synctest.Wait()
}

func TestLargeRequestIsNotProbedWhileItMayBeQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, conn := newCongestedTable(1)
		startSubmit(t.Context(), table, 2*base.MaxCopiedFrameBytes)
		time.Sleep(10 * minResendTimeout)
		require.Greater(t, len(<-conn.frames), base.MaxCopiedFrameBytes)
		require.Empty(t, conn.frames)
		conn.bufferedBytes.Store(0)
		require.Equal(t, encodeBareRequest(kindProbe, 1, "a"), <-conn.frames)
	})
}

func TestRequestsWaitForRoomInOrderAndAreDroppedWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, conn := newCongestedTable(maxQueuedBytes + 1)
		abandoned, cancel := context.WithCancel(t.Context())
		startSubmit(abandoned, table, minPacedBytes)
		startSubmit(t.Context(), table, 2*minPacedBytes)
		startSubmit(t.Context(), table, 3*minPacedBytes)
		cancel()
		time.Sleep(10 * minResendTimeout)
		require.Empty(t, conn.frames)
		conn.bufferedBytes.Store(0)
		require.Equal(t, []int{2, 3}, []int{len(<-conn.frames) / minPacedBytes, len(<-conn.frames) / minPacedBytes})
	})
}

func TestProbeIsNotAnsweredWhileLargeResponseMayBeQueued(t *testing.T) {
	table, conn := newCongestedTable(1)
	table.served[conn] = map[uint64]servedRequest{}
	var answer response
	answer.call.Response.Data = make([]byte, 2*base.MaxCopiedFrameBytes)
	table.sendResponse(t.Context(), conn, &request{id: 1}, &answer)
	<-conn.frames
	require.NoError(t, table.receiveRequest(conn, encodeBareRequest(kindProbe, 1, "a")))
	require.Empty(t, conn.frames)
	conn.bufferedBytes.Store(0)
	require.NoError(t, table.receiveRequest(conn, encodeBareRequest(kindProbe, 1, "a")))
	require.Len(t, conn.frames, 1)
}
