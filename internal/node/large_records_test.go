package node

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

// countingSignal counts the requests for a pass of the reconciler.
type countingSignal struct {
	base.Signal

	count int
}

func (s *countingSignal) Notify() { s.count++ }

func TestOnlyLatestLargeRecordOfEachConnectionIsDecodedInTurn(t *testing.T) {
	encodeRecord := func(deployment uint64) []byte {
		record := membership.Record{Deployment: deployment, Formation: membership.Forming}
		for index := range 900 {
			record.Nodes = append(record.Nodes, membership.Node{Name: fmt.Sprintf("booking-%03d", index), Version: 1, State: membership.Active})
		}
		frame, err := json.Marshal(recordFrame{Record: record})
		require.NoError(t, err)
		return frame
	}
	signal, frames := new(countingSignal), [][]byte{encodeRecord(1), encodeRecord(2)}
	table := &memberTable{node: &Node{signal: signal}}
	for range maxRecordsPerPass + 1 {
		conn := new(reportConn)
		table.conns = append(table.conns, conn)
		for _, frame := range frames {
			require.NoError(t, table.decodeFrame(conn, frame))
		}
		require.Nil(t, conn.record)
	}
	isWaiting := func(conn *reportConn) bool { return conn.record == nil }
	signal.count = 0
	table.decodeLargeRecords()
	require.True(t, slices.ContainsFunc(table.conns, isWaiting))
	require.Equal(t, 1, signal.count, "another pass must follow")
	table.decodeLargeRecords()
	require.False(t, slices.ContainsFunc(table.conns, isWaiting))
	for _, conn := range table.conns {
		require.Equal(t, uint64(2), conn.record.Deployment)
	}
}
