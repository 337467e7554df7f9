package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestDirectStreamSharesItsDial(t *testing.T) {
	for name, isDirectFirst := range map[string]bool{"direct first": true, "direct second": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				dialer, peer := f.startNode("b-1"), f.startNode("b-2")
				endpoints := []base.Network{dialer.NewQueryEndpoint(), dialer.NewInstanceEndpoint("b-1", 0)}
				peerEvents := []*recorder{f.listen(peer.NewQueryEndpoint()), f.listen(peer.NewInstanceEndpoint("b-2", 0))}
				if isDirectFirst {
					endpoints[0], endpoints[1], peerEvents[0], peerEvents[1] = endpoints[1], endpoints[0], peerEvents[1], peerEvents[0]
				}
				var events []*recorder
				for _, endpoint := range endpoints {
					events = append(events, f.listen(endpoint))
					endpoint.Dial("b-2", "")
				}
				f.Sleep(10 * time.Millisecond)
				for index, frame := range []string{"\x01first", "\x01second"} {
					if assert.Len(t, events[index].conns, 1) {
						events[index].conns[0].Send([]byte(frame))
						f.Sleep(10 * time.Millisecond)
						assert.Equal(t, []string{frame}, peerEvents[index].frames)
					}
				}
				assert.Equal(t, 1, f.dialCount)
			})
		})
	}
}

// dialCountingNetwork increments fixture.dialCount.
type dialCountingNetwork struct {
	base.Network
	fixture *fixture
}

func (n dialCountingNetwork) Dial(peer, address string) {
	n.fixture.dialCount++
	n.Network.Dial(peer, address)
}
