package forwarding

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// frozenClock is a scheduler whose time does not advance.
type frozenClock struct{ base.Scheduler }

func (frozenClock) Now() base.Instant { return base.Instant{Monotonic: time.Second} }

// batchEndpoint is one end of a connection, with its handler and its scheduler. The test delivers its frames and fires its alarms.
type batchEndpoint struct {
	frozenClock
	base.Conn
	base.NetworkHandler

	isOutbound, isClosed bool
	batching             *batchingHandler
	// opened is the connection that the handler has got.
	opened         base.Conn
	sent, received [][]byte
	alarms         []func()
}

func openBatchEndpoint(isOutbound bool) *batchEndpoint {
	e := &batchEndpoint{isOutbound: isOutbound}
	e.batching = &batchingHandler{handler: e, scheduler: e}
	e.batching.HandleOpen(e)
	return e
}

func (e *batchEndpoint) IsOutbound() bool { return e.isOutbound }

func (e *batchEndpoint) Send(frame []byte) { e.sent = append(e.sent, bytes.Clone(frame)) }

func (e *batchEndpoint) Close() { e.isClosed = true }

func (e *batchEndpoint) HandleOpen(conn base.Conn) { e.opened = conn }

func (e *batchEndpoint) HandleFrame(_ base.Conn, frame []byte) {
	e.received = append(e.received, frame)
}

func (e *batchEndpoint) AfterFunc(_ time.Duration, callback func()) base.Alarm {
	e.alarms = append(e.alarms, callback)
	return nil
}

// deliverFrames ends the interval, and returns how many frames have reached peer.
func (e *batchEndpoint) deliverFrames(peer *batchEndpoint) (frameCount int) {
	for _, callback := range e.alarms {
		callback()
	}
	for _, frame := range e.sent {
		peer.batching.HandleFrame(peer, frame)
	}
	frameCount, e.sent, e.alarms = len(e.sent), nil, nil
	return frameCount
}

// sendBurst sends 1,000 small frames with a large one among them.
func (e *batchEndpoint) sendBurst() (frames [][]byte) {
	for id := range uint64(1000) {
		frames = append(frames, encodeBareRequest(kindCancel, id+1, ownerName))
	}
	frames = slices.Insert(frames, 500, bytes.Repeat([]byte{1}, maxBatchedFrameBytes+1))
	for _, frame := range frames {
		e.opened.Send(frame)
	}
	return frames
}

func TestBurstsTravelInOrderAndInBatchesAfterAcceptedOffer(t *testing.T) {
	client, server := openBatchEndpoint(true), openBatchEndpoint(false)
	expected := client.sendBurst()
	require.Equal(t, len(expected)+1, client.deliverFrames(server))
	server.deliverFrames(client)
	expected = append(expected, client.sendBurst()...)
	require.Less(t, client.deliverFrames(server), 10)
	require.Equal(t, expected, server.received)

	expected = server.sendBurst()
	require.Less(t, server.deliverFrames(client), maxUnbatchedFrames+10)
	require.Equal(t, expected, client.received)
}

// Release b445def9 answers the offer like any request of an unknown kind.
func TestPeerThatRefusesOfferGetsNoBatch(t *testing.T) {
	offer, err := decodeRequest(batchOffer)
	require.NoError(t, err)
	client := openBatchEndpoint(true)
	client.sendBurst()
	client.batching.HandleFrame(client, (&response{err: newUnknownKindError(offer.kind)}).encode(offer.id))
	client.sent = nil
	require.Equal(t, client.sendBurst(), client.sent)
}

func TestTruncatedBatchClosesConnection(t *testing.T) {
	server := openBatchEndpoint(false)
	server.batching.HandleFrame(server, append(slices.Clone(batchPrefix), 3, 1, 1))
	require.True(t, server.isClosed)
	require.Empty(t, server.received)
}
