package network_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// testPeer is a listening process that records its network events.
type testPeer struct {
	host     *network.Host
	process  *world.Process
	endpoint *network.Endpoint
	conn     base.Conn
	events   []string
}

func (p *testPeer) HandleOpen(conn base.Conn)             { p.conn = conn }
func (p *testPeer) HandleDialError(_ string, err error)   { p.events = append(p.events, err.Error()) }
func (p *testPeer) HandleFrame(_ base.Conn, frame []byte) { p.events = append(p.events, string(frame)) }
func (p *testPeer) HandleClose(_ base.Conn, err error)    { p.events = append(p.events, err.Error()) }

func connectPeers(t *testing.T) (client, server *testPeer, advanceTime func()) {
	w := world.New(world.Options{Seed: 1})
	simulated := network.New(w)
	startPeer := func(name string) *testPeer {
		peer := &testPeer{host: simulated.AddHost(name, name), process: w.NewProcess(name, new(world.Clock))}
		peer.endpoint = peer.host.NewEndpoint(peer.process)
		require.NoError(t, peer.endpoint.Listen(name, peer))
		return peer
	}
	advanceTime = func() { require.NoError(t, w.Run(func() { w.Sleep(time.Minute) })) }
	client, server = startPeer("client"), startPeer("server")
	client.endpoint.Dial("server", "server")
	advanceTime()
	require.Equal(t, "client", server.conn.Peer())
	return client, server, advanceTime
}

func TestKilledProcessDeliversSentFramesInOrderAndResets(t *testing.T) {
	client, server, advanceTime := connectPeers(t)
	frames := []string{"1", "2", "3", "4", "5", "6"}
	for _, frame := range frames {
		server.conn.Send([]byte(frame))
	}
	server.process.Kill()
	server.conn.Send([]byte("after the kill"))
	advanceTime()
	client.endpoint.Dial("server", "server")
	advanceTime()
	assert.Equal(t, append(frames, "connection reset by peer", "connection refused"), client.events)
	assert.Empty(t, server.events)
}

func TestPoweredOffHostIsUnresponsiveUntilItReturns(t *testing.T) {
	client, server, advanceTime := connectPeers(t)
	server.host.IsPoweredOff = true
	server.process.Kill()
	client.conn.Send([]byte("lost"))
	client.endpoint.Dial("server", "server")
	advanceTime()
	assert.Equal(t, []string{"dial timed out"}, client.events)

	server.host.IsPoweredOff = false
	client.conn.Send([]byte("lost"))
	advanceTime()
	assert.Equal(t, []string{"dial timed out", "connection reset by peer"}, client.events)
}
