package callkernelpg

import (
	"context"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/pgserver"
)

// serverFixture gives booking a server of its own. The effects of payments are in its kernel, so that no restore removes them.
type serverFixture struct {
	*fixture
	server *pgserver.Server
	// declines fails the orders that begin with "d".
	declines atomic.Bool
	// hasBeenRestored says that the table cancels can lack a cancel that the kernel has.
	hasBeenRestored bool
}

func runWithEachDriver(t *testing.T, test func(*testing.T, *serverFixture)) {
	t.Parallel()
	for _, driver := range []string{"pgx", "postgres"} {
		t.Run(driver, func(t *testing.T) { test(t, newServerFixture(t, driver)) })
	}
}

func newServerFixture(t *testing.T, driver string) *serverFixture {
	t.Parallel()
	server, err := pgserver.Create("fsync=off", "shared_buffers=16MB", "wal_keep_size=1GB")
	url := createDatabase(t, server, err)
	t.Cleanup(server.Remove)
	f := &serverFixture{fixture: newFixtureAt(t, url), server: server}
	f.db.SetMaxIdleConns(0) // No connection of the test outlasts a server.
	f.nodeDB, err = sql.Open(driver, url+"&application_name=node")
	require.NoError(t, err)
	f.nodeDB.SetMaxIdleConns(32)
	f.declines.Store(true)
	f.payments.Register = func(k *callkernel.Kernel) {
		require.NoError(t, k.Migrate(f.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (order_id TEXT)`)
			return err
		}))
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, order string) (int64, error) {
			if order[0] == 'd' && f.declines.Load() {
				return 0, callkernel.Permanent(errDeclined)
			}
			_, err := tx.ExecContext(ctx, `INSERT INTO effects VALUES (?)`, order)
			return 1, err
		})
	}
	return f
}

func (f *serverFixture) countEffects(order string) int {
	return f.payments.QueryInt(`SELECT count(*) FROM effects WHERE order_id = ?`, order)
}

func (f *serverFixture) requireCopy(copied *pgserver.Server, err error) *pgserver.Server {
	require.NoError(f.t, err)
	f.t.Cleanup(copied.Remove)
	return copied
}

func (f *serverFixture) restoreBackup(backup *pgserver.Server) {
	require.NoError(f.t, f.server.RestoreBackup(backup))
}

const waitingCommits = `FROM pg_stat_activity WHERE application_name = 'node' AND wait_event = 'SyncRep'`

func (f *serverFixture) waitForWaitingCommit() {
	kerneltest.WaitUntil(f.t, "a commit waits for the standby", func() bool { return f.queryInt(`SELECT count(*) `+waitingCommits) > 0 })
}

// interruptCommits ends the contexts of the waiting commits, as their timeout would. The driver's cancel requests make them visible.
func (f *serverFixture) interruptCommits() {
	f.waitForWaitingCommit()
	f.booking.Stop()
	kerneltest.WaitUntil(f.t, "no commit waits for the standby", func() bool {
		// A cancel request has no effect if it arrives just before its statement.
		return f.queryInt(`SELECT count(pg_cancel_backend(pid)) `+waitingCommits) == 0
	})
	f.booking.Start()
}

func (f *fixture) commitBacklog(prefix string, count int) {
	tx := f.beginTx()
	for index := range count {
		f.addCall(tx, fmt.Sprint(prefix, index))
	}
	require.NoError(f.t, tx.Commit())
}

func (f *fixture) waitUntilNoCallIsPending() {
	f.t.Helper()
	kerneltest.WaitUntil(f.t, "no call is pending", func() bool {
		return f.queryInt(`SELECT count(*) FROM callkernel_calls WHERE state = 'pending'`) == 0
	})
}

func TestTakeoverAfterInterruptedBatchLosesNoCall(t *testing.T) {
	runWithEachDriver(t, func(t *testing.T, f *serverFixture) {
		f.cluster.Start()
		require.NoError(t, f.waitForError(f.commitCall("first")))
		f.waitUntilDelivered()
		f.booking.Stop()
		standby := f.requireCopy(f.server.StartStandby())
		f.payments.Stop()
		f.commitBacklog("order-", maxBatchRows+1)
		standby.Crash()
		f.booking.Start()
		f.interruptCommits()
		f.waitForWaitingCommit()
		require.Zero(t, f.booking.QueryInt(`SELECT count(*) FROM callkernelpg_calls`), "the kernel has no call of the unconfirmed batch")
		f.restoreBackup(standby)
		f.payments.Start()
		f.waitUntilNoCallIsPending()
		assert.Equal(t, maxBatchRows+2, f.queryInt(`SELECT count(*) FROM callkernel_calls WHERE state = 'done'`))
	})
}

func TestTakeoverAfterInterruptedDeliveryLosesNoResult(t *testing.T) {
	for _, variant := range []string{"hook", "no hook", "re-drive"} {
		t.Run(variant, func(t *testing.T) {
			runWithEachDriver(t, func(t *testing.T, f *serverFixture) {
				if variant == "no hook" {
					f.hook = nil
				}
				f.booking.Start()
				standby := f.requireCopy(f.server.StartStandby())
				id := f.commitCall("declined at first")
				if variant == "re-drive" {
					f.payments.Start()
					require.ErrorIs(t, f.waitForError(id), errDeclined)
					f.waitUntilDelivered()
					f.payments.Stop()
					require.NoError(t, f.redriveCall(f.getResult(id).CallID))
				}
				f.waitUntilRelayed()
				f.declines.Store(false)
				standby.Crash()
				f.payments.Start()
				f.interruptCommits()
				countResults := func() int { return f.booking.QueryInt(`SELECT count(*) FROM callkernelpg_results`) }
				kerneltest.WaitUntil(t, "the delivery is repeated", func() bool {
					return countResults() == 0 || f.queryInt(`SELECT count(*) `+waitingCommits) > 0
				})
				require.Equal(t, 1, countResults(), "the kernel keeps the unconfirmed result")
				f.restoreBackup(standby)
				f.waitUntilDelivered()
				assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM callkernel_calls WHERE state = 'done'`))
				assert.Equal(t, f.hook != nil, f.queryInt(`SELECT count(*) FROM results WHERE state = 'done'`) == 1)
			})
		})
	}
}

