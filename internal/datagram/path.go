package datagram

import (
	"errors"
	"net/netip"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// exporterLabel selects the path's keys. Labels with this prefix are for private use (RFC 5705, section 4).
// Ends with different labels never confirm a path, so a change of the format needs only a new label.
const exporterLabel = "EXPERIMENTAL callkernel datagram 1"

// KeyExporter is the state of a TLS connection.
type KeyExporter interface {
	ExportKeyingMaterial(label string, context []byte, length int) ([]byte, error)
}

var (
	bufferPool   base.Pool[[maxDatagramBytes]byte]
	probePadding [maxContentBytes]byte
)

// Path carries the datagrams of one TLS connection. Its keys are valid for that connection only, so a
// frame that it delivers is as authentic as one from the connection. It is safe for concurrent use.
type Path struct {
	socket            *Socket
	outbound, inbound direction
	deliver           func(frame []byte)

	mutex sync.Mutex
	// peer always has the IP address of the connection, so no datagram can redirect the path to another
	// host. The acceptor learns the port from the first datagram, and sends nothing while it is 0.
	peer     netip.AddrPort
	sent     sendState
	received receiveState
}

// NewPath returns the path of the connection to remoteAddress. isDialer says which end this is.
func (s *Socket) NewPath(exporter KeyExporter, remoteAddress netip.AddrPort, isDialer bool) (*Path, error) {
	const secretBytes = idBytes + keyBytes
	secrets, err := exporter.ExportKeyingMaterial(exporterLabel, nil, 2*secretBytes)
	if err != nil {
		return nil, err
	}
	fromDialer, dialerErr := newDirection(secrets[:secretBytes])
	fromAcceptor, acceptorErr := newDirection(secrets[secretBytes:])
	if err := errors.Join(dialerErr, acceptorErr); err != nil {
		return nil, err
	}
	address := s.convertAddress(remoteAddress.Addr())
	if isDialer {
		return &Path{socket: s, outbound: fromDialer, inbound: fromAcceptor, peer: netip.AddrPortFrom(address, remoteAddress.Port())}, nil
	}
	return &Path{socket: s, outbound: fromAcceptor, inbound: fromDialer, peer: netip.AddrPortFrom(address, 0)}, nil
}

// StartDelivery passes the ownership of each received frame to deliver, until stop has returned. stop
// first delivers what the operating system has queued, so that a peer's last frames precede its close.
// deliver holds up all paths of the socket, and must not call stop.
func (p *Path) StartDelivery(deliver func(frame []byte)) (stop func()) {
	s := p.socket
	p.deliver = deliver
	s.pathMutex.Lock()
	defer s.pathMutex.Unlock()
	s.paths[p.inbound.id] = p
	return func() {
		_ = s.raw.Control(func(descriptor uintptr) { s.receiveQueued(descriptor) }) // A closed socket has no queue.
		s.receiveMutex.Lock()
		defer s.receiveMutex.Unlock()
		s.pathMutex.Lock()
		defer s.pathMutex.Unlock()
		delete(s.paths, p.inbound.id)
	}
}

// OfferFrame takes each frame that the connection could send at once. The connection has to carry the
// frame itself unless isSent is true. OfferFrame does not block or retain frame.
func (p *Path) OfferFrame(frame []byte) (isSent bool) {
	now := p.socket.getMonotonicTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch p.sent.chooseRoute(now, len(frame)) {
	case routeConnection: // The caller sends the frame.
	case routeConnectionWithProbe:
		p.sendPacketLocked(kindProbe, probePadding[:])
	case routeDatagram:
		if isSent = p.sendPacketLocked(kindFrame, frame); isSent {
			p.sent.recordFrame(now)
		}
	}
	return isSent
}

func (p *Path) sendPacketLocked(kind packetKind, content []byte) (isSent bool) {
	if p.peer.Port() == 0 || p.sent.lastSequence == maxSequence {
		return false
	}
	p.sent.lastSequence++
	buffer := bufferPool.Get()
	defer bufferPool.Put(buffer)
	data := p.outbound.sealPacket(buffer, packet{kind: kind, sequence: p.sent.lastSequence, ackedSequence: p.received.ackedSequence, content: content})
	return p.socket.sendDatagram(data, p.peer)
}

// acceptDatagram returns the frame in data, or nil. Data that is forged or replayed has no effect.
func (p *Path) acceptDatagram(data []byte, sourcePort uint16) (frame []byte) {
	received, err := p.inbound.openPacket(data)
	if err != nil {
		return nil
	}
	now := p.socket.getMonotonicTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.received.recordPacket(received) {
		return nil
	}
	if p.peer.Port() == 0 {
		p.peer = netip.AddrPortFrom(p.peer.Addr(), sourcePort)
	}
	p.sent.recordAck(now, received.ackedSequence)
	switch received.kind {
	case kindFrame:
		return received.content
	case kindProbe:
		p.sendPacketLocked(kindProbeAnswer, probePadding[:])
	case kindProbeAnswer: // Its acknowledgment is its only content.
	}
	return nil
}
