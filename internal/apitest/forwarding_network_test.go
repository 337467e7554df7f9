package apitest_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// The first bytes of the multiplexer's frames that open a stream and carry its data.
const (
	openFrameKind = 6
	dataFrameKind = 12
)

// frameSelection says which inbound frames a delayingNetwork holds.
type frameSelection uint8

const (
	noFrames frameSelection = iota
	// requestFrames are forwarded requests, queries and their responses.
	requestFrames
	allFrames
)

type streamKey struct {
	conn base.Conn
	id   uint64
}

// delayingNetwork holds a node's inbound frames until they are released.
type delayingNetwork struct {
	base.Network
	base.NetworkHandler

	requestStreams sync.Map

	mutex      sync.Mutex
	selection  frameSelection
	deliveries []func()
}

func (n *delayingNetwork) Listen(address string, handler base.NetworkHandler) error {
	n.NetworkHandler = handler
	return n.Network.Listen(address, n)
}

// observedConn shows its network the streams that the node opens.
type observedConn struct {
	base.Conn

	network *delayingNetwork
}

func (c observedConn) Send(frame []byte) {
	c.network.isRequestFrame(c, frame)
	c.Conn.Send(frame)
}

// isRequestFrame also notes the stream that frame opens.
func (n *delayingNetwork) isRequestFrame(conn base.Conn, frame []byte) bool {
	if len(frame) == 0 {
		return false
	}
	id, _ := binary.Uvarint(frame[1:])
	if frame[0] == openFrameKind && (bytes.Contains(frame, []byte("/requests")) || bytes.Contains(frame, []byte("/queries"))) {
		n.requestStreams.Store(streamKey{conn, id}, true)
	}
	_, isRequestStream := n.requestStreams.Load(streamKey{conn, id})
	return frame[0] == dataFrameKind && isRequestStream
}

func (n *delayingNetwork) HandleOpen(conn base.Conn) {
	n.NetworkHandler.HandleOpen(observedConn{conn, n})
}

func (n *delayingNetwork) HandleClose(conn base.Conn, err error) {
	n.NetworkHandler.HandleClose(observedConn{conn, n}, err)
}

func (n *delayingNetwork) HandleFrame(conn base.Conn, frame []byte) {
	if conn = (observedConn{conn, n}); !n.holdFrame(conn, frame) {
		n.NetworkHandler.HandleFrame(conn, frame)
	}
}

func (n *delayingNetwork) holdFrame(conn base.Conn, frame []byte) (isHeld bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	isHeld = n.isRequestFrame(conn, frame) && n.selection == requestFrames || n.selection == allFrames
	if isHeld {
		held := slices.Clone(frame)
		n.deliveries = append(n.deliveries, func() { n.NetworkHandler.HandleFrame(conn, held) })
	}
	return isHeld
}

func (n *delayingNetwork) holdFrames(selection frameSelection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.selection = selection
}

func (n *delayingNetwork) hasHeldFrame() bool { return n.countHeldFrames() > 0 }

func (n *delayingNetwork) countHeldFrames() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.deliveries)
}

// dropFrames stops holding frames, and returns the deliveries of the held ones.
func (n *delayingNetwork) dropFrames() (deliveries []func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	deliveries, n.deliveries, n.selection = n.deliveries, nil, noFrames
	return deliveries
}

func (n *delayingNetwork) releaseFrames() {
	for _, deliver := range n.dropFrames() {
		deliver()
	}
}

// forwardingService has three nodes, each with a delayingNetwork.
type forwardingService struct {
	*nodeService

	networks     []*delayingNetwork
	environments []base.Environment
}

func newForwardingService(t *testing.T, instanceCount int) *forwardingService {
	service := newNodeService(t, 3, callkernel.Service{Instances: instanceCount, Keyed: true})
	return &forwardingService{service, make([]*delayingNetwork, 3), make([]base.Environment, 3)}
}

// startNodes starts the nodes with indexes, with registrations in addition to those of setUpCharges.
func (s *forwardingService) startNodes(indexes []int, registrations ...registration) {
	for _, index := range indexes {
		network, environment := &delayingNetwork{}, s.environments[index]
		environment.WrapNetwork = func(wrapped base.Network) base.Network {
			network.Network = wrapped
			return network
		}
		s.configs[index].Setup = extendSetup(registrations)
		node, err := callkernel.OpenNode(base.WithEnvironment(s.ctx, environment), s.configs[index])
		require.NoError(s.t, err)
		s.nodes[index], s.networks[index] = node, network
	}
}

// waitForLeader returns the index of the node that runs the only instance, once that has all its copies, and of another node.
func (s *forwardingService) waitForLeader() (leader, follower int) {
	s.waitUntil("a node runs the instance with three copies", func() bool {
		leader = slices.IndexFunc(s.nodes, func(node *callkernel.Node) bool {
			return len(node.ListKernels()) == 1 && node.GetStats().Replicas[0].Copies == 3
		})
		return leader >= 0
	})
	return leader, (leader + 1) % 3
}
