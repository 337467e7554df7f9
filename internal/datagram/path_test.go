package datagram

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const receiveTimeout = 30 * time.Second

// fixedExporter stands for a TLS connection with this secret.
type fixedExporter string

func (e fixedExporter) ExportKeyingMaterial(label string, _ []byte, length int) ([]byte, error) {
	return hkdf.Key(sha256.New, []byte(e), nil, label, length)
}

type testEnd struct {
	*Path

	frames       chan []byte
	stopDelivery func()
}

func listenOn(t *testing.T, host string) *Socket {
	t.Helper()
	socket, err := Listen(netip.AddrPortFrom(netip.MustParseAddr(host), 0))
	if err != nil && host == "::1" {
		t.Skipf("the machine has no IPv6 loopback address: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// newTestEnds returns ends whose sockets are not served yet.
func newTestEnds(t *testing.T, host string) (dialer, acceptor *testEnd) {
	t.Helper()
	acceptorSocket := listenOn(t, host)
	address := acceptorSocket.conn.LocalAddr().(*net.UDPAddr).AddrPort()
	newEnd := func(socket *Socket, isDialer bool) *testEnd {
		path, err := socket.NewPath(fixedExporter("secret"), address, isDialer)
		require.NoError(t, err)
		end := &testEnd{Path: path, frames: make(chan []byte, 100)}
		end.stopDelivery = path.StartDelivery(func(frame []byte) { end.frames <- frame })
		return end
	}
	return newEnd(listenOn(t, host), true), newEnd(acceptorSocket, false)
}

func (e *testEnd) serveSocket(t *testing.T) {
	t.Helper()
	var server sync.WaitGroup
	server.Go(e.socket.Serve)
	t.Cleanup(func() {
		require.NoError(t, e.socket.Close())
		server.Wait()
	})
}

func (e *testEnd) receiveFrame(t *testing.T) (frame []byte) {
	t.Helper()
	select {
	case frame = <-e.frames:
	case <-time.After(receiveTimeout):
		t.Fatalf("no frame within %s", receiveTimeout)
	}
	return frame
}

func sealFrame(d direction, sequence uint32, frame string) []byte {
	return d.sealPacket(new([maxDatagramBytes]byte), packet{kind: kindFrame, sequence: sequence, content: []byte(frame)})
}

func TestFramesTravelInBothDirectionsAfterProbe(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			dialer, acceptor := newTestEnds(t, host)
			dialer.serveSocket(t)
			acceptor.serveSocket(t)
			frame := bytes.Repeat([]byte{7}, maxContentBytes)
			require.False(t, dialer.OfferFrame(frame))
			require.False(t, acceptor.OfferFrame(frame))
			require.Eventually(t, func() bool { return dialer.OfferFrame(frame) }, receiveTimeout, frameInterval)
			require.Equal(t, frame, acceptor.receiveFrame(t))
			require.True(t, acceptor.OfferFrame(frame))
			require.Equal(t, frame, dialer.receiveFrame(t))
		})
	}
}

func TestOnlyAuthenticNewDatagramsAreDelivered(t *testing.T) {
	dialer, acceptor := newTestEnds(t, "127.0.0.1")
	acceptor.serveSocket(t)
	otherConnection, err := dialer.socket.NewPath(fixedExporter("other secret"), dialer.peer, true)
	require.NoError(t, err)
	first, unsent := sealFrame(dialer.outbound, 2, "first"), sealFrame(dialer.outbound, 9, "unsent")
	require.NotContains(t, string(first), "first")
	datagrams := [][]byte{
		first,
		first,
		sealFrame(dialer.outbound, 1, "reordered"),
		sealFrame(acceptor.outbound, 9, "reflected"),
		sealFrame(direction{dialer.outbound.id, acceptor.outbound.aead}, 9, "key of the other direction"),
		sealFrame(direction{dialer.outbound.id, otherConnection.outbound.aead}, 9, "key of another connection"),
		append(bytes.Clone(unsent), make([]byte, maxDatagramBytes)...),
	}
	for index := range unsent {
		damaged := bytes.Clone(unsent)
		damaged[index] ^= 1
		datagrams = append(datagrams, damaged, unsent[:index])
	}
	for _, data := range append(datagrams, sealFrame(dialer.outbound, 3, "second")) {
		require.True(t, dialer.socket.sendDatagram(data, dialer.peer))
	}
	require.Equal(t, "first", string(acceptor.receiveFrame(t)))
	require.Equal(t, "second", string(acceptor.receiveFrame(t)))
}

func TestStopDeliversQueuedFramesAndNoLaterOnes(t *testing.T) {
	dialer, acceptor := newTestEnds(t, "127.0.0.1")
	queueFrame := func(sequence uint32, frame string) {
		isSent := false
		require.NoError(t, acceptor.socket.raw.Read(func(uintptr) (isReadable bool) {
			isReadable, isSent = isSent, isSent || dialer.socket.sendDatagram(sealFrame(dialer.outbound, sequence, frame), dialer.peer)
			return isReadable
		}))
	}
	queueFrame(1, "queued")
	acceptor.stopDelivery()
	require.Len(t, acceptor.frames, 1)
	queueFrame(2, "late")
	acceptor.stopDelivery()
	require.Len(t, acceptor.frames, 1)
}

func TestExhaustedKeySendsNothing(t *testing.T) {
	dialer, _ := newTestEnds(t, "127.0.0.1")
	dialer.sent.lastSequence = maxSequence - 1
	require.True(t, dialer.sendPacketLocked(kindProbe, nil))
	require.False(t, dialer.sendPacketLocked(kindProbe, nil))
}
