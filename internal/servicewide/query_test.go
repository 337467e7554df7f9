package servicewide

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestQueryDiscardsTheRowsOfAFailedAttemptAndNamesNoFile(t *testing.T) {
	path := t.TempDir() + "/empty.db"
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	queries := []string{"SELECT hex(zeroblob(100000)) AS v", "SELECT 'second' AS v"}
	operation := Operation{Instances: adminapi.Fleet{{Name: "a.0"}}, RetryTimeout: time.Hour, Progress: &Progress{}}
	rows, failures, err := operation.RunQuery(t.Context(), func(ctx context.Context, _ adminapi.Target, output io.Writer) (adminapi.SQLResult, error) {
		result, err := adminapi.RunSQLOnFile(ctx, path, adminapi.SQLRequest{Query: queries[0], Timeout: time.Hour}, output)
		if queries = queries[1:]; err == nil && len(queries) > 0 {
			err = base.Errorf(base.CodeMoved, "the instance has moved")
		}
		return result, err
	})
	require.NoError(t, err)
	require.Empty(t, failures)
	defer rows.Close()
	var scanned []any
	require.NoError(t, rows.Scan(t.Context(), func(_ string, values []any) error {
		scanned = append(scanned, values...)
		return nil
	}))
	assert.Equal(t, []any{"second"}, scanned)
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	assert.Empty(t, entries)
}
