package system

import (
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// runOnEachScheduler also covers the runtime's timers, which other platforms use. A lost expiry makes test hang.
func runOnEachScheduler(t *testing.T, test func(*testing.T, base.Scheduler)) {
	t.Run("runtime", func(t *testing.T) { test(t, NewScheduler()) })
	scheduler, release := UsePollerTimers(NewScheduler())
	t.Run("poller", func(t *testing.T) { test(t, scheduler) })
	release()
	t.Run("released", func(t *testing.T) { test(t, scheduler) })
	goleak.VerifyNone(t)
}

func TestAlarmReportsWhetherItWasPending(t *testing.T) {
	runOnEachScheduler(t, func(t *testing.T, scheduler base.Scheduler) {
		fired := make(chan struct{})
		alarm := scheduler.AfterFunc(math.MaxInt64, func() { fired <- struct{}{} })
		require.True(t, alarm.Stop())
		require.False(t, alarm.Stop())
		require.False(t, alarm.Reset(time.Hour))
		require.True(t, alarm.Reset(-time.Hour))
		<-fired
		require.False(t, alarm.Stop())
		require.False(t, alarm.Reset(time.Millisecond))
		<-fired
	})
}

func TestConcurrentAlarmsAreNeitherEarlyNorLost(t *testing.T) {
	runOnEachScheduler(t, func(t *testing.T, scheduler base.Scheduler) {
		var tasks sync.WaitGroup
		for range 8 {
			tasks.Go(func() {
				for range 100 {
					delay, start := rand.N(200*time.Microsecond), scheduler.Now().Monotonic
					earlier := scheduler.AfterFunc(delay/2, func() {})
					firedAt := make(chan time.Duration, 1)
					scheduler.AfterFunc(delay, func() { firedAt <- scheduler.Now().Monotonic })
					earlier.Stop()
					assert.GreaterOrEqual(t, <-firedAt-start, delay)
					scheduler.Sleep(delay)
					assert.GreaterOrEqual(t, scheduler.Now().Monotonic-start, 2*delay)
				}
			})
		}
		tasks.Wait()
	})
}

func TestBlockedCallbackDelaysNoOtherAlarm(t *testing.T) {
	runOnEachScheduler(t, func(_ *testing.T, scheduler base.Scheduler) {
		unblocked := make(chan struct{})
		scheduler.AfterFunc(0, func() { <-unblocked })
		scheduler.Sleep(time.Millisecond)
		unblocked <- struct{}{}
	})
}

func TestPendingAlarmsSurviveRelease(t *testing.T) {
	scheduler, release := UsePollerTimers(NewScheduler())
	fired := make(chan struct{})
	scheduler.AfterFunc(20*time.Millisecond, func() { close(fired) })
	distant := scheduler.AfterFunc(time.Hour, func() { t.Error("the stopped alarm has fired") })
	release()
	release()
	require.True(t, distant.Stop())
	<-fired
}
