package cpustat

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Core 1 spends its time in interrupts, which the usage of no process shows.
func TestTimesCoverOnlyAllowedCoresAndExcludeInterrupts(t *testing.T) {
	const statistics = `cpu  1 0 1 1109 10 900 90 1 0 0
cpu0 1 0 1 1000 0 0 0 0 0 0
cpu1 0 0 0 9 0 900 90 1 0 0
cpu2 0 0 0 100 10 0 0 0 0 0
intr 5 1 1 1 1 1 1 1 1 1
`
	expected := Times{CoreCount: 2, Idle: 1190 * time.Millisecond, Stolen: 10 * time.Millisecond}
	require.Equal(t, expected, parseTimes(statistics, func(core int) bool { return core != 0 }))
}

func TestMeterSamplesOncePerInterval(t *testing.T) {
	times, readCount := Times{CoreCount: 2, Idle: time.Hour}, 0
	meter := Meter{readTimes: func() (Times, error) {
		readCount++
		return times, nil
	}}
	require.Zero(t, meter.GetUtilization(time.Second))
	times.Idle += 500 * time.Millisecond
	require.InDelta(t, 0.75, meter.GetUtilization(2*time.Second), 1e-9)
	require.InDelta(t, 0.75, meter.GetUtilization(2*time.Second+sampleInterval-1), 1e-9)
	require.Equal(t, 2, readCount)

	times = Times{CoreCount: 1, Idle: time.Minute} // Samples of different affinity masks are not comparable.
	require.InDelta(t, 0.75, meter.GetUtilization(3*time.Second), 1e-9)
	require.InDelta(t, 1, meter.GetUtilization(4*time.Second), 1e-9)
}

func TestThrottledContainerIsSaturatedBesideIdleCores(t *testing.T) {
	times := Times{CoreCount: 1, Idle: time.Hour, ThrottleCount: parseThrottleCount("usage_usec 5\n")}
	meter := Meter{readTimes: func() (Times, error) {
		times.Idle += time.Second
		return times, nil
	}}
	meter.GetUtilization(time.Second)
	times.ThrottleCount = parseThrottleCount("nr_periods 70\nnr_throttled 3\nthrottled_usec 9000\n")
	require.EqualValues(t, 3, times.ThrottleCount)
	require.InDelta(t, AssumedUtilization, meter.GetUtilization(2*time.Second), 1e-9)
	require.Zero(t, meter.GetUtilization(3*time.Second))
}

func TestMeterAssumesUtilizationWithoutStatistics(t *testing.T) {
	for _, err := range []error{nil, errors.ErrUnsupported} {
		meter := Meter{readTimes: func() (Times, error) { return Times{CoreCount: 1}, err }}
		require.InDelta(t, AssumedUtilization, meter.GetUtilization(time.Second), 1e-9)
	}
}
