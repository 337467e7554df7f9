package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// listenerCloser frees the port even while the socket has another descriptor. A child process has one between its fork and its
// exec, so a program that starts processes could otherwise not open a node again right after its Shutdown.
type listenerCloser struct{ *net.TCPListener }

func (l listenerCloser) Close() error {
	if raw, err := l.SyscallConn(); err == nil {
		// The close follows whether or not the system supports this.
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RD) })
	}
	return l.TCPListener.Close()
}
