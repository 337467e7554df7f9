package apitest_test

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	_ "modernc.org/sqlite"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOpenRejectsInvalidConfig(t *testing.T) {
	ctx, nodes := newCluster(t, "payments-1")
	for expected, modify := range map[string]func(*callkernel.Config){
		"Config.Path is empty":         func(c *callkernel.Config) { c.Path = "" },
		"are only for OpenNode":        func(c *callkernel.Config) { c.SchemaVersion = 1 },
		"Config.Directory is nil":      func(c *callkernel.Config) { c.Directory = nil },
		`"docks-9" is not in the`:      func(c *callkernel.Config) { c.Instance = "docks-9" },
		"one of Config.TLS":            func(c *callkernel.Config) { c.Insecure = false },
		"and Config.Insecure":          func(c *callkernel.Config) { c.TLS = new(callkernel.TLSConfig) },
		"Config.Retention is negative": func(c *callkernel.Config) { c.Retention = -1 },
		"Config.MaxPayloadBytes is":    func(c *callkernel.Config) { c.MaxPayloadBytes = 65 << 20 },
	} {
		config := nodes[0].Config
		modify(&config)
		_, err := callkernel.Open(ctx, config)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
		require.ErrorContains(t, err, expected)
	}
	require.NoFileExists(t, nodes[0].Config.Path)
}

