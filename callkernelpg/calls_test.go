package callkernelpg

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	_ "github.com/lib/pq"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestCallCommitsWithItsTransaction(t *testing.T) {
	for _, driver := range []string{"pgx", "postgres"} {
		t.Run(driver, func(t *testing.T) {
			f := newFixture(t)
			db, err := sql.Open(driver, f.url)
			require.NoError(t, err)
			t.Cleanup(func() { assert.NoError(t, db.Close()) })
			f.db, f.nodeDB, f.store.db = db, db, db
			f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
				if order == "declined" {
					return 0, callkernel.Permanent(fmt.Errorf("%w: \x00 \xff", errDeclined))
				}
				return insertCharge(ctx, tx, order)
			}
			f.cluster.Start()
			rolledBack, slow := f.beginTx(), f.beginTx()
			rolledBackID, slowID := f.addCall(rolledBack, "rolled back"), f.addCall(slow, "slow")
			require.NoError(t, rolledBack.Rollback())
			require.NoError(t, f.waitForError(f.commitCall("fast")))
			require.ErrorIs(t, f.waitForError(f.commitCall("declined")), errDeclined)
			require.NoError(t, slow.Commit())
			receipt, err := Wait(f.ctx, f.store, charge, slowID)
			require.NoError(t, err)
			require.ErrorIs(t, f.waitForError(rolledBackID), callkernel.ErrUnknownCall)

			result := f.getResult(slowID)
			assert.Equal(t, Result[string, int64]{ID: slowID, CallID: result.CallID, State: callkernel.StateDone, Request: "slow", Response: receipt}, result)
			assert.Equal(t, callkernel.StateDone, f.booking.GetStatus(result.CallID).State)
			f.waitUntilDelivered()
			assert.Equal(t, 2, f.countCharges())
			assert.Equal(t, 2, f.queryInt(`SELECT count(*) FROM results JOIN charges USING (order_id, receipt)`))
			assert.Equal(t, 3, f.queryInt(`SELECT count(*) FROM results`))
		})
	}
}

func TestCancelCommitsWithItsTransaction(t *testing.T) {
	f := newFixture(t)
	f.hook = nil
	f.cluster.Start()
	doneID := f.commitCall("done")
	require.NoError(t, f.waitForError(doneID))
	f.commitCancel(doneID)
	f.payments.Stop()
	waitingID, keptID := f.commitCall("waiting", callkernel.WithDelay(time.Hour)), f.commitCall("kept")
	f.waitUntilRelayed()
	f.commitCancel(waitingID)
	tx := f.beginTx()
	require.NoError(t, Cancel(f.ctx, f.store, tx, keptID))
	require.NoError(t, tx.Rollback())
	require.ErrorIs(t, f.waitForError(waitingID), callkernel.ErrCancelled)
	f.payments.Start()
	require.NoError(t, errors.Join(f.waitForError(keptID), f.waitForError(doneID)))
	assert.Equal(t, 2, f.countCharges())
}

func TestCancelInLaterBatchPrecedesItsCall(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	require.NoError(t, f.waitForError(f.commitCall("connected")))
	tx := f.beginTx()
	id := f.addCall(tx, "cancelled")
	for range 2 * maxBatchRows {
		f.addCall(tx, "delayed", callkernel.WithDelay(time.Hour))
	}
	require.NoError(t, Cancel(f.ctx, f.store, tx, id))
	require.NoError(t, tx.Commit())
	require.ErrorIs(t, f.waitForError(id), callkernel.ErrCancelled)
}

func TestBacklogKeepsItsOrderBeyondItsLimit(t *testing.T) {
	f := newFixture(t)
	f.booking.Config.MaxBacklogCalls = 10
	tx := f.beginTx()
	var ids []ID
	for index := range maxBatchRows + 10 {
		var option callkernel.CallOption
		if index%50 == 0 {
			option = callkernel.WithOrderingKey("key")
		}
		ids = append(ids, f.addCall(tx, fmt.Sprint(index), option))
	}
	require.NoError(t, tx.Commit())
	f.booking.Start()
	f.waitUntilRelayed()
	f.payments.Start()
	for _, id := range ids {
		require.NoError(t, f.waitForError(id))
	}
	assert.Equal(t, len(ids), f.countCharges())
	assert.Zero(t, f.queryInt(`SELECT count(*) FROM charges a JOIN charges b ON a.receipt < b.receipt AND a.order_id::int > b.order_id::int
		WHERE a.order_id::int % 50 = 0 AND b.order_id::int % 50 = 0`))
}

