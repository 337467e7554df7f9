package transport

import (
	"context"
	"fmt"
	"net"
	"time"
)

func (n *network) Dial(peer, address string) {
	ctx, abandon := context.WithCancelCause(n.lifetime)
	n.pendingDials.Store(peer, &abandon)
	n.startTask(func() {
		defer abandon(nil)
		defer n.pendingDials.CompareAndDelete(peer, &abandon)
		if err := n.connectPeer(ctx, peer, address); err != nil {
			n.handler.HandleDialError(peer, fmt.Errorf("connect to instance %q at %s: %w", peer, address, err))
		}
	})
}

func (n *network) connectPeer(ctx context.Context, peer, address string) error {
	// A dial queues before it connects, so that it does not hold one of the peer's inbound slots meanwhile.
	startTime := time.Now()
	n.handshakes.cpuSlots.acquireSlot(startTime)
	n.handshakes.cpuSlots.releaseSlot()
	dialed, err := n.connectTimeouts.runDial(address, func(timeout time.Duration) (net.Conn, error) { return dialAddress(ctx, address, timeout) })
	if err != nil {
		return err
	}
	outbound, err := newSocket(n.lifetime, dialed, n.handshakes, startTime)
	if err != nil {
		return err
	}
	n.acceptedDials.Store(peer, outbound)
	defer n.acceptedDials.CompareAndDelete(peer, outbound)
	defer context.AfterFunc(ctx, outbound.resetIfUnanswered)()
	established := &connection{socket: outbound, startTask: n.startTask, largeFrames: n.largeFrames, peer: peer, isOutbound: true}
	return n.openConnection(established, n.runClientHandshake)
}

// HasAcceptedDial implements base.DialObserver.
func (n *network) HasAcceptedDial(peer string) bool {
	_, isAccepted := n.acceptedDials.Load(peer)
	return isAccepted
}

// AbandonDial implements base.Network. It is also called once peer's own dial has delivered a frame. A
// restarted instance and all its peers dial each other, and it would otherwise do each handshake twice.
//
// A dial to the local name is kept, because its outcome tells a copy whether its original is running.
func (n *network) AbandonDial(peer string) {
	if abandon, ok := n.pendingDials.Load(peer); ok && peer != n.Instance {
		(*abandon.(*context.CancelCauseFunc))(net.ErrClosed)
	}
}
