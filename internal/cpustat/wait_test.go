package cpustat

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestMeasureWaitFollowsTheCoresThatTheProcessGets(t *testing.T) {
	const work, timeout = 50 * time.Millisecond, 500 * time.Millisecond
	for coreCount, expected := range map[float64]time.Duration{8: 0, 1: 0, 0.25: 3 * work, 0.02: 49 * work} {
		var elapsed time.Duration
		actual := measureWait(work, timeout, func() (_, used time.Duration) {
			elapsed += 10 * time.Microsecond
			return elapsed, time.Hour + time.Duration(coreCount*float64(elapsed))
		})
		assert.InDelta(t, expected, actual, float64(time.Millisecond), "%v cores", coreCount)
		assert.LessOrEqual(t, elapsed, timeout)
	}
}
