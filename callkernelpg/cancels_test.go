package callkernelpg

import (
	"context"
	"database/sql"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCancelFindsCallWhoseResultWasDeliveredMeanwhile(t *testing.T) {
	f := newServerFixture(t, "pgx")
	f.cluster.Start()
	id := f.commitCall("declined")
	require.ErrorIs(t, f.waitForError(id), errDeclined)
	f.waitUntilDelivered()
	callID := f.getResult(id).CallID
	f.execute(`UPDATE callkernel_calls SET call_id = NULL`) // The relay then reads what it would have read before the delivery.
	f.commitCancel(id)
	f.waitUntilRelayed()
	require.ErrorContains(t, f.redriveCall(callID), "its caller has asked to cancel it")
}

func TestWaitingCallDoesNotOvertakeItsCancel(t *testing.T) {
	f := newServerFixture(t, "pgx")
	f.booking.Start()
	cancelledID, keptID := f.commitCall("cancelled"), f.commitCall("kept")
	f.waitUntilRelayed()
	f.booking.Stop()
	f.commitCancel(cancelledID)
	holder := f.beginTx() // The relay makes no progress, as behind a backlog.
	_, err := holder.ExecContext(f.ctx, `SELECT FROM callkernel_relays FOR UPDATE`)
	require.NoError(t, err)
	f.cluster.Start()
	require.NoError(t, f.waitForError(keptID))
	require.NoError(t, holder.Rollback())
	require.ErrorIs(t, f.waitForError(cancelledID), callkernel.ErrCancelled)
	assert.Zero(t, f.countEffects("cancelled"))
}

func TestGateHoldsRelayedCallsWithoutRecentCheck(t *testing.T) {
	f := newFixture(t)
	f.booking.Start()
	a := &Attachment{store: f.store, runtime: f.attachment.runtime}
	relayed, now := &record.CallRecord{Options: &record.CallOptions{Labels: map[string]string{Label: "id"}}}, f.store.scheduler.Now().Monotonic
	assert.True(t, a.admitCall(&record.CallRecord{}))
	assert.False(t, a.admitCall(relayed))
	a.gate.latest.Store(&cancelCheck{expiresAt: now + time.Hour})
	assert.True(t, a.admitCall(relayed))
	a.gate.latest.Store(&cancelCheck{expiresAt: now})
	assert.False(t, a.admitCall(relayed))
}

// shiftedScheduler has the monotonic clock of a Store that was opened an hour after its node.
type shiftedScheduler struct{ base.Scheduler }

func (s shiftedScheduler) Now() base.Instant {
	now := s.Scheduler.Now()
	now.Monotonic -= time.Hour
	return now
}

func TestGateNeedsNoCommonClockOfStoreAndNode(t *testing.T) {
	f := newFixture(t)
	f.booking.Register = func(k *callkernel.Kernel) {
		store, err := Open(f.ctx, f.nodeDB, "booking", f.options)
		require.NoError(t, err)
		store.scheduler.Scheduler = shiftedScheduler{store.scheduler.Scheduler}
		attachment, err := store.Attach(f.ctx, k)
		require.NoError(t, err)
		Relay(attachment, charge, nil)
	}
	f.cluster.Start()
	id := f.commitCall("order")
	kerneltest.WaitUntil(t, "the call is done", func() bool { return f.getResult(id).State == callkernel.StateDone })
}

// beginOutage makes PostgreSQL unreachable for the nodes, and returns once payments has noticed that.
func (f *fixture) beginOutage(payments *Attachment) (endOutage func()) {
	f.setFault(func([]byte) writeOutcome { return dropRequest })
	kerneltest.WaitUntil(f.t, "payments notices the outage", func() bool {
		_, err := payments.store.runStatement(f.ctx, nil, `SELECT`)
		return err != nil
	})
	return func() { f.setFault(func([]byte) writeOutcome { return passWrite }) }
}

func TestCancelStopsRedriveThatWaitsForPostgreSQL(t *testing.T) {
	f := newFixture(t)
	var payments *Attachment
	var isFixed atomic.Bool
	f.payments.Register = func(k *callkernel.Kernel) {
		payments = f.attachKernel(k)
		HandleTx(payments, charge, func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
			if !isFixed.Load() {
				return 0, callkernel.Permanent(errDeclined)
			}
			return insertCharge(ctx, tx, order)
		})
	}
	f.cluster.Start()
	id := kerneltest.Call(f.booking, charge, "order")
	f.booking.WaitForState(id, callkernel.StateFailed)
	isFixed.Store(true)
	endOutage := f.beginOutage(payments)
	var redriveID callkernel.CallID
	f.booking.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		redriveID, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{})
		return err
	})
	f.booking.WaitForStatus(redriveID, func(status callkernel.Status) bool { return status.Attempt > 0 })
	assert.True(t, f.booking.WaitCancel(f.booking.Cancel(id)).Stopped)
	endOutage()
	assert.Zero(t, f.countCharges())
}

