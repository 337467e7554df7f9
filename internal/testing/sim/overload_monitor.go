package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// The bounds on an overload and the drain of its backlog.
const (
	minGoodputPercent      = 80
	maxRetriesPer1000Calls = 200
	maxOverloadFreshP99    = 250 * time.Millisecond
	// maxReconnectDurationPerSender lets the handshakes have a fifth of a core without a slowdown.
	maxReconnectDurationPerSender = 3 * time.Millisecond
	// goodputWindow is in seconds.
	goodputWindow = 5
	// repeatedOverloadDuration contains a goodputWindow of whole seconds.
	repeatedOverloadDuration = (goodputWindow + 1) * time.Second
	// settlingDuration is how long the queues may take to shrink, after an overload or the handshakes of a restart.
	settlingDuration = 3 * time.Second
)

// retryCounters name the work that a failure or a timeout causes.
var retryCounters = []string{"call_resent", "status_resent", "probe_sent", "demand_resent", "cancel_resent", "dial_started"}

// overloadMonitor measures an overload and its drain from the messages on the network.
type overloadMonitor struct {
	simulation *simulation
	callee     string
	// capacity is in calls per second.
	capacity int

	// reconnectedAt is when the restarted callee sent its last Hello.
	startedAt, killedAt, reconnectedAt, endedAt, drainedAt time.Duration
	initialRetryCount                                      uint64
	// repeatedAt is the start of the second overload, or 0 if none was needed.
	repeatedAt time.Duration
	// finishedCounts holds the first results in each second of virtual time.
	finishedCounts map[time.Duration]int
	finishedCalls  map[base.CallID]bool
	// queuedCalls holds the calls from before endedAt that have no result yet.
	queuedCalls map[base.CallID]bool
	// freshLatencies has math.MaxInt64 for a call that has not finished.
	freshLatencies []time.Duration
}

func newOverloadMonitor(s *simulation, callee string, capacity int) *overloadMonitor {
	m := &overloadMonitor{
		simulation: s, callee: callee, capacity: capacity,
		finishedCounts: map[time.Duration]int{}, finishedCalls: map[base.CallID]bool{}, queuedCalls: map[base.CallID]bool{},
	}
	s.observeMessages(m.observeMessage)
	return m
}

func (m *overloadMonitor) observeMessage(sender, _ string, message wire.Message) {
	now := m.simulation.Elapsed()
	switch message := message.(type) {
	case *wire.Hello:
		if sender == m.callee {
			m.reconnectedAt = now
		}
	case *wire.Status:
		if message.State.IsFinal() && !m.finishedCalls[message.CallID] {
			m.finishedCalls[message.CallID] = true
			m.finishedCounts[now/time.Second]++
			if m.queuedCalls[message.CallID] {
				m.drainedAt = now
				delete(m.queuedCalls, message.CallID)
			}
		}
	}
}

func (m *overloadMonitor) addQueuedCall(id base.CallID) {
	if !m.finishedCalls[id] {
		m.queuedCalls[id] = true
	}
}

func (m *overloadMonitor) countRetries() (count uint64) {
	for _, name := range retryCounters {
		count += m.simulation.GetCounter(name)
	}
	return count
}

func (m *overloadMonitor) startOverload() {
	m.startedAt, m.initialRetryCount = m.simulation.Elapsed(), m.countRetries()
}

func (m *overloadMonitor) noteKill() { m.killedAt = m.simulation.Elapsed() }

// endOverload returns the time in which the backlog has to drain beside the base load.
func (m *overloadMonitor) endOverload() (drainLimit time.Duration) {
	m.endedAt = m.simulation.Elapsed()
	spareRate := m.capacity * (minGoodputPercent - baseLoadPercent) / 100
	return settlingDuration + time.Duration(len(m.queuedCalls))*time.Second/time.Duration(spareRate)
}

// hasSettled reports whether the latest handshake is long enough ago to have measured fresh calls.
func (m *overloadMonitor) hasSettled() bool {
	return m.simulation.Elapsed() > max(m.reconnectedAt, m.endedAt)+2*settlingDuration
}

func (m *overloadMonitor) isDrained() bool { return len(m.queuedCalls) == 0 }

func (m *overloadMonitor) startFreshCall() (finishCall func()) {
	startedAt, index := m.simulation.Elapsed(), len(m.freshLatencies)
	if startedAt < max(m.reconnectedAt, m.endedAt)+settlingDuration {
		return func() {}
	}
	m.freshLatencies = append(m.freshLatencies, math.MaxInt64)
	return func() { m.freshLatencies[index] = m.simulation.Elapsed() - startedAt }
}

// getWorstPercent returns the lowest rate of any goodputWindow seconds from start to end, relative to the capacity.
func (m *overloadMonitor) getWorstPercent(start, end time.Duration) int64 {
	worst := int64(math.MaxInt64)
	for first := start/time.Second + 1; first+goodputWindow <= end/time.Second; first++ {
		count := 0
		for offset := range time.Duration(goodputWindow) {
			count += m.finishedCounts[first+offset]
		}
		worst = min(worst, int64(100*count/goodputWindow/m.capacity))
	}
	return worst
}

// getGoodputAfterRestart returns a percentage, or math.MaxInt64 if the restarted callee was never saturated for a goodputWindow.
func (m *overloadMonitor) getGoodputAfterRestart() int64 {
	if m.repeatedAt != 0 {
		return m.getWorstPercent(m.repeatedAt, m.repeatedAt+repeatedOverloadDuration)
	}
	return m.getWorstPercent(m.reconnectedAt+settlingDuration, max(m.drainedAt, m.endedAt))
}

// checkBounds records each figure as a counter, and returns an error for those outside their limits.
func (m *overloadMonitor) checkBounds(maxReconnectDuration time.Duration) (err error) {
	if !m.isDrained() {
		err = fmt.Errorf("%d calls from the overload are still open", len(m.queuedCalls))
		m.drainedAt = m.simulation.Elapsed()
	}
	goodputAfterRestart := m.getGoodputAfterRestart()
	if goodputAfterRestart == math.MaxInt64 {
		err = errors.Join(err, fmt.Errorf("no %d seconds between the restart's last handshake and the end of the drain were measured", goodputWindow))
	}
	goodput := min(m.getWorstPercent(m.startedAt, m.killedAt), goodputAfterRestart)
	slices.Sort(m.freshLatencies)
	if len(m.freshLatencies) == 0 {
		return errors.Join(err, errors.New("no fresh call was made after the overload had settled"))
	}
	freshP99 := m.freshLatencies[len(m.freshLatencies)*99/100]
	retriesPer1000Calls := int64(1000*(m.countRetries()-m.initialRetryCount)) / int64(len(m.finishedCalls))
	return errors.Join(err, m.simulation.checkFigures(
		figure{"overload_goodput_percent", goodput, minGoodputPercent, math.MaxInt64},
		figure{"overload_reconnect_ms", (m.reconnectedAt - m.killedAt).Milliseconds(), 0, maxReconnectDuration.Milliseconds()},
		figure{"overload_drain_ms", (m.drainedAt - m.endedAt).Milliseconds(), math.MinInt64, math.MaxInt64},
		figure{"overload_fresh_p99_ms", freshP99.Milliseconds(), 0, maxOverloadFreshP99.Milliseconds()},
		figure{"overload_retries_per_1000_calls", retriesPer1000Calls, 0, maxRetriesPer1000Calls},
	))
}
