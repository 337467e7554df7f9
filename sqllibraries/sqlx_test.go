package sqllibraries

import (
	"context"
	"errors"
	"testing"

	"github.com/jmoiron/sqlx"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestSqlxRunsInTheTransaction(t *testing.T) {
	type truck struct {
		Plate    string `db:"plate"`
		Capacity int    `db:"capacity"`
	}
	ctx, node := startNode(t)
	node.Exec("CREATE TABLE trucks (plate TEXT PRIMARY KEY, capacity INTEGER)")
	expected := []truck{{"AB'1", 20}, {"CD-2", 24}}
	var id callkernel.CallID
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		nested, err := sqlx.NewDb(tx.DB(), "sqlite3").BeginTxx(ctx, nil)
		if err != nil {
			return err
		}
		_, insertErr := nested.NamedExecContext(ctx, "INSERT INTO trucks (plate, capacity) VALUES (:plate, :capacity)", expected)
		id, err = notify.Call(ctx, tx, "added")
		return errors.Join(insertErr, err, nested.Commit())
	})
	requireDone(ctx, t, node, id)
	var actual []truck
	require.NoError(t, node.Kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		return sqlx.NewDb(tx.DB(), "sqlite3").SelectContext(ctx, &actual, "SELECT * FROM trucks ORDER BY plate")
	}))
	require.Equal(t, expected, actual)
}
