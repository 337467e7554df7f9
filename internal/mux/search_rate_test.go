package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/mux"
)

// startSearchFixture starts a leader of "a.1", two followers that count their frames, and a caller that dials that instance.
func (f *fixture) startSearchFixture(frameCount *int, beforeDial func()) (leader *mux.Mux, caller *mux.Endpoint, callerEvents *recorder) {
	names := f.listNodesOfServiceA(4)
	dialer, leader := f.startNode(names[0]), f.startNode(names[1])
	for _, name := range names[2:] {
		f.startCountingFollower(name, names[1], frameCount)
	}
	f.listen(leader.NewInstanceEndpoint("a.1", 0))
	endpoint := dialer.NewInstanceEndpoint("a.0", 1)
	callerEvents = f.listen(endpoint)
	beforeDial()
	endpoint.Dial("a.1", "")
	return leader, endpoint, callerEvents
}

func TestLongDialSearchesOncePerSecondWhileFollowersConfirmItsNode(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var frameCount int
		f.startSearchFixture(&frameCount, func() { f.processes["a-1"].Pause() })
		f.Sleep(3 * time.Second)
		frameCount = 0
		f.Sleep(5 * time.Second)
		assert.InDelta(t, 5, frameCount, 1)
	})
}

func TestUnfinishedHandshakeSearchesOnlyWhileItsLinkIsUnresponsive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var frameCount int
		leader, caller, callerEvents := f.startSearchFixture(&frameCount, func() {})
		otherInstance := f.listen(leader.NewInstanceEndpoint("a.2", 0))
		f.Sleep(100 * time.Millisecond)
		caller.Dial("a.2", "")
		f.Sleep(100 * time.Millisecond)
		frameCount = 0
		for range 8 {
			otherInstance.conns[0].Send([]byte{1})
			callerEvents.conns[1].Send([]byte{1})
			f.Sleep(500 * time.Millisecond)
		}
		assert.Zero(t, frameCount)
		f.Sleep(600 * time.Millisecond)
		assert.Positive(t, frameCount)
	})
}
