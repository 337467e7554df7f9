package replication

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/binenc"
)

func TestDelaysMessageKeepsItsEncoding(t *testing.T) {
	sample := message{Kind: kindDelays, Delays: delays{SentAt: 7e9, EchoedAt: 5e9, Score: 2e6, NeedsCPUProbes: true}}
	encoded := encodeMessage(&sample)
	require.Equal(t, [][]byte{encoded}, readFixture(t, "delays", delaysVersion, [][]byte{encoded}))
	var decoded message
	require.NoError(t, decodeMessage(new(binenc.NewFrameDecoder(encoded)), &decoded))
	assert.Equal(t, sample, decoded)
}

// Release b445def9 closes a connection on a message of an unknown kind.
func TestOnlyPeerThatOffersDelaysVersionGetsDelays(t *testing.T) {
	for _, offered := range [][]uint64{{1, protocolVersion}, {protocolVersion, delaysVersion}} {
		node, err := openLog(t, nil, nil)
		require.NoError(t, err)
		conn, handler := new(recordingConn), networkHandler{node}
		handler.HandleOpen(conn)
		handler.HandleFrame(conn, slices.Concat(encodeHello(offered[0]), encodeHello(offered[1])))
		handler.HandleFrame(conn, encodeMessage(&message{Kind: kindQuery, Instance: "payments-1"}))
		node.mutex.Lock()
		hasDelays := false
		for _, frame := range conn.frames {
			var received message
			for decoder := binenc.NewFrameDecoder(frame); len(decoder.Buffer()) > 0 && assert.NoError(t, decodeMessage(&decoder, &received)); {
				hasDelays = hasDelays || received.Kind == kindDelays
			}
		}
		assert.Greater(t, len(conn.frames), 1)
		node.mutex.Unlock()
		assert.Equal(t, offered[1] == delaysVersion, hasDelays, "versions %v", offered)
	}
}
