package callkerneltest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

var paymentsService = callkernel.Service{Name: "payments", Instances: 2, Keyed: true}

func submitOrders(t testing.TB, sim *callkerneltest.Simulation, payments *callkerneltest.Service) {
	for order := range orderCount {
		sim.Go(func() {
			assert.NoError(t, payments.RunClient(func(ctx context.Context, node *callkernel.Node) error {
				key := fmt.Sprint("order-", order)
				id, err := charge.Submit(ctx, node, key, order, callkernel.WithRoutingKey(key))
				if err == nil {
					_, err = charge.WaitAt(ctx, node, id)
				}
				return err
			}))
		})
	}
}

func listCharges(t testing.TB, payments *callkerneltest.Service) (orders []int) {
	ordersByInstance := map[string][]int{}
	require.NoError(t, payments.RunOnEachInstance(func(ctx context.Context, k *callkernel.Kernel) error {
		return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			rows, err := tx.QueryContext(ctx, "SELECT order_number FROM charges")
			if err != nil {
				return err
			}
			defer rows.Close()
			var found []int
			for rows.Next() {
				found = append(found, 0)
				if err := rows.Scan(&found[len(found)-1]); err != nil {
					return err
				}
			}
			ordersByInstance[k.Instance().Name] = found
			return rows.Err()
		})
	}))
	require.Len(t, ordersByInstance, paymentsService.Instances)
	return append(ordersByInstance["payments.0"], ordersByInstance["payments.1"]...)
}

func TestSubmittedCallsTakeEffectOnceThroughFailoversDeploysAndLostDisks(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 6, Parallel: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		payments := sim.AddService(paymentsService, 3, setUpRecordedCharges)
		sim.Start()
		submitOrders(t, sim, payments)
		sim.Sleep(time.Hour) // The first order is charged, and the others sleep for days.
		payments.ListNodes()[0].Crash()
		deployedInstances := map[string]bool{}
		payments.Deploy(1, func(ctx context.Context, k *callkernel.Kernel) error {
			deployedInstances[k.Instance().Name] = true
			return setUpRecordedCharges(ctx, k)
		})
		assert.Len(t, deployedInstances, paymentsService.Instances)
		for _, node := range payments.ListNodes() {
			node.LoseDisk()
		}
		submitOrders(t, sim, payments)
		sim.WaitUntilIdle()
		assert.ElementsMatch(t, []int{0, 1, 2}, listCharges(t, payments))
	})
}

func TestSeedsDetectAClientThatKeepsItsKernel(t *testing.T) {
	newScenario := func(handlesMoves bool) callkerneltest.Scenario {
		return func(t testing.TB, sim *callkerneltest.Simulation) {
			payments := sim.AddService(callkernel.Service{Name: "payments", Instances: 3}, 3, setUpRecordedCharges)
			sim.Start()
			require.NoError(t, payments.RunClient(func(ctx context.Context, node *callkernel.Node) error {
				k, err := node.GetKernel(ctx)
				for number := 0; number < 30 && err == nil; number++ {
					sim.Sleep(time.Second)
					err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						_, err := tx.ExecContext(ctx, "REPLACE INTO charges (rowid, order_number) VALUES (1, ?)", number)
						return err
					})
					if errors.Is(err, callkernel.ErrCommitUnknown) || handlesMoves && errors.Is(err, callkernel.ErrMoved) {
						k, err = node.GetKernel(ctx)
					}
				}
				return err
			}))
		}
	}
	seed, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{}, newScenario(false))
	require.True(t, found)
	assert.Contains(t, message, "moved")
	callkerneltest.Run(t, callkerneltest.Options{FirstSeed: seed, Seeds: 3}, newScenario(true))
}

func TestInvalidServiceFailsTheTestWithItsCause(t *testing.T) {
	for expected, addService := range map[string]func(*callkerneltest.Simulation){
		"Instances (0) of at least 1": func(sim *callkerneltest.Simulation) { sim.AddService(callkernel.Service{Name: "payments"}, 3, nil) },
		"nodeCount (0)":               func(sim *callkerneltest.Simulation) { sim.AddService(paymentsService, 0, nil) },
		"DNS must be empty": func(sim *callkerneltest.Simulation) {
			sim.AddService(callkernel.Service{Name: "payments", Instances: 1, DNS: "payments:7000"}, 3, nil)
		},
		"do not form a valid directory": func(sim *callkerneltest.Simulation) {
			sim.AddService(callkernel.Service{Name: "payments", Instances: 1, Replicas: -1}, 3, nil)
		},
		"the migration is broken": func(sim *callkerneltest.Simulation) {
			sim.AddService(callkernel.Service{Name: "payments", Instances: 1}, 1, func(context.Context, *callkernel.Kernel) error {
				return errors.New("the migration is broken")
			})
		},
	} {
		_, message, _ := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 1}, func(_ testing.TB, sim *callkerneltest.Simulation) {
			addService(sim)
			sim.Start()
		})
		assert.Contains(t, message, expected)
	}
}

func TestWaitUntilIdleWaitsForTheAttemptOfAFormerLeader(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{FirstSeed: 70, Seeds: 10, Parallel: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		var attemptCount, openCount int
		payments := sim.AddService(callkernel.Service{Name: "payments", Instances: 1}, 3, func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(context.Context, *callkernel.Run, int) (callkernel.CommitFunc[int], error) {
				attemptCount, openCount = attemptCount+1, openCount+1
				defer func() { openCount-- }()
				if attemptCount == 1 { // A slow outside request that ignores its context.
					for range 20 {
						sim.Sleep(3 * time.Second)
					}
				}
				return nil, nil
			})
			return nil
		})
		sim.Start()
		require.NoError(t, payments.RunClient(func(ctx context.Context, node *callkernel.Node) error {
			_, err := charge.Submit(ctx, node, "order-1", 1)
			return err
		}))
		sim.WaitUntilIdle()
		require.Zero(t, openCount)
	})
}
