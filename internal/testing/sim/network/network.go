// Package network simulates TCP between processes: ordered delivery with latency, refused and
// timed-out dials, resets, and hosts that vanish without closing their connections. Faults of single
// messages are the job of package netfault, which wraps an Endpoint.
package network

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// dialTimeout is the time after which a dial to a host without power fails.
const dialTimeout = 3 * time.Second

var (
	errRefused      = syscall.ECONNREFUSED
	errDialTimeout  = errors.New("dial timed out")
	errReset        = errors.New("connection reset by peer")
	errClosed       = errors.New("connection closed")
	errAddressInUse = errors.New("address already in use")
)

// Network connects the hosts of one world.
type Network struct {
	// Latency is the one-way delay of a frame.
	Latency world.Latency
	// SocketBufferBytes is how many undelivered bytes a connection accepts before it reports
	// BufferedBytes.
	SocketBufferBytes int
	// ObserveFrame, if set, sees each frame just before its receiver does.
	ObserveFrame func(sender, receiver string, frame []byte)
	// ObserveLinkFrame also sees those of the nodes' own protocols, each with its prefix.
	ObserveLinkFrame func(frame []byte)
	// FrameCount and ByteCount count the delivered frames of all streams.
	FrameCount, ByteCount int

	world *world.World
	hosts map[string]*Host
}

// New returns a network without hosts, with the latency of one data centre.
func New(w *world.World) *Network {
	return &Network{
		Latency:           world.Latency{Typical: 250 * time.Microsecond},
		SocketBufferBytes: 1 << 20,
		world:             w,
		hosts:             map[string]*Host{},
	}
}

// Host is the machine of one instance. It outlives the instance's processes.
type Host struct {
	// IsPoweredOff makes the host send nothing, not even a reset.
	IsPoweredOff bool
	// Identity is what the host's certificate shows to the hosts that it dials. Default: its name.
	Identity string

	network *Network
	name    string
	// listener is the open endpoint, or nil.
	listener *Endpoint
	// links holds the outgoing paths, by receiver.
	links map[*Host]link
}

// AddHost returns the host at address. Its peers see name as its authenticated identity.
func (n *Network) AddHost(name, address string) *Host {
	n.hosts[address] = &Host{network: n, name: name, Identity: name, links: map[*Host]link{}}
	return n.hosts[address]
}

// ResetConnections breaks every connection of the host. Frames on their way to it are lost.
func (h *Host) ResetConnections() {
	if h.listener != nil {
		h.listener.closeConnections(errReset)
	}
}

// Endpoint is the base.Network of one process.
type Endpoint struct {
	host        *Host
	process     *world.Process
	handler     base.NetworkHandler
	connections []*connection
	// handshakes wait for the CPU, except for the first.
	handshakes deque.Deque[func()]
	// accepts wait for admit, which is the argument of LimitAccepts.
	accepts  deque.Deque[func()]
	admit    func() bool
	isClosed bool
}

// NewEndpoint returns an endpoint that closes when process is killed.
func (h *Host) NewEndpoint(process *world.Process) *Endpoint {
	endpoint := &Endpoint{host: h, process: process}
	process.OnKill(endpoint.close)
	return endpoint
}

// Listen implements base.Network on the host's address.
func (e *Endpoint) Listen(_ string, handler base.NetworkHandler) error {
	switch {
	case e.isClosed:
		return errClosed
	case e.host.listener != nil:
		return errAddressInUse
	}
	e.handler, e.host.listener = handler, e
	return nil
}

// Dial implements base.Network.
func (e *Endpoint) Dial(peer, address string) {
	network := e.host.network
	e.postEvent(network.drawLatency(), func() {
		switch target := network.hosts[address]; {
		case !e.host.canDial(target):
			e.postEvent(dialTimeout, func() { e.handler.HandleDialError(peer, errDialTimeout) })
		case target.listener == nil:
			e.postEvent(network.drawLatency(), func() { e.handler.HandleDialError(peer, errRefused) })
		default:
			connectEndpoints(e, target.listener, peer)
		}
	})
}

// Close implements base.Network.
func (e *Endpoint) Close() error {
	e.close()
	return nil
}

func (e *Endpoint) close() {
	e.isClosed = true
	if e.host.listener == e {
		e.host.listener = nil
	}
	e.closeConnections(errClosed)
}

func (e *Endpoint) closeConnections(cause error) {
	for _, conn := range slices.Clone(e.connections) {
		conn.closeWithError(cause)
	}
}

// postEvent runs callback in the endpoint's process after delay, unless the endpoint is closed by then.
func (e *Endpoint) postEvent(delay time.Duration, callback func()) {
	e.process.AfterFunc(delay, func() {
		if !e.isClosed {
			callback()
		}
	})
}

func (n *Network) drawLatency() time.Duration { return n.Latency.Draw(n.world.Random()) }