func TestAttemptTimeoutsDuringOutageFailNoCall(t *testing.T) {
	f := newFixture(t)
	var payments *Attachment
	timeout := 10 * time.Millisecond
	f.payments.Register = func(k *callkernel.Kernel) {
		payments = f.attachKernel(k)
		HandleTx(payments, charge, insertCharge,
			callkernel.WithAttemptTimeout(timeout), callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: timeout, MaxBackoff: timeout}))
	}
	f.cluster.Start()
	endOutage := f.beginOutage(payments)
	id := kerneltest.Call(f.booking, charge, "order")
	status := f.booking.WaitForStatus(id, func(status callkernel.Status) bool { return status.Attempt > 13 || status.State.IsFinal() })
	require.False(t, status.State.IsFinal(), "the call has ended with %v", status.Err)
	f.payments.Stop()
	endOutage()
	timeout = kerneltest.Timeout
	f.payments.Start()
	f.booking.WaitForState(id, callkernel.StateDone)
}

func TestHeldCallsLeaveCreditToCallsOfKernel(t *testing.T) {
	f := newServerFixture(t, "pgx")
	const heldCount = 3000
	f.booking.Start()
	f.commitBacklog("held-", heldCount)
	f.waitUntilRelayed()
	f.booking.Stop()
	holder := f.beginTx() // No check for cancels succeeds.
	_, err := holder.ExecContext(f.ctx, `LOCK callkernel_outbox`)
	require.NoError(t, err)
	f.cluster.Start()
	kerneltest.WaitUntil(t, "each held call has had credit", func() bool {
		return !slices.ContainsFunc(f.booking.GetStats().Methods, func(method callkernel.MethodStats) bool { return method.BacklogCalls > 0 })
	})
	_, err = kerneltest.CallAndWait(f.booking, charge, "made in the kernel")
	require.NoError(t, err)
	assert.Equal(t, 1, f.payments.QueryInt(`SELECT count(*) FROM effects`))
	require.NoError(t, holder.Rollback())
	kerneltest.WaitUntil(t, "the held calls have their effects", func() bool {
		return f.payments.QueryInt(`SELECT count(*) FROM effects`) == heldCount+1
	})
}

func TestOnlyRepeatedSlowCheckOpensGate(t *testing.T) {
	var gate cancelGate
	const now = time.Hour
	assert.False(t, gate.acceptCheck(&cancelCheck{expiresAt: now - 1}, now), "the process may have been paused")
	slow := &cancelCheck{expiresAt: now - 1}
	assert.True(t, gate.acceptCheck(slow, now))
	assert.Greater(t, slow.expiresAt, now)
	assert.True(t, gate.acceptCheck(&cancelCheck{expiresAt: now + maxCancelAge}, now))
	assert.False(t, gate.acceptCheck(&cancelCheck{expiresAt: now - 1}, now))
}

func TestRecoveredKernelGetsCancelThatItHasLost(t *testing.T) {
	f := newServerFixture(t, "pgx")
	f.cluster.Start()
	id := f.commitCall("order", callkernel.WithDelay(time.Hour))
	f.waitUntilRelayed()
	f.booking.Stop()
	snapshot := f.booking.TakeDiskSnapshot()
	f.booking.Start()
	f.commitCancel(id)
	require.ErrorIs(t, f.waitForError(id), callkernel.ErrCancelled)
	f.waitUntilDelivered()
	f.booking.Stop()
	f.recoverNode(f.booking, snapshot)
	require.NoError(t, f.waitForError(f.commitCall("later")))
	f.waitUntilRelayed()
	callID := f.getResult(id).CallID
	f.booking.Update(func(_ context.Context, tx *callkernel.Tx) error {
		call, err := (*engine.Tx)(tx).ReadCall(callID, engine.NoPayloads)
		assert.True(t, call.IsCancelRequested())
		return err
	})
}
