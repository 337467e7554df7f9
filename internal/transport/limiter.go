package transport

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// handshakeTimeout includes the queue for a CPU slot at both ends. It is long because a handshake that
	// expires there has cost CPU time and is dialed again, which keeps a saturated host saturated.
	handshakeTimeout = 10 * time.Second
	// maxInboundHandshakes bounds the memory and file descriptors of unauthenticated clients.
	maxInboundHandshakes = 256
	// While maxInboundHandshakes is reached, a client is evicted after firstReadTimeout without any
	// data, or after laterReadTimeout without further data. A client's first bytes directly follow
	// its connect; later ones take a round trip.
	firstReadTimeout = 50 * time.Millisecond
	laterReadTimeout = 500 * time.Millisecond
	// evictionInterval is how often a full limiter looks for such clients.
	evictionInterval = 10 * time.Millisecond
)

// handshakeLimiter keeps thousands of reconnecting peers from exhausting an instance's memory or
// taking all of its cores, and idle sockets from locking out real peers.
type handshakeLimiter struct {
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
		cpuSlots:     prioritySemaphore{freeCount: max(1, runtime.GOMAXPROCS(0)/2)},
		inboundSlots: make(chan struct{}, maxInboundHandshakes),
	}
}

// admitInbound waits for an inbound slot. Further clients wait in the listener's backlog meanwhile.
func (l *handshakeLimiter) admitInbound(admitted *socket) {
	for {
		select {
		case l.inboundSlots <- struct{}{}:
			l.mutex.Lock()
			l.inbound = append(l.inbound, admitted)
			l.mutex.Unlock()
			return
		case now := <-time.After(evictionInterval):
			l.evictIdleSockets(now)
		}
	}
}

func (l *handshakeLimiter) releaseInbound(released *socket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inbound = slices.DeleteFunc(l.inbound, func(s *socket) bool { return s == released })
	<-l.inboundSlots
}

func (l *handshakeLimiter) evictIdleSockets(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.inbound {
		if evictionTime := s.evictionTime.Load(); evictionTime != nil && now.After(*evictionTime) {
			s.closeNow()
		}
	}
}
