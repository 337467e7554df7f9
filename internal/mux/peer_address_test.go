package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestDialPeerAddressBypassesLinkOfClone(t *testing.T) {
	type addressDialer interface {
		DialPeerAddress(handler base.NetworkHandler) bool
	}
	runFixture(t, func(f *fixture) {
		endpoint, clone := f.startNode("a-1").NewNodeEndpoint("replication", true), f.startNode("a-2").NewNodeEndpoint("replication", true)
		events, cloneEvents := f.listen(endpoint), f.listen(clone)
		originalEvents := f.listen(f.startNode("a-2").NewNodeEndpoint("replication", true)) // Its host takes the address.
		f.exchangeFrames(clone, cloneEvents, "a-1", events, 20*time.Millisecond)
		f.exchangeFrames(endpoint, events, "a-2", cloneEvents, 20*time.Millisecond)

		probeEvents := new(recorder)
		assert.True(t, events.conns[1].(addressDialer).DialPeerAddress(probeEvents))
		f.Sleep(20 * time.Millisecond)
		assert.Len(t, probeEvents.conns, 1)
		assert.Len(t, originalEvents.conns, 1)

		f.exchangeFrames(endpoint, events, "a-2", originalEvents, 20*time.Millisecond)
		assert.False(t, events.conns[2].(addressDialer).DialPeerAddress(probeEvents), "this node has dialed the link")
	})
}
