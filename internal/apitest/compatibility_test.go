package apitest_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// A fixture is the databases of booking-1 and payments-1 as one format version wrote them, with every
// kind of record open. The fixture of a released version is never written again.
var (
	shouldWriteFixture = flag.Bool("write-fixture", false, "write the fixture of the current format version")

	fixtureTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	archive     = callkernel.NewMethod[string, int]("payments", "archive")
	// annotate is called with an omitted field and with one that its handler lacks, so its request needs its envelope.
	annotate = callkernel.NewMethod[annotatedOrder, int]("payments", "annotate")
	// archiveRequest takes two rows of callkernel_payloads.
	archiveRequest = strings.Repeat("manifest", 33_000)
)

type annotatedOrder struct {
	order

	Coupon string
}

// The requests below packedCallCount are made in one transaction, so that they are stored in packs.
const (
	packedCallCount = 40

	boundRequest = 100 + iota
	backlogRequest
	delayedRequest
	orderedRequest
	keyedRequest
	stepResult
)

func getFixturePath(version int, node *kerneltest.Node) string {
	return filepath.Join("testdata", fmt.Sprint("format-", version), filepath.Base(node.Config.Path))
}

// newFixturePair returns nodes that take a copied database for the original, at fixtureTime plus age.
func newFixturePair(t *testing.T, age time.Duration) (ctx context.Context, caller, callee *kerneltest.Node) {
	ctx, caller, callee = newPair(t)
	for _, node := range caller.Cluster.Nodes {
		node.Environment.FileIdentity = "fixture"
		installClock(node).offset.Store(int64(time.Until(fixtureTime.Add(age))))
	}
	return ctx, caller, callee
}

func copyFixtureFile(t *testing.T, source, destination string) {
	content, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(destination), 0o755))
	require.NoError(t, os.WriteFile(destination, content, 0o644))
}

// copyFixture copies the database at source, and the directory with its log, which it has from format 8 on.
func copyFixture(t *testing.T, source, destination string) {
	const logSuffix = ".replicas"
	copyFixtureFile(t, source, destination)
	if _, err := os.Stat(source + logSuffix); err == nil {
		require.NoError(t, os.RemoveAll(destination+logSuffix))
		require.NoError(t, os.CopyFS(destination+logSuffix, os.DirFS(source+logSuffix)))
	}
}

// handleSleepingParent saves stepValue as a step, calls a child with it, and sleeps before it waits.
func handleSleepingParent(stepValue int) registration {
	return handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) error {
		request, err := callkernel.Do(ctx, run, "quote", func(context.Context) (int, error) { return stepValue, nil })
		if err != nil || request != stepResult {
			return callkernel.Permanent(fmt.Errorf("step quote returned %d: %w", request, err))
		}
		child, err := charge.CallChild(ctx, run, "charge", request)
		if err == nil {
			err = run.Sleep(ctx, "pause", 5*time.Minute)
		}
		if err == nil {
			_, err = child.Wait(ctx)
		}
		return err
	})
}

// finishPackedCalls makes calls that move from an open pack to a closed one, and returns the call of request 1.
func finishPackedCalls(t *testing.T, caller *kerneltest.Node) callkernel.CallID {
	ids := callRange(caller, refund, packedCallCount)
	requireAllDone(t, caller, refund, ids)
	require.Zero(t, caller.QueryInt(fmt.Sprint("SELECT count(*) FROM callkernel_records WHERE id = ", ids[1].Counter)))
	return ids[1]
}

func TestWriteFixture(t *testing.T) {
	if !*shouldWriteFixture {
		t.Skip("needs -write-fixture")
	}
	_, caller, callee := newFixturePair(t, 0)
	startNode(callee, handleRefund)
	startNode(caller)
	completeCall(t, caller, refund, keyedRequest) // The next calls are then bound at once.
	caller.Exec("CREATE TABLE finished AS SELECT ? AS id", finishPackedCalls(t, caller))
	caller.Stop()
	callee.Exec("DELETE FROM effects")
	tokens := make(chan string, 1)
	startNode(caller, recordResults, recordReminders, handleSleepingParent(stepResult), handleFormat8Methods(tokens), func(k *callkernel.Kernel) {
		refund.OnResult(k, func(context.Context, *callkernel.Tx, intResult) error { return errTransient })
		callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "yearly", Cron: "0 0 1 6 *"}, closeBooks) // Its first start is a gap.
	})
	requireAllDone(t, caller, refund, callRange(caller, refund, packedCallCount))
	require.Positive(t, callee.QueryInt("SELECT count(*) FROM callkernel_closed_packs"))

	blocker := newLatch()
	callee.Stop()
	startNode(callee, handleLong(charge, blocker.blockAttempt))
	caller.WaitForState(kerneltest.Call(caller, charge, boundRequest, callkernel.WithOrderingKey("order")), callkernel.StateRunning)
	kerneltest.Call(caller, charge, orderedRequest, callkernel.WithOrderingKey("order"))
	for _, id := range callRange(caller, charge, packedCallCount) {
		caller.WaitForState(id, callkernel.StateRunning)
	}
	callee.Stop()

	kerneltest.WaitUntil(t, "the callee is disconnected", func() bool { return !getPeerStats(caller, callee).Connected })
	kerneltest.Call(caller, charge, backlogRequest, callkernel.WithFairnessKey("tenant"))
	kerneltest.Call(caller, charge, delayedRequest, callkernel.WithDelay(5*time.Minute))
	kerneltest.Call(caller, charge, keyedRequest, callkernel.WithIdempotencyKey("key"))
	kerneltest.Call(caller, archive, archiveRequest)
	kerneltest.Call(caller, annotate, annotatedOrder{order{ID: 7}, "spring"})
	caller.Exec("CREATE TABLE cancels AS SELECT ? AS id", caller.Cancel(kerneltest.Call(caller, archive, "cancelled")))
	kerneltest.Call(caller, book, 1)
	setReminder(caller, 5*time.Minute, 1)
	kerneltest.WaitUntil(t, "the parent sleeps", func() bool { return caller.QueryInt("SELECT count(*) FROM callkernel_steps") == 3 })
	writeFormat8Records(t, caller, tokens)

	for table := range strings.FieldsSeq("open_packs payloads backlog ordering timers children key_log holds callbacks fairness rate_limits") {
		query := "SELECT count(*) FROM callkernel_" + table
		require.Positive(t, caller.QueryInt(query), table)
	}
	caller.Stop()
	for _, node := range caller.Cluster.Nodes {
		copyFixture(t, node.Config.Path, getFixturePath(store.FormatVersion, node))
	}
}

