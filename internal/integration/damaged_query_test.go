package integration_test

import (
	"bytes"
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestQueryThatReadsDamagedPageIsRepeatedAtNextLeader(t *testing.T) {
	t.Parallel()
	const storedText = "a row that one page holds"
	query := callkernel.NewQuery[string, string]("storage", "read")
	s := newStorageService(t.Context(), t, func(_ context.Context, k *callkernel.Kernel) error {
		query.Handle(k, func(ctx context.Context, tx *callkernel.Tx, _ string) (text string, err error) {
			err = tx.QueryRowContext(ctx, "SELECT text FROM notes").Scan(&text)
			return text, err
		})
		return nil
	})
	// The blob causes a checkpoint.
	damaged := s.waitForKernel(func(k *callkernel.Kernel) bool {
		return executeSQL(s.ctx, k.Update, "CREATE TABLE IF NOT EXISTS notes AS SELECT 'a row that ' || 'one page holds' AS text") == nil &&
			executeSQL(s.ctx, k.Update, "CREATE TABLE IF NOT EXISTS blobs AS SELECT zeroblob(5e6)") == nil &&
			executeSQL(s.ctx, k.Update, "PRAGMA user_version = 1") == nil
	})
	var content []byte
	kerneltest.WaitUntil(t, "a checkpoint has copied the row and the blob", func() bool {
		var err error
		content, err = os.ReadFile(damaged.Config().Path)
		require.NoError(t, err)
		require.NoError(t, executeSQL(s.ctx, damaged.Update, "PRAGMA user_version = 1"))
		return len(content) > 5e6 && bytes.Contains(content, []byte(storedText))
	})
	file, err := os.OpenFile(damaged.Config().Path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("A"), int64(bytes.Index(content, []byte(storedText))))
	require.NoError(t, err)

	text, err := query.RunAt(s.ctx, s.nodes[0], "key", "")

	require.NoError(t, err)
	assert.Equal(t, storedText, text)
	assert.ErrorContains(t, damaged.Err(), "does not match its checksum")
}
