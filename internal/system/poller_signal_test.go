package system

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A lost notification makes this test hang. It has more waiters than events.
func TestEachNotificationEndsOneWait(t *testing.T) {
	runOnEachScheduler(t, func(t *testing.T, scheduler base.Scheduler) {
		const roundCount = 300
		var tasks sync.WaitGroup
		for range 2 * maxPooledEvents {
			request, response, requestedRound := scheduler.NewSignal(), scheduler.NewSignal(), -1
			tasks.Go(func() {
				for round := range roundCount {
					requestedRound = round
					request.Notify()
					assert.NoError(t, response.Wait(context.Background()))
				}
			})
			tasks.Go(func() {
				for round := range roundCount {
					assert.NoError(t, request.Wait(t.Context()))
					assert.Equal(t, round, requestedRound)
					response.Notify()
				}
			})
		}
		tasks.Wait()
	})
}

func createEventPool(t *testing.T) *eventPool {
	pool := new(eventPool)
	t.Cleanup(pool.close)
	event := pool.acquireEvent()
	if event == nil {
		t.Skip("the platform has no eventfd")
	}
	pool.releaseEvent(event, false)
	return pool
}

// startPollerWait returns once a goroutine has acquired an event to wait for signal.
func startPollerWait(ctx context.Context, t *testing.T) (signal *pollerSignal, results chan error) {
	signal, results = &pollerSignal{pool: createEventPool(t), channel: make(channelSignal, 1)}, make(chan error, 1)
	go func() { results <- signal.Wait(ctx) }()
	require.Eventually(t, func() bool { return !signal.isEventSignaled() }, time.Minute, time.Millisecond)
	return signal, results
}

func TestWaitInPollerEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	signal, results := startPollerWait(ctx, t)
	cancel()
	require.ErrorIs(t, <-results, context.Canceled)
	assert.Len(t, signal.pool.freeEvents, 1)
}

func TestWaitInPollerOutlastsItsPool(t *testing.T) {
	signal, results := startPollerWait(t.Context(), t)
	signal.pool.close()
	require.Eventually(t, signal.isEventSignaled, time.Minute, time.Millisecond)
	assert.Empty(t, results)
	signal.Notify()
	require.NoError(t, <-results)
	assert.Nil(t, signal.pool.acquireEvent())
}

func TestLateNotificationSuspendsThePool(t *testing.T) {
	signal, results := startPollerWait(t.Context(), t)
	event := signal.pool.events[0]
	signal.mutex.Lock()
	signal.event, signal.signaledAt = nil, time.Now().Add(-2*maxNotificationDelay)
	signal.mutex.Unlock()
	signal.Notify()
	event.Signal()
	require.NoError(t, <-results)
	require.NotNil(t, signal.pool.suspendedUntil.Load())
	signal.pool.suspendedUntil.Store(new(time.Now().Add(time.Hour)))
	assert.Nil(t, signal.pool.acquireEvent())
}

func TestEventPoolIsBounded(t *testing.T) {
	pool := createEventPool(t)
	for range maxPooledEvents {
		require.NotNil(t, pool.acquireEvent())
	}
	require.Nil(t, pool.suspendedUntil.Load())
	assert.Nil(t, pool.acquireEvent())
	assert.NotNil(t, pool.suspendedUntil.Load())
}