func (f *fixture) redriveCall(id callkernel.CallID) error {
	return f.booking.Kernel.Update(f.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Redrive(ctx, id, callkernel.RedriveOptions{})
		return err
	})
}

func TestRestoreBeforeFirstRelayRepeatsNoCall(t *testing.T) {
	f := newServerFixture(t, "pgx")
	id := f.commitCall("order")
	backup := f.requireCopy(f.server.TakeBackup())
	f.cluster.Start()
	require.NoError(t, f.waitForError(id))
	f.waitUntilDelivered()
	f.restoreBackup(backup)
	require.ErrorIs(t, f.waitForError(id), callkernel.ErrInDoubt)
	assert.Equal(t, 1, f.countEffects("order"))
}

func TestRestoreOfBothSidesRepeatsNoCall(t *testing.T) {
	for _, olderSide := range []string{"PostgreSQL", "kernel"} {
		t.Run(olderSide, func(t *testing.T) {
			f := newServerFixture(t, "pgx")
			f.cluster.Start()
			require.NoError(t, f.waitForError(f.commitCall("first")))
			f.waitUntilDelivered()
			f.booking.Stop()
			snapshot, id := f.booking.TakeDiskSnapshot(), f.commitCall("order")
			backup := f.requireCopy(f.server.TakeBackup())
			f.booking.Start()
			require.NoError(t, f.waitForError(id))
			f.waitUntilDelivered()
			f.booking.Stop()
			if f.restoreBackup(backup); olderSide == "PostgreSQL" {
				snapshot = f.booking.TakeDiskSnapshot()
			} else { // The statement of the manual.
				f.execute(`INSERT INTO callkernel_relays (service, incarnation, batch) SELECT DISTINCT service, 0, -1 FROM callkernel_outbox
					ON CONFLICT (service) DO UPDATE SET batch = -1`)
			}
			f.nodeDB = f.db // Open fails on a connection to the former server.
			f.recoverNode(f.booking, snapshot)
			require.ErrorIs(t, f.waitForError(id), callkernel.ErrInDoubt)
			require.NoError(t, f.waitForError(f.commitCall("later")))
			assert.Equal(t, 1, f.countEffects("order"))
		})
	}
}

