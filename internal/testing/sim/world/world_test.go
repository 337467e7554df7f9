package world_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func newWorld(seed uint64) *world.World {
	return world.New(world.Options{Seed: seed})
}

func TestSeedDeterminesTaskOrder(t *testing.T) {
	runTasks := func(seed uint64) (order []int, hash uint64) {
		w := newWorld(seed)
		for index := range 10 {
			w.Controller().Go(func() { order = append(order, index) })
		}
		require.NoError(t, w.Run(func() { w.Sleep(time.Second) }))
		require.NoError(t, w.Close())
		return order, w.TraceHash()
	}
	order, hash := runTasks(1)
	sameOrder, sameHash := runTasks(1)
	otherOrder, otherHash := runTasks(2)
	assert.Equal(t, order, sameOrder)
	assert.Equal(t, hash, sameHash)
	assert.NotEqual(t, order, otherOrder)
	assert.NotEqual(t, hash, otherHash)
}

func TestEndedContextWakesSleepingTask(t *testing.T) {
	w := newWorld(1)
	process := w.NewProcess("worker", new(world.Clock))
	ctx, cancel := process.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	done := make(chan struct{})
	process.Go(func() {
		assert.ErrorIs(t, w.SleepContext(ctx, time.Hour), context.Canceled)
		close(done)
	})
	require.NoError(t, w.Run(func() { w.WaitClosed(done) }))
	assert.Equal(t, time.Minute, w.Elapsed().Round(time.Second))
	require.NoError(t, w.Close())
}

func TestPausePostponesAlarmsInOrder(t *testing.T) {
	w := newWorld(1)
	process := w.NewProcess("worker", new(world.Clock))
	var order []int
	for index := range 3 {
		process.AfterFunc(time.Duration(index)*time.Second, func() {
			order = append(order, index)
			assert.Equal(t, time.Minute, w.Elapsed())
		})
	}
	process.Pause()
	w.Controller().AfterFunc(time.Minute, process.Resume)
	require.NoError(t, w.Run(func() { w.Sleep(time.Hour) }))
	assert.Equal(t, []int{0, 1, 2}, order)
}

func TestClockStepLeavesMonotonicTimeUnchanged(t *testing.T) {
	clock := new(world.Clock)
	process := newWorld(1).NewProcess("worker", clock)
	before := process.Now()
	clock.SetOffset(-time.Hour)
	assert.Equal(t, before.Wall.Add(-time.Hour), process.Now().Wall)
	assert.Equal(t, before.Monotonic, process.Now().Monotonic)
}

func TestRunReportsPanicAndGoexit(t *testing.T) {
	assert.ErrorContains(t, newWorld(1).Run(func() { panic("broken invariant") }), "broken invariant")
	assert.ErrorIs(t, newWorld(1).Run(runtime.Goexit), world.ErrGoexit)
}

func TestTaskThatNeverReturnsIsReported(t *testing.T) {
	w := newWorld(1)
	assert.ErrorContains(t, w.Run(func() { w.WaitClosed(make(chan struct{})) }), "deadlock")
	assert.ErrorContains(t, w.Close(), "1 tasks of process controller did not return")
}

func TestEventLimitEndsLivelock(t *testing.T) {
	w := newWorld(1)
	w.EventLimit = 100
	assert.ErrorContains(t, w.Run(func() {
		for w.Controller().IsAlive() {
			w.Sleep(0)
		}
	}), "livelock")
	require.NoError(t, w.Close())
}

func TestWatchdogReportsBlockedTask(t *testing.T) {
	w := world.New(world.Options{Seed: 1, WatchdogTimeout: time.Second})
	release := make(chan struct{})
	defer close(release)
	err := w.Run(func() { <-release })
	assert.ErrorContains(t, err, "has not yielded")
	assert.ErrorContains(t, err, "TestWatchdogReportsBlockedTask")
}

func TestDrawLogUniformCoversItsRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	values := map[int]bool{}
	for range 1000 {
		values[world.DrawLogUniform(random, 3, 9)] = true
	}
	assert.Equal(t, map[int]bool{3: true, 4: true, 5: true, 6: true, 7: true, 8: true, 9: true}, values)
}