func TestOpenRecordsOfEveryFormatVersionFinish(t *testing.T) {
	for version := 1; version <= store.FormatVersion; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { finishFixture(t, version) })
	}
}

func finishFixture(t *testing.T, version int) {
	ctx, caller, callee := newFixturePair(t, 10*time.Minute)
	for _, node := range caller.Cluster.Nodes {
		copyFixture(t, getFixturePath(version, node), node.Config.Path)
	}
	startNode(callee, handleCharge, handleRefund, func(k *callkernel.Kernel) {
		archive.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request string) (int, error) {
			return 0, insertEffect(ctx, tx, "archive", strings.Compare(request, archiveRequest))
		})
		callkernel.NewMethod[order, int]("payments", "annotate").HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request order) (int, error) {
			return 0, insertEffect(ctx, tx, "annotate", request.ID)
		})
	})
	startNode(caller, recordResults, recordReminders, handleSleepingParent(0), handleFormat8Methods(nil), func(k *callkernel.Kernel) {
		refund.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
			return insertEffect(ctx, tx, "refunded", result.Response/2)
		})
	})
	completeCall(t, caller, charge, keyedRequest, callkernel.WithIdempotencyKey("key"))

	charges := append(makeRange(packedCallCount), boundRequest, backlogRequest, delayedRequest, orderedRequest, keyedRequest, stepResult)
	waitForEffects(t, caller, "done", charges...)
	waitForEffects(t, caller, "refunded", makeRange(packedCallCount)...)
	waitForEffects(t, caller, "charge", 1)
	waitForEffects(t, caller, "reminder", 1)
	if version >= 8 {
		finishFormat8Records(t, caller)
	}
	require.NoError(t, caller.Kernel.DrainAndAbandonKeys(ctx))
	waitForEffects(t, callee, "charge", charges...)
	waitForEffects(t, callee, "refund", makeRange(packedCallCount)...)
	waitForEffects(t, callee, "archive", 0)
	require.Equal(t, store.FormatVersion, caller.QueryInt("SELECT version FROM callkernel_meta"))
	if version >= 5 {
		waitForEffects(t, callee, "annotate", 7)
	}
	if version >= 2 {
		var cancelID callkernel.CancelID
		var finished intResult
		caller.Update(func(ctx context.Context, tx *callkernel.Tx) error {
			var finishedID callkernel.CallID
			err := tx.QueryRowContext(ctx, "SELECT cancels.id, finished.id FROM cancels, finished").Scan(&cancelID, &finishedID)
			if err == nil {
				finished, err = refund.GetResult(ctx, tx, finishedID)
			}
			return err
		})
		require.Equal(t, []int{1, 2}, []int{finished.Request, finished.Response})
		require.Equal(t, stoppedOutcome, caller.WaitCancel(cancelID))
	}
}

func TestOfflineRecoveryKeepsTheFormat(t *testing.T) {
	ctx, caller, _ := newFixturePair(t, time.Minute)
	copyFixtureFile(t, getFixturePath(store.FormatVersion-1, caller), caller.Config.Path)
	_, err := callkernel.Recover(ctx, caller.Config, callkernel.RecoverOptions{Timeout: 100 * time.Millisecond, Force: true})
	require.NoError(t, err)
	db, err := database.Open(database.Options{Path: caller.Config.Path, Environment: system.GetEnvironment(ctx)})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	_, snapshot, err := store.Open(db, store.Identity{Instance: caller.Config.Instance, Epoch: 1, MaxFormat: 1}, base.Limits{}, 0)
	require.NoError(t, err)
	require.Equal(t, store.FormatVersion-1, snapshot.FormatVersion)
}