func TestRestoreToEarlierIncarnationRepeatsNoCall(t *testing.T) {
	f := newServerFixture(t, "pgx")
	f.cluster.Start()
	f.booking.Stop()
	snapshot := f.booking.TakeDiskSnapshot()
	f.booking.Start()
	for range 5 { // The recovered kernel stays below this batch number.
		require.NoError(t, f.waitForError(f.commitCall("earlier")))
		f.waitUntilDelivered()
	}
	f.booking.Stop()
	id := f.commitCall("order")
	backup := f.requireCopy(f.server.TakeBackup())
	f.recoverNode(f.booking, snapshot)
	require.NoError(t, f.waitForError(id))
	f.waitUntilDelivered()
	f.restoreBackup(backup)
	require.ErrorIs(t, f.waitForError(id), callkernel.ErrInDoubt)
	assert.Equal(t, 1, f.countEffects("order"))
}

func TestRestoreAfterLatestBatchLeavesNoCallPending(t *testing.T) {
	runWithEachDriver(t, func(t *testing.T, f *serverFixture) {
		f.booking.Start()
		doneID, failedID := f.commitCall("order"), f.commitCall("declined")
		f.execute(fmt.Sprintf(`INSERT INTO callkernel_calls (id, service, method, request, state)
			SELECT gen_random_uuid(), 'booking', 'payments.charge', '', 'done' FROM generate_series(1, %d)`, 5000))
		f.waitUntilRelayed()
		backup := f.requireCopy(f.server.TakeBackup())
		f.payments.Start()
		require.NoError(t, f.waitForError(doneID))
		require.ErrorIs(t, f.waitForError(failedID), errDeclined)
		callID := f.getResult(failedID).CallID
		f.waitUntilDelivered()
		f.restoreBackup(backup)
		require.ErrorIs(t, f.waitForError(doneID), callkernel.ErrInDoubt)
		require.ErrorIs(t, f.waitForError(failedID), callkernel.ErrInDoubt)

		f.commitCancel(failedID)
		f.waitUntilRelayed()
		require.ErrorContains(t, f.redriveCall(callID), "its caller has asked to cancel it")
	})
}

// load has clients that make calls, and cancel a third of them at about the time at which they finish.
type load struct {
	isStopping atomic.Bool
	clients    sync.WaitGroup
	mutex      sync.Mutex
	// confirmedIDs has the calls whose commit has returned without an error.
	confirmedIDs []ID
}

func (f *serverFixture) startLoad(name string) *load {
	l := new(load)
	db, err := sql.Open("pgx", f.url)
	require.NoError(f.t, err)
	db.SetMaxIdleConns(8)
	f.t.Cleanup(func() {
		l.isStopping.Store(true)
		_ = db.Close() // A connection to a former server reports an error.
	})
	for client := range 4 {
		l.clients.Go(func() {
			for index := 0; !l.isStopping.Load() && f.ctx.Err() == nil; index++ {
				id, err := Call(f.ctx, f.store, db, charge, fmt.Sprint([]string{"ok-", "declined-"}[index%2], name, client, "-", index))
				if time.Sleep(rand.N(20 * time.Millisecond)); err != nil {
					continue
				}
				l.mutex.Lock()
				l.confirmedIDs = append(l.confirmedIDs, id)
				l.mutex.Unlock()
				if index%3 == 0 {
					_ = commitLoggedCancel(f.ctx, db, f.store, id) // The table cancels has the outcome.
				}
			}
		})
	}
	return l
}

func commitLoggedCancel(ctx context.Context, db *sql.DB, store *Store, id ID) error {
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	return (&deployment{store: store}).commitCancel(ctx, tx, id)
}

