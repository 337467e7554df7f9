package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// hookedCall is a method of the caller itself, so it finishes while the callee of the charges is unreachable. Its request is a charge.
var hookedCall = callkernel.NewMethod[callkernel.CallID, int]("booking", "hooked", callkernel.WithOptionalRoutingKey())

// deployHookedCall restarts the caller with a result hook of hookedCall that runs readCharge, and then inserts a row.
func (s earlyScript) deployHookedCall(readCharge func(context.Context, *callkernel.Tx, callkernel.CallID) error) {
	s.setUpCaller = func(ctx context.Context, k *callkernel.Kernel) error {
		hookedCall.HandleTx(k, func(context.Context, *callkernel.Tx, callkernel.CallID) (int, error) { return 0, nil })
		hookedCall.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[callkernel.CallID, int]) error {
			if err := readCharge(ctx, tx, result.Request); err != nil {
				return err
			}
			return insertEffect(ctx, tx, "hook")
		})
		return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
			return err
		})
	}
	for _, caller := range s.callers {
		caller.Restart()
	}
	s.Sleep(time.Minute)
	s.callAndWait(1) // It opens the session.
	s.Sleep(time.Minute)
}

func (s earlyScript) makeHookedCall(chargeID callkernel.CallID) (id callkernel.CallID) {
	require.NoError(s.t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
		return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = hookedCall.Call(ctx, tx, chargeID)
			return err
		})
	}))
	return id
}

// requireHookWithFinalState checks in one snapshot that the call id is final if and only if its hook has committed.
func (s earlyScript) requireHookWithFinalState(id callkernel.CallID) (isFinal bool) {
	hasEffect := false
	require.NoError(s.t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
		return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			status, err := tx.GetStatus(ctx, id)
			if isFinal = status.State.IsFinal(); err != nil {
				return err
			}
			return tx.QueryRowContext(ctx, `SELECT EXISTS (SELECT 1 FROM effects)`).Scan(&hasEffect)
		})
	}))
	require.Equal(s.t, isFinal, hasEffect)
	return isFinal
}

func readChargeStatus(ctx context.Context, tx *callkernel.Tx, id callkernel.CallID) error {
	_, err := tx.GetStatus(ctx, id)
	return err
}

func TestFinalStateWaitsForHookThatReadsInheritedCall(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		s.deployHookedCall(readChargeStatus)
		chargeID := s.callAndWait(2)
		s.setCalleeReachable(false)
		s.killLeader()()
		require.EqualValues(t, 1, s.GetCounter("unconfirmed_call_inherited"))
		id := s.makeHookedCall(chargeID)
		s.Sleep(time.Minute)
		require.False(t, s.requireHookWithFinalState(id))
		s.setCalleeReachable(true)
		s.Sleep(time.Minute)
		require.True(t, s.requireHookWithFinalState(id))
	})
}

// The hook takes long, so the outcome of the charge is deferred while it runs.
func TestFinalStateCommitsWithHookThatReadsDeferredOutcome(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		s.deployHookedCall(func(ctx context.Context, tx *callkernel.Tx, id callkernel.CallID) error {
			s.CurrentProcess().Sleep(300 * time.Millisecond)
			return readChargeStatus(ctx, tx, id)
		})
		for _, callee := range s.members {
			callee.Disk.SyncLatency = world.Latency{Typical: 100 * time.Millisecond}
		}
		id := s.makeHookedCall(s.submitCharge(2))
		for !s.requireHookWithFinalState(id) {
			s.Sleep(10 * time.Millisecond)
		}
		require.Positive(t, s.GetCounter("unconfirmed_call_read"))
	})
}
