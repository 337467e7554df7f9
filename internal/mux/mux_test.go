package mux_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/mux"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// recorder is a handler that keeps its events.
type recorder struct {
	conns  []base.Conn
	frames []string
	errors []error
}

func (r *recorder) HandleOpen(conn base.Conn)             { r.conns = append(r.conns, conn) }
func (r *recorder) HandleDialError(_ string, err error)   { r.errors = append(r.errors, err) }
func (r *recorder) HandleClose(_ base.Conn, err error)    { r.errors = append(r.errors, err) }
func (r *recorder) HandleFrame(_ base.Conn, frame []byte) { r.frames = append(r.frames, string(frame)) }

// fixture has the service "a" of three nodes and four instances, and the service "b" of two nodes.
type fixture struct {
	*world.World
	t         *testing.T
	network   *network.Network
	snapshot  *directory.Snapshot
	processes map[string]*world.Process
	hosts     map[string]*network.Host
	leaders   map[string]string
}

func runFixture(t *testing.T, script func(*fixture)) {
	f := &fixture{World: world.New(world.Options{Seed: 1}), t: t, processes: map[string]*world.Process{}, leaders: map[string]string{}}
	f.network, f.hosts = network.New(f.World), map[string]*network.Host{}
	var entries []directory.Instance
	for _, name := range []string{"a-1", "a-2", "a-3", "b-1", "b-2"} {
		entries = append(entries, directory.Instance{Name: name, Service: name[:1], Address: name + ":1"})
	}
	var err error
	f.snapshot, err = directory.NewWithServices([]directory.Service{{Name: "a", Instances: 4}}, entries...)
	require.NoError(t, err)
	require.NoError(t, f.Run(func() { script(f) }))
}

func (f *fixture) newNetwork(name string) base.Network {
	f.processes[name] = f.NewProcess(name, new(world.Clock))
	f.hosts[name] = f.network.AddHost(name, name+":1")
	return f.hosts[name].NewEndpoint(f.processes[name])
}

func (f *fixture) startNode(name string) *mux.Mux {
	return f.startNodeOn(name, f.newNetwork(name), f.snapshot)
}

func (f *fixture) startNodeOn(name string, physical base.Network, snapshot *directory.Snapshot) *mux.Mux {
	started := mux.New(mux.Options{
		Node: name, Service: name[:1], IsPinned: name[0] != 'a', Scheduler: f.processes[name],
		GetDirectory: func() *directory.Snapshot { return snapshot },
		FindLeader:   func(instance string) (string, uint64) { return f.leaders[instance], 1 },
	})
	assert.NoError(f.t, started.Listen(physical, name+":1"))
	return started
}

func (f *fixture) listen(endpoint base.Network) *recorder {
	events := new(recorder)
	assert.NoError(f.t, endpoint.Listen("", events))
	return events
}

// exchangeFrames dials peer and checks that a frame passes in each direction.
func (f *fixture) exchangeFrames(dialer base.Network, dialerEvents *recorder, peer string, peerEvents *recorder, timeout time.Duration) {
	connCount, text := len(dialerEvents.conns), fmt.Sprint("\x01", f.Elapsed())
	dialer.Dial(peer, "")
	f.Sleep(timeout)
	if !assert.Len(f.t, dialerEvents.conns, connCount+1, "errors: %v", dialerEvents.errors) {
		return
	}
	dialerEvents.conns[connCount].Send([]byte(text))
	f.Sleep(10 * time.Millisecond)
	if assert.Contains(f.t, peerEvents.frames, text) {
		peerEvents.conns[len(peerEvents.conns)-1].Send([]byte(text))
		f.Sleep(10 * time.Millisecond)
		assert.Contains(f.t, dialerEvents.frames, text)
	}
}

func TestInternalDialSendsOldPeerOnlyEmptyWireFrames(t *testing.T) {
	runFixture(t, func(f *fixture) {
		endpoint := f.startNode("b-1").NewNodeEndpoint("replication", true)
		events, oldEvents := f.listen(endpoint), f.listen(f.newNetwork("b-2"))
		endpoint.Dial("b-2", "")
		f.Sleep(11 * time.Second)
		assert.Len(t, events.errors, 1)
		assert.Empty(t, events.conns)
		assert.NotEmpty(t, oldEvents.frames)
		for _, data := range oldEvents.frames {
			frame, err := wire.DecodeFrame([]byte(data))
			assert.NoError(t, err)
			assert.Empty(t, frame.Messages)
		}
	})
}

func TestDialFollowsRedirectsAndSharesLink(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startNode("a-1")
		f.startNode("a-2")
		leader, caller := f.startNode("a-3"), f.startNode("b-1").NewInstanceEndpoint("b-1", 0)
		callerEvents := f.listen(caller)
		var first *recorder
		for _, instance := range f.snapshot.ListServiceNames("a") {
			f.leaders[instance], first = "a-3", f.listen(leader.NewInstanceEndpoint(instance, 1))
			f.exchangeFrames(caller, callerEvents, instance, first, 20*time.Millisecond)
			assert.Equal(t, "b-1", first.conns[0].Peer())
		}
		callerEvents.conns[0].Close()
		f.Sleep(10 * time.Millisecond)
		assert.Len(t, callerEvents.errors, 1, "the other streams stay open")
		f.processes["a-3"].Kill()
		f.Sleep(10 * time.Millisecond)
		assert.Len(t, callerEvents.errors, 4)
	})
}

func TestDialLeavesPausedNode(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, second := f.startNode("a-1"), f.startNode("a-2")
		f.startNode("a-3")
		caller := f.startNode("b-1").NewInstanceEndpoint("b-1", 0)
		callerEvents := f.listen(caller)
		f.leaders["a.0"] = "a-1"
		f.exchangeFrames(caller, callerEvents, "a.0", f.listen(first.NewInstanceEndpoint("a.0", 1)), 20*time.Millisecond)
		f.processes["a-1"].Pause()
		f.leaders["a.0"] = "a-2"
		f.exchangeFrames(caller, callerEvents, "a.0", f.listen(second.NewInstanceEndpoint("a.0", 2)), 300*time.Millisecond)
	})
}

func TestInstancesOfOneNodeConnectWithoutNetwork(t *testing.T) {
	runFixture(t, func(f *fixture) {
		node := f.startNode("a-1")
		f.network.ObserveFrame = func(string, string, []byte) { t.Error("a frame used the network") }
		caller := node.NewInstanceEndpoint("a.0", 1)
		f.exchangeFrames(caller, f.listen(caller), "a.1", f.listen(node.NewInstanceEndpoint("a.1", 1)), 10*time.Millisecond)
	})
}

func TestNodeCannotActForAnotherService(t *testing.T) {
	runFixture(t, func(f *fixture) {
		target := f.listen(f.startNode("b-2").NewInstanceEndpoint("b-2", 0))
		node := f.startNode("b-1")
		foreign := node.NewInstanceEndpoint("a.0", 1)
		events := f.listen(foreign)
		foreign.Dial("b-2", "")
		f.Sleep(20 * time.Millisecond)
		assert.Empty(t, target.conns)
		if assert.Len(t, events.errors, 1) {
			assert.ErrorContains(t, events.errors[0], `node "b-1" of service "b" may not run instance "a.0"`)
		}
	})
}
