package routing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// calleeChoice is a caller with two callees that have ample credit.
type calleeChoice struct {
	Balancer

	other, tested     Callee
	now, callInterval time.Duration
}

func newCalleeChoice() *calleeChoice {
	newCallee := func() Callee { return Callee{WriterLatency: &Latency{}, MethodLatency: &Latency{}} }
	return &calleeChoice{other: newCallee(), tested: newCallee(), callInterval: 100 * time.Millisecond}
}

func (c *calleeChoice) chooseCallee() *Callee {
	callees := []*Callee{&c.other, &c.tested}
	return callees[c.Choose(c.now, len(callees), func(index int) (Callee, bool) { return *callees[index], true })]
}

const sequentialCallCount = 600

// countSequentialCalls returns how many calls go to c.tested, which answers after latency. c.other takes 1 ms.
func (c *calleeChoice) countSequentialCalls(latency time.Duration) (count int) {
	for range sequentialCallCount {
		c.now += c.callInterval
		chosen, sample := c.chooseCallee(), time.Millisecond
		if chosen == &c.tested {
			count, sample = count+1, latency
		}
		c.NoteFirstStatus(c.now, false)
		c.AddSample(*chosen, c.now, sample, 0)
	}
	return count
}

// countConcurrentCalls returns how many of callCount unanswered calls go to c.tested.
func (c *calleeChoice) countConcurrentCalls(callCount int) int {
	for range callCount {
		c.chooseCallee().UnstartedCalls++
	}
	return c.tested.UnstartedCalls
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
	long.now, long.tested.WriterLatency, long.isLong = choice.now, choice.tested.WriterLatency, true
	require.Zero(t, long.countConcurrentCalls(1))
}

func TestCalleeOnSameHostIsPreferredUnlessItIsLoaded(t *testing.T) {
	newChoice := func(isLong bool) *calleeChoice {
		choice := newCalleeChoice()
		choice.tested.IsOnSameHost = true
		choice.NoteFirstStatus(0, isLong)
		return choice
	}
	require.Equal(t, sequentialCallCount, newChoice(false).countSequentialCalls(3*time.Millisecond))
	require.Less(t, newChoice(false).countSequentialCalls(20*time.Millisecond), sequentialCallCount/20)
	require.InDelta(t, 50, newChoice(false).countConcurrentCalls(100), 3)
	require.Equal(t, 1, newChoice(true).countConcurrentCalls(2))
}

func TestCalleeOnSameHostIsNotPreferredWithoutRecentSample(t *testing.T) {
	choice := newCalleeChoice()
	choice.tested.IsOnSameHost = true
	require.Equal(t, 2, choice.countConcurrentCalls(4), "the first calls of a method, which may be long")

	choice = newCalleeChoice()
	choice.tested.IsOnSameHost, choice.isLong, choice.callInterval = true, true, time.Minute
	require.Equal(t, sequentialCallCount/2, choice.countSequentialCalls(time.Second), "infrequent calls that queue")
}

func TestCalleesBehindOneProxyTakeTurns(t *testing.T) {
	choice := newCalleeChoice()
	choice.other.IsOnSameHost, choice.tested.IsOnSameHost = true, true
	require.Equal(t, sequentialCallCount/2, choice.countSequentialCalls(time.Millisecond))
}

func TestSubsetIncludesOneInstanceOnSameHost(t *testing.T) {
	const hostCount, subsetSize = 10, 3
	var instances []directory.Instance
	for index := range hostCount {
		instances = append(instances,
			directory.Instance{Name: fmt.Sprint("caller-", index), Service: "caller", Address: fmt.Sprintf("host-%d:7000", index)},
			directory.Instance{Name: fmt.Sprint("callee-", index), Service: "callee", Address: fmt.Sprintf("host-%d:7001", index)})
	}
	snapshot, err := directory.New(instances...)
	require.NoError(t, err)
	for index := range hostCount {
		self := instances[2*index].Name
		rankings := NewRankings(self, snapshot, subsetSize)
		ranking, byHash := rankings.Get("callee"), directory.Rank(self, snapshot.ListServiceNames("callee"))
		require.Contains(t, ranking[:subsetSize], instances[2*index+1].Name)
		require.Equal(t, byHash[:subsetSize-1], ranking[:subsetSize-1])
		require.ElementsMatch(t, byHash, ranking)
	}
}
func TestAdvantageOfSameHostGrowsWithLatency(t *testing.T) {
	for latency, expectedCount := range map[time.Duration]int{140 * time.Millisecond: 1, 160 * time.Millisecond: 0} {
		choice := newCalleeChoice()
		choice.now, choice.tested.IsOnSameHost = time.Minute, true
		choice.NoteFirstStatus(choice.now, false)
		choice.AddSample(choice.other, choice.now, 100*time.Millisecond, 0)
		choice.AddSample(choice.tested, choice.now, latency, 0)
		require.Equal(t, expectedCount, choice.countConcurrentCalls(1), "latency %s against 100ms", latency)
	}
}
