package replication

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// sharedConn is an outbound connection on a link that node b has dialed.
type sharedConn struct {
	recordingConn
	probes []base.NetworkHandler
}

func (*sharedConn) IsOutbound() bool { return true }

func (c *sharedConn) DialPeerAddress(handler base.NetworkHandler) bool {
	c.probes = append(c.probes, handler)
	return true
}

func TestProcessAtPeerAddressDecidesBetweenOriginalAndClone(t *testing.T) {
	const connectedProcessID, secondProcessID = 1, 2
	for name, addressProcessID := range map[string]uint64{"original is connected": connectedProcessID, "clone is connected": secondProcessID} {
		t.Run(name, func(t *testing.T) {
			node, err := openLog(t, nil, func(options *Options) { // No tick occurs, so no timeout expires.
				options.Limits.HeartbeatInterval <<= 20
				options.Limits.ElectionTimeout <<= 20
				options.Limits.DemotionTimeout <<= 20
			})
			require.NoError(t, err)
			encodeHello := func(processID uint64) []byte {
				return encodeMessage(&message{Kind: kindHello, Hello: hello{Version: protocolVersion, Service: "payments", ProcessID: processID}})
			}
			openConnection := func(conn base.Conn, processID uint64) {
				networkHandler{node}.HandleOpen(conn)
				networkHandler{node}.HandleFrame(conn, encodeHello(processID))
			}
			outbound := new(sharedConn)
			openConnection(outbound, connectedProcessID)
			openConnection(new(recordingConn), secondProcessID)
			openConnection(new(recordingConn), secondProcessID)
			require.Len(t, outbound.probes, 1)
			outbound.probes[0].HandleDialError("b", io.EOF)
			openConnection(new(recordingConn), secondProcessID)
			require.Len(t, outbound.probes, 2, "a failed probe is repeated")

			probeConn, inbound := new(recordingConn), new(recordingConn)
			outbound.probes[1].HandleOpen(probeConn)
			outbound.probes[1].HandleFrame(probeConn, encodeHello(addressProcessID))
			outbound.probes[1].HandleClose(probeConn, io.EOF)
			openConnection(inbound, secondProcessID)
			node.mutex.Lock()
			defer node.mutex.Unlock()
			assert.Len(t, outbound.probes, 2)
			assert.Empty(t, probeConn.frames)
			assert.True(t, probeConn.isClosed)
			assert.Equal(t, addressProcessID != connectedProcessID, outbound.isClosed)
			assert.Equal(t, addressProcessID != secondProcessID, inbound.isClosed)
		})
	}
}
