package kerneltest

import (
	"net"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReserveAddress returns a loopback address whose port the operating system assigns to no other
// socket until the test ends, even while nothing listens on it. The reservation is a socket that is
// bound and does not listen, which SO_REUSEADDR lets a listener share.
func ReserveAddress(tb testing.TB) string {
	tb.Helper()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(tb, err)
	syscall.CloseOnExec(socket)
	tb.Cleanup(func() { require.NoError(tb, syscall.Close(socket)) })
	require.NoError(tb, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	require.NoError(tb, syscall.Bind(socket, new(syscall.SockaddrInet4)))
	address, err := syscall.Getsockname(socket)
	require.NoError(tb, err)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(address.(*syscall.SockaddrInet4).Port))
}
