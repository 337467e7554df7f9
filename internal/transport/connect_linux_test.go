package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// answerQuery reads one DNS query in its TCP framing, and answers one of type A with addresses.
func answerQuery(conn net.Conn, addresses ...[4]byte) {
	defer conn.Close()
	const headerBytes, typeA = 12, 1
	var length uint16
	if binary.Read(conn, binary.BigEndian, &length) != nil {
		return
	}
	query := make([]byte, length)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	question := query[headerBytes : headerBytes+slices.Index(query[headerBytes:], 0)+5]
	if question[len(question)-3] != typeA {
		addresses = nil
	}
	reply := slices.Concat(query[:2], []byte{0x81, 0x80, 0, 1, 0, byte(len(addresses)), 0, 0, 0, 0}, question)
	for _, address := range addresses {
		reply = slices.Concat(reply, []byte{0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4}, address[:])
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

// listenWithoutAnswering fills the accept queue of a listener, whose further SYN packets Linux then drops.
func listenWithoutAnswering(t *testing.T, address [4]byte, port int) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(descriptor)) })
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: address, Port: port}))
	require.NoError(t, unix.Listen(descriptor, 0))
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", (&net.TCPAddr{IP: address[:], Port: port}).String())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
}

func TestDialTriesNextAddressWhileFirstDropsPackets(t *testing.T) {
	unresponsive, working := [4]byte{127, 0, 0, 2}, [4]byte{127, 0, 0, 3}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: working[:]})
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	listenWithoutAnswering(t, unresponsive, port)
	defer func(original *net.Resolver) { net.DefaultResolver = original }(net.DefaultResolver)
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go answerQuery(server, unresponsive, working)
		return client, nil
	}}

	conn, err := dialAddress(t.Context(), fmt.Sprintf("payments.test.:%d", port), connectTimeout)
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, listener.Addr().String(), conn.RemoteAddr().String())
}

func TestEveryThirdUnansweredDialAllowsForLongRoundTrip(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 3)})
	require.NoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	listenWithoutAnswering(t, [4]byte{127, 0, 0, 2}, port)
	address := fmt.Sprintf("127.0.0.2:%d", port)

	var timeouts connectTimeouts
	var used []time.Duration
	for range 4 {
		_, err := timeouts.runDial(address, func(timeout time.Duration) (net.Conn, error) {
			used = append(used, timeout)
			return dialAddress(t.Context(), address, 10*time.Millisecond)
		})
		require.Error(t, err)
	}
	require.Equal(t, []time.Duration{connectTimeout, connectTimeout, longConnectTimeout, connectTimeout}, used)
}
