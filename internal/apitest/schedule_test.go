package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var closeBooks = callkernel.NewMethod[callkernel.Tick, int]("booking", "close-books", callkernel.WithOptionalRoutingKey())

// declareSchedules returns a registration whose ticks take duration, and add their Unix time as an effect.
func declareSchedules(duration time.Duration, declarations ...callkernel.Schedule) registration {
	return func(k *callkernel.Kernel) {
		closeBooks.Handle(k, func(ctx context.Context, run *callkernel.Run, tick callkernel.Tick) (intCommit, error) {
			return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
				return 0, insertEffect(ctx, tx, "tick", int(tick.Time.Unix()))
			}, run.Sleep(ctx, "work", duration)
		})
		for _, declaration := range declarations {
			callkernel.DeclareSchedule(k, declaration, closeBooks)
		}
	}
}

func TestStartReportsInvalidSchedule(t *testing.T) {
	valid := callkernel.Schedule{Name: "nightly", Cron: "@daily"}
	for expected, register := range map[string]registration{
		`schedule "nightly": invalid_argument: cron expression "61 * * * *"`: declareSchedules(0, callkernel.Schedule{Name: "nightly", Cron: "61 * * * *"}),
		`schedule name ""`:   declareSchedules(0, callkernel.Schedule{Cron: "@daily"}),
		"needs QueueOverlap": declareSchedules(0, callkernel.Schedule{Name: "nightly", Cron: "@daily", Missed: callkernel.FireAllMissed}),
		"declared twice":     declareSchedules(0, valid, valid),
		"the same key": func(k *callkernel.Kernel) {
			callkernel.DeclareSchedule(k, valid, closeBooks, callkernel.WithIdempotencyKey("key"))
		},
		"BytesCodec needs": func(k *callkernel.Kernel) {
			callkernel.DeclareSchedule(k, valid, callkernel.NewMethod[callkernel.Tick, int]("booking", "raw", callkernel.WithCodec(callkernel.BytesCodec{})))
		},
	} {
		node := kerneltest.NewCluster(t, "booking-1").Nodes[0]
		require.NoError(t, node.Open())
		register(node.Kernel)
		require.ErrorContains(t, node.Kernel.Start(t.Context()), expected)
	}
}

// Each release runs from half past an hour until half past the given one. The ticks are minutes since midnight.
func TestSchedulePoliciesAndChanges(t *testing.T) {
	t.Parallel()
	type release struct {
		lastHour int
		cron     string
	}
	const down = "down" // In place of a cron expression, it keeps the process from starting.
	outage := []release{{1, "@hourly"}, {4, down}, {5, "@hourly"}}
	for name, test := range map[string]struct {
		policies callkernel.Schedule
		duration time.Duration
		releases []release
		expected []int
	}{
		"latest missed tick": {callkernel.Schedule{}, 0, outage, []int{60, 240, 300}},
		"all missed ticks": {
			callkernel.Schedule{Missed: callkernel.FireAllMissed, Overlap: callkernel.QueueOverlap}, 0, outage, []int{60, 120, 180, 240, 300},
		},
		"no missed tick":    {callkernel.Schedule{Missed: callkernel.SkipMissed}, 0, outage, []int{60, 300}},
		"skipped overlap":   {callkernel.Schedule{}, 70 * time.Minute, []release{{4, "@hourly"}}, []int{60, 180}},
		"queued overlap":    {callkernel.Schedule{Overlap: callkernel.QueueOverlap}, 100 * time.Minute, []release{{5, "@hourly"}}, []int{60, 120}},
		"allowed overlap":   {callkernel.Schedule{Overlap: callkernel.AllowOverlap}, 100 * time.Minute, []release{{5, "@hourly"}}, []int{60, 120, 180}},
		"redeclared":        {callkernel.Schedule{}, 0, []release{{1, "@hourly"}, {1, "@hourly"}, {2, "@hourly"}}, []int{60, 120}},
		"changed, removed":  {callkernel.Schedule{}, 0, []release{{1, "@hourly"}, {2, "15 * * * *"}, {9, ""}}, []int{60, 135}},
		"removed for hours": {callkernel.Schedule{}, 0, []release{{1, "@hourly"}, {4, ""}, {5, "@hourly"}}, []int{60, 300}},
		"removed for days":  {callkernel.Schedule{}, 0, []release{{1, "@hourly"}, {30, ""}, {30, ""}, {31, "@hourly"}}, []int{60, 31 * 60}},
	} {
		newSetUp := func(cron string) callkerneltest.KernelFunc {
			return func(ctx context.Context, k *callkernel.Kernel) error {
				declarations := []callkernel.Schedule{{Name: "books", Cron: cron, Missed: test.policies.Missed, Overlap: test.policies.Overlap}}
				declareSchedules(test.duration, declarations[:min(len(cron), 1)]...)(k)
				return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, effectsSchema)
					return err
				})
			}
		}
		t.Run(name, func(t *testing.T) {
			callkerneltest.Run(t, callkerneltest.Options{Seeds: 2}, func(t testing.TB, sim *callkerneltest.Simulation) {
				instance, midnight := sim.AddInstance("booking-1", "booking", newSetUp("")), sim.Now().Truncate(24*time.Hour)
				sim.Start()
				sim.Sleep(30 * time.Minute)
				for _, release := range test.releases {
					waitForEnd := func() {
						sim.Sleep(max(midnight.Add(time.Duration(release.lastHour)*time.Hour+30*time.Minute).Sub(sim.Now()), 0))
					}
					if release.cron == down {
						instance.Deploy(func(ctx context.Context, k *callkernel.Kernel) error {
							waitForEnd()
							return newSetUp("@hourly")(ctx, k)
						})
					} else {
						instance.Deploy(newSetUp(release.cron))
					}
					waitForEnd()
				}
				var ticks string
				require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
					return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						return tx.QueryRowContext(ctx, "SELECT json_group_array((value - ?) / 60) FROM effects", midnight.Unix()).Scan(&ticks)
					})
				}))
				expected, err := callkernel.JSONCodec{}.Marshal(test.expected)
				require.NoError(t, err)
				require.Equal(t, string(expected), ticks)
			})
		})
	}
}

