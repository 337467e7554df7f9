package transport

import (
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// handshakeTimeout bounds the wait for the peer's first data, and then the sum of all later waits for
	// the peer. Time in the local queue does not count. It is long because a handshake that times out on
	// a busy peer is dialed again, which keeps that peer busy (journal/handshake-overload.md). TCP
	// keepalives detect a dead host much sooner.
	handshakeTimeout = time.Minute
	// handshakeWriteTimeout only matters for a certificate chain that exceeds the socket's send buffer.
	handshakeWriteTimeout = 10 * time.Second
	// maxInboundHandshakes bounds the memory and file descriptors of unauthenticated clients.
	maxInboundHandshakes = 256
	// While maxInboundHandshakes is reached, a client is evicted after firstReadTimeout without any
	// data, or after laterReadTimeout within its first message. Once that is answered, an eviction would
	// waste the cryptography of both ends, so only contendedHandshakeTimeout bounds the sum of the waits.
	firstReadTimeout          = 50 * time.Millisecond
	laterReadTimeout          = 500 * time.Millisecond
	contendedHandshakeTimeout = 10 * time.Second
	// stallingAddressTimeout replaces that for the clients from the result of findStallingAddress.
	stallingAddressTimeout = time.Second
	// evictionInterval is how often a full limiter looks for such clients.
	evictionInterval = 10 * time.Millisecond
)

// handshakeLimiter keeps thousands of reconnecting peers from exhausting an instance's memory or
// taking all of its cores, and idle sockets from locking out real peers.
type handshakeLimiter struct {
	// timeout is handshakeTimeout, except in tests.
	timeout time.Duration
	// cpuSlots are held by a handshake except while it waits for the peer.
	cpuSlots prioritySemaphore
	// inboundSlots is a semaphore that an inbound handshake holds throughout.
	inboundSlots chan struct{}

	mutex sync.Mutex
	// inbound holds the sockets that have an inbound slot, oldest first.
	inbound []*socket
}

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{
		timeout:      handshakeTimeout,
		cpuSlots:     prioritySemaphore{freeCount: getCPUSlotCount()},
		inboundSlots: make(chan struct{}, maxInboundHandshakes),
	}
}

func getCPUSlotCount() int { return max(1, runtime.GOMAXPROCS(0)/2) }

// admitInbound waits for an inbound slot. Further clients wait in the listener's backlog meanwhile.
func (l *handshakeLimiter) admitInbound(admitted *socket) {
	for {
		select {
		case l.inboundSlots <- struct{}{}:
			l.mutex.Lock()
			admitted.address = admitted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
			l.inbound = append(l.inbound, admitted)
			l.mutex.Unlock()
			return
		case now := <-time.After(evictionInterval):
			l.evictIdleSockets(now)
		}
	}
}

func (l *handshakeLimiter) releaseInbound(released *socket, isAuthenticated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inbound = slices.DeleteFunc(l.inbound, func(s *socket) bool { return s == released })
	for _, s := range l.inbound {
		s.hasAuthenticatedNeighbor = s.hasAuthenticatedNeighbor || isAuthenticated && s.address == released.address
	}
	<-l.inboundSlots
}

// findStallingAddress returns the address that holds most slots without completing a handshake, or the zero one. Many real peers
// behind one address complete some. The caller holds the mutex.
func (l *handshakeLimiter) findStallingAddress() (stalling netip.Addr) {
	slotCounts := map[netip.Addr]int{}
	for _, s := range l.inbound {
		if slotCounts[s.address]++; slotCounts[s.address] > maxInboundHandshakes/2 {
			stalling = s.address
		}
	}
	if slices.ContainsFunc(l.inbound, func(s *socket) bool { return s.address == stalling && s.hasAuthenticatedNeighbor }) {
		return netip.Addr{}
	}
	return stalling
}

func (l *handshakeLimiter) evictIdleSockets(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stalling := l.findStallingAddress()
	for _, s := range l.inbound {
		waitStart, evictionTime := s.waitStart.Load(), s.evictionTime.Load()
		if evictionTime != nil && now.After(*evictionTime) || s.address == stalling && waitStart != nil && now.Sub(*waitStart) > stallingAddressTimeout {
			s.abortHandshake()
		}
	}
}
