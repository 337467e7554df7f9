package apitest_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	// recordVisit stores its request, and returns the name of its instance.
	recordVisit = callkernel.NewMethod[string, string]("depots", "visit")
	recordTick  = callkernel.NewMethod[callkernel.Tick, string]("depots", "tick")
	// listVisits returns the requests, separated by spaces.
	listVisits = callkernel.NewQuery[int, string]("depots", "visits")
)

func setUpDepot(ctx context.Context, k *callkernel.Kernel) error {
	insertVisit := func(ctx context.Context, tx *callkernel.Tx, request string) (string, error) {
		_, err := tx.ExecContext(ctx, "INSERT INTO visits VALUES (?)", request)
		return k.Instance().Name, err
	}
	recordVisit.HandleTx(k, insertVisit)
	recordTick.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, tick callkernel.Tick) (string, error) {
		return insertVisit(ctx, tx, tick.Time.Format(time.RFC3339))
	})
	listVisits.Handle(k, func(ctx context.Context, tx *callkernel.Tx, _ int) (visits string, _ error) {
		return visits, tx.QueryRowContext(ctx, "SELECT ifnull(group_concat(request, ' '), '') FROM visits").Scan(&visits)
	})
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS visits (request TEXT)")
		return err
	})
}

func readVisits(service *callkerneltest.Service) (visits []string, _ error) {
	err := service.RunClient(func(ctx context.Context, node *callkernel.Node) error {
		visits = nil
		for page, err := range listVisits.RunOnAllAt(ctx, node, 0, nil) {
			if err != nil {
				return err
			}
			visits = append(visits, page.Response)
		}
		return nil
	})
	return visits, err
}

func TestSubmitAllTakesEffectOncePerInstanceUnderFaults(t *testing.T) {
	t.Parallel()
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 8}, func(t testing.TB, sim *callkerneltest.Simulation) {
		service := sim.AddService(callkernel.Service{Name: "depots", Instances: 4, Keyed: sim.Random().IntN(2) == 0}, 3, setUpDepot)
		sim.Start()
		var firstCalls []callkernel.InstanceCall
		for _, node := range service.ListNodes() {
			require.NoError(t, node.RunClient(func(ctx context.Context, node *callkernel.Node) error {
				calls, err := recordVisit.SubmitAll(ctx, node, "key", "all")
				if err != nil {
					return err
				}
				if firstCalls == nil {
					firstCalls = calls
				}
				require.Equal(t, firstCalls, calls)
				id, err := recordVisit.Submit(ctx, node, "key", "all", callkernel.WithInstance("depots.2"))
				if err != nil {
					return err
				}
				require.Equal(t, callkernel.InstanceCall{Instance: "depots.2", ID: id}, calls[2])
				return nil
			}))
			node.Crash()
		}
		require.ErrorIs(t, service.RunClient(func(ctx context.Context, node *callkernel.Node) error {
			_, err := recordVisit.SubmitAll(ctx, node, "key", "another request")
			return err
		}), callkernel.ErrIdempotencyConflict)
		sim.WaitUntilIdle()
		visits, err := readVisits(service)
		require.NoError(t, err)
		require.Equal(t, []string{"all", "all", "all", "all"}, visits)
	})
}

func TestScheduleFiresEachTickOnceOnEveryInstanceUnderFaults(t *testing.T) {
	t.Parallel()
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 4}, func(t testing.TB, sim *callkerneltest.Simulation) {
		service := sim.AddService(callkernel.Service{Name: "depots", Instances: 3, Keyed: true}, 3, func(ctx context.Context, k *callkernel.Kernel) error {
			callkernel.DeclareSchedule(k, callkernel.Schedule{
				Name: "sweep", Cron: "*/10 * * * * *", EveryInstance: true, Missed: callkernel.FireAllMissed, Overlap: callkernel.QueueOverlap,
			}, recordTick)
			return setUpDepot(ctx, k)
		})
		sim.Start()
		for _, node := range service.ListNodes() {
			sim.Sleep(20 * time.Second)
			node.Crash()
		}
		// The ticks keep the simulation from becoming idle, and so its faults continue.
		const minTickCount, maxReadCount = 6, 100
		allVisits, err := readVisits(service)
		isShort := func(visits string) bool { return len(strings.Fields(visits)) < minTickCount }
		for readCount := 1; err != nil || slices.ContainsFunc(allVisits, isShort); readCount++ {
			require.Less(t, readCount, maxReadCount, "%q, %v", allVisits, err)
			sim.Sleep(time.Second)
			allVisits, err = readVisits(service)
		}
		require.Len(t, allVisits, 3)
		for _, visits := range allVisits {
			ticks := strings.Fields(visits)
			first, err := time.Parse(time.RFC3339, ticks[0])
			require.NoError(t, err)
			for index, tick := range ticks {
				require.Equal(t, first.Add(time.Duration(index)*10*time.Second).Format(time.RFC3339), tick, visits)
			}
		}
	})
}

