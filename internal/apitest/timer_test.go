package apitest_test

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var reminder = callkernel.NewTimer[int]("reminder")

func recordReminders(k *callkernel.Kernel) {
	reminder.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, payload int) error {
		return insertEffect(ctx, tx, "reminder", payload)
	})
}

func setReminder(node *kerneltest.Node, delay time.Duration, payload int) (id callkernel.TimerID) {
	node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = reminder.Set(ctx, tx, delay, payload)
		return err
	})
	return id
}

func cancelReminder(node *kerneltest.Node, id callkernel.TimerID) (stopped bool) {
	node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		stopped, err = reminder.Cancel(ctx, tx, id)
		return err
	})
	return stopped
}

// steppedClock is the system scheduler with an offset on its wall clock.
type steppedClock struct {
	base.Scheduler
	node   *kerneltest.Node
	offset atomic.Int64
	// elapsed is added to both clocks.
	elapsed atomic.Int64
}

// installClock takes effect at the node's next start.
func installClock(node *kerneltest.Node) *steppedClock {
	clock := &steppedClock{Scheduler: system.NewScheduler(), node: node}
	node.Environment.Scheduler = clock
	return clock
}

func (c *steppedClock) Now() base.Instant {
	now := c.Scheduler.Now()
	now.Wall += base.WallTime(c.offset.Load() + c.elapsed.Load())
	now.Monotonic += time.Duration(c.elapsed.Load())
	return now
}

func (c *steppedClock) addFiveMinutes() { c.offset.Add(int64(5 * time.Minute)) }

func (c *steppedClock) elapseFiveMinutes() { c.elapsed.Add(int64(5 * time.Minute)) }

// restartAfter restarts the node as if it had been stopped for downtime.
func (c *steppedClock) restartAfter(downtime time.Duration) {
	c.node.Stop()
	c.offset.Add(int64(downtime))
	c.node.Start()
}

func TestTimerFiresOnceAfterDowntime(t *testing.T) {
	_, node := startSingleNode(t, recordReminders)
	clock := installClock(node)
	firedID, cancelledID := setReminder(node, time.Hour, 1), setReminder(node, time.Hour, 2)
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := reminder.SetAt(ctx, tx, time.Now().Add(24*time.Hour), 3)
		return err
	})
	require.True(t, cancelReminder(node, cancelledID))
	require.False(t, cancelReminder(node, cancelledID))

	clock.restartAfter(2 * time.Hour)
	waitForEffects(t, node, "reminder", 1)
	require.Equal(t, callkernel.StateDone, node.GetStatus(firedID).State)
	require.False(t, cancelReminder(node, firedID))

	clock.restartAfter(24 * time.Hour)
	waitForEffects(t, node, "reminder", 1, 3)
	waitForExpiry(t, node, firedID, clock.elapseFiveMinutes)
	require.False(t, cancelReminder(node, firedID))
}

func TestRollbackDiscardsSetAndCancelOfTimer(t *testing.T) {
	ctx, node := startSingleNode(t, recordReminders)
	id := setReminder(node, time.Hour, 1)
	require.ErrorIs(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, cancelErr := reminder.Cancel(ctx, tx, id)
		_, setErr := reminder.Set(ctx, tx, 0, 2)
		return cmp.Or(cancelErr, setErr, errTransient)
	}), errTransient)
	installClock(node).restartAfter(time.Hour)
	require.NoError(t, node.Kernel.Drain(ctx))
	require.Equal(t, []int{1}, listEffects(t, node, "reminder"))
}

func TestTimerEitherFiresOrIsCancelled(t *testing.T) {
	ctx, node := startSingleNode(t, recordReminders)
	var expected []int
	for payload := range 100 {
		if !cancelReminder(node, setReminder(node, time.Duration(payload*payload)*time.Microsecond, payload)) {
			expected = append(expected, payload)
		}
	}
	require.NoError(t, node.Kernel.Drain(ctx))
	require.ElementsMatch(t, expected, listEffects(t, node, "reminder"))
}

func TestTimerWithoutHookIsKept(t *testing.T) {
	_, node := startSingleNode(t)
	setReminder(node, 0, 1)
	kerneltest.WaitUntil(t, "failing hook", func() bool { return getMethodStats(node, "timer:reminder").FailingHooks == 1 })
	node.Stop()
	startNode(node, recordReminders)
	waitForEffects(t, node, "reminder", 1)
}

func TestClockStepLosesAndRepeatsNoTimer(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{time.Millisecond, -time.Millisecond, time.Hour, -time.Hour, 24 * time.Hour, -24 * time.Hour} {
		for steppedIndex, role := range []string{"caller", "callee"} {
			t.Run(fmt.Sprint(role, " ", step), func(t *testing.T) {
				ctx, caller, callee := newPair(t)
				clock := installClock(caller.Cluster.Nodes[steppedIndex])
				startNode(callee, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
					return run.Sleep(ctx, "sleep", 2*time.Millisecond)
				}))
				startNode(caller, recordResults, func(k *callkernel.Kernel) {
					reminder.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, payload int) error {
						if payload == 4 {
							clock.offset.Store(int64(step)) // Timers 5 to 7 are due and have not run.
						}
						_, err := charge.Call(ctx, tx, payload)
						return err
					})
				})
				caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
					for payload := 0; payload < 12 && err == nil; payload++ {
						_, err = reminder.Set(ctx, tx, time.Duration(payload/4)*3*time.Millisecond, payload)
					}
					return err
				})

				kerneltest.WaitUntil(t, "clock step", func() bool { return clock.offset.Load() != 0 })
				if step <= -time.Hour {
					clock.restartAfter(-step) // Due times are wall times, so the clock must reach them again.
				}
				require.NoError(t, caller.Kernel.Drain(ctx))
				require.ElementsMatch(t, makeRange(12), listEffects(t, caller, "done"))
				require.ElementsMatch(t, makeRange(12), listEffects(t, callee, "charge"))
			})
		}
	}
}

func TestStatsCountPendingTimers(t *testing.T) {
	_, node := startSingleNode(t, recordReminders)
	setReminder(node, 0, 0)
	setReminder(node, time.Hour, 1)
	kerneltest.Call(node, charge, 2, callkernel.WithDelay(time.Hour))
	node.Cancel(setReminder(node, time.Hour, 3))
	waitForEffects(t, node, "reminder", 0)
	require.Equal(t, 2, node.GetStats().PendingTimers)
	node.Restart()
	require.Equal(t, 2, node.GetStats().PendingTimers)
}