func TestOpenRejectsDatabaseOfAnotherInstance(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	completeCall(t, caller, charge, 1)
	caller.Stop()
	callee.Stop()

	caller.Config.Path = callee.Config.Path
	err := caller.Open()
	require.ErrorIs(t, err, callkernel.ErrWrongDatabase)
	require.ErrorContains(t, err, "payments-1")

	callee.Start()
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

func TestOpenRejectsFileThatIsNoDatabase(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	content := bytes.Repeat([]byte("customer,amount\n"), 1000)
	require.NoError(t, os.WriteFile(nodes[0].Config.Path, content, 0o600))
	require.ErrorIs(t, nodes[0].Open(), callkernel.ErrCorrupt)
	require.Equal(t, content, readDatabaseFile(t, nodes[0]))
}

func TestOpenKeepsTablesOfExistingDatabase(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	execOutsideKernel(t, nodes[0], effectsSchema+"; INSERT INTO effects VALUES ('charge', 1)")
	startNode(nodes[0], handleCharge)
	completeCall(t, nodes[0], charge, 2)
	require.Equal(t, []int{1, 2}, listEffects(t, nodes[0], "charge"))
}

func TestOpenRejectsNewerSchema(t *testing.T) {
	_, node := startSingleNode(t)
	node.Stop()
	execOutsideKernel(t, node, "UPDATE callkernel_meta SET version = version + 1")
	// A newer release would have left valid page checksums, which the first attempt adds.
	require.ErrorIs(t, node.Open(), callkernel.ErrUnsupportedVersion)
	before := readDatabaseFile(t, node)
	require.ErrorIs(t, node.Open(), callkernel.ErrUnsupportedVersion)
	require.True(t, bytes.Equal(before, readDatabaseFile(t, node)), "Open changed the database file")
}

func TestFailedOpenReleasesDatabase(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	listener, err := net.Listen("tcp", nodes[0].Address)
	require.NoError(t, err)
	require.ErrorContains(t, nodes[0].Open(), nodes[0].Address)
	require.NoError(t, listener.Close())
	require.NoError(t, nodes[0].Open())
}

func TestListenAddressOverridesDirectory(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	nodes[0].Config.ListenAddress = kerneltest.ReserveAddress(t)
	nodes[0].Start()
	conn, err := net.Dial("tcp", nodes[0].Config.ListenAddress)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

func TestNoCallRunsBeforeStart(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(callee, handleCharge)
	require.NoError(t, caller.Open())
	id := kerneltest.Call(caller, charge, 1)
	completeCall(t, callee, charge, 2)
	require.Equal(t, []int{2}, listEffects(t, callee, "charge"))

	require.NoError(t, caller.Kernel.Start(ctx))
	requireDone(t, caller, charge, id, 1)
}

func TestStartReportsInvalidRegistration(t *testing.T) {
	t.Parallel()
	for name, register := range map[string]registration{
		"two handlers":     func(k *callkernel.Kernel) { handleCharge(k); handleLong(charge, nil)(k) },
		"two hooks":        func(k *callkernel.Kernel) { recordResults(k); recordResults(k) },
		"another service":  func(k *callkernel.Kernel) { book.HandleTx(k, applyCharge) },
		"invalid name":     func(k *callkernel.Kernel) { callkernel.NewMethod[int, int]("payments", "a b").HandleTx(k, applyCharge) },
		"nil handler":      func(k *callkernel.Kernel) { charge.HandleTx(k, nil) },
		"nil hook":         func(k *callkernel.Kernel) { reminder.OnFire(k, nil) },
		"negative limit":   func(k *callkernel.Kernel) { charge.HandleTx(k, applyCharge, callkernel.WithConcurrencyLimit(-1)) },
		"negative timeout": func(k *callkernel.Kernel) { charge.HandleTx(k, applyCharge, callkernel.WithAttemptTimeout(-1)) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, nodes := newCluster(t, "payments-1")
			require.NoError(t, nodes[0].Open())
			register(nodes[0].Kernel)
			require.ErrorIs(t, nodes[0].Kernel.Start(ctx), callkernel.ErrInvalidArgument)
		})
	}
}

func TestStartedKernelRefusesRegistrationAndStart(t *testing.T) {
	ctx, node := startSingleNode(t)
	require.ErrorIs(t, node.Kernel.Start(ctx), callkernel.ErrInvalidArgument)
	require.Panics(t, func() { handleCharge(node.Kernel) })
}

func TestShutdownEndsWaitsAndLaterOperations(t *testing.T) {
	ctx, node := startSingleNode(t)
	k := node.Kernel
	id := kerneltest.Call(node, charge, 1, callkernel.WithDelay(time.Hour))
	var waiter errgroup.Group
	waiter.Go(func() error {
		_, err := charge.Wait(ctx, k, id)
		return err
	})
	require.NoError(t, k.Err())

	node.Stop()
	receiveValue(t, k.Done())
	doNothing := func(context.Context, *callkernel.Tx) error { return nil }
	_, statusErr := k.GetStatus(ctx, id)
	for _, err := range []error{waiter.Wait(), k.Err(), k.Update(ctx, doNothing), k.View(ctx, doNothing), k.Drain(ctx), statusErr} {
		require.ErrorIs(t, err, callkernel.ErrStopped)
	}
	require.NoError(t, k.Shutdown(ctx))
}

func TestHandlerFinishesInShutdownGracePeriod(t *testing.T) {
	ctx, caller, callee := newPair(t)
	callee.Config.ShutdownGracePeriod = time.Hour
	blocker := newLatch()
	startNode(callee, handleLong(charge, blocker.blockAttempt))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	receiveValue(t, blocker.arrivals)

	time.AfterFunc(20*time.Millisecond, blocker.release)
	require.NoError(t, callee.Kernel.Shutdown(ctx))
	callee.Start()
	requireDone(t, caller, charge, id, 1)
	require.Empty(t, blocker.arrivals, "the handler ran again")
}

func TestShutdownContextBoundsHandlerThatIgnoresItsContext(t *testing.T) {
	ctx, caller, callee := newPair(t)
	callee.Config.ShutdownGracePeriod = time.Hour
	blocker := newLatch()
	startNode(callee, handleLong(charge, func(_ context.Context, run *callkernel.Run, request int) error {
		return blocker.blockAttempt(ctx, run, request)
	}))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	receiveValue(t, blocker.arrivals)

	shutdownCtx, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	require.NoError(t, callee.Kernel.Shutdown(shutdownCtx))
	callee.Start()
	blocker.release()
	requireDone(t, caller, charge, id, 1)
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
}

// execOutsideKernel changes the database of a stopped node with the ordinary SQLite driver.
func execOutsideKernel(t *testing.T, node *kerneltest.Node, query string) {
	t.Helper()
	database, err := sql.Open("sqlite", node.Config.Path)
	require.NoError(t, err)
	_, err = database.ExecContext(t.Context(), query)
	require.NoError(t, errors.Join(err, database.Close()))
}

func readDatabaseFile(t *testing.T, node *kerneltest.Node) []byte {
	t.Helper()
	content, err := os.ReadFile(node.Config.Path)
	require.NoError(t, err)
	return content
}

func TestPathIsAlwaysAFileName(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"with space.db", "file:a.db?mode=memory#b", ":memory:", "50%41 ø.db"} {
		t.Run(name, func(t *testing.T) {
			_, nodes := newCluster(t, "payments-1")
			node, directory := nodes[0], filepath.Join(t.TempDir(), "missing")
			node.Config.Path = filepath.Join(directory, name)
			require.ErrorContains(t, node.Open(), directory)

			require.NoError(t, os.Mkdir(directory, 0o700))
			startNode(node, handleCharge)
			id := completeCall(t, node, charge, 1)
			node.Restart()
			requireDone(t, node, charge, id, 1)
			require.FileExists(t, node.Config.Path)
		})
	}
}

func TestCallThatEndsBeforeStartStillRunsItsHook(t *testing.T) {
	_, caller, _ := newPair(t)
	require.NoError(t, caller.Open())
	require.NoError(t, caller.Kernel.ConfirmInstance(t.Context(), caller.Config.Instance))
	caller.Cancel(kerneltest.Call(caller, charge, 1))
	caller.Stop()
	startNode(caller, recordResults)
	waitForEffects(t, caller, "cancelled", 1)
}
