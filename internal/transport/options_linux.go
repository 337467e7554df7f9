package transport

import (
	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/rawio"
)

// delayNextAck lets the TCP acknowledgment of the peer's answer wait for the next frame. After an idle
// period, Linux would send it at once in a packet of its own. The option does not persist.
func delayNextAck(descriptor uintptr) {
	_ = rawio.SetSocketOption(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) // A failure costs one packet.
}

// limitRetransmissionDelay lets a connection resume soon after a partition. By itself, TCP's exponential
// backoff can stall it for as long again. Linux before 6.15 cannot limit the backoff, so there the
// connection fails instead, and is dialed again.
func limitRetransmissionDelay(descriptor uintptr) {
	const maxDelayMilliseconds, userTimeoutMilliseconds = 1000, 5000
	if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxDelayMilliseconds) != nil {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds) // The protocol also times out.
	}
}

// countRetransmissions returns the retransmission timeouts since the peer's host last acknowledged data, or 0 if that is unknown.
func countRetransmissions(descriptor uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Retransmits)
}
