package integration_test

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	createBlobs = "CREATE TABLE IF NOT EXISTS blobs (id INTEGER PRIMARY KEY, body BLOB)"
	// insertManyBlobs writes the 12 MB of its parameter, which exceed the size of a whole commit.
	insertManyBlobs = `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 12000)
		INSERT INTO blobs (body) SELECT substr(?, 1000 * n - 999, 1000) FROM numbers`
	insertEndlessBlobs = `WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)
		INSERT INTO blobs (body) SELECT zeroblob(1000) FROM numbers`
)

func countBlobs(ctx context.Context, k *callkernel.Kernel) (rowCount int, err error) {
	err = k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT count(*) FROM blobs WHERE length(body) = 1000").Scan(&rowCount)
	})
	return rowCount, err
}

// withSmallTransactions limits a function to 1 MiB of pages.
func withSmallTransactions(ctx context.Context) context.Context {
	return base.WithEnvironment(ctx, base.Environment{AdjustLimits: func(limits *base.Limits) {
		limits.MaxChangedBytes, limits.CacheBytes = 1<<20, 256<<10
	}})
}

func TestLargeMigrationReachesFollowersOutsideTheSharedLog(t *testing.T) {
	t.Parallel()
	s := newStorageService(withSmallTransactions(t.Context()), t, func(ctx context.Context, k *callkernel.Kernel) error {
		return executeSQL(ctx, k.Update, createBlobs)
	})
	bodies := make([]byte, 12_000_000)
	rand.Read(bodies) // The log compresses other data, and randomblob is slow under the race detector.
	first := s.waitForKernel(func(k *callkernel.Kernel) bool {
		return executeSQL(s.ctx, k.Migrate, "DELETE FROM blobs;"+insertManyBlobs, bodies) == nil
	})
	for _, config := range s.configs {
		assert.Less(t, sumFileBytes(t, config.DataDirectory, "log-?"), int64(4<<20))
	}

	for index, node := range s.nodes {
		if len(node.ListKernels()) > 0 {
			ended, cancel := context.WithCancel(s.ctx)
			cancel()
			_ = node.Shutdown(ended) // It may report the copies that the node still holds.
			s.nodes = append(s.nodes[:index], s.nodes[index+1:]...)
			break
		}
	}
	for ; s.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for _, k := range append(s.nodes[0].ListKernels(), s.nodes[1].ListKernels()...) {
			if rowCount, err := countBlobs(s.ctx, k); err == nil && k != first {
				require.Equal(t, 12000, rowCount)
				return
			}
		}
	}
	t.Fatal("no follower has taken the instance over")
}

func sumFileBytes(t *testing.T, dataDirectory, pattern string) (byteCount int64) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "*", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		byteCount += info.Size()
	}
	return byteCount
}

func TestOversizedFunctionFailsAloneAndOnce(t *testing.T) {
	t.Parallel()
	var executionCount atomic.Int64
	exceedLimit := func(ctx context.Context, tx *callkernel.Tx) error {
		executionCount.Add(1)
		_, err := tx.ExecContext(ctx, insertEndlessBlobs)
		return err
	}
	short, long := callkernel.NewMethod[int, int]("storage", "short"), callkernel.NewMethod[int, int]("storage", "long")
	s := newStorageService(withSmallTransactions(t.Context()), t, func(ctx context.Context, k *callkernel.Kernel) error {
		short.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, _ int) (int, error) { return 0, exceedLimit(ctx, tx) })
		long.Handle(k, func(context.Context, *callkernel.Run, int) (callkernel.CommitFunc[int], error) {
			return func(ctx context.Context, tx *callkernel.Tx) (int, error) { return 0, exceedLimit(ctx, tx) }, nil
		})
		return executeSQL(ctx, k.Update, createBlobs)
	})
	k := s.waitForKernel(func(*callkernel.Kernel) bool { return true })

	// The first function holds the writer until the others are submitted, so that they share its batch.
	var updates sync.WaitGroup
	insertOne := func() {
		assert.NoError(t, executeSQL(s.ctx, k.Update, "INSERT INTO blobs (body) VALUES (zeroblob(1000))"))
	}
	startOthers := sync.OnceFunc(func() {
		for range 10 {
			updates.Go(insertOne)
		}
		updates.Go(func() { assert.ErrorIs(t, k.Update(s.ctx, exceedLimit), callkernel.ErrTransactionTooLarge) })
		updates.Go(func() {
			ignoreError := func(ctx context.Context, tx *callkernel.Tx) error { _ = exceedLimit(ctx, tx); return nil }
			assert.ErrorIs(t, k.Update(s.ctx, ignoreError), callkernel.ErrTransactionTooLarge)
		})
		for range 10 {
			updates.Go(insertOne)
		}
		time.Sleep(2 * time.Millisecond)
	})
	require.NoError(t, k.Update(s.ctx, func(context.Context, *callkernel.Tx) error { startOthers(); return nil }))
	updates.Wait()
	for key, method := range map[string]*callkernel.Method[int, int]{"short": short, "long": long} {
		id, err := method.Submit(s.ctx, s.nodes[0], key, 0)
		require.NoError(t, err)
		_, err = method.WaitAt(s.ctx, s.nodes[0], id)
		assert.ErrorContains(t, err, string(callkernel.CodeTransactionTooLarge))
	}
	assert.EqualValues(t, 4, executionCount.Load())
	rowCount, err := countBlobs(s.ctx, k)
	require.NoError(t, err)
	assert.Equal(t, 20, rowCount)
}
