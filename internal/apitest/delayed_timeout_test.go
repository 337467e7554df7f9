package apitest_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestTimeoutCountsFromStartTimeThroughDowntime(t *testing.T) {
	for name, start := range map[string]callkernel.CallOption{
		"WithDelay": callkernel.WithDelay(time.Hour), "WithStartTime": callkernel.WithStartTime(time.Now().Add(time.Hour)),
	} {
		t.Run(name, func(t *testing.T) {
			_, caller, callee := newPair(t)
			clock := installClock(caller)
			startNode(callee, handleCharge)
			startNode(caller)
			expiredID := kerneltest.Call(caller, charge, 1, start, callkernel.WithTimeout(10*time.Minute))
			id := kerneltest.Call(caller, charge, 2, start, callkernel.WithTimeout(90*time.Minute))
			clock.restartAfter(2 * time.Hour)
			requireDone(t, caller, charge, id, 2)
			_, err := charge.Wait(t.Context(), caller.Kernel, expiredID)
			require.Equal(t, callkernel.CodeDeadlineExceeded, callkernel.GetCode(err))
		})
	}
}

func TestTimeoutOfChildStartsAfterDelay(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1}, func(t testing.TB, sim *callkerneltest.Simulation) {
		var childErr atomic.Value
		instance := sim.AddInstance("booking-1", "booking", func(_ context.Context, k *callkernel.Kernel) error {
			closeBooks.HandleTx(k, func(context.Context, *callkernel.Tx, callkernel.Tick) (int, error) { return 0, nil })
			book.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				_, err := closeBooks.RunChild(ctx, run, "close", callkernel.Tick{}, callkernel.WithDelay(time.Hour), callkernel.WithTimeout(time.Minute))
				childErr.Store(callkernel.GetCode(err))
				return nil, err
			})
			return nil
		})
		sim.Start()
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := book.Call(ctx, tx, 1, callkernel.WithIdempotencyKey("key"))
				return err
			})
		}))
		sim.Sleep(2 * time.Hour)
		require.Equal(t, callkernel.Code(""), childErr.Load())
	})
}

func TestTimeoutOfSubmittedCallStartsAfterDelay(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 1})
	s.startAllNodes()
	for index, node := range s.nodes {
		id, err := charge.Submit(s.ctx, node, fmt.Sprint(index), index, callkernel.WithDelay(time.Hour), callkernel.WithTimeout(time.Nanosecond))
		require.NoError(t, err)
		s.chargeAmount(index, fmt.Sprint("later-", index), 100)
		status, err := node.GetStatus(s.ctx, id)
		require.NoError(t, err)
		require.Equal(t, callkernel.StatePending, status.State)
	}
}

func TestDeadlineBeforeStartIsRefused(t *testing.T) {
	ctx, caller, _ := startPair(t, handleCharge)
	for _, start := range []callkernel.CallOption{callkernel.WithDelay(2 * time.Hour), callkernel.WithStartTime(time.Now().Add(2 * time.Hour))} {
		_, err := charge.CallAndWait(ctx, caller.Kernel, 1, start, callkernel.WithDeadline(time.Now().Add(time.Hour)))
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
		require.ErrorContains(t, err, "could never start")
	}
}

// Each tick takes 100 minutes, so the queue of an hourly schedule grows.
func TestTimeoutOfTickStartsWhenItLeavesTheQueue(t *testing.T) {
	for timeout, expectedCode := range map[time.Duration]callkernel.Code{2 * time.Hour: "", 90 * time.Minute: callkernel.CodeDeadlineExceeded} {
		callkerneltest.Run(t, callkerneltest.Options{Seeds: 1}, func(t testing.TB, sim *callkerneltest.Simulation) {
			codes := map[int64]callkernel.Code{}
			sim.AddInstance("booking-1", "booking", func(_ context.Context, k *callkernel.Kernel) error {
				closeBooks.Handle(k, func(ctx context.Context, run *callkernel.Run, _ callkernel.Tick) (intCommit, error) {
					return nil, run.Sleep(ctx, "work", 100*time.Minute)
				})
				closeBooks.OnResult(k, func(_ context.Context, _ *callkernel.Tx, result callkernel.Result[callkernel.Tick, int]) error {
					codes[result.Request.Time.Unix()] = callkernel.GetCode(result.Err)
					return nil
				})
				declaration := callkernel.Schedule{Name: "books", Cron: "0 1-4 1 1 *", Overlap: callkernel.QueueOverlap}
				callkernel.DeclareSchedule(k, declaration, closeBooks, callkernel.WithTimeout(timeout))
				return nil
			})
			sim.Start()
			sim.Sleep(9 * time.Hour)
			require.Len(t, codes, 4)
			for _, code := range codes {
				require.Equal(t, expectedCode, code)
			}
		})
	}
}
