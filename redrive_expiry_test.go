package callkernel_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestRedriveThatExpiresBeforeItsHandlerCanBeRedriven(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		decline, executionCount := declineOnce(), 0
		instance := sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
				_, err := callkernel.Do(ctx, run, "charge", func(context.Context) (bool, error) {
					executionCount++
					return true, nil
				})
				return nil, errors.Join(err, decline())
			})
			charge.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
				return nil, errors.Join(sim.SleepContext(ctx, time.Minute), callkernel.ErrEffectKept)
			})
			return nil
		})
		sim.Start()
		require.NoError(t, instance.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			var id callkernel.CallID
			for _, expectedErr := range []error{errDeclined, callkernel.ErrDeadlineExceeded, nil} {
				require.NoError(t, k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
					if id.IsZero() {
						id, err = charge.Call(ctx, tx, 1, callkernel.WithTimeout(10*time.Second))
					} else {
						id, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{})
					}
					return err
				}))
				_, err := charge.Wait(ctx, k, id)
				require.ErrorIs(t, err, expectedErr)
				var redrivableID callkernel.CallID
				for status, err := range k.FindCalls(ctx, callkernel.CallFilter{Redrivable: true}) {
					require.NoError(t, err)
					redrivableID = status.CallID
				}
				require.Equal(t, expectedErr != nil, redrivableID == id)
				require.NoError(t, sim.SleepContext(ctx, 30*time.Second))
			}
			return nil
		}))
		require.Equal(t, 1, executionCount)
	})
}

func TestRedriveIsRefusedIfFailedCompensationOfAnotherInstanceHasExpired(t *testing.T) {
	s, submittedIDs, decline := newForwardingService(t, 3), make(chan callkernel.CallID, 16), declineOnce()
	releaseLarge := callkernel.NewMethod[[]byte, int]("payments", "release-large", callkernel.WithOptionalRoutingKey())
	service := directory.Service{Name: "payments", Instances: 3}
	for index := range s.configs {
		config := &s.configs[index]
		config.FailureRetentionBytes, config.Retention, config.IdempotencyKeyRetention = 64<<10, 100*time.Millisecond, 100*time.Millisecond
	}
	s.startNodes(allNodes, func(k *callkernel.Kernel) {
		reserve.Handle(k, func(context.Context, *callkernel.Run, int) (intCommit, error) { return nil, decline() })
		releaseLarge.HandleTx(k, func(context.Context, *callkernel.Tx, []byte) (int, error) {
			return 0, callkernel.Permanent(errDeclined)
		})
		reserve.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			for index := 0; ; index++ { // It ends at the first key of another instance.
				key := fmt.Sprint("release-", index)
				if service.GetOwner(callkernel.GetShard(key)) != k.Instance().Name {
					id, err := releaseLarge.Submit(ctx, s.nodes[0], key, make([]byte, 64<<10))
					submittedIDs <- id
					return nil, err
				}
			}
		})
	})
	s.waitForKernelCounts(3, 1, 1, 1)
	s.waitForLatestFormat()
	id, err := reserve.Submit(s.ctx, s.nodes[0], "key", 1)
	require.NoError(t, err)
	releaseID := receiveValue(t, submittedIDs)
	s.waitUntil("the compensation has expired", func() bool {
		_, err := s.nodes[0].GetStatus(s.ctx, releaseID)
		return errors.Is(err, callkernel.ErrExpired)
	})
	_, err = reserve.WaitAt(s.ctx, s.nodes[0], s.redriveCall(id))
	require.ErrorIs(t, err, callkernel.ErrRedriveRefused)
	require.ErrorContains(t, err, releaseID.String())
}
