package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/deque"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	tick = time.Millisecond
	// modelCalleeCount is the size of the service of a model's callee.
	modelCalleeCount = 15
)

// model is one callee that starts capacity calls per tick, and its callers behind a link of fixed delay.
type model struct {
	t         *testing.T
	limits    Limits
	admission Admission[*modelCaller]
	callers   []*modelCaller
	capacity  int
	delay     time.Duration
	// host commits the calls of the callers. Several models can share it.
	host *callerHost
	// commitDuration is reported as that of the callee.
	commitDuration time.Duration

	now    time.Duration
	events map[time.Duration][]func()
	// queues holds the caller of each run that has not started.
	queues                             [wire.LaneCount]deque.Deque[*modelCaller]
	startCount, peakQueue, expiryCount int
}

// callerHost commits one call per callDuration, in order of arrival.
type callerHost struct {
	callDuration, idleAt time.Duration
}

func (h *callerHost) getQueueDelay(now time.Duration) time.Duration { return max(h.idleAt-now, 0) }

type modelCaller struct {
	Window

	flow         *Flow[*modelCaller]
	backlogCalls int
	held         [wire.LaneCount]wire.Credit
	isPaused     bool
}

func newModel(t *testing.T, callerCount, capacity int, roundTrip time.Duration) *model {
	defaults := base.NewDefaultLimits()
	m := &model{
		t: t, limits: NewLimits(&defaults, callerCount, modelCalleeCount), admission: NewAdmission[*modelCaller](base.MethodName{}),
		capacity: capacity, delay: roundTrip / 2, host: &callerHost{}, now: time.Hour, events: map[time.Duration][]func(){},
	}
	for range callerCount {
		caller := &modelCaller{Window: NewWindow(base.MethodName{}, m.limits.Standing, m.limits, 0)}
		caller.flow, m.callers = m.admission.NewFlow(caller), append(m.callers, caller)
	}
	return m
}

func (m *model) transmit(deliver func()) {
	m.events[m.now+m.delay] = append(m.events[m.now+m.delay], deliver)
}

// transmitFromCaller delivers a message after the calls that the host has yet to commit.
func (m *model) transmitFromCaller(deliver func()) {
	arrival := m.now + m.host.getQueueDelay(m.now).Truncate(tick) + m.delay
	m.events[arrival] = append(m.events[arrival], deliver)
}

func (m *model) NoteExpiry() { m.expiryCount++ }

func (m *model) Send(caller *modelCaller, message wire.Message) {
	switch message := message.(type) {
	case *wire.Grant:
		grant := *message
		m.transmit(func() { caller.ReceiveGrant(&grant, m.now) })
	case *wire.Throttle:
		m.transmit(func() { caller.ReceiveThrottle(message) })
	}
}

// sendCall reports whether the caller has credit in lane.
func (m *model) sendCall(caller *modelCaller, lane wire.Lane) bool {
	if caller.GetAvailable(lane, m.now).Calls <= 0 {
		return false
	}
	caller.Acquire(lane, 0)
	caller.held[lane].Calls++
	m.host.idleAt = max(m.host.idleAt, m.now) + m.host.callDuration
	m.transmitFromCaller(func() {
		m.queues[lane].PushBack(caller)
		if lane == wire.LaneFresh {
			if throttle := m.admission.ReceiveFreshCall(func() *Flow[*modelCaller] { return caller.flow }, m.now); throttle != nil {
				m.Send(caller, throttle)
			}
		}
	})
	return true
}

func (m *model) stepCaller(caller *modelCaller) {
	for caller.backlogCalls > 0 && m.sendCall(caller, wire.LaneBacklog) {
		caller.backlogCalls--
	}
	caller.EndTurns()
	if message, _ := caller.NextDemand(Demand{Calls: caller.backlogCalls}, caller.demandedAt == 0, m.now); message != nil {
		m.transmitFromCaller(func() { m.admission.ReceiveDemand(caller.flow, message, m.now) })
	}
	require.NoError(m.t, caller.CheckInvariants(caller.held))
}

func (m *model) stepCallee() {
	for range m.capacity {
		index := slices.IndexFunc(m.queues[:], func(queue deque.Deque[*modelCaller]) bool { return queue.Len() > 0 })
		if index < 0 {
			break
		}
		lane, caller := wire.Lane(index), m.queues[index].PopFront()
		m.startCount++
		m.admission.NoteStart(m.now)
		m.transmit(func() {
			caller.Release(lane, 0, m.now)
			caller.held[lane].Calls--
		})
	}
	writerLoad := WriterLoad{BatchSize: 512, BatchDuration: 5 * tick, CommitDuration: m.commitDuration}
	load := Load{WriterLoad: writerLoad, FreshTasks: m.queues[wire.LaneFresh].Len(), BacklogTasks: m.queues[wire.LaneBacklog].Len()}
	m.peakQueue = max(m.peakQueue, load.FreshTasks+load.BacklogTasks)
	m.admission.Reconcile(m.now, m.limits, load, m)
	require.NoError(m.t, m.admission.CheckInvariants(m.limits))
}

// run makes newCalls per tick on the callers in turn, and returns the starts as a percentage of the capacity.
func (m *model) run(duration time.Duration, newCalls int) (utilization int) {
	m.startCount, m.peakQueue = 0, 0
	for end := m.now + duration; m.now < end; m.now += tick {
		for _, deliver := range m.events[m.now] {
			deliver()
		}
		delete(m.events, m.now)
		for index := range newCalls {
			if caller := m.callers[(int(m.now/tick)*newCalls+index)%len(m.callers)]; !m.sendCall(caller, wire.LaneFresh) {
				caller.backlogCalls++
			}
		}
		for _, caller := range m.callers {
			if !caller.isPaused {
				m.stepCaller(caller)
			}
		}
		m.stepCallee()
	}
	return 100 * m.startCount / m.capacity / int(duration/tick)
}

