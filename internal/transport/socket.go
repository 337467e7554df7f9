package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
"unsafe"
"github.com/gulmarfreight/callkernel/internal/base"

	"golang.org/x/sys/unix"
)

// lingerTimeout bounds the wait for the peer to close its side.
const lingerTimeout = 2 * time.Second

// bufferPool lends output buffers, so that an idle connection holds none.
var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func acquireBuffer() *bytes.Buffer {
	return bufferPool.Get().(*bytes.Buffer)
}

func releaseBuffer(buffer *bytes.Buffer) {
	buffer.Reset()
	bufferPool.Put(buffer)
}

// socket is the net.Conn under TLS. After the handshake, Write only appends to an output buffer.
// crypto/tls cannot resume a partial write, so this is what separates encryption, which never
// blocks, from the system call, which may accept only a prefix.
type socket struct {
	*net.TCPConn

	raw      syscall.RawConn
	closeNow func()

	// limiter is nil after the handshake.
	limiter     *handshakeLimiter
	hasReceived bool
	// evictionTime is set while the handshake waits for the peer.
	evictionTime atomic.Pointer[time.Time]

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
func newSocket(ctx context.Context, conn net.Conn, limiter *handshakeLimiter) (*socket, error) {
	tcpConn := conn.(*net.TCPConn)
	raw, err := tcpConn.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	// Without this option, megabytes of a large frame queue in the operating system, where a small
	// frame cannot overtake them. It affects only latency, so a failure is ignored.
	_ = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxSegmentBytes)
	})
	s := &socket{TCPConn: tcpConn, raw: raw, closeNow: closeOnCancel(ctx, conn), limiter: limiter}
	s.writeOutputFunc = s.writeOutput
	return s, nil
}

// runHandshake calls handshake under the handshake timeout and the CPU limit.
func (s *socket) runHandshake(handshake func() error) error {
	if err := s.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	s.limiter.acquireCPU()
	err := handshake()
	s.limiter.releaseCPU()
	s.limiter = nil
	switch {
	case err == nil:
		return s.SetDeadline(time.Time{})
	case s.hasReceived:
		return err
	default:
		return fmt.Errorf("%w: %w", errNoData, err)
	}
}

func (s *socket) Read(data []byte) (int, error) {
	if s.limiter == nil {
 if base.X('r') { var n uintptr; var en syscall.Errno
  if err:=s.raw.Read(func(fd uintptr) bool { n,_,en=syscall.RawSyscall(syscall.SYS_READ,fd,uintptr(unsafe.Pointer(&data[0])),uintptr(len(data))); return en!=syscall.EAGAIN });err!=nil {return 0,err}
  if en!=0 {return 0,en}; if n==0 {return 0,io.EOF}; return int(n),nil }
		return s.TCPConn.Read(data)
	}
	timeout := firstReadTimeout
	if s.hasReceived {
		timeout = laterReadTimeout
	}
	s.limiter.releaseCPU()
	s.evictionTime.Store(new(time.Now().Add(timeout)))
	size, err := s.TCPConn.Read(data)
	s.evictionTime.Store(nil)
	s.limiter.acquireCPU()
	s.hasReceived = s.hasReceived || size > 0
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.limiter != nil {
		return s.TCPConn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer()
	}
	return s.output.Write(data)
}

// flushOutput offers the output buffer to the operating system in one non-blocking system call. It
// returns the bytes that were not accepted, or nil. The caller must pass them to writeRemainder
// before it calls flushOutput again; that also reports any error.
func (s *socket) flushOutput() (remainder *bytes.Buffer) {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	_ = s.raw.Control(s.writeOutputFunc)
	remainder, s.output = s.output, nil
	if remainder.Len() > 0 {
		return remainder
	}
	releaseBuffer(remainder)
	return nil
}

func (s *socket) writeOutput(descriptor uintptr) {
 if base.X('r') { data:=s.output.Bytes(); n,_,en:=syscall.RawSyscall(syscall.SYS_WRITE,descriptor,uintptr(unsafe.Pointer(&data[0])),uintptr(len(data))); if en==0 {s.output.Next(int(n))}; return }
	if size, err := unix.Write(int(descriptor), s.output.Bytes()); err == nil {
		s.output.Next(size)
	}
}

// writeRemainder blocks until the operating system has accepted remainder, and releases it.
func (s *socket) writeRemainder(remainder *bytes.Buffer) error {
	defer releaseBuffer(remainder)
	_, err := s.TCPConn.Write(remainder.Bytes())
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
