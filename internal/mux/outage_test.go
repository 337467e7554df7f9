package mux_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// The nodes are paused, so both dials are unanswered, and each search asks the node of the other one.
func TestDialsAndSearchesOpenOneLinkToEachNode(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var err error
		f.snapshot, err = directory.New(f.snapshot.ListInstances()...)
		assert.NoError(t, err)
		caller := f.startNode("a-1").NewInstanceEndpoint("a-1", 1)
		f.listen(caller)
		names := []string{"a-2", "a-3"}
		for _, name := range names {
			f.listen(f.startNode(name).NewInstanceEndpoint(name, 1))
			f.processes[name].Pause()
			caller.Dial(name, "")
		}
		f.Sleep(2 * time.Second)
		for _, name := range names {
			f.processes[name].Resume()
		}
		f.Sleep(time.Second)
		for _, name := range names {
			assert.Equal(t, 1, f.hosts["a-1"].CountConnections(f.hosts[name]), name)
		}
	})
}

// dialRepeatedly dials the instance for duration, and reports whether the last error asks for a long backoff.
func (f *takeoverFixture) dialRepeatedly(duration time.Duration) (followsOutage bool) {
	for end := f.Elapsed() + duration; f.Elapsed() < end; f.Sleep(500 * time.Millisecond) {
		f.callerEvents.errors = nil
		f.caller.Dial(f.instance, "")
	}
	takeover, _ := errors.AsType[base.TakeoverError](errors.Join(f.callerEvents.errors...))
	return takeover.FollowsOutage
}

func TestRefusalsLengthenBackoffOnlyWhileInstanceHasLongHadNoLeader(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		delete(f.leaders, f.instance)
		assert.NoError(t, f.leaderEndpoint.Close())
		assert.False(t, f.dialRepeatedly(2*time.Second), "a takeover can take that long")
		assert.True(t, f.dialRepeatedly(3*time.Second))
		f.leaders[f.instance] = "a-2"
		assert.False(t, f.dialRepeatedly(2*time.Second), "a node has named the next leader")
	})
}

func TestDialToInstanceWithoutLeaderSearchesRarely(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		delete(f.leaders, f.instance)
		assert.NoError(t, f.leaderEndpoint.Close())
		f.dialRepeatedly(5 * time.Second)
		for _, name := range []string{"a-1", "a-2", "a-3"} {
			f.processes[name].Pause()
		}
		f.caller.Dial(f.instance, "")
		f.Sleep(4100 * time.Millisecond)
		startCount := f.network.FrameCount
		f.processes["b-1"].Pause()
		for _, name := range []string{"a-1", "a-2", "a-3"} {
			f.processes[name].Resume()
		}
		f.Sleep(100 * time.Millisecond)
		const openCount, searchCount = 17, 2
		assert.LessOrEqual(t, f.network.FrameCount-startCount, openCount+2*searchCount)
	})
}