func TestWindowFollowsBandwidthDelayProduct(t *testing.T) {
	for _, test := range []struct {
		callerCount, capacity int
		roundTrip             time.Duration
	}{{1, 1, 2 * tick}, {1, 50, 2 * tick}, {1, 50, 80 * tick}, {1, 10, 600 * tick}, {100, 2, 2 * tick}, {100, 50, 80 * tick}} {
		m := newModel(t, test.callerCount, test.capacity, test.roundTrip)
		for _, caller := range m.callers {
			caller.backlogCalls = 1_000_000
		}
		m.run(time.Second+10*test.roundTrip, 0)
		require.GreaterOrEqual(t, m.run(3*time.Second, 0), 90, "%+v", test)
		require.LessOrEqual(t, m.peakQueue, test.capacity*int((200*tick+2*test.roundTrip)/tick), "%+v", test)
	}
}

func TestThrottleBoundsFreshQueueAndEndsWithOverload(t *testing.T) {
	const callerCount, capacity = 500, 2
	m := newModel(t, callerCount, capacity, 2*tick)
	m.run(time.Second, 1)
	m.run(2*time.Second, 10*capacity)
	require.GreaterOrEqual(t, m.run(3*time.Second, 10*capacity), 95)
	require.Less(t, m.peakQueue, 1000*capacity, "the standing windows admit %d calls", callerCount*m.limits.Standing.Calls)

	m.run(2*time.Second, 1)
	require.False(t, slices.ContainsFunc(m.callers, func(caller *modelCaller) bool { return caller.isThrottled }))
	require.GreaterOrEqual(t, m.run(time.Second, 1), 95, "the backlog drains meanwhile")
}

func TestTurnOfPausedCallerExpires(t *testing.T) {
	m := newModel(t, 2, 10, 2*tick)
	m.callers[0].backlogCalls, m.callers[1].backlogCalls = 100_000, 100_000
	m.run(time.Second, 0)
	m.callers[0].isPaused = true
	m.run(time.Second, 0)
	require.Equal(t, 1, m.expiryCount)
	require.GreaterOrEqual(t, m.run(time.Second, 0), 90)

	m.callers[0].isPaused, m.callers[1].backlogCalls = false, 0
	m.run(100*tick, 0)
	require.GreaterOrEqual(t, m.run(time.Second, 0), 90)
}

func TestCallerStopsAtCalleeThatStartsNothing(t *testing.T) {
	m := newModel(t, 1, 1, 2*tick)
	caller := m.callers[0]
	caller.backlogCalls = 100_000
	for turn := range uint64(100) {
		caller.ReceiveGrant(&wire.Grant{Turn: turn + 1, Credit: wire.Credit{Calls: 64}}, m.now)
		m.stepCaller(caller)
	}
	require.Equal(t, m.limits.Window.Calls, caller.GetUsed(wire.LaneBacklog).Calls)
	require.True(t, caller.IsStalled(m.now))
}

func TestRepeatedDemandGetsLatestGrantAndThenWaitsLonger(t *testing.T) {
	m := newModel(t, 1, 1, 2*tick)
	caller, getResendTimeout := m.callers[0], func(int) time.Duration { return 200 * tick }
	first, isRepeated := caller.NextDemand(Demand{Calls: 5}, true, m.now)
	require.False(t, isRepeated)
	require.Equal(t, 200*tick, caller.GetDemandTimeout(m.now, getResendTimeout))
	require.Nil(t, m.admission.ReceiveDemand(caller.flow, first, m.now))

	m.now += time.Second
	second, isRepeated := caller.NextDemand(Demand{Calls: 5}, true, m.now)
	require.True(t, isRepeated)
	require.False(t, caller.ReceiveGrant(m.admission.ReceiveDemand(caller.flow, second, m.now), m.now))
	require.Equal(t, 3*time.Second, caller.GetDemandTimeout(m.now, getResendTimeout))

	m.stepCallee() // Its Grant is lost.
	require.True(t, caller.ReceiveGrant(m.admission.ReceiveDemand(caller.flow, second, m.now), m.now))
}

func TestCancelWindowAdmitsFromBothEnds(t *testing.T) {
	var window CancelWindow
	var admitted []wire.Sequence
	for sequence := wire.Sequence(1); sequence <= 7; sequence++ {
		if window.Admit(sequence, 2) {
			admitted = append(admitted, sequence)
		}
	}
	require.True(t, window.Admit(1, 2), "a cancel that is in flight may be sent again")
	window.Remove(4, 2, func(wire.Sequence) { t.Error("a waiting cancel has admitted another") })
	for index := 0; index < len(admitted); index++ {
		require.NoError(t, window.CheckInvariants(6-index))
		window.Remove(admitted[index], 2, func(sequence wire.Sequence) { admitted = append(admitted, sequence) })
	}
	require.Equal(t, []wire.Sequence{1, 2, 3, 7, 5, 6}, admitted)
	require.Zero(t, window)
}

func TestNewConnectionsTogetherSendOneWindowOfFreshCalls(t *testing.T) {
	m := newModel(t, 200, 1, 2*tick)
	countSentCalls := func(caller *modelCaller) (count int) {
		for m.sendCall(caller, wire.LaneFresh) {
			count++
		}
		return count
	}
	caller := m.callers[0]
	initialCount := countSentCalls(caller)
	require.Equal(t, m.limits.Window.Calls/len(m.callers), initialCount)
	caller.Release(wire.LaneFresh, 0, m.now)
	require.Equal(t, m.limits.Standing.Calls, initialCount-1+countSentCalls(caller))
}
