package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/mux"
)

// Node a-2 has taken over the address of a node of service b, which another node still reports as unresponsive.
func TestWatchOfFormerOwnerOfAddressLeavesLinkToNewOwnerOpen(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const reusedAddress = "a-2:1"
		watcher := f.startNode("a-1")
		endpoint := watcher.NewNodeEndpoint("test", true)
		events, peerEvents := f.listen(endpoint), f.listen(f.startNode("a-2").NewNodeEndpoint("test", true))
		f.exchangeFrames(endpoint, events, reusedAddress, peerEvents, 20*time.Millisecond)

		others := []mux.ContactReport{{Unresponsive: []mux.Peer{{Service: "b", Target: reusedAddress}}}}
		for range 50 {
			errorCount := len(events.errors)
			watcher.CheckContacts(others, 1, false)
			assert.Len(t, events.errors, errorCount, "CheckContacts called a handler, although its caller holds that handler's mutex")
			f.Sleep(tickInterval)
		}
		assert.Empty(t, events.errors)
	})
}
