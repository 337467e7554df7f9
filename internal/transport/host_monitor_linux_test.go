package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A socket filter that accepts no packet stands for a partition.
func TestHostIsUnreachableOnlyWhileItAcknowledgesNothing(t *testing.T) {
	runInBothModes(t, func(t *testing.T, client, server *endpoint) {
		outbound, inbound := client.connectTo(t, server)
		controlInbound := func(change func(descriptor int) error) {
			require.NoError(t, inbound.(*connection).socket.Raw.Control(func(descriptor uintptr) { require.NoError(t, change(int(descriptor))) }))
		}
		require.False(t, base.IsHostUnreachable(outbound))
		controlInbound(func(descriptor int) error {
			program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
		})
		// Before Linux 6.15, the connection would otherwise fail after 5 s on a slow machine.
		require.NoError(t, outbound.(*connection).socket.Raw.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, 0))
		}))
		outbound.Send(newFrame(1))
		require.Eventually(t, func() bool { return base.IsHostUnreachable(outbound) }, time.Minute, 10*time.Millisecond)
		controlInbound(func(descriptor int) error {
			return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
		requireFrame(t, 1, server.receiveFrame(t))
		require.Eventually(t, func() bool { return !base.IsHostUnreachable(outbound) }, time.Minute, 10*time.Millisecond)
	})
}
