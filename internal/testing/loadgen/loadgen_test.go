package loadgen

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

var testSchedule = workload.Schedule{{Duration: 100 * time.Millisecond, Rate: 1000}}

func TestEachArrivalThatIsNotSkippedStartsOnceAndNotEarly(t *testing.T) {
	offsets := slices.Collect(testSchedule.Arrivals(7, 0.5))
	for _, isLean := range []bool{false, true} {
		loop := OpenLoop{Schedule: testSchedule, Seed: 7, Share: 0.5, Start: time.Now(), IsLean: isLean}
		loop.IsSkipped = func(arrival Arrival) bool { return arrival.Number <= 3 }
		var started []time.Duration
		var clients sync.WaitGroup
		require.NoError(t, loop.Run(t.Context(), func(arrival Arrival) func() {
			assert.False(t, time.Now().Before(arrival.ScheduledAt))
			started = append(started, arrival.ScheduledAt.Sub(loop.Start))
			clients.Add(1)
			return clients.Done
		}))
		clients.Wait()
		require.Equal(t, offsets[3:], started)
	}
}

func TestMaxClientsHoldsBackFurtherArrivals(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	loop := OpenLoop{Schedule: testSchedule, Share: 1, Start: time.Now(), MaxClients: 2}
	clientCount := 0
	require.ErrorIs(t, loop.Run(ctx, func(Arrival) func() {
		clientCount++
		return func() { <-t.Context().Done() }
	}), context.DeadlineExceeded)
	require.LessOrEqual(t, clientCount, 2)
}
