package cluster

import (
	"fmt"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// TraceMessages adds each message that reaches an instance to the timeline.
func (c *Cluster) TraceMessages() {
	callIDs := callIndex{}
	c.Network.ObserveFrame = func(sender, receiver string, encoded []byte) {
		frame, err := wire.DecodeFrame(encoded)
		if err != nil {
			c.Tracef(world.TopicNetwork, receiver, "from %s: %v", sender, err)
		}
		for _, message := range frame.Messages {
			c.Tracef(world.TopicNetwork, receiver, "from %s@%d: %s", sender, frame.Header.Position.Commit, callIDs.formatMessage(sender, receiver, message))
		}
	}
}

// callIndex lets the timeline name the call of a message that carries only a sequence number.
type callIndex map[binding]base.CallID

type binding struct {
	caller, callee string
	sequence       wire.Sequence
}

func (c callIndex) formatMessage(sender, receiver string, message wire.Message) string {
	switch m := message.(type) {
	case *wire.Call:
		c[binding{sender, receiver, m.Sequence}] = m.CallID
		return fmt.Sprintf("Call call=%s sequence=%d method=%s lane=%d", m.CallID, m.Sequence, m.Method, m.Lane)
	case *wire.Cancel:
		c[binding{sender, receiver, m.Sequence}] = m.CallID
		return fmt.Sprintf("Cancel call=%s sequence=%d number=%d", m.CallID, m.Sequence, m.Number)
	case *wire.Probe:
		return fmt.Sprintf("Probe call=%s sequence=%d", c[binding{sender, receiver, m.Sequence}], m.Sequence)
	case *wire.Ack:
		return fmt.Sprintf("Ack call=%s sequence=%d counter=%d", c[binding{sender, receiver, m.Sequence}], m.Sequence, m.Counter)
	case *wire.Refusal:
		return fmt.Sprintf("Refusal call=%s sequence=%d code=%s", c[binding{receiver, sender, m.Sequence}], m.Sequence, m.Code)
	case *wire.Status:
		return fmt.Sprintf("Status call=%s sequence=%d state=%s counter=%d attempt=%d cancel=%d rejected=%t error=%v",
			m.CallID, m.Sequence, m.State, m.Counter, m.Attempt, m.CancelNumber, m.Rejected, m.Error)
	default:
		return strings.TrimPrefix(fmt.Sprintf("%T %+v", message, message), "*wire.")
	}
}
