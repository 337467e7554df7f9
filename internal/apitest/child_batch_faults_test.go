package apitest_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

// childBatchScenario is a parent that makes two batches of children. In its first run, the child failingIndex fails.
type childBatchScenario struct {
	sim                      *callkerneltest.Simulation
	childCount, failingIndex int
	hasOrderingKey           bool
	isRepaired               bool
	caller, callee           *callkerneltest.Instance
}

func (s *childBatchScenario) setUpCallee(ctx context.Context, k *callkernel.Kernel) error {
	charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
		if request == s.failingIndex && !s.isRepaired {
			return 0, callkernel.Permanent(errors.New("declined"))
		}
		return applyCharge(ctx, tx, request)
	})
	handleRefund(k)
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS effects (kind TEXT, value INTEGER)")
		return err
	})
}

func (s *childBatchScenario) setUpCaller(t testing.TB, k *callkernel.Kernel) {
	charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child intResult) error {
		_, err := refund.Call(ctx, tx, child.Request)
		return err
	})
	book.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
		calls := buildChildCalls(s.childCount)
		for index := 0; index < len(calls) && s.hasOrderingKey; index++ {
			calls[index].Options = []callkernel.CallOption{callkernel.WithOrderingKey("order")}
		}
		for batch := range slices.Chunk(calls, (len(calls)+1)/2) {
			children, err := charge.CallChildren(ctx, run, batch...)
			if err == nil {
				err = run.Sleep(ctx, "after "+batch[0].Name, 2*time.Second)
			}
			for index := 0; index < len(children) && err == nil; index++ {
				var response int
				if response, err = children[index].Wait(ctx); err == nil {
					assert.Equal(t, 2*batch[index].Request, response)
				}
			}
			if err != nil {
				return nil, err
			}
		}
		return func(context.Context, *callkernel.Tx) (int, error) { return 0, nil }, nil
	})
}

// runParent commits the call of makeCall, and returns its status once all instances are idle.
func (s *childBatchScenario) runParent(
	t testing.TB, makeCall func(context.Context, *callkernel.Tx) (callkernel.CallID, error),
) (status callkernel.Status) {
	var id callkernel.CallID
	require.NoError(t, s.caller.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = makeCall(ctx, tx)
			return err
		})
	}))
	s.sim.Sleep(time.Duration(s.sim.Random().Int64N(int64(time.Millisecond) << s.sim.Random().IntN(13))))
	s.caller.Crash()
	s.sim.WaitUntilIdle()
	require.NoError(t, s.caller.RunClient(func(ctx context.Context, k *callkernel.Kernel) (err error) {
		status, err = k.GetStatus(ctx, id)
		return err
	}))
	return status
}

// requireStandingCharges checks that each child has expectedCount charges more than refunds.
func (s *childBatchScenario) requireStandingCharges(t testing.TB, expectedCount int) {
	var matchCount, otherCount int
	require.NoError(t, s.callee.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
		return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, `SELECT count(*) FILTER (WHERE balance = 1), count(*) FILTER (WHERE balance NOT IN (0, 1))
				FROM (SELECT sum(iif(kind = 'charge', 1, -1)) AS balance FROM effects GROUP BY value)`).Scan(&matchCount, &otherCount)
		})
	}))
	require.Equal(t, []int{expectedCount * s.childCount, 0}, []int{matchCount, otherCount})
}

func TestCallChildrenIsCompensatedAndRedrivenUnderFaults(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 8, Parallel: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		s := &childBatchScenario{sim: sim, childCount: 4 + sim.Random().IntN(4<<sim.Random().IntN(8)), hasOrderingKey: sim.Random().IntN(3) == 0}
		s.failingIndex = sim.Random().IntN(s.childCount)
		s.callee = sim.AddInstance("payments-1", "payments", s.setUpCallee)
		s.caller = sim.AddInstance("booking-1", "booking", func(_ context.Context, k *callkernel.Kernel) error {
			s.setUpCaller(t, k)
			return nil
		})
		sim.Start()
		failed := s.runParent(t, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
			return book.Call(ctx, tx, 0, callkernel.WithIdempotencyKey("parent"))
		})
		require.ErrorContains(t, failed.Err, "declined")
		s.requireStandingCharges(t, 0)

		s.isRepaired = true
		redriven := s.runParent(t, func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
			return tx.Redrive(ctx, failed.CallID, callkernel.RedriveOptions{})
		})
		require.Equal(t, callkernel.StateDone, redriven.State, redriven.Err)
		s.requireStandingCharges(t, 1)
	})
}
