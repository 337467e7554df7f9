package callkernelpg

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRunningHookDelaysNoOtherResult(t *testing.T) {
	f := newFixture(t)
	f.options.IdleTimeout = kerneltest.Timeout
	hasStarted, mayReturn := make(chan struct{}, 100), make(chan struct{})
	f.hook = func(ctx context.Context, tx *sql.Tx, result Result[string, int64]) error {
		if result.Request == "slow" {
			hasStarted <- struct{}{}
			select { // The hook ignores its context.
			case <-mayReturn:
			case <-f.ctx.Done():
			}
		}
		return insertResult(ctx, tx, result)
	}
	f.cluster.Start()
	slowID := f.commitCall("slow")
	<-hasStarted
	require.NoError(t, f.waitForError(f.commitCall("fast")))
	close(mayReturn)
	require.NoError(t, f.waitForError(slowID))
	assert.Equal(t, 2, f.queryInt(`SELECT count(*) FROM results`))
}

func TestHooksThatWaitForLockDelayNoOtherCall(t *testing.T) {
	f := newFixture(t)
	f.options.MaxTransactions = 4
	const blockedCount = 6
	var timeoutCount atomic.Int32
	f.hook = func(ctx context.Context, tx *sql.Tx, result Result[string, int64]) error {
		if result.Request != "other" {
			if _, err := tx.ExecContext(ctx, `SELECT pg_advisory_xact_lock(1)`); err != nil {
				if getSQLState(err) == lockNotAvailableCode {
					timeoutCount.Add(1)
				}
				return err
			}
		}
		return insertResult(ctx, tx, result)
	}
	holder := f.beginTx()
	_, err := holder.ExecContext(f.ctx, `SELECT pg_advisory_xact_lock(1)`)
	require.NoError(t, err)
	f.cluster.Start()
	f.commitBacklog("blocked-", blockedCount)
	kerneltest.WaitUntil(t, "each hook has freed its transaction", func() bool { return timeoutCount.Load() >= blockedCount })
	kerneltest.WaitUntil(t, "a retry waits for the lock without that limit", func() bool {
		return f.queryInt(`SELECT count(*) FROM pg_stat_activity
			WHERE datname = current_database() AND wait_event = 'advisory' AND query_start < now() - interval '1 s'`) > 0
	})
	require.NoError(t, f.waitForError(f.commitCall("other")))
	require.NoError(t, holder.Rollback())
	f.waitUntilDelivered()
	assert.Equal(t, blockedCount+1, f.queryInt(`SELECT count(*) FROM results`))
}

func TestOnResultLeavesRelayedCallToRelay(t *testing.T) {
	f := newFixture(t)
	register := f.booking.Register
	f.booking.Start()
	id := f.commitCall("order")
	f.waitUntilRelayed()
	var hasRun atomic.Bool
	f.booking.Register = func(k *callkernel.Kernel) {
		charge.OnResult(k, func(context.Context, *callkernel.Tx, callkernel.Result[string, int64]) error {
			hasRun.Store(true)
			return nil
		})
	}
	f.booking.Restart()
	f.payments.Start()
	kerneltest.WaitUntil(t, "the hook has run or failed", func() bool {
		return hasRun.Load() ||
			slices.ContainsFunc(f.booking.GetStats().Methods, func(method callkernel.MethodStats) bool { return method.FailingHooks > 0 })
	})
	require.False(t, hasRun.Load())
	f.booking.Register = register
	f.booking.Restart()
	require.NoError(t, f.waitForError(id))
	assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM results`))
}

func TestResultThatOnResultHasConsumedIsDelivered(t *testing.T) {
	f := newFixture(t)
	register := f.booking.Register
	f.booking.Start()
	id, delayedID := f.commitCall("order"), f.commitCall("delayed", callkernel.WithDelay(time.Hour))
	f.waitUntilRelayed()
	f.booking.Register = func(k *callkernel.Kernel) {
		// This is the OnResult of release 6209476b.
		unwrapMethod(charge).RegisterResultHook(k, func(ctx context.Context, tx *engine.Tx, _ *engine.Call) error {
			_, err := (*callkernel.Tx)(tx).ExecContext(ctx, `INSERT INTO consumed VALUES (1)`)
			return err
		})
	}
	f.booking.Exec(`CREATE TABLE consumed (value INTEGER)`)
	f.booking.Restart()
	f.payments.Start()
	kerneltest.WaitUntil(t, "OnResult has committed", func() bool { return f.booking.QueryInt(`SELECT count(*) FROM consumed`) == 1 })
	f.booking.Register = register
	f.booking.Restart()
	require.NoError(t, f.waitForError(id))
	assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM results`))
	assert.Equal(t, callkernel.StatePending, f.getResult(delayedID).State)
}

