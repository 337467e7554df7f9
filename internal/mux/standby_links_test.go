package mux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

// takeoverFixture has a leader on node a-1 with a stream from b-1, and a follower on a-2.
type takeoverFixture struct {
	*fixture
	instance               string
	leader, follower       *mux.Mux
	leaderEndpoint, caller *mux.Endpoint
	callerEvents           *recorder
}

func runTakeoverFixture(t *testing.T, script func(*takeoverFixture)) {
	runFixture(t, func(inner *fixture) {
		f := &takeoverFixture{fixture: inner, instance: inner.snapshot.ListServiceNames("a")[0]}
		f.leader, f.follower, f.leaders[f.instance] = f.startNode("a-1"), f.startNode("a-2"), "a-1"
		f.startNode("a-3")
		f.caller, f.leaderEndpoint = f.startNode("b-1").NewInstanceEndpoint("b-1", 0), f.leader.NewInstanceEndpoint(f.instance, 1)
		f.callerEvents = f.listen(f.caller)
		leaderEvents := f.listen(f.leaderEndpoint)
		f.exchangeFrames(f.leaderEndpoint, leaderEvents, "b-1", f.callerEvents, 20*time.Millisecond)
		leaderEvents.conns[0].Send([]byte{1}) // The second frame ends the handshake.
		replication := f.leader.NewNodeEndpoint("replication", true)
		f.exchangeFrames(replication, f.listen(replication), "a-2", f.listen(f.follower.NewNodeEndpoint("replication", true)), 20*time.Millisecond)
		script(f)
	})
}

// runTicks lets both nodes maintain their links as holders of instances.
func (f *takeoverFixture) runTicks(duration time.Duration, instances ...string) {
	members := map[string][]string{}
	for _, instance := range instances {
		members[instance] = []string{"a-1", "a-2"}
	}
	for end := f.Elapsed() + duration; f.Elapsed() < end; f.Sleep(200 * time.Millisecond) {
		f.leader.MaintainLinks(members)
		f.follower.MaintainLinks(members)
	}
}

func TestFollowerKeepsLinksToPeersOfItsLeaderUntilItHoldsNoReplica(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		f.leader.MaintainLinks(map[string][]string{f.instance: {"a-1", "a-2"}})
		assert.False(t, f.leader.HasStandbyLinks(f.instance, "a-2"))
		assert.Zero(t, f.follower.CountLinksTo("b-1"))
		f.runTicks(time.Second, f.instance)
		assert.True(t, f.leader.HasStandbyLinks(f.instance, "a-2"))
		f.runTicks(time.Minute, f.instance)
		assert.Equal(t, 1, f.follower.CountLinksTo("b-1"))

		f.runTicks(20 * time.Second)
		assert.Zero(t, f.follower.CountLinksTo("b-1"))
		assert.Equal(t, 1, f.leader.CountLinksTo("b-1"), "a link with a stream stays open")
		assert.False(t, f.follower.HasSuspicions(), "the close of an idle link is no fault")
	})
}

func TestMoveWaitsOnlyBrieflyForFollowerThatNeverBecomesReady(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		f.leader.MaintainLinks(map[string][]string{f.instance: {"a-1", "a-2"}})
		f.Sleep(10 * time.Second)
		assert.False(t, f.leader.HasStandbyLinks(f.instance, "a-2"))
		f.Sleep(10 * time.Second)
		assert.True(t, f.leader.HasStandbyLinks(f.instance, "a-2"))
	})
}

func TestAnnouncementClosesStreamToUnresponsiveLeaderAndOpensNone(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		var announced []string
		f.caller.WatchAnnouncements(func(peer string) { announced = append(announced, peer) })
		f.runTicks(time.Second, f.instance)
		successor := f.follower.NewInstanceEndpoint(f.instance, 2)
		successorEvents := f.listen(successor)
		successor.Announce([]string{"b-1"}, nil)
		f.Sleep(time.Second)
		assert.Equal(t, []string{f.instance}, announced)
		assert.Len(t, f.callerEvents.errors, 1, "the stream to the earlier leader has closed")
		assert.Equal(t, new(recorder), successorEvents)
		f.exchangeFrames(f.caller, f.callerEvents, f.instance, successorEvents, 20*time.Millisecond)
		assert.Equal(t, 1, f.follower.CountLinksTo("b-1"))

		f.leaderEndpoint.Announce([]string{"b-1"}, nil)
		f.Sleep(time.Second)
		assert.Empty(t, successorEvents.errors, "a deposed leader closes no stream to its successor")
	})
}

func TestAnnouncementOpensLinksOnlyToPeersWithCalls(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		f.listen(f.startNode("b-2").NewInstanceEndpoint("b-2", 0))
		successor := f.follower.NewInstanceEndpoint(f.instance, 2)
		f.listen(successor)
		successor.Announce([]string{"b-1"}, []string{"b-2"})
		f.Sleep(time.Second)
		assert.Equal(t, []int{1, 0}, []int{f.follower.CountLinksTo("b-1"), f.follower.CountLinksTo("b-2")})
	})
}

func TestDialErrorPredictsAnnouncementOnlyAfterLostStream(t *testing.T) {
	runTakeoverFixture(t, func(f *takeoverFixture) {
		f.processes["a-1"].Kill()
		for _, delay := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
			f.Sleep(delay)
			f.callerEvents.errors = nil
			f.caller.Dial(f.instance, "")
			f.Sleep(100 * time.Millisecond)
			if assert.Len(t, f.callerEvents.errors, 1) {
				_, isTakeover := f.callerEvents.errors[0].(base.TakeoverError) //nolint:errorlint // The multiplexer does not wrap it.
				assert.Equal(t, delay < time.Second, isTakeover)
			}
		}
	})
}
