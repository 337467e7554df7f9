// Package datagram sends the small frames of a mostly idle TLS connection over UDP (journal/datagrams.md).
//
// On such a connection, TCP acknowledges each answer in a packet of its own, so a call takes three
// packets instead of two. Datagrams are only an optimization: nothing here retransmits, and a [Path]
// that is busy, unconfirmed or losing datagrams leaves its frames to the connection.
package datagram

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

const (
	// receiveBufferBytes holds the datagrams of all peers while the process is stalled. The operating
	// system may grant less.
	receiveBufferBytes = 4 << 20
	// maxQueuedDatagrams is at least what that buffer holds. It ends a receive loop during a flood.
	maxQueuedDatagrams = receiveBufferBytes / 256
)

// Socket is the UDP socket that all paths of an instance share.
type Socket struct {
	conn     *net.UDPConn
	raw      syscall.RawConn
	isIPv6   bool
	openedAt time.Time

	// receiveMutex guards buffer, and is held from the read of a datagram until its delivery returns.
	receiveMutex sync.Mutex
	buffer       [maxDatagramBytes]byte

	pathMutex sync.Mutex
	// paths is keyed by the id of a path's inbound direction.
	paths map[uint64]*Path
}

// Listen binds address, which must be that of the instance's TCP listener.
func Listen(address netip.AddrPort) (*Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	_ = conn.SetReadBuffer(receiveBufferBytes) // A smaller buffer only loses datagrams sooner.
	isIPv6 := conn.LocalAddr().(*net.UDPAddr).IP.To4() == nil
	return &Socket{conn: conn, raw: raw, isIPv6: isIPv6, openedAt: time.Now(), paths: map[uint64]*Path{}}, nil
}

// Serve delivers datagrams to their paths until Close.
func (s *Socket) Serve() {
	for s.raw.Read(s.receiveQueued) == nil {
		continue
	}
}

// Close closes the socket. It waits for a delivery in progress.
func (s *Socket) Close() error { return s.conn.Close() }

// receiveQueued reports whether the operating system may hold further datagrams.
func (s *Socket) receiveQueued(descriptor uintptr) (hasMore bool) {
	for range maxQueuedDatagrams {
		if errors.Is(s.receiveDatagram(descriptor), unix.EAGAIN) {
			return false
		}
	}
	return true
}

func (s *Socket) receiveDatagram(descriptor uintptr) error {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	size, sourcePort, err := rawio.ReceiveDatagram(descriptor, s.buffer[:])
	if err != nil || size < overheadBytes {
		return err
	}
	s.pathMutex.Lock()
	path := s.paths[binary.BigEndian.Uint64(s.buffer[:])]
	s.pathMutex.Unlock()
	if path != nil {
		if frame := path.acceptDatagram(s.buffer[:size], sourcePort); len(frame) > 0 {
			path.deliver(frame)
		}
	}
	return nil
}

// sendDatagram does not block.
func (s *Socket) sendDatagram(data []byte, destination netip.AddrPort) (isSent bool) {
	_ = s.raw.Control(func(descriptor uintptr) { // It fails only if the socket is closed.
		isSent = rawio.SendDatagram(descriptor, data, destination) == nil
	})
	return isSent
}

// convertAddress returns address in the family of the socket, if it has that form.
func (s *Socket) convertAddress(address netip.Addr) netip.Addr {
	if s.isIPv6 {
		return netip.AddrFrom16(address.As16())
	}
	return address.Unmap()
}

func (s *Socket) getMonotonicTime() time.Duration { return time.Since(s.openedAt) }
