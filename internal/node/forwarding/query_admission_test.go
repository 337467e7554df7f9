package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestNewestQueryIsAdmittedFromAnInterruptionUntilTheNextResponse(t *testing.T) {
	admission, scheduler := newQueryAdmission(), base.NewSystemScheduler()
	for range minRunningQueryCount {
		require.NoError(t, admission.acquireSlot(t.Context(), scheduler))
	}
	listAdmissionOrder := func() (order []int) {
		const waiterCount = 3
		admitted := make(chan int, waiterCount)
		for index := range waiterCount {
			go func() {
				if admission.acquireSlot(t.Context(), scheduler) == nil {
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
	admission.recordResponse(maxResponseEstimateBytes)
	require.Equal(t, []int{0, 1, 2}, listAdmissionOrder())
}
