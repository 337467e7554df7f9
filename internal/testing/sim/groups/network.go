package groups

import (
	"bytes"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errPartitioned = errors.New("dial timed out")

// faultyNetwork resolves names, loses frames in a partition, and calls its handler from a task, where it may block.
type faultyNetwork struct {
	base.Network
	process *process
	handler base.NetworkHandler
	events  []func()
	signal  base.Signal
	// linkBusyUntil is when the frames that wait for host.receiveBytesPerSecond have arrived.
	linkBusyUntil time.Duration
}

func (n *faultyNetwork) Listen(address string, handler base.NetworkHandler) error {
	n.handler, n.signal = handler, n.process.NewSignal()
	n.process.Go(func() {
		for n.signal.Wait(n.process.Context()) == nil {
			for len(n.events) > 0 && n.handler != nil {
				event := n.events[0]
				n.events = n.events[1:]
				event()
			}
		}
	})
	return n.Network.Listen(address, n)
}

func (n *faultyNetwork) Close() error {
	n.handler = nil
	return n.Network.Close()
}

func (n *faultyNetwork) postEvent(event func()) {
	n.events = append(n.events, event)
	n.signal.Notify()
}

func (n *faultyNetwork) Dial(peer, _ string) {
	r, self := n.process.host.run, n.process.host.name
	if r.blockedLinks[[2]string{self, peer}] > 0 || r.blockedLinks[[2]string{peer, self}] > 0 {
		n.process.AfterFunc(time.Second, func() { n.HandleDialError(peer, errPartitioned) })
		return
	}
	n.Network.Dial(peer, r.addresses[peer])
}

func (n *faultyNetwork) HandleOpen(conn base.Conn) {
	n.postEvent(func() { n.handler.HandleOpen(conn) })
}

func (n *faultyNetwork) HandleDialError(peer string, err error) {
	n.postEvent(func() { n.handler.HandleDialError(peer, err) })
}

func (n *faultyNetwork) HandleClose(conn base.Conn, err error) {
	n.postEvent(func() { n.handler.HandleClose(conn, err) })
}

func (n *faultyNetwork) HandleFrame(conn base.Conn, frame []byte) {
	r := n.process.host.run
	if r.blockedLinks[[2]string{conn.Peer(), n.process.host.name}] > 0 {
		return
	}
	deliver := func() { n.postEvent(func() { n.handler.HandleFrame(conn, bytes.Clone(frame)) }) }
	if rate := n.process.host.receiveBytesPerSecond; rate > 0 {
		n.linkBusyUntil = max(n.linkBusyUntil, r.Elapsed()) + time.Duration(len(frame))*time.Second/time.Duration(rate)
		n.process.AfterFunc(n.linkBusyUntil-r.Elapsed(), deliver)
		return
	}
	if r.frameFaultRate == 0 || r.Random().Float64() >= r.frameFaultRate {
		deliver()
		return
	}
	for range r.Random().IntN(3) { // The frame is lost, late, or late and duplicated.
		n.process.AfterFunc(r.drawDuration(time.Millisecond, 3*time.Second), deliver)
	}
}
