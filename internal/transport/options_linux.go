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
