package deployment

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// The range lies below the ephemeral ports, which start at 16384 on some hosts, so that no outbound
// connection takes the port of an instance that is restarting.
const (
	firstPort = 10000
	portCount = 16384 - firstPort
)

// ReserveAddresses returns count loopback addresses whose TCP ports are free. Until release is called
// or the process exits, it holds the UDP port of the same number as a lock against concurrent runs.
func ReserveAddresses(count int) (addresses []string, release func(), err error) {
	var locks []net.PacketConn
	release = func() {
		for _, lock := range locks {
			_ = lock.Close()
		}
	}
	offset := rand.IntN(portCount)
	for index := 0; index < portCount && len(addresses) < count; index++ {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(firstPort+(offset+index)%portCount))
		lock, err := lockAddress(address)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		if err != nil {
			release()
			return nil, nil, err
		}
		locks, addresses = append(locks, lock), append(addresses, address)
	}
	if len(addresses) < count {
		release()
		return nil, nil, fmt.Errorf("%d ports are needed, but only %d from port %d are free", count, len(addresses), firstPort)
	}
	return addresses, release, nil
}

func lockAddress(address string) (net.PacketConn, error) {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, listener.Close()
}
