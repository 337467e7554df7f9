package datagram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// modelLink drives one direction of a path on a virtual clock. The peer answers each datagram that arrives.
type modelLink struct {
	now      time.Duration
	sender   sendState
	receiver receiveState
}

func newConfirmedLink(t *testing.T) *modelLink {
	t.Helper()
	link := new(modelLink)
	require.Equal(t, map[route]int{routeConnection: minProbeFrames - 1, routeConnectionWithProbe: 1, routeDatagram: 1},
		link.sendFrames(minProbeFrames+1, time.Second, false))
	return link
}

// sendFrames returns the number of frames by route.
func (l *modelLink) sendFrames(frameCount int, interval time.Duration, isLost bool) map[route]int {
	counts := map[route]int{}
	for range frameCount {
		l.now += interval
		chosen := l.sender.chooseRoute(l.now, maxContentBytes)
		counts[chosen]++
		if chosen == routeConnection {
			continue
		}
		l.sender.lastSequence++
		sent := packet{kind: kindProbe, sequence: l.sender.lastSequence}
		if chosen == routeDatagram {
			sent.kind = kindFrame
			l.sender.recordFrame(l.now)
		}
		if !isLost && l.receiver.recordPacket(sent) {
			l.sender.recordAck(l.now, l.receiver.ackedSequence)
		}
	}
	return counts
}

func TestBlockedPathCarriesNoFrameAndFewProbes(t *testing.T) {
	link := new(modelLink)
	counts := link.sendFrames(4*maxProbeFrames, time.Second, true)
	require.Zero(t, counts[routeDatagram])
	require.Equal(t, 12, counts[routeConnectionWithProbe])
	require.Equal(t, 1, link.sendFrames(maxProbeFrames+1, time.Second, false)[routeDatagram])
}

func TestDatagramsFromPeerDoNotConfirmBlockedDirection(t *testing.T) {
	var sender sendState
	sender.recordAck(time.Second, 0)
	require.Equal(t, routeConnection, sender.chooseRoute(time.Second, 1))
}

func TestPathThatBreaksLosesFramesForOneAckTimeout(t *testing.T) {
	require.EqualValues(t, ackTimeout/frameInterval, newConfirmedLink(t).sendFrames(1000, frameInterval, true)[routeDatagram])
}

func TestLaterDatagramsDoNotHideLoss(t *testing.T) {
	link := newConfirmedLink(t)
	link.sendFrames(1, time.Second, true)
	require.Equal(t, map[route]int{routeDatagram: 2}, link.sendFrames(2, ackTimeout/3, false))
	require.Zero(t, link.sendFrames(minProbeFrames, ackTimeout/3, false)[routeDatagram])
	require.Equal(t, map[route]int{routeDatagram: 100}, link.sendFrames(100, time.Second, false))
}

func TestAckOfEarlierFrameDoesNotHideLoss(t *testing.T) {
	link := newConfirmedLink(t)
	link.sendFrames(2, frameInterval, true)
	link.sender.recordAck(link.now, link.sender.lastSequence-1)
	require.Zero(t, link.sendFrames(1, ackTimeout, false)[routeDatagram])
}

func TestBusyConnectionSendsNoDatagrams(t *testing.T) {
	link := newConfirmedLink(t)
	require.Equal(t, burstFrames-1, link.sendFrames(100, 0, false)[routeDatagram])
	require.Equal(t, map[route]int{routeConnection: 1000}, link.sendFrames(1000, frameInterval/2, false))
	require.Equal(t, map[route]int{routeDatagram: 1}, link.sendFrames(1, time.Second, false))
}

func TestIdlePathNeedsNewConfirmation(t *testing.T) {
	require.Zero(t, newConfirmedLink(t).sendFrames(1, idleTimeout, false)[routeDatagram])
}

func TestLargeFrameUsesConnection(t *testing.T) {
	link := newConfirmedLink(t)
	require.Equal(t, routeConnection, link.sender.chooseRoute(link.now, maxContentBytes+1))
}
