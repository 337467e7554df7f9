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

func TestPeerMustOfferTheProtocolVersion(t *testing.T) {
	for name, testCase := range map[string]struct {
		offered    []uint64
		isAccepted bool
	}{
		"b70e4a4":       {[]uint64{1}, false},
		"b445def9":      {[]uint64{1, 2}, true},
		"a later build": {[]uint64{2, 3}, true},
		"none":          {[]uint64{3}, false},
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
			assert.Equal(t, testCase.isAccepted, node.findPeer("b").isConnected())
			assert.Equal(t, !testCase.isAccepted, conn.isClosed)
		})
	}
}
