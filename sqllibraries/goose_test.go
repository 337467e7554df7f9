package sqllibraries

import (
	"context"
	"testing"
	"testing/fstest"

	"github.com/pressly/goose/v3"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestGooseMigratesAllOrNothing(t *testing.T) {
	ctx, node := startNode(t)
	migrations := fstest.MapFS{}
	migrate := func(name, script string) error {
		migrations[name] = &fstest.MapFile{Data: []byte("-- +goose Up\n" + script)}
		return node.Kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			provider, err := goose.NewProvider(goose.DialectSQLite3, tx.DB(), migrations)
			if err != nil {
				return err
			}
			_, err = provider.Up(ctx)
			return err
		})
	}
	require.NoError(t, migrate("1_create.sql", `CREATE TABLE trucks (id INTEGER PRIMARY KEY);
		CREATE TABLE trips (truck INTEGER REFERENCES trucks ON DELETE CASCADE);
		INSERT INTO trucks VALUES (1); INSERT INTO trips VALUES (1);`))
	require.NoError(t, migrate("2_rebuild.sql", `CREATE TABLE new_trucks (id INTEGER PRIMARY KEY, plate TEXT NOT NULL);
		INSERT INTO new_trucks SELECT id, 'none' FROM trucks; DROP TABLE trucks; ALTER TABLE new_trucks RENAME TO trucks;`))
	require.ErrorContains(t, migrate("3_faulty.sql", "DELETE FROM trips;\nINSERT INTO missing VALUES (1);"), "no such table")
	node.Restart()
	require.Equal(t, 2, node.QueryInt("SELECT max(version_id) FROM goose_db_version"))
	require.Equal(t, 1, node.QueryInt("SELECT count(*) FROM trips JOIN trucks ON id = truck WHERE plate = 'none'"))
}
