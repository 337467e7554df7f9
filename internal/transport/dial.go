package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"
)

const (
	// connectTimeout starts once the address is resolved. dialTimeout includes the lookup, in which
	// each silent name server takes 5 seconds.
	connectTimeout = 2 * time.Second
	dialTimeout    = 15 * time.Second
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
	dialed, err := dialAddress(ctx, address)
	if err != nil {
		return err
	}
	outbound, err := newSocket(n.lifetime, dialed, n.handshakes, startTime)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, outbound.resetIfUnanswered)()
	established := &connection{socket: outbound, startTask: n.startTask, peer: peer, isOutbound: true}
	return n.openConnection(established, n.runClientHandshake)
}

func dialAddress(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: keepAliveUnset, Control: func(string, string, syscall.RawConn) error {
		time.AfterFunc(connectTimeout, func() { cancel(os.ErrDeadlineExceeded) })
		return nil
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return conn, nil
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
