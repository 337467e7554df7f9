package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestCopyOfARepairIsHiddenFromOtherFunctionsAndDetached(t *testing.T) {
	path, copyPath := newTestPath(t), newTestPath(t)
	db := openTestDB(t, Options{Path: path})
	commitStatement(t, db, "CREATE TABLE cards (id); INSERT INTO cards VALUES (7)")
	reader, err := OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.Backup(t.Context(), copyPath))
	commitStatement(t, db, "DROP TABLE cards")
	for _, endTransaction := range []func() error{db.Rollback, db.Commit} {
		require.NoError(t, db.RunMigration(func(tx *Tx) error {
			_, err := tx.RunRepairScript(t.Context(), copyPath, "CREATE TABLE saved AS SELECT * FROM restored.cards")
			return err
		}))
		for _, query := range []string{"SELECT id FROM cards", "SELECT count(*) FROM cards", "SELECT 1 FROM restored.cards"} {
			requireCode(t, base.CodeStatementDenied, runStatement(db, query))
		}
		require.NoError(t, endTransaction())
		require.Equal(t, []int64{0}, queryIntegers(t, db, "SELECT count(*) FROM pragma_database_list WHERE name = 'restored'"))
	}
	require.Equal(t, []int64{7}, queryIntegers(t, db, "SELECT id FROM saved"))
}
