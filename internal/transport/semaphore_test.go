package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotGoesToTheEarliestStartTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := prioritySemaphore{freeCount: 1}
		slots.acquireSlot(time.Now())
		order := make(chan int64, 3)
		for _, startTime := range []int64{2, 3, 1} {
			go func() {
				slots.acquireSlot(time.Unix(startTime, 0))
				order <- startTime
				slots.releaseSlot()
			}()
			synctest.Wait()
		}
		require.Empty(t, order)
		slots.releaseSlot()
		require.Equal(t, []int64{1, 2, 3}, []int64{<-order, <-order, <-order})
	})
}

func TestHandshakesGetAsMuchTimeAsTheLatestYieldTook(t *testing.T) {
	for _, yieldDuration := range []time.Duration{time.Millisecond, 100 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			var slots prioritySemaphore
			slots.mutex.Lock()
			slots.yieldIfDueLocked(func() { time.Sleep(yieldDuration) })
			start := time.Now()
			for hasYielded := false; !hasYielded; {
				time.Sleep(time.Millisecond)
				slots.yieldIfDueLocked(func() { hasYielded = true })
			}
			require.Equal(t, min(yieldDuration, maxYieldInterval), time.Since(start))
		})
	}
}
