package apitest_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const (
	shipmentSchema = `
		CREATE TABLE shipments (id INTEGER PRIMARY KEY);
		CREATE TABLE parcels (id INTEGER PRIMARY KEY, shipment INTEGER REFERENCES shipments ON DELETE CASCADE);
		INSERT INTO shipments VALUES (1);
		INSERT INTO parcels (shipment) VALUES (1), (1), (1);`
	rebuildShipments = `
		CREATE TABLE new_shipments (id INTEGER PRIMARY KEY, weight INTEGER NOT NULL);
		INSERT INTO new_shipments SELECT id, 0 FROM shipments;
		DROP TABLE shipments;
		ALTER TABLE new_shipments RENAME TO shipments;`
)

func runScript(script string) callkernel.TxFunc {
	return func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, script)
		return err
	}
}

func TestUpdateRefusesDropThatChangesAnotherTable(t *testing.T) {
	ctx, node := startSingleNode(t)
	const dropShipments = "drop table if exists SHIPMENTS"
	node.Exec(dropShipments) // A cached statement must not escape the check.
	node.Exec(shipmentSchema)
	for _, script := range []string{
		rebuildShipments, dropShipments, "PRAGMA foreign_keys = OFF", "ALTER TABLE shipments RENAME TO old; DROP TABLE old",
		"CREATE TABLE labels (parcel INTEGER REFERENCES parcels ON DELETE SET NULL); DROP TABLE parcels",
	} {
		err := node.Kernel.Update(ctx, runScript(script))
		require.ErrorIs(t, err, callkernel.ErrStatementDenied, script)
		require.ErrorContains(t, err, "use Kernel.Migrate")
		require.Equal(t, 3, node.QueryInt("SELECT count(*) FROM parcels"))
	}
	node.Exec("DROP TABLE parcels; DROP TABLE shipments")
}

// TestTemporaryDataIsNotKeptInMemory covers the cause of both benchmarks below.
func TestTemporaryDataIsNotKeptInMemory(t *testing.T) {
	const tempStoreFile = 1
	_, node := startSingleNode(t)
	require.Equal(t, tempStoreFile, node.QueryInt("PRAGMA temp_store"))
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		var tempStore int
		err := tx.QueryRowContext(ctx, "PRAGMA temp_store").Scan(&tempStore)
		if tempStore != tempStoreFile {
			return fmt.Errorf("temp_store is %d", tempStore)
		}
		return err
	})
}

func TestPermanentRollbackFailsAtOnce(t *testing.T) {
	var attemptCount atomic.Int32
	violate := func(ctx context.Context, tx *callkernel.Tx) (int, error) {
		attemptCount.Add(1)
		return 0, callkernel.Permanent(fmt.Errorf("%w: %w", errDeclined, insertEffect(ctx, tx, "overdraft", 1)))
	}
	_, node := startSingleNode(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ int) (int, error) { return violate(ctx, tx) }, quickRetries)
		refund.Handle(k, func(context.Context, *callkernel.Run, int) (intCommit, error) { return violate, nil }, quickRetries)
	})
	node.Exec("CREATE TRIGGER refuse BEFORE INSERT ON effects BEGIN SELECT RAISE(ROLLBACK, 'no funds'); END")
	for _, method := range []intMethod{charge, refund} {
		_, err := kerneltest.CallAndWait(node, method, 1)
		require.EqualValues(t, 1, attemptCount.Swap(0))
		require.ErrorIs(t, err, errDeclined)
	}
}

func TestTransactionHasLimitOfCallsAndBytes(t *testing.T) {
	ctx, node := startSingleNode(t)
	upload := callkernel.NewMethod[[]byte, []byte]("payments", "upload", callkernel.WithCodec(callkernel.BytesCodec{}))
	for expectedCount, payload := range map[int][]byte{100_000: nil, 64: make([]byte, 4<<20)} {
		callCount := 0
		err := node.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			for index := range expectedCount + 1 {
				callCount = index
				if _, err := upload.Call(ctx, tx, payload); err != nil {
					return err
				}
			}
			return errTransient
		})
		require.EqualValues(t, "transaction_too_large", callkernel.GetCode(err))
		require.Equal(t, expectedCount, callCount)
	}
}

func TestConcurrentViewsQueue(t *testing.T) {
	const viewCount, maxRunning = 700, 64
	ctx, node := startSingleNode(t)
	var runningCount atomic.Int32
	var group errgroup.Group
	released := make(chan struct{})
	doNothing := func(context.Context, *callkernel.Tx) error { return nil }
	for index := range viewCount {
		group.Go(func() error {
			return node.Kernel.View(ctx, func(viewCtx context.Context, _ *callkernel.Tx) error {
				defer runningCount.Add(-1)
				if count := runningCount.Add(1); count > maxRunning {
					return fmt.Errorf("%d Views run at once", count)
				}
				<-released
				// Each kind of nesting must pass the queue of the outer Views.
				switch index % 3 {
				case 0:
					return node.Kernel.View(ctx, doNothing)
				case 1:
					var inner errgroup.Group
					inner.Go(func() error { return node.Kernel.View(viewCtx, doNothing) })
					return inner.Wait()
				default:
					return node.Kernel.Update(ctx, func(context.Context, *callkernel.Tx) error { return node.Kernel.View(ctx, doNothing) })
				}
			})
		})
	}
	kerneltest.WaitUntil(t, "all slots are in use", func() bool { return runningCount.Load() >= maxRunning })
	shortCtx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	queuedErr := node.Kernel.View(shortCtx, doNothing)
	close(released)
	require.NoError(t, group.Wait())
	require.ErrorIs(t, queuedErr, context.DeadlineExceeded)
}
