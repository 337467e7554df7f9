package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// releasedNetwork gives its node the handshake replies of b445def9.
type releasedNetwork struct{ base.Network }

type releasedConn struct{ base.Conn }

type releasedHandler struct{ base.NetworkHandler }

func (n releasedNetwork) Listen(address string, handler base.NetworkHandler) error {
	return n.Network.Listen(address, releasedHandler{handler})
}

func (c releasedConn) Send(frame []byte) { c.Conn.Send(mux.RemoveLockFields(frame)) }

func (h releasedHandler) HandleOpen(conn base.Conn) { h.NetworkHandler.HandleOpen(releasedConn{conn}) }

func (h releasedHandler) HandleClose(conn base.Conn, err error) {
	h.NetworkHandler.HandleClose(releasedConn{conn}, err)
}

func (h releasedHandler) HandleFrame(conn base.Conn, frame []byte) {
	h.NetworkHandler.HandleFrame(releasedConn{conn}, frame)
}

// withLock returns snapshot with only a lock of service, or with none if id is 0.
func withLock(snapshot *directory.Snapshot, service string, id directory.ServiceID) *directory.Snapshot {
	if id == 0 {
		return snapshot
	}
	return snapshot.WithLocks(directory.Locks{service: {Lock: snapshot.NewLock(service, id)}})
}

// Two pinned nodes use the direct stream, whose frames name no service.
func TestStreamNeedsTheLockOfThePeer(t *testing.T) {
	const peerID, ownID = 3, 5
	for name, test := range map[string]struct {
		lockedID             directory.ServiceID
		isReleased, connects bool
	}{
		"equal":                 {peerID, false, true},
		"other":                 {7, false, false},
		"missing":               {0, false, false},
		"other, for b445def9":   {7, true, false},
		"missing, for b445def9": {0, true, true},
	} {
		for _, isPeerDialing := range []bool{false, true} {
			runFixture(t, func(f *fixture) {
				snapshot, err := directory.New(directory.Instance{Name: "b-1", Service: "b", Address: "b-1:1"},
					directory.Instance{Name: "c-1", Service: "c", Address: "c-1:1"})
				assert.NoError(t, err)
				peerNetwork := f.newNetwork("c-1")
				if test.isReleased {
					peerNetwork = releasedNetwork{peerNetwork}
				}
				node := f.startNodeOn("b-1", f.newNetwork("b-1"), withLock(snapshot, "c", test.lockedID))
				peer := f.startNodeOn("c-1", peerNetwork, withLock(snapshot, "b", ownID))
				node.SetDeployment(ownID)
				peer.SetDeployment(peerID)
				endpoint, peerEndpoint := node.NewInstanceEndpoint("b-1", 0), peer.NewInstanceEndpoint("c-1", 0)
				events, peerEvents := f.listen(endpoint), f.listen(peerEndpoint)
				if isPeerDialing {
					peerEndpoint.Dial("b-1", "")
				} else {
					endpoint.Dial("c-1", "")
				}
				f.Sleep(100 * time.Millisecond)
				for _, conn := range append(events.conns, peerEvents.conns...) {
					conn.Send([]byte("\x01"))
				}
				f.Sleep(100 * time.Millisecond)
				assert.Equal(t, name == "missing", len(node.ListUnlockedServices()) == 1, "%s, isPeerDialing=%t", name, isPeerDialing)
				assert.Equal(t, test.connects, len(events.conns) == 1, "%s, isPeerDialing=%t", name, isPeerDialing)
				assert.Equal(t, test.connects, len(events.frames)+len(peerEvents.frames) == 1, "%s, isPeerDialing=%t", name, isPeerDialing)
			})
		}
	}
}

// At some of the offsets the peer's connection arrives first, and the network abandons the dial of the probe.
func TestProbeAsksPeerThatDialsSimultaneously(t *testing.T) {
	for offset := time.Duration(0); offset < 3*time.Millisecond; offset += 50 * time.Microsecond {
		runFixture(t, func(f *fixture) {
			prober, peer := f.startNode("a-1"), f.startNodeOn("b-1", f.newNetwork("b-1"), withLock(f.snapshot, "a", 3))
			for _, name := range []string{"a-2", "a-3", "b-2"} { // They refuse connections, which must not delay the probe.
				f.network.AddHost(name, name+":1")
			}
			endpoint := peer.NewInstanceEndpoint("b-1", 0)
			f.listen(endpoint)
			for _, instance := range f.snapshot.ListServiceNames("a") {
				endpoint.Dial(instance, "")
			}
			f.Sleep(offset)
			probe := prober.NewServiceProbe()
			ids, isComplete := probe.CollectIDs()
			for attempt := 0; attempt < 10 && !isComplete; attempt++ {
				f.Sleep(10 * time.Millisecond)
				ids, isComplete = probe.CollectIDs()
			}
			assert.True(t, isComplete, "offset %s", offset)
			assert.Equal(t, map[string]directory.ServiceID{"b-1": 3}, ids, "offset %s", offset)
		})
	}
}
