package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestFailedAttemptsLeaveNoEffect(t *testing.T) {
	f := newFixture(t)
	f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
		receipt, err := insertCharge(ctx, tx, order)
		switch info, _ := callkernel.GetCallInfo(ctx); {
		case order == "declined":
			return 0, callkernel.Permanent(errDeclined)
		case info.Attempt == 1:
			return 0, errors.New("a temporary error")
		case info.Attempt == 2:
			panic("a bug")
		case info.Attempt == 3:
			_, _ = tx.ExecContext(ctx, `SELECT 1 / 0`) // The handler ignores that its transaction is aborted.
		}
		return receipt, err
	}
	f.cluster.Start()
	_, err := kerneltest.CallAndWait(f.booking, charge, "declined")
	require.ErrorIs(t, err, errDeclined)
	receipt, err := kerneltest.CallAndWait(f.booking, charge, "accepted")
	require.NoError(t, err)
	assert.Equal(t, 1, f.countCharges())
	assert.EqualValues(t, receipt, f.queryInt(`SELECT receipt FROM charges`))
	assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM callkernel_slots`), "each ticket has reused the slot")
}

func TestAmbiguousCommitTakesEffectOnce(t *testing.T) {
	for name, outcome := range map[string]writeOutcome{"committed": dropResponse, "not committed": dropRequest} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.cluster.Start()
			var hasFailed atomic.Bool
			f.setFault(func(data []byte) writeOutcome {
				if isCommit(data) && !hasFailed.Swap(true) {
					return outcome
				}
				return passWrite
			})
			receipt, err := kerneltest.CallAndWait(f.booking, charge, "order")
			require.NoError(t, err)
			assert.True(t, hasFailed.Load())
			assert.Equal(t, 1, f.countCharges())
			assert.EqualValues(t, receipt, f.queryInt(`SELECT receipt FROM charges`))
		})
	}
}

// disconnectAtCommit makes PostgreSQL unreachable for the nodes once it has executed the next COMMIT, until the result is called.
func (f *fixture) disconnectAtCommit() (reconnect func()) {
	var isDisconnected atomic.Bool
	f.setFault(func(data []byte) writeOutcome {
		switch {
		case isDisconnected.Load():
			return dropRequest
		case isCommit(data):
			isDisconnected.Store(true)
			return dropResponse
		}
		return passWrite
	})
	return func() { f.setFault(func([]byte) writeOutcome { return passWrite }) }
}

func TestCommittedRunSurvivesCancelTerminationAndRestart(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	reconnect := f.disconnectAtCommit()
	id := kerneltest.Call(f.booking, charge, "committed")
	require.ErrorContains(t, f.waitForAttemptError(id), "the outcome in PostgreSQL is not known yet")
	require.Equal(t, 1, f.countCharges())
	cancelID := f.booking.Cancel(id)
	require.ErrorContains(t, f.payments.Kernel.TerminateRun(f.ctx, callkernel.TerminateRequest{CallID: id}), "may have committed in PostgreSQL")

	laterID := kerneltest.Call(f.booking, charge, "made during the outage")
	f.booking.WaitForState(laterID, callkernel.StateRunning)
	assert.True(t, f.booking.WaitCancel(f.booking.Cancel(laterID)).Stopped)

	f.payments.Stop()
	f.handler = func(context.Context, *sql.Tx, string) (int64, error) { return 0, callkernel.Permanent(errDeclined) }
	reconnect()
	f.payments.Start()
	assert.Equal(t, callkernel.CancelOutcome{State: callkernel.StateDone}, f.booking.WaitCancel(cancelID))
	assert.Equal(t, 1, f.countCharges())
}

func TestRunThatKeepsFailingCanBeTerminated(t *testing.T) {
	for name, options := range map[string][]callkernel.HandlerOption{"error": nil, "timeout": {callkernel.WithAttemptTimeout(20 * time.Millisecond)}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			var hasRun atomic.Bool
			f.handlerOptions = options
			f.handlerOptions = append(f.handlerOptions, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1 << 30}))
			f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
				_, _ = insertCharge(ctx, tx, order) // The attempt fails in any case.
				if hasRun.Store(true); options != nil {
					<-ctx.Done()
				}
				return 0, errors.New("a bug")
			}
			f.cluster.Start()
			id := kerneltest.Call(f.booking, charge, "order")
			kerneltest.WaitUntil(t, "the run is terminated", func() bool {
				return hasRun.Load() && f.payments.Kernel.TerminateRun(f.ctx, callkernel.TerminateRequest{CallID: id}) == nil
			})
			assert.ErrorIs(t, f.booking.WaitForState(id, callkernel.StateFailed).Err, callkernel.ErrTerminated)
			assert.Zero(t, f.countCharges())
		})
	}
}

func TestHandlerThatCommitsItselfIsNotRepeated(t *testing.T) {
	f := newFixture(t)
	f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
		receipt, err := insertCharge(ctx, tx, order)
		return receipt, errors.Join(err, tx.Commit())
	}
	f.cluster.Start()
	id := kerneltest.Call(f.booking, charge, "order")
	status := f.booking.WaitForStatus(id, func(status callkernel.Status) bool { return status.Attempt > 2 && status.Err != nil })
	require.ErrorContains(t, status.Err, "the handler has called Commit itself")
	require.NoError(t, f.payments.Kernel.TerminateRun(f.ctx, callkernel.TerminateRequest{CallID: id}))
	assert.Equal(t, 1, f.countCharges())
}

func TestResponseThatCannotBeSentLeavesNoEffect(t *testing.T) {
	f := newFixture(t)
	describe := callkernel.NewMethod[string, string]("payments", "describe")
	f.payments.Config.MaxPayloadBytes = 1000
	f.payments.Register = func(k *callkernel.Kernel) {
		HandleTx(f.attachKernel(k), describe, func(ctx context.Context, tx *sql.Tx, order string) (string, error) {
			_, err := insertCharge(ctx, tx, order)
			return strings.Repeat("x", 2000), err
		})
	}
	f.cluster.Start()
	_, err := kerneltest.CallAndWait(f.booking, describe, "order")
	require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge)
	assert.Zero(t, f.countCharges())
}

// tryTicket is the transaction of an attempt, such as that of a deposed leader which has been paused.
func (f *fixture) tryTicket(held ticket) error {
	return f.store.runTransaction(f.ctx, func(ctx context.Context, tx *sql.Tx) error {
		settings, err := f.store.useTicket(ctx, tx, held)
		if err != nil {
			return err
		}
		_, err = insertCharge(ctx, tx, "late")
		return errors.Join(err, f.store.saveResponse(ctx, tx, held, settings, []byte("1")))
	})
}

func (f *fixture) useTicket(tx *sql.Tx, held ticket) sessionSettings {
	settings, err := f.store.useTicket(f.ctx, tx, held)
	require.NoError(f.t, err)
	return settings
}

func TestLateAttemptIsRefused(t *testing.T) {
	f := newFixture(t)
	f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
		if order == "declined" {
			return 0, callkernel.Permanent(errDeclined)
		}
		return insertCharge(ctx, tx, order)
	}
	f.cluster.Start()
	var usedTickets []ticket
	for _, order := range []string{"declined", "first", "declined", "second"} {
		id := kerneltest.Call(f.booking, charge, order)
		f.booking.WaitForStatus(id, func(status callkernel.Status) bool { return status.State.IsFinal() })
		usedTickets = append(usedTickets, ticket{
			Incarnation: int64(f.payments.QueryInt(`SELECT incarnation FROM callkernelpg_slots`)), Slot: 1,
			Sequence: int64(f.payments.QueryInt(`SELECT sequence FROM callkernelpg_slots`)), Holder: id.String(),
		})
		for _, used := range usedTickets {
			require.ErrorIs(t, f.tryTicket(used), errTicketIsUsed)
		}
	}
	_, _, err := f.store.settleTicket(f.ctx, usedTickets[0])
	require.ErrorIs(t, err, errOutcomeLost)
	_, isCommitted, err := f.store.settleTicket(f.ctx, usedTickets[3])
	require.NoError(t, err)
	assert.True(t, isCommitted, "the settlement of an earlier ticket has changed nothing")
	assert.Equal(t, 2, f.countCharges())
}

func TestConcurrentAttemptWaitsForTheFirst(t *testing.T) {
	for _, level := range []sql.IsolationLevel{sql.LevelReadCommitted, sql.LevelRepeatableRead, sql.LevelSerializable} {
		t.Run(level.String(), func(t *testing.T) {
			f := newFixture(t)
			f.store.options.Isolation, f.store.options.IdleTimeout = level, kerneltest.Timeout
			held, first := ticket{1, 1, 1, "holder"}, f.beginTx()
			settings := f.useTicket(first, held)
			secondErr := make(chan error)
			go func() { secondErr <- f.tryTicket(held) }()
			kerneltest.WaitUntil(t, "the second attempt waits", func() bool {
				return f.queryInt(`SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'transactionid'`) == 1
			})
			require.NoError(t, f.store.saveResponse(f.ctx, first, held, settings, []byte("7")))
			require.NoError(t, first.Commit())
			require.Error(t, <-secondErr)
			response, isCommitted, err := f.store.settleTicket(f.ctx, held)
			require.NoError(t, err)
			assert.True(t, isCommitted)
			assert.Equal(t, "7", string(response))
			assert.Zero(t, f.countCharges())
		})
	}
}

func TestTransactionOfPausedNodeIsEnded(t *testing.T) {
	f := newFixture(t)
	f.store.options.IdleTimeout = 50 * time.Millisecond
	held, paused := ticket{1, 1, 1, "holder"}, f.beginTx()
	f.useTicket(paused, held)
	_, isCommitted, err := f.store.settleTicket(f.ctx, held)
	require.NoError(t, err)
	assert.False(t, isCommitted)
	require.Error(t, paused.Commit())
}

func TestCommitWaitsForTheDisk(t *testing.T) {
	f := newFixture(t)
	for configured, expected := range map[string]string{"off": "on", "local": "on", "remote_write": "on", "remote_apply": "remote_apply"} {
		tx := f.beginTx()
		_, err := tx.ExecContext(f.ctx, `SET LOCAL synchronous_commit = `+configured)
		require.NoError(t, err)
		f.useTicket(tx, ticket{1, 1, 1, "holder"})
		var actual string
		require.NoError(t, tx.QueryRowContext(f.ctx, `SHOW synchronous_commit`).Scan(&actual))
		assert.Equal(t, expected, actual)
		require.NoError(t, tx.Rollback())
	}
}
