package apitest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func dropRestartProof(node *kerneltest.Node) {
	node.Environment.OpenRestartProof = func(string, string) (base.RestartProof, error) { return nil, errors.ErrUnsupported }
}

func TestRolledBackSingleCopyRepeatsNoCallWhileCalleeIsUnresponsive(t *testing.T) {
	for _, host := range []string{"running", "rebooted"} {
		t.Run(host, func(t *testing.T) {
			ctx, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
			caller, firstCallee, secondCallee := nodes[0], nodes[1], nodes[2]
			startNode(firstCallee, handleCharge)
			startNode(caller)
			completeCall(t, caller, charge, 0)
			firstCallee.Stop()
			caller.Restart()
			id := kerneltest.Call(caller, charge, 1)
			restore := backUpDatabase(t, caller)
			firstCallee.Start()
			requireDone(t, caller, charge, id, 1)
			firstCallee.Stop()
			if restore(); host == "rebooted" {
				dropRestartProof(caller)
			}
			startNode(secondCallee, handleCharge)
			for range 2 { // A start that has waited proves nothing for the next one.
				caller.Restart()
				shortCtx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
				_, err := caller.Kernel.GetStatus(shortCtx, id)
				cancel()
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}

			firstCallee.Start()
			receiveValue(t, caller.Kernel.Done())
			require.ErrorIs(t, caller.Kernel.Shutdown(ctx), callkernel.ErrFenced)
			caller.Kernel = nil
			require.Empty(t, listEffects(t, secondCallee, "charge"))
		})
	}
}

func TestSingleCopyWithoutRestartProofExecutesNothingUntilPeerAnswers(t *testing.T) {
	_, caller, callee := newPair(t)
	startNode(callee, handleCharge)
	startNode(caller)
	completeCall(t, caller, charge, 1)
	callee.Stop()
	caller.Stop()
	dropRestartProof(caller)
	fired := make(chan int, 1)
	startNode(caller, func(k *callkernel.Kernel) {
		reminder.OnFire(k, func(_ context.Context, _ *callkernel.Tx, _ callkernel.TimerID, payload int) error {
			fired <- payload
			return nil
		})
		require.NoError(t, k.Migrate(t.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := reminder.Set(ctx, tx, time.Millisecond, 7)
			return err
		}))
	})
	require.Never(t, func() bool { return len(fired) > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	require.Equal(t, callkernel.ModeUnconfirmed, caller.GetStats().Mode)
	callee.Start()
	require.Equal(t, 7, receiveValue(t, fired))
	completeCall(t, caller, charge, 2)
}
