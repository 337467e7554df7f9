package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a TCP connection whose Read and Write make raw system calls. Deadlines and Close apply to them as usual.
type Conn struct {
	*net.TCPConn
	// Raw gives access to the descriptor.
	Raw syscall.RawConn

	reading, writing transfer
}

// transfer is the state of one direction's call. Its callback is bound once, so that a call does not allocate a closure.
type transfer struct {
	mutex    sync.Mutex
	data     []byte
	size     int
	err      error
	callback func(descriptor uintptr) (isDone bool)
}

// NewConn wraps conn.
func NewConn(conn *net.TCPConn) (*Conn, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &Conn{TCPConn: conn, Raw: raw}
	c.reading.callback, c.writing.callback = c.reading.receiveAvailable, c.writing.sendRemaining
	return c, nil
}

func (c *Conn) Read(data []byte) (int, error) {
	size, err := c.runTransfer(&c.reading, "read", c.Raw.Read, data)
	if err == nil && size == 0 && len(data) > 0 {
		return 0, io.EOF
	}
	return size, err
}

func (c *Conn) Write(data []byte) (int, error) {
	return c.runTransfer(&c.writing, "write", c.Raw.Write, data)
}

func (c *Conn) runTransfer(t *transfer, operation string, poll func(callback func(uintptr) bool) error, data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.size, t.err = data, 0, nil
	err := poll(t.callback)
	if t.data = nil; err == nil && t.err != nil {
		err = &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, t.err)}
	}
	return t.size, err
}

func (t *transfer) receiveAvailable(descriptor uintptr) (isDone bool) {
	return t.recordResult(Receive(descriptor, t.data))
}

func (t *transfer) sendRemaining(descriptor uintptr) (isDone bool) {
	for t.size < len(t.data) && t.err == nil {
		if !t.recordResult(Send(descriptor, t.data[t.size:])) {
			return false
		}
	}
	return true
}

// recordResult returns false if the socket was not ready.
func (t *transfer) recordResult(size int, err error) bool {
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	t.size, t.err = t.size+size, err
	return true
}