// startDepots starts a caller, and listed instances of which the last has no shards.
func startDepots(t *testing.T, instanceCount int, register registration) (cluster *kerneltest.Cluster, caller *kerneltest.Node) {
	names := []string{"web-1"}
	for index := range instanceCount - 1 {
		names = append(names, fmt.Sprintf("depots-%02d", index))
	}
	cluster = kerneltest.NewCluster(t, names...)
	cluster.AddNode(fmt.Sprintf("depots-%02d", instanceCount-1))
	for _, node := range cluster.Nodes {
		node.Register = func(k *callkernel.Kernel) {
			if register(k); k.Instance().Service == "depots" {
				require.NoError(t, setUpDepot(t.Context(), k))
			}
		}
	}
	cluster.Start()
	return cluster, cluster.Nodes[0]
}

func TestMissingInstanceIsAnErrorOrAnOpenCall(t *testing.T) {
	t.Parallel()
	cluster, caller := startDepots(t, 3, func(k *callkernel.Kernel) {
		recordVisit.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[string, string]) error {
			_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS results (matches); INSERT INTO results VALUES (?)", result.Instance == result.Response)
			return err
		})
	})
	cluster.Nodes[2].Stop()
	var calls []callkernel.InstanceCall
	for range 2 {
		caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
			calls, err = recordVisit.CallAll(ctx, tx, "all", callkernel.WithIdempotencyKey("key"))
			return err
		})
	}
	caller.WaitForState(calls[0].ID, callkernel.StateDone)
	caller.WaitForState(calls[2].ID, callkernel.StateDone)
	assert.Equal(t, callkernel.StatePending, caller.GetStatus(calls[1].ID).State)
	var answers []string
	for page, err := range listVisits.RunOnAll(t.Context(), caller.Kernel, 0, nil) {
		if answers = append(answers, page.Instance+" "+page.Response); err != nil {
			assert.ErrorContains(t, err, "instance depots-01: ")
			answers = append(answers, "error")
		}
	}
	assert.Equal(t, []string{"depots-00 all", "depots-01 ", "error", "depots-02 all"}, answers)

	cluster.Nodes[2].Start()
	caller.WaitForState(calls[1].ID, callkernel.StateDone)
	assert.Equal(t, 3, caller.QueryInt("SELECT sum(matches) FROM results"))
	visits, err := listVisits.RunOnInstance(cluster.Context, caller.Kernel, "depots-01", 0)
	require.NoError(t, err)
	assert.Equal(t, "all", visits)
}

func TestInstanceSelectionIsValidated(t *testing.T) {
	t.Parallel()
	cluster, caller := startDepots(t, 2, func(*callkernel.Kernel) {})
	assert.Equal(t, []string{"depots-00", "depots-01"}, cluster.Directory.ListInstanceNames("depots"))
	for _, name := range []string{"web-1", "depots-07", "*", ""} {
		_, err := kerneltest.TryCall(caller, recordVisit, "", callkernel.WithInstance(name))
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument, name)
		_, err = listVisits.RunOnInstance(cluster.Context, caller.Kernel, name, 0)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument, name)
	}
	for _, option := range []callkernel.CallOption{callkernel.WithRoutingKey("key"), callkernel.WithInstance("depots-00")} {
		require.ErrorIs(t, caller.Kernel.Update(cluster.Context, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := recordVisit.CallAll(ctx, tx, "", option)
			return err
		}), callkernel.ErrInvalidArgument)
	}
	var errs []error
	for _, err := range callkernel.NewQuery[int, int]("unknown", "count").RunOnAll(cluster.Context, caller.Kernel, 0, nil) {
		errs = append(errs, err)
	}
	require.Len(t, errs, 1)
	require.ErrorIs(t, errs[0], callkernel.ErrUnknownService)

	schedule := callkernel.Schedule{Name: "sweep", Cron: "@daily", EveryInstance: true}
	for expected, options := range map[string][]callkernel.CallOption{
		"needs a method of service web": nil, "exclude WithRoutingKey": {callkernel.WithRoutingKey("key")},
	} {
		caller.Stop()
		require.NoError(t, caller.Open())
		callkernel.DeclareSchedule(caller.Kernel, schedule, recordTick, options...)
		require.ErrorContains(t, caller.Kernel.Start(cluster.Context), expected)
	}
}

func TestScheduleOnEveryInstanceDoesNotBlockADrain(t *testing.T) {
	t.Parallel()
	cluster, _ := startDepots(t, 2, func(k *callkernel.Kernel) {
		if k.Instance().Service == "depots" {
			callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "sweep", Cron: "* * * * * *", EveryInstance: true}, recordTick)
		}
	})
	drained := cluster.Nodes[2]
	waitForTick := func(node *kerneltest.Node) {
		tickCount := node.QueryInt("SELECT count(*) FROM visits")
		kerneltest.WaitUntil(t, "a tick has run", func() bool { return node.QueryInt("SELECT count(*) FROM visits") > tickCount })
	}
	waitForTick(drained)
	require.NoError(t, drained.Kernel.Drain(cluster.Context))
	assert.False(t, drained.GetStats().Schedules[0].IsFiring)
	waitForTick(cluster.Nodes[1])
	require.NoError(t, drained.Kernel.CancelDrain(cluster.Context))
	waitForTick(drained)
}