func TestEachLostMessageIsHarmless(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	f.setFault(func(data []byte) writeOutcome {
		if isCommit(data) || strings.Contains(string(data), "stmtcache") && data[0] == 'B' {
			return []writeOutcome{dropRequest, dropResponse, passWrite}[min(2, rand.IntN(25))]
		}
		return passWrite
	})
	const callCount = 40
	for index := range callCount {
		f.commitCall(fmt.Sprint(index))
		time.Sleep(5 * time.Millisecond) // The calls are spread over batches.
	}
	f.waitUntilDelivered()
	assert.Equal(t, callCount, f.countCharges())
	assert.Equal(t, callCount, f.queryInt(`SELECT count(*) FROM results JOIN charges USING (order_id, receipt)`))
	assert.Equal(t, callCount, f.queryInt(`SELECT count(DISTINCT order_id) FROM results`))
}

func TestLateRelayIsRefusedAfterPruning(t *testing.T) {
	f := newFixture(t)
	f.options.Retention = time.Millisecond
	f.booking.Config.Retention, f.booking.Config.IdempotencyKeyRetention = time.Millisecond, time.Millisecond
	id := f.commitCall("first")
	f.cluster.Start()
	f.waitUntilDelivered()
	kerneltest.WaitUntil(t, "the row is pruned", func() bool { return errors.Is(f.waitForError(id), callkernel.ErrUnknownCall) })

	incarnation := f.queryInt(`SELECT incarnation FROM callkernel_relays WHERE service = 'booking'`)
	late := &relay{Attachment: f.attachment, committed: cursor{incarnation: int64(incarnation)}}
	formed := cursor{late.committed.incarnation, 1}
	isFormed, err := late.formBatch(f.ctx)
	require.NoError(t, err)
	assert.False(t, isFormed)
	require.ErrorContains(t, late.commitBatch(f.ctx, formed), "does not follow")
	result := &pendingResult{storedCall: storedCall{ID: id, Method: charge.String(), State: callkernel.StateDone, Response: []byte("1")}}
	require.NoError(t, (&delivery{Attachment: f.attachment}).deliverInTransaction(f.ctx, result, f.attachment.hooks[charge.String()]))
	assert.Equal(t, 1, f.countCharges())
	assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM results`))
}

func TestConcurrentRelaysSendEachCallOnce(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	for range 3 {
		go f.attachment.repeatTask(f.ctx, "relay the calls", (&relay{Attachment: f.attachment}).runRound)
	}
	const callCount = 100
	for index := range callCount {
		f.commitCall(fmt.Sprint(index))
	}
	f.waitUntilDelivered()
	assert.Equal(t, callCount, f.countCharges())
	assert.Equal(t, callCount, f.queryInt(`SELECT count(DISTINCT order_id) FROM results WHERE state = 'done'`))
}

func TestFailingHookDelaysOnlyItsCall(t *testing.T) {
	f := newFixture(t)
	var isFixed, hasFailed atomic.Bool
	f.hook = func(ctx context.Context, tx *sql.Tx, result Result[string, int64]) error {
		err := insertResult(ctx, tx, result)
		if result.Request == "bad" && !isFixed.Load() {
			hasFailed.Store(true)
			panic("a bug")
		}
		return err
	}
	f.cluster.Start()
	badID := f.commitCall("bad")
	kerneltest.WaitUntil(t, "the hook has failed", hasFailed.Load)
	require.NoError(t, f.waitForError(f.commitCall("good")))
	assert.Equal(t, callkernel.StatePending, f.getResult(badID).State)
	f.booking.Stop()
	isFixed.Store(true)
	f.booking.Start()
	require.NoError(t, f.waitForError(badID))
	assert.Equal(t, 2, f.queryInt(`SELECT count(*) FROM results`))
}

func TestResultWaitsForReleaseThatRelaysItsMethod(t *testing.T) {
	f := newFixture(t)
	register := f.booking.Register
	f.booking.Register = func(k *callkernel.Kernel) { f.attachKernel(k) }
	f.cluster.Start()
	id := f.commitCall("order")
	kerneltest.WaitUntil(t, "the missing hook is reported", func() bool {
		return slices.ContainsFunc(f.booking.GetStats().Methods, func(method callkernel.MethodStats) bool { return method.FailingHooks > 0 })
	})
	f.booking.Register = register
	f.booking.Restart()
	require.NoError(t, f.waitForError(id))
	assert.Equal(t, 1, f.queryInt(`SELECT count(*) FROM results`))
}

func TestRedriveHasItsOwnResultAndCanBeCancelled(t *testing.T) {
	f := newFixture(t)
	var isFixed atomic.Bool
	f.handler = func(ctx context.Context, tx *sql.Tx, order string) (int64, error) {
		if !isFixed.Load() {
			return 0, callkernel.Permanent(errDeclined)
		}
		return insertCharge(ctx, tx, order)
	}
	f.cluster.Start()
	redriveCall := func(id ID) {
		f.booking.Update(func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.Redrive(ctx, f.getResult(id).CallID, callkernel.RedriveOptions{})
			return err
		})
	}
	waitForRedrive := func(id ID) Result[string, int64] {
		var redriveID ID
		kerneltest.WaitUntil(t, "the re-drive has a row", func() bool {
			return f.db.QueryRowContext(f.ctx, `SELECT id FROM results WHERE redrives = $1`, id).Scan(&redriveID) == nil
		})
		return f.getResult(redriveID)
	}
	firstID, secondID := f.commitCall("first"), f.commitCall("second")
	require.ErrorIs(t, f.waitForError(firstID), errDeclined)
	require.ErrorIs(t, f.waitForError(secondID), errDeclined)
	isFixed.Store(true)
	var commitCount atomic.Int32
	f.setFault(func(data []byte) writeOutcome {
		if isCommit(data) && commitCount.Add(1) <= 2 { // Those of the handler and of the hook.
			return dropResponse
		}
		return passWrite
	})
	redriveCall(firstID)
	result := waitForRedrive(firstID)
	assert.Equal(t, []any{callkernel.StateDone, "first", firstID}, []any{result.State, result.Request, result.Redrives})
	require.ErrorIs(t, f.waitForError(firstID), errDeclined)

	_, err := f.payments.Kernel.Pause(f.ctx, callkernel.PauseRequest{Method: "payments.charge"})
	require.NoError(t, err)
	redriveCall(secondID)
	f.commitCancel(secondID)
	assert.Equal(t, callkernel.StateCancelled, waitForRedrive(secondID).State)
	f.waitUntilDelivered()
	assert.Equal(t, 1, f.countCharges())
	assert.Equal(t, 4, f.queryInt(`SELECT count(*) FROM results`))
}

func TestLostKernelPutsItsCallsInDoubt(t *testing.T) {
	f := newFixture(t)
	f.booking.Start()
	sentID := f.commitCall("sent")
	f.waitUntilRelayed()
	f.booking.Stop()
	_ = f.nodeDB.Close() // The former relay ends shortly after its kernel, and could take the next call.
	f.nodeDB = f.db
	unsentID := f.commitCall("unsent")
	f.booking.Config.Path = t.TempDir() + "/booking-1.db"
	f.cluster.Start()
	require.ErrorIs(t, f.waitForError(sentID), callkernel.ErrInDoubt)
	require.NoError(t, f.waitForError(unsentID))
	assert.Equal(t, 1, f.countCharges())
}

func TestRollbackOfPostgreSQLRepeatsNoCall(t *testing.T) {
	f := newFixture(t)
	f.cluster.Start()
	f.waitUntilDelivered()
	require.NoError(t, f.waitForError(f.commitCall("earlier")))
	f.waitUntilDelivered()
	f.booking.Stop()
	sentID, openID := f.commitCall("sent"), f.commitCall("open", callkernel.WithDelay(time.Hour))
	tables := []string{"callkernel_calls", "callkernel_outbox", "callkernel_relays"}
	for _, table := range tables {
		f.execute(fmt.Sprintf(`CREATE TABLE saved_%s AS TABLE %[1]s`, table))
	}
	f.booking.Start()
	require.NoError(t, f.waitForError(sentID))
	kerneltest.WaitUntil(t, "only one call is open", func() bool { return f.booking.QueryInt(`SELECT count(*) FROM callkernelpg_calls`) == 1 })
	f.waitUntilRelayed()
	var restore string
	for _, table := range tables {
		restore += fmt.Sprintf(`DELETE FROM %s; INSERT INTO %[1]s OVERRIDING SYSTEM VALUE SELECT * FROM saved_%[1]s;`, table)
	}
	f.execute(restore)
	require.ErrorIs(t, f.waitForError(sentID), callkernel.ErrInDoubt)
	f.commitCancel(openID)
	require.ErrorIs(t, f.waitForError(openID), callkernel.ErrCancelled)
	require.NoError(t, f.waitForError(f.commitCall("later")))
	assert.Equal(t, 3, f.countCharges())
}

func TestBadInputIsRefused(t *testing.T) {
	f := newFixture(t)
	unknown := callkernel.NewMethod[string, string]("unknown", "method")
	f.booking.Config.MaxPayloadBytes = 1000
	register := f.booking.Register
	f.booking.Register = func(k *callkernel.Kernel) {
		register(k)
		Relay(f.attachment, unknown, nil)
		_, err := f.store.Attach(f.ctx, k)
		require.ErrorContains(t, err, "already has a Store")
	}
	f.cluster.Start()
	_, err := f.store.Attach(f.ctx, f.payments.Kernel)
	require.ErrorContains(t, err, "belongs to service payments")
	_, err = f.store.Attach(f.ctx, f.booking.Kernel)
	require.ErrorContains(t, err, "the kernel has started")

	tx := f.beginTx()
	for _, option := range []callkernel.CallOption{
		callkernel.WithIdempotencyKey("key"), callkernel.WithLabel(Label, "x"), callkernel.WithRoutingKey(""),
	} {
		_, err := Call(f.ctx, f.store, tx, charge, "order", option)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	}
	require.ErrorIs(t, Cancel(f.ctx, f.store, tx, "17"), callkernel.ErrInvalidArgument)
	require.ErrorIs(t, Cancel(f.ctx, f.store, tx, newID()), callkernel.ErrUnknownCall)
	unknownID, err := Call(f.ctx, f.store, tx, unknown, "request")
	require.NoError(t, err)
	largeID, misroutedID := f.addCall(tx, strings.Repeat("x", 2000)), f.addCall(tx, "order", callkernel.WithInstance("payments-9"))
	validID := f.addCall(tx, "order")
	require.NoError(t, tx.Commit(), "no refusal has aborted the transaction")
	_, err = Wait(f.ctx, f.store, unknown, unknownID)
	require.ErrorIs(t, err, callkernel.ErrUnknownService)
	require.ErrorIs(t, f.waitForError(unknownID), callkernel.ErrInvalidArgument)
	require.ErrorIs(t, f.waitForError(largeID), callkernel.ErrPayloadTooLarge)
	require.ErrorContains(t, f.waitForError(misroutedID), "payments-9")
	require.NoError(t, f.waitForError(validID))

	f.execute(`UPDATE callkernel_schema SET version = 2`)
	_, err = Open(f.ctx, f.db, "booking", Options{})
	require.ErrorContains(t, err, "they have version 2")
}

func TestConcurrentOpensCreateTheTablesOnce(t *testing.T) {
	f := newFixture(t)
	f.execute(`DROP TABLE callkernel_schema, callkernel_calls, callkernel_outbox, callkernel_relays, callkernel_slots`)
	errs := make(chan error)
	for range 8 {
		go func() {
			_, err := Open(f.ctx, f.db, "booking", Options{})
			errs <- err
		}()
	}
	for range 8 {
		assert.NoError(t, <-errs)
	}
}

// A new CallOption adds a field, which codeOptions has to store.
func TestEachFieldOfCallRequestIsConsidered(t *testing.T) {
	stored := "Method Payload TrailerBytes RoutingKey SameInstanceAs Instance AllowsAnyInstance OrderingKey Metadata Labels Start Deadline Detached " +
		"Precedence"
	irrelevant := "Fingerprints FieldHashes IdempotencyKey TimeoutExcludesQueue submitTime hasSubmitTime IsCompensation Compensates " +
		"IsAwaitedByRedrive Submitter MayRepeat RequiresResultHook IgnoresBacklogLimit HasPriority"
	for field := range reflect.TypeFor[protocol.CallRequest]().Fields() {
		assert.Contains(t, strings.Fields(stored+" "+irrelevant), field.Name)
	}
}
