package database

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestFailedFunctionDiscardsOnlyItsOwnChanges(t *testing.T) {
	db := openTestDB(t, Options{})
	require.NoError(t, runStatement(db, insertItem, 1))
	require.ErrorIs(t, db.RunFunction(func(tx *Tx) error {
		require.NoError(t, db.Exec("INSERT INTO callkernel_records (id) VALUES (2)"))
		require.NoError(t, execStatement(tx, insertItem, 2))
		require.Equal(t, 2, countItems(t, tx))
		return assert.AnError
	}), assert.AnError)
	requireCode(t, base.CodeStatementDenied, runStatement(db, "INSERT INTO items (id) VALUES (4); COMMIT"))
	require.NoError(t, runStatement(db, insertItem, 3))
	require.NoError(t, db.Commit())

	require.Equal(t, []int64{1, 3}, queryIntegers(t, db, selectItems))
	require.Empty(t, queryIntegers(t, db, "SELECT id FROM callkernel_records"))
	require.NoError(t, db.View(t.Context(), func(tx *Tx) error {
		require.Equal(t, 2, countItems(t, tx))
		return nil
	}))
	requireIntegrity(t, db)
}
