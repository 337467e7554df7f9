package forwarding

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/system"
)

func TestNewestQueryIsAdmittedFromAnInterruptionUntilTheNextResponse(t *testing.T) {
	admission, scheduler := newQueryAdmission(), system.NewScheduler()
	for range minRunningQueryCount {
		require.NoError(t, admission.acquireSlot(t.Context(), scheduler, time.Hour))
	}
	listAdmissionOrder := func() (order []int) {
		const waiterCount = 3
		admitted := make(chan int, waiterCount)
		for index := range waiterCount {
			go func() {
				if admission.acquireSlot(t.Context(), scheduler, time.Hour) == nil {
					admitted <- index
				}
			}()
			require.Eventually(t, func() bool {
				admission.mutex.Lock()
				defer admission.mutex.Unlock()
				return admission.waiters.Len() == index+1
			}, time.Minute, time.Millisecond)
		}
		for range waiterCount {
			admission.releaseSlot()
			order = append(order, <-admitted)
		}
		return order
	}
	admission.recordInterruption()
	require.Equal(t, []int{2, 1, 0}, listAdmissionOrder())
	admission.recordInterruption()
	admission.recordResponse(maxResponseEstimateBytes, 0)
	require.Equal(t, []int{0, 1, 2}, listAdmissionOrder())
}

// fillAdmission admits queries until one has to wait, and returns their number.
func fillAdmission(admission *queryAdmission) (count int) {
	endedCtx, cancel := context.WithCancel(context.Background())
	cancel()
	for count < 100 && admission.acquireSlot(endedCtx, system.NewScheduler(), 24*time.Hour) == nil {
		count++
	}
	return count
}

func TestBurstAfterSmallResponsesGrowsOnlyWithItsOwnResponses(t *testing.T) {
	admission := newQueryAdmission()
	respond := func(byteCount int) {
		admission.recordResponse(byteCount, time.Hour)
		admission.releaseSlot()
	}
	for range 100 {
		require.NoError(t, admission.acquireSlot(t.Context(), system.NewScheduler(), time.Hour))
		respond(1)
	}
	require.Equal(t, minRunningQueryCount, fillAdmission(admission))
	respond(1)
	require.Equal(t, 2, fillAdmission(admission))
	require.NoError(t, admission.acquireSlot(t.Context(), system.NewScheduler(), time.Millisecond), "a quarter of its timeout has passed")
	respond(maxResponseEstimateBytes)
	require.Zero(t, fillAdmission(admission))
}

func TestBurstDelayLeavesTheHandlerItsDuration(t *testing.T) {
	for _, test := range []struct{ lastDuration, timeout, expectedDelay time.Duration }{
		{lastDuration: time.Millisecond, timeout: time.Minute, expectedDelay: minBurstDelay},
		{lastDuration: 3 * time.Second, timeout: time.Minute, expectedDelay: 6 * time.Second},
		{lastDuration: 800 * time.Millisecond, timeout: time.Second, expectedDelay: 50 * time.Millisecond},
		{lastDuration: 2 * time.Second, timeout: time.Second, expectedDelay: 0},
	} {
		admission := newQueryAdmission()
		admission.recordResponse(1, test.lastDuration)
		require.Equal(t, test.expectedDelay, admission.getBurstDelay(test.timeout), "%+v", test)
	}
}
