package wire

import (
	"math/bits"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ComputeChannelTag returns the Header.ChannelTag of the frames from sender to receiver. It is never 0.
func ComputeChannelTag(sender, receiver base.Incarnation) uint64 {
	return bits.RotateLeft64(uint64(sender), 1) ^ uint64(receiver) | 1
}
