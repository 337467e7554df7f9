package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// recordingConn is an inbound connection from node b. Its frames are guarded by the mutex of the Node that sends them.
type recordingConn struct {
	base.Conn
	frames   [][]byte
	isClosed bool
}

func (*recordingConn) Peer() string        { return "b" }
func (*recordingConn) IsOutbound() bool    { return false }
func (c *recordingConn) Send(frame []byte) { c.frames = append(c.frames, slices.Clone(frame)) }
func (c *recordingConn) Close()            { c.isClosed = true }

func TestHighestCommonProtocolVersionIsUsed(t *testing.T) {
	for name, testCase := range map[string]struct {
		offered  []uint64
		expected uint64
	}{
		"b70e4a4":       {[]uint64{1}, 0},
		"b445def9":      {[]uint64{1, 2}, 2},
		"a later build": {[]uint64{2, 3}, 2},
		"none":          {[]uint64{3}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			node, err := openLog(t, nil, nil)
			require.NoError(t, err)
			conn, handler := new(recordingConn), networkHandler{node}
			var frame []byte
			for _, version := range testCase.offered {
				frame = append(frame, encodeMessage(&message{Kind: kindHello, Hello: hello{Version: version, Service: "payments", ProcessID: 1}})...)
			}
			handler.HandleOpen(conn)
			handler.HandleFrame(conn, frame)
			node.mutex.Lock()
			defer node.mutex.Unlock()
			assert.Equal(t, testCase.expected, node.findPeer("b").version)
			assert.Equal(t, testCase.expected == 0, conn.isClosed)
		})
	}
}