func (l *load) stopClients() {
	l.isStopping.Store(true)
	l.clients.Wait()
}

func (f *serverFixture) waitForProgress() {
	first := f.queryInt(`SELECT count(*) FROM results`)
	kerneltest.WaitUntil(f.t, "calls finish", func() bool { return f.queryInt(`SELECT count(*) FROM results`) >= first+40 })
}

// checkCalls compares each row with its effects, hooks and cancels, and returns the states by id.
func (f *serverFixture) checkCalls() map[ID]string {
	f.waitUntilNoCallIsPending()
	f.waitUntilDelivered()
	states := map[ID]string{}
	require.NoError(f.t, queryRows(f.ctx, f.db, func(rows *sql.Rows) error {
		var id, order, state string
		var callID callkernel.CallID
		var hookCount int
		var hasCancel bool
		if err := rows.Scan(&id, &order, &state, &callID, &hookCount, &hasCancel); err != nil {
			return err
		}
		states[ID(id)] = state
		effectCount := f.countEffects(order)
		if state == "in_doubt" {
			assert.True(f.t, effectCount <= 1 && hookCount == 0, "%s is in doubt with %d effects and %d hooks", order, effectCount, hookCount)
			return nil
		}
		assert.Equal(f.t, 1, hookCount, "the hooks of %s", order)
		assert.True(f.t, effectCount <= 1 && (effectCount == 1) == (state == "done"), "%s is %s with %d effects", order, state, effectCount)
		assert.False(f.t, state == "cancelled" && !hasCancel && !f.hasBeenRestored, "%s has no cancel", order)
		if state == "failed" && hasCancel {
			assert.ErrorContains(f.t, f.redriveCall(callID), "its caller has asked to cancel it", order)
		}
		return nil
	}, `SELECT c.id::text, convert_from(request, 'UTF8')::json #>> '{}', state, call_id, coalesce(r.count, 0), c.id IN (TABLE cancels)
		FROM callkernel_calls c LEFT JOIN (SELECT id, count(*) FROM results GROUP BY id) r ON r.id = c.id::text`))
	assert.Zero(f.t, f.payments.QueryInt(`SELECT count(*) - count(DISTINCT order_id) FROM effects`), "repeated effects")
	return states
}

func TestGuaranteesHoldThroughTakeoversAndRestores(t *testing.T) {
	runWithEachDriver(t, func(t *testing.T, f *serverFixture) {
		f.execute(`CREATE TABLE cancels (id uuid)`)
		f.cluster.Start()
		clients := f.startLoad("takeover-")
		for round := range 2 * *faultRounds {
			standby := f.requireCopy(f.server.StartStandby())
			f.waitForProgress()
			if hasBacklog := round%2 == 0; hasBacklog {
				f.booking.Stop()
				f.commitBacklog(fmt.Sprint("backlog-", round, "-"), maxBatchRows+1)
				standby.Crash()
				f.booking.Start()
			} else {
				f.commitBacklog(fmt.Sprint("running-", round, "-"), 50)
				f.payments.Stop()
				f.commitCall(fmt.Sprint("last-", round))
				standby.Crash()
				f.payments.Start()
			}
			f.interruptCommits()
			f.waitForWaitingCommit()
			f.restoreBackup(standby)
		}
		f.waitForProgress()
		clients.stopClients()
		states := f.checkCalls()
		for _, id := range clients.confirmedIDs {
			require.Contains(t, states, id)
		}
		require.Zero(t, f.queryInt(`SELECT count(*) FROM callkernel_calls WHERE state = 'in_doubt'`), "a takeover leaves no call in doubt")

		clients, f.hasBeenRestored = f.startLoad("restore-"), true
		for range 2 * *faultRounds {
			f.waitForProgress()
			backup := f.requireCopy(f.server.TakeBackup())
			f.waitForProgress()
			f.restoreBackup(backup)
		}
		f.waitForProgress()
		clients.stopClients()
		t.Logf("%d calls, of which %d are in doubt", len(f.checkCalls()), f.queryInt(`SELECT count(*) FROM callkernel_calls WHERE state = 'in_doubt'`))
	})
}
