// Package simulation has scenarios that follow the rules of callkerneltest, and that get a wrong verdict.
package simulation

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

var (
	isControl    = os.Getenv("CONTROL") == "1"
	chargeMethod = callkernel.NewMethod[int, int]("payments", "charge")
	sleepMethod  = callkernel.NewMethod[time.Duration, int]("payments", "sleep")
)

func setUpPayments(ctx context.Context, k *callkernel.Kernel) error {
	chargeMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, cents int) (int, error) {
		_, err := tx.ExecContext(ctx, "INSERT INTO charges (cents) VALUES (?)", cents)
		return cents, err
	})
	sleepMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, duration time.Duration) (callkernel.CommitFunc[int], error) {
		return nil, run.Sleep(ctx, "sleep", duration)
	})
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS charges (cents); CREATE TABLE IF NOT EXISTS holds (expires_at)")
		return err
	})
}

func buildRowCounter(table string, rowCount *int) callkerneltest.KernelFunc {
	return func(ctx context.Context, k *callkernel.Kernel) error {
		return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, "SELECT count(*) FROM "+table).Scan(rowCount)
		})
	}
}

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

// checkSeedsPass reports a bug if any of the seeds 1 to seedCount fails.
func checkSeedsPass(t *testing.T, seedCount uint64, noFaults bool, scenario callkerneltest.Scenario) {
	var failedSeeds []uint64
	var firstMessage string
	for seed := uint64(1); seed <= seedCount; seed++ {
		if _, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 1, FirstSeed: seed, NoFaults: noFaults}, scenario); found {
			if failedSeeds = append(failedSeeds, seed); len(failedSeeds) == 1 {
				firstMessage = message
			}
		}
	}
	if len(failedSeeds) > 0 {
		t.Fatalf("BUG: %d of %d seeds fail %v, the first with: %s", len(failedSeeds), seedCount, failedSeeds, firstMessage)
	}
}

func TestClientWithView(t *testing.T) {
	checkSeedsPass(t, 100, isControl, func(t testing.TB, sim *callkerneltest.Simulation) {
		payments := sim.AddInstance("payments-1", "payments", setUpPayments)
		sim.Start()
		for index := range 10 {
			requireNoError(t, payments.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
				_, err := chargeMethod.CallAndWait(ctx, k, 500, callkernel.WithIdempotencyKey(fmt.Sprint(index)))
				return err
			}))
			requireNoError(t, payments.RunClient(buildRowCounter("charges", new(int))))
		}
	})
}

func TestServiceWithOneNode(t *testing.T) {
	checkSeedsPass(t, 100, isControl, func(t testing.TB, sim *callkerneltest.Simulation) {
		payments := sim.AddService(callkernel.Service{Name: "payments", Instances: 2, Keyed: true}, 1, setUpPayments)
		sim.Start()
		sim.Go(func() { // The package's own timeout of 30 virtual days takes minutes of real time.
			sim.Sleep(time.Hour)
			t.Fatal("a call has not finished after 1 hour of virtual time")
		})
		for index := range 6 {
			requireNoError(t, payments.RunClient(func(ctx context.Context, node *callkernel.Node) error {
				for {
					_, err := sleepMethod.SubmitAndWait(ctx, node, fmt.Sprint(index), time.Minute, callkernel.WithRoutingKey(fmt.Sprint(index)))
					if err == nil || sim.SleepContext(ctx, time.Second) != nil {
						return err
					}
				}
			}))
			payments.Deploy(0, setUpPayments)
		}
	})
}

func TestResultAfterWaitUntilIdle(t *testing.T) {
	duration := 8 * time.Hour
	if isControl {
		duration = 2 * time.Hour
	}
	checkSeedsPass(t, 10, true, func(t testing.TB, sim *callkerneltest.Simulation) {
		payments := sim.AddInstance("payments-1", "payments", setUpPayments)
		sim.Start()
		var id callkernel.CallID
		requireNoError(t, payments.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				id, err = sleepMethod.Call(ctx, tx, duration)
				return err
			})
		}))
		startTime := sim.Now()
		sim.WaitUntilIdle()
		if err := payments.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			_, err := sleepMethod.Wait(ctx, k, id)
			return err
		}); err != nil {
			t.Fatalf("WaitUntilIdle took %s for a call of %s, and Wait returned: %v", sim.Now().Sub(startTime), duration, err)
		}
	})
}

func TestSQLTime(t *testing.T) {
	expiry := callkernel.NewTimer[int]("expiry")
	checkSeedsPass(t, 3, true, func(t testing.TB, sim *callkerneltest.Simulation) {
		getSQLTime := func() string {
			if isControl {
				return sim.Now().Format(time.DateTime)
			}
			return "now"
		}
		payments := sim.AddInstance("payments-1", "payments", func(ctx context.Context, k *callkernel.Kernel) error {
			expiry.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, _ int) error {
				_, err := tx.ExecContext(ctx, "DELETE FROM holds WHERE expires_at <= datetime(?)", getSQLTime())
				return err
			})
			return setUpPayments(ctx, k)
		})
		sim.Start()
		requireNoError(t, payments.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, "INSERT INTO holds VALUES (datetime(?, '+15 minutes'))", getSQLTime())
				if err == nil {
					_, err = expiry.Set(ctx, tx, 20*time.Minute, 0)
				}
				return err
			})
		}))
		sim.WaitUntilIdle()
		var holdCount int
		if requireNoError(t, payments.RunClient(buildRowCounter("holds", &holdCount))); holdCount != 0 {
			t.Fatal("a hold of 15 minutes has not expired after 20 minutes")
		}
	})
}

func TestFailureInCleanup(t *testing.T) {
	_, _, found := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 3}, func(t testing.TB, sim *callkerneltest.Simulation) {
		checkExpectations := func() { t.Error("the mock expected a refund") }
		if isControl {
			defer checkExpectations()
		} else {
			t.Cleanup(checkExpectations) // gomock and mockery register their checks like this.
		}
		sim.AddInstance("payments-1", "payments", setUpPayments)
		sim.Start()
		sim.WaitUntilIdle()
	})
	if !found {
		t.Fatal("BUG: FindFailure returned found = false for a scenario that fails in every seed")
	}
}
