package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// calleeChoice is a caller with two callees that have ample credit.
type calleeChoice struct {
	*Machine

	unbound       *call
	other, tested *window
	callInterval  time.Duration
}

func newCalleeChoice() calleeChoice {
	target := newMethod(testMethod)
	newWindow := func() *window {
		hello := &wire.Hello{StandingCredit: wire.Credit{Calls: 1000, Bytes: 1}}
		return &window{method: target, session: &session{channel: &channel{}, handshake: handshake{hello: hello}}}
	}
	return calleeChoice{
		Machine: &Machine{}, unbound: &call{task: task{method: target}},
		other: newWindow(), tested: newWindow(), callInterval: 100 * time.Millisecond,
	}
}

func (c calleeChoice) chooseCallee() *window {
	return c.chooseWindow([]*window{c.other, c.tested}, wire.LaneFresh, c.unbound)
}

const sequentialCallCount = 600

// countSequentialCalls returns how many calls go to c.tested, which answers after latency. c.other takes 1 ms.
func (c calleeChoice) countSequentialCalls(latency time.Duration) (count int) {
	for range sequentialCallCount {
		c.now.Monotonic += c.callInterval
		c.unbound.credit.window, c.unbound.delivery.sentAt = c.chooseCallee(), c.now.Monotonic-time.Millisecond
		if c.unbound.credit.window == c.tested {
			c.unbound.delivery.sentAt = c.now.Monotonic - latency
			count++
		}
		c.sampleLatency(c.unbound, &wire.Status{State: base.StateDone})
	}
	return count
}

// countConcurrentCalls returns how many of callCount unanswered calls go to c.tested.
func (c calleeChoice) countConcurrentCalls(callCount int) int {
	for range callCount {
		c.chooseCallee().used[wire.LaneFresh].Calls++
	}
	return c.tested.used[wire.LaneFresh].Calls
}

func TestCallsAvoidASlowCalleeUntilItRecovers(t *testing.T) {
	choice := newCalleeChoice()
	require.Equal(t, sequentialCallCount/2, choice.countSequentialCalls(3*time.Millisecond))
	require.Less(t, choice.countSequentialCalls(100*time.Millisecond), sequentialCallCount/100)
	require.Greater(t, choice.countSequentialCalls(time.Millisecond), sequentialCallCount/3)
}

func TestLongCallsAvoidACalleeWhoseShortCallsAreSlow(t *testing.T) {
	choice := newCalleeChoice()
	choice.countSequentialCalls(100 * time.Millisecond)
	long := newCalleeChoice()
	long.now, long.tested.session, long.tested.method.reportsStarts = choice.now, choice.tested.session, true
	require.Zero(t, long.countConcurrentCalls(1))
}

func TestCalleeOnSameHostIsPreferredUnlessItIsLoaded(t *testing.T) {
	newChoice := func(isLong bool) calleeChoice {
		choice := newCalleeChoice()
		choice.tested.session.isOnSameHost, choice.tested.method.reportsStarts = true, isLong
		choice.tested.method.prefersSameHostUntil = latencyHalfLife
		return choice
	}
	require.Equal(t, sequentialCallCount, newChoice(false).countSequentialCalls(3*time.Millisecond))
	require.Less(t, newChoice(false).countSequentialCalls(20*time.Millisecond), sequentialCallCount/20)
	require.InDelta(t, 50, newChoice(false).countConcurrentCalls(100), 3)
	require.Equal(t, 1, newChoice(true).countConcurrentCalls(2))
}

func TestCalleeOnSameHostIsNotPreferredWithoutRecentSample(t *testing.T) {
	choice := newCalleeChoice()
	choice.tested.session.isOnSameHost = true
	require.Equal(t, 2, choice.countConcurrentCalls(4), "the first calls of a method, which may be long")

	choice = newCalleeChoice()
	choice.tested.session.isOnSameHost, choice.tested.method.reportsStarts, choice.callInterval = true, true, time.Minute
	require.Equal(t, sequentialCallCount/2, choice.countSequentialCalls(time.Second), "infrequent calls that queue")
}

func TestSubsetIncludesOneInstanceOnSameHost(t *testing.T) {
	const hostCount = 10
	var instances []directory.Instance
	for index := range hostCount {
		instances = append(instances,
			directory.Instance{Name: fmt.Sprint("caller-", index), Service: "caller", Address: fmt.Sprintf("host-%d:7000", index)},
			directory.Instance{Name: fmt.Sprint("callee-", index), Service: "callee", Address: fmt.Sprintf("host-%d:7001", index)})
	}
	snapshot, err := directory.New(instances...)
	require.NoError(t, err)
	for index := range hostCount {
		m := &Machine{self: instances[2*index], directory: snapshot, limits: base.NewDefaultLimits(), rankings: map[string][]string{}}
		ranking, byHash := m.getRanking("callee"), directory.Rank(m.self.Name, snapshot.ListServiceNames("callee"))
		require.Contains(t, ranking[:m.limits.SubsetSize], instances[2*index+1].Name)
		require.Equal(t, byHash[:m.limits.SubsetSize-1], ranking[:m.limits.SubsetSize-1])
		require.ElementsMatch(t, byHash, ranking)
	}
}

func TestOpenSessionFollowsHostInNewDirectory(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	m, s := pair.caller.machine, pair.caller.getSession()
	caller, callee := m.self, pair.callee.machine.self
	for _, calleeHost := range []string{"other", "proxy"} {
		caller.Address, callee.Address = "proxy:1", calleeHost+":2"
		snapshot, err := directory.New(caller, callee)
		require.NoError(t, err)
		m.SetDirectory(snapshot)
		require.Equal(t, calleeHost == "proxy", s.isOnSameHost)
	}
}

func TestCalleesBehindOneProxyTakeTurns(t *testing.T) {
	choice := newCalleeChoice()
	choice.other.session.isOnSameHost, choice.tested.session.isOnSameHost = true, true
	require.Equal(t, sequentialCallCount/2, choice.countSequentialCalls(time.Millisecond))
}
