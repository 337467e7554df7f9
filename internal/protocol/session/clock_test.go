package session

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func newInstant(elapsed time.Duration) base.Instant {
	return base.Instant{Wall: base.WallTime(elapsed), Monotonic: elapsed}
}

// exchangeReading answers a query of queriedAt after delay, from a clock that is ahead by offset.
func exchangeReading(t *testing.T, clock *PeerClock, queriedAt, delay, offset time.Duration) {
	require.True(t, clock.StartQuery(newInstant(queriedAt)))
	clock.AddReading(newInstant(queriedAt+delay), queriedAt, queriedAt+delay+offset)
}

func requireBoundNear(t *testing.T, expected, bound time.Duration) {
	t.Helper()
	require.GreaterOrEqual(t, bound, expected)
	require.Less(t, bound, expected+10*time.Millisecond)
}

func TestPeerClockKeepsTightestSampleUntilDisproved(t *testing.T) {
	var clock PeerClock
	require.Zero(t, clock.GetBound(newInstant(time.Second), time.Second))
	exchangeReading(t, &clock, time.Second, time.Millisecond, time.Hour)
	require.False(t, clock.StartQuery(newInstant(1500*time.Millisecond)))
	exchangeReading(t, &clock, 2*time.Second, 2*time.Second, time.Hour) // A stall delays the query.
	requireBoundNear(t, time.Hour+6*time.Second, clock.GetBound(newInstant(5*time.Second), time.Second))

	exchangeReading(t, &clock, 6*time.Second, time.Millisecond, 2*time.Hour) // Both clocks of this host stood still for an hour.
	requireBoundNear(t, 2*time.Hour+7*time.Second, clock.GetBound(newInstant(7*time.Second), 0))
	require.EqualValues(t, math.MaxInt64, clock.GetBound(newInstant(7*time.Second), math.MaxInt64))
}

func TestPeerClockCountsSuspensionOfThisHost(t *testing.T) {
	var clock PeerClock
	exchangeReading(t, &clock, time.Second, time.Millisecond, 0)
	resumed := base.Instant{Wall: base.WallTime(11 * time.Second), Monotonic: 2 * time.Second}
	requireBoundNear(t, 11*time.Second, clock.GetBound(resumed, 0))
}

func TestPeerClockIgnoresAnswerToOtherQuery(t *testing.T) {
	var clock PeerClock
	require.True(t, clock.StartQuery(newInstant(time.Minute)))
	clock.AddReading(newInstant(time.Minute), time.Second, time.Second)
	require.Zero(t, clock.GetBound(newInstant(time.Minute), 0))
}