// The calls of the ticks overlap, so the instance has open work at every instant.
func TestScheduleContinuesDuringDrainButDoesNotBlockIt(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1")
	blocker, node := newLatch(), nodes[0]
	startNode(node, handleLong(book, blocker.blockAttempt),
		declareSchedules(1500*time.Millisecond, callkernel.Schedule{Name: "books", Cron: "* * * * * *", Overlap: callkernel.AllowOverlap}))
	kerneltest.Call(node, book, 1)
	receiveValue(t, blocker.arrivals)
	drained := make(chan error, 1)
	go func() { drained <- node.Kernel.Drain(ctx) }()
	kerneltest.WaitUntil(t, "the drain has begun", func() bool { return node.GetStats().Draining })
	firedCount := node.GetStats().Events["tick_fired"]
	kerneltest.WaitUntil(t, "ticks fire during the drain", func() bool { return node.GetStats().Events["tick_fired"] >= firedCount+2 })
	blocker.release()
	require.NoError(t, receiveValue(t, drained))
	require.False(t, node.GetStats().Schedules[0].IsFiring)
}

func TestTimerWithUniqueKey(t *testing.T) {
	expiry, reminder := callkernel.NewTimer[int]("expiry"), callkernel.NewTimer[int]("reminder")
	key := callkernel.WithUniqueKey("booking-7")
	ctx, node := startSingleNode(t, func(k *callkernel.Kernel) {
		expiry.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, round int) (err error) {
			if err = insertEffect(ctx, tx, "fired", round); err == nil && round < 4 {
				_, err = expiry.Set(ctx, tx, 0, round+1, key)
			}
			return err
		})
	})
	set := func(ctx context.Context, tx *callkernel.Tx, timer *callkernel.Timer[int], delay time.Duration, payload int) callkernel.TimerID {
		id, err := timer.Set(ctx, tx, delay, payload, key)
		require.NoError(t, err)
		return id
	}
	var first callkernel.TimerID
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		first = set(ctx, tx, expiry, time.Hour, 1)
		require.Equal(t, first, set(ctx, tx, expiry, 0, 2))
		require.NotEqual(t, first, set(ctx, tx, reminder, time.Hour, 1))
		return nil
	})
	node.Restart()
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		require.Equal(t, first, set(ctx, tx, expiry, 0, 2))
		for _, expected := range []bool{true, false} {
			stopped, err := expiry.CancelByKey(ctx, tx, "booking-7")
			require.NoError(t, err)
			require.Equal(t, expected, stopped)
		}
		require.NotEqual(t, first, set(ctx, tx, expiry, 0, 3))
		return nil
	})
	waitForEffects(t, node, "fired", 3, 4)
	require.Equal(t, 1, node.GetStats().PendingTimers)
	require.ErrorIs(t, node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := expiry.Set(ctx, tx, 0, 1, callkernel.WithUniqueKey(""))
		return err
	}), callkernel.ErrInvalidArgument)
}

func TestRecoveryRepeatsNoTickOfLostCommits(t *testing.T) {
	ctx, nodes := newCluster(t, "booking-1")
	node := nodes[0]
	startNode(node, declareSchedules(0,
		callkernel.Schedule{Name: "books", Cron: "* * * * * *", Missed: callkernel.FireAllMissed, Overlap: callkernel.AllowOverlap}))
	waitForTickAfter := func(unixTime int) {
		kerneltest.WaitUntil(t, "a later tick has run", func() bool { return node.QueryInt("SELECT count(*) FROM effects WHERE value > ?", unixTime) > 0 })
	}
	waitForTickAfter(0)
	node.Stop()
	snapshot, backupTime := node.TakeDiskSnapshot(), int(time.Now().Unix())
	node.Start()
	waitForTickAfter(backupTime)
	node.Stop()
	lossTime := int(time.Now().Unix())
	node.RollBackDisk(snapshot)
	_, err := callkernel.Recover(ctx, node.Config, callkernel.RecoverOptions{Force: true})
	require.NoError(t, err)
	node.Start()
	waitForTickAfter(lossTime)
	require.Zero(t, node.QueryInt("SELECT count(*) FROM effects WHERE value > ? AND value <= ?", backupTime, lossTime))
}
