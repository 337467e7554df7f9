// Package loopback reserves local TCP addresses for servers that stop and start again.
package loopback

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"
)

// ReserveAddresses returns count loopback addresses whose ports the operating system assigns to no other
// socket until release is called, even while nothing listens on them. Each reservation is a socket that is
// bound and does not listen, which SO_REUSEADDR lets a listener share.
func ReserveAddresses(count int) (addresses []string, release func(), err error) {
	var sockets []int
	release = func() {
		for _, socket := range sockets {
			_ = syscall.Close(socket) // The socket holds no data.
		}
		sockets = nil
	}
	for range count {
		socket, port, err := bindFreePort()
		if err != nil {
			release()
			return nil, nil, fmt.Errorf("reserve port %d of %d: %w", len(addresses)+1, count, err)
		}
		sockets, addresses = append(sockets, socket), append(addresses, net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
	}
	return addresses, release, nil
}

func bindFreePort() (socket, port int, err error) {
	if socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0); err != nil {
		return 0, 0, err
	}
	syscall.CloseOnExec(socket)
	err = errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1), syscall.Bind(socket, new(syscall.SockaddrInet4)))
	address, nameErr := syscall.Getsockname(socket)
	if err = errors.Join(err, nameErr); err != nil {
		return 0, 0, errors.Join(err, syscall.Close(socket))
	}
	return socket, address.(*syscall.SockaddrInet4).Port, nil
}
