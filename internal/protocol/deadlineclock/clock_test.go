package deadlineclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const startTime base.WallTime = 1e18

// newInstant returns the time of a process that started at startTime, and whose wall clock is wrong by wallError.
func newInstant(elapsed, wallError time.Duration) base.Instant {
	return base.Instant{Wall: startTime.Add(elapsed + wallError), Monotonic: elapsed}
}

func continueClock(stored record.DeadlineClock, processID, readProcessID uint64, now base.Instant) Clock {
	read := func(id uint64) (time.Duration, bool) { return now.Monotonic, id == readProcessID }
	c := Continue(stored, processID, read, now, base.RecordID(100*processID))
	c.Advance(now)
	return c
}

func TestLeaderContinuesFromAnyRecentPredecessor(t *testing.T) {
	deadline := startTime.Add(time.Hour)
	c := continueClock(record.DeadlineClock{}, 1, 0, newInstant(0, 0))
	for processID := uint64(2); processID <= maxOriginCount+1; processID++ {
		wallError := time.Duration(processID) * 24 * time.Hour
		now := newInstant(time.Minute, wallError)
		c = continueClock(c.DeadlineClock, processID, 1, now)
		require.Equal(t, 59*time.Minute, time.Duration(c.Convert(deadline, 0)-now.Wall), "remaining time in process %d", processID)
		require.EqualValues(t, 100, c.ContinuousAfter)
	}
	require.Len(t, c.Origins, maxOriginCount)
}

func TestProcessWithoutReadingCountsWallTimeSinceLastCommit(t *testing.T) {
	c := continueClock(record.DeadlineClock{}, 1, 0, newInstant(0, 0))
	c.Advance(newInstant(time.Minute, 5*time.Hour))
	now := newInstant(10*time.Minute, 5*time.Hour)
	c = continueClock(c.DeadlineClock, 2, 0, now)
	require.Equal(t, 50*time.Minute, time.Duration(c.Convert(startTime.Add(time.Hour), 0)-now.Wall))
	require.EqualValues(t, 200, c.ContinuousAfter)
	require.Len(t, c.Origins, 1)
}

func TestSettledTimeFollowsOnlyLastingSteps(t *testing.T) {
	c := continueClock(record.DeadlineClock{}, 1, 0, newInstant(0, 0))
	for _, step := range []struct{ elapsed, wallError, expectedError time.Duration }{
		{time.Minute, -time.Hour, -time.Hour},
		{2 * time.Minute, 0, 0}, // The end of a short backward step is no forward step.
		{3 * time.Minute, time.Hour, 0},
		{12 * time.Minute, 2 * time.Hour, 0},
		{21 * time.Minute, 2 * time.Hour, 0},
		{22 * time.Minute, 2 * time.Hour, 2 * time.Hour},
		{23 * time.Minute, 2*time.Hour + StepTolerance, 2*time.Hour + StepTolerance},
	} {
		now := newInstant(step.elapsed, step.wallError)
		c.Advance(now)
		require.Equal(t, startTime.Add(step.elapsed+step.expectedError), c.GetSettledTime(now.Wall), "after %s", step.elapsed)
	}
}

func TestDelayBetweenReadingsLeavesNoOffset(t *testing.T) {
	c := continueClock(record.DeadlineClock{}, 1, 0, newInstant(0, 0))
	c.Advance(newInstant(time.Second, -7300*time.Microsecond))
	c.Advance(newInstant(2*time.Second, 40*time.Nanosecond))
	require.Zero(t, c.Offset)
}
