package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// lingerTimeout bounds the wait for the peer to close its side.
const lingerTimeout = 2 * time.Second

var (
	// handshakeKeepAlive fails a handshake 10 seconds after the peer's host has died, or once it has
	// rebooted. The host of a busy peer answers the probes.
	handshakeKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 4 * time.Second, Interval: 2 * time.Second, Count: 3}
	// idleKeepAlive only frees the idle sockets of dead peers. The protocol probes every connection on
	// which it expects an answer.
	idleKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 15 * time.Second, Count: 9}
)

// bufferPool lends buffers, so that an idle connection holds none.
var bufferPool base.Pool[bytes.Buffer]

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	bufferPool.Put(buffer)
}

// socket is the net.Conn under TLS. After the handshake, Write only appends to an output buffer.
// crypto/tls cannot resume a partial write, so this is what separates encryption, which never
// blocks, from the system call, which may accept only a prefix.
type socket struct {
	*rawio.Conn

	closeNow func()

	// limiter is nil after the handshake.
	limiter *handshakeLimiter
	// startTime is the handshake's priority for a CPU slot.
	startTime time.Time
	// waitDuration sums the handshake's waits for the peer since its first data.
	waitDuration time.Duration
	hasReceived  atomic.Bool
	hasSent      bool
	// waitStart and evictionTime are set while the handshake waits for the peer.
	waitStart, evictionTime atomic.Pointer[time.Time]
	// address is that of an inbound client. hasAuthenticatedNeighbor says that another handshake from it has succeeded meanwhile.
	// The limiter's mutex guards both.
	address                  netip.Addr
	hasAuthenticatedNeighbor bool

	// outputMutex is needed because TLS also writes while it reads: alerts and key updates.
	outputMutex sync.Mutex
	output      *bytes.Buffer
	// writeOutputFunc is writeOutput, bound once so that a write does not allocate a closure.
	writeOutputFunc func(descriptor uintptr)
}

// closeOnCancel closes closer when ctx ends or when the returned function is called. That function
// returns only after closer has closed.
func closeOnCancel(ctx context.Context, closer io.Closer) (closeNow func()) {
	closeOnce := sync.OnceFunc(func() { _ = closer.Close() })
	unregister := context.AfterFunc(ctx, closeOnce)
	return func() {
		unregister()
		closeOnce()
	}
}

// newSocket takes ownership of a TCP connection, and closes it when ctx ends.
func newSocket(ctx context.Context, conn net.Conn, limiter *handshakeLimiter, startTime time.Time) (*socket, error) {
	rawConn, err := rawio.NewConn(conn.(*net.TCPConn))
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	// Without this option, megabytes of a large frame queue in the operating system, where a small
	// frame cannot overtake them. It affects only latency, so a failure is ignored.
	_ = rawConn.Raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxSegmentBytes)
		limitRetransmissionDelay(descriptor)
	})
	s := &socket{Conn: rawConn, closeNow: closeOnCancel(ctx, conn), limiter: limiter, startTime: startTime}
	s.writeOutputFunc = s.writeOutput
	return s, nil
}

// runHandshake calls handshake under the handshake timeout and the CPU limit.
func (s *socket) runHandshake(handshake func() error) error {
	_ = s.SetKeepAliveConfig(handshakeKeepAlive) // Without it, the handshake timeout still applies.
	s.limiter.cpuSlots.acquireSlot(s.startTime)
	err := s.takePendingError() // The peer may have abandoned the handshake in the queue.
	if err == nil {
		err = handshake()
	}
	s.limiter.cpuSlots.releaseSlot()
	s.limiter = nil
	switch {
	case err == nil:
		_ = s.SetKeepAliveConfig(idleKeepAlive) // No guarantee depends on keepalives.
		return s.SetDeadline(time.Time{})
	case s.hasReceived.Load():
		return err
	default:
		return fmt.Errorf("%w: %w", errNoData, err)
	}
}

func (s *socket) takePendingError() (err error) {
	_ = s.Raw.Control(func(descriptor uintptr) { // After a failure here, the handshake fails too.
		if errno, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_ERROR); errno != 0 {
			err = syscall.Errno(errno)
		}
	})
	return err
}

// resetIfUnanswered ends a handshake with a reset, which unlike a close overtakes the data before it.
func (s *socket) resetIfUnanswered() {
	if !s.hasReceived.Load() {
		_ = s.SetLinger(0) // It fails only if the socket is already closed.
		s.closeNow()
	}
}

// abortHandshake closes the socket. A peer that has yet to start its part of the handshake skips it.
func (s *socket) abortHandshake() {
	s.resetIfUnanswered()
	s.closeNow()
}

func (s *socket) Read(data []byte) (int, error) {
	if s.limiter == nil {
		return s.Conn.Read(data)
	}
	s.limiter.cpuSlots.releaseSlot()
	defer s.limiter.cpuSlots.acquireSlot(s.startTime)
	return s.readHandshakeInput(data)
}

// readHandshakeInput waits for the peer under the handshake timeout, and allows an eviction meanwhile.
func (s *socket) readHandshakeInput(data []byte) (int, error) {
	waitStart := time.Now()
	_ = s.SetReadDeadline(waitStart.Add(s.limiter.timeout - s.waitDuration)) // After a failure here, the read fails too.
	s.waitStart.Store(&waitStart)
	s.evictionTime.Store(new(waitStart.Add(s.getEvictionTimeout())))
	size, err := s.Conn.Read(data)
	s.evictionTime.Store(nil)
	s.waitStart.Store(nil)
	if !s.hasReceived.CompareAndSwap(false, size > 0) {
		s.waitDuration += time.Since(waitStart)
	}
	return size, err
}

func (s *socket) getEvictionTimeout() time.Duration {
	switch remaining := contendedHandshakeTimeout - s.waitDuration; {
	case s.hasSent:
		return remaining
	case s.hasReceived.Load():
		return min(remaining, laterReadTimeout)
	default:
		return firstReadTimeout
	}
}

func (s *socket) Write(data []byte) (int, error) {
	if s.limiter != nil {
		s.hasSent = true
		_ = s.SetWriteDeadline(time.Now().Add(handshakeWriteTimeout)) // After a failure here, the write fails too.
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = bufferPool.Get()
	}
	return s.output.Write(data)
}

// flushOutput offers the output buffer to the operating system in one non-blocking system call. It
// returns the bytes that were not accepted, or nil. The caller must pass them to writeRemainder
// before it calls flushOutput again; that also reports any error.
func (s *socket) flushOutput() (remainder *bytes.Buffer) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	_ = s.Raw.Control(s.writeOutputFunc)
	remainder, s.output = s.output, nil
	if remainder.Len() > 0 {
		return remainder
	}
	releaseBuffer(remainder)
	return nil
}

func (s *socket) writeOutput(descriptor uintptr) {
	if size, err := rawio.Send(descriptor, s.output.Bytes()); err == nil {
		s.output.Next(size)
		delayNextAck(descriptor)
	}
}

// writeRemainder blocks until the operating system has accepted remainder, and releases it.
func (s *socket) writeRemainder(remainder *bytes.Buffer) error {
	defer releaseBuffer(remainder)
	_, err := s.Conn.Write(remainder.Bytes())
	return err
}

// closeAfterPeer discards input until the peer closes. Closing a socket that has unread input resets
// the connection, which would discard output that the operating system has accepted.
func (s *socket) closeAfterPeer() {
	if s.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, s.TCPConn)
	}
	s.closeNow()
}