func TestRestartSavesNoResultTwice(t *testing.T) {
	f := newFixture(t)
	f.hook = func(context.Context, *sql.Tx, Result[string, int64]) error { return errTransient }
	f.cluster.Start()
	f.commitCall("order")
	countResults := func() int { return f.booking.QueryInt(`SELECT count(*) FROM callkernelpg_results`) }
	kerneltest.WaitUntil(t, "the result is saved", func() bool { return countResults() == 1 })
	require.NoError(t, (&reconciliation{Attachment: f.attachment}).restoreResults(f.ctx))
	assert.Equal(t, 1, countResults())
}

func TestRecoveryRepeatsNoHookOfRedrive(t *testing.T) {
	f := newServerFixture(t, "pgx")
	f.cluster.Start()
	id := f.commitCall("declined at first")
	require.ErrorIs(t, f.waitForError(id), errDeclined)
	f.waitUntilDelivered()
	f.payments.Stop()
	f.declines.Store(false)
	require.NoError(t, f.redriveCall(f.getResult(id).CallID))
	f.booking.Stop()
	snapshot := f.booking.TakeDiskSnapshot()
	f.cluster.Start()
	countHooks := func() int { return f.queryInt(`SELECT count(*) FROM results WHERE state = 'done' AND redrives <> ''`) }
	kerneltest.WaitUntil(t, "the hook has committed", func() bool { return countHooks() == 1 })
	f.booking.Stop()

	f.recoverNode(f.booking, snapshot)
	kerneltest.WaitUntil(t, "the result is saved again", func() bool { return f.booking.QueryInt(`SELECT count(*) FROM callkernelpg_slots`) == 1 })
	f.waitUntilDelivered()
	assert.Equal(t, 1, countHooks())
	assert.Equal(t, 2, f.queryInt(`SELECT count(*) FROM callkernel_calls`))
}

func TestErrorTextOutsideDatabaseEncodingIsEscaped(t *testing.T) {
	t.Parallel()
	for _, driver := range []string{"pgx", "postgres"} {
		for _, hasHook := range []bool{false, true} {
			t.Run(fmt.Sprint(driver, "/", hasHook), func(t *testing.T) {
				t.Parallel()
				server, err := getSharedServer()
				f := newFixtureAt(t, createDatabase(t, server, err, "TEMPLATE template0 ENCODING WIN1252")+"&client_encoding=UTF8")
				f.nodeDB, err = sql.Open(driver, f.url)
				require.NoError(t, err)
				if !hasHook {
					f.hook = nil
				}
				f.handler = func(_ context.Context, _ *sql.Tx, country string) (int64, error) {
					city := map[string]string{"se": "Malmö", "pl": "Łódź"}[country]
					return 0, callkernel.Permanent(fmt.Errorf("no depot serves %s", city))
				}
				f.cluster.Start()
				require.ErrorContains(t, f.waitForError(f.commitCall("se")), "no depot serves Malmö")
				require.ErrorContains(t, f.waitForError(f.commitCall("pl")), `no depot serves \u0141\u00f3d\u017a`)
			})
		}
	}
}

func TestUndecodableRowFailsOnlyItsCall(t *testing.T) {
	f := newFixture(t)
	damagedID := f.commitCall("damaged")
	f.execute(`UPDATE callkernel_outbox SET options = '\xff'`)
	validID := f.commitCall("valid")
	f.cluster.Start()
	require.NoError(t, f.waitForError(validID))
	require.ErrorContains(t, f.waitForError(damagedID), "the call was not sent")
}

func TestKernelCommitsNoBatchThatPostgreSQLLacks(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	require.NoError(t, f.waitForError(f.commitCall("order")))
	f.waitUntilDelivered()
	latest := cursor{f.attachment.synchronizedIncarnation.Load(), int64(f.queryInt(`SELECT batch FROM callkernel_relays WHERE service = 'booking'`))}
	kerneltest.WaitUntil(t, "the kernel has the latest batch", func() bool {
		return int64(f.booking.QueryInt(`SELECT batch FROM callkernelpg_relay`)) == latest.batch
	})
	require.ErrorContains(t, (&relay{Attachment: f.attachment}).commitBatch(f.ctx, cursor{latest.incarnation, latest.batch + 1}), "no longer has batch")
}
