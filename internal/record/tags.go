package record

import (
	"cmp"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// ComputeIncomingTag returns the tag of the frames that the peer sends on the channel. current is the incarnation of this instance.
func (c *ChannelRecord) ComputeIncomingTag(current base.Incarnation) uint64 {
	return wire.ComputeChannelTag(c.Incarnation, cmp.Or(c.Predecessor, current))
}

// ComputeOutgoingTag is ComputeIncomingTag for the frames to the peer.
func (c *ChannelRecord) ComputeOutgoingTag(current base.Incarnation) uint64 {
	return wire.ComputeChannelTag(cmp.Or(c.Predecessor, current), c.Incarnation)
}

// EncodeCallTags returns the routing key and the labels of options.
func EncodeCallTags(options CallOptions) wire.CallTags {
	return wire.EncodeCallTags(options.RoutingKey, options.Labels)
}
