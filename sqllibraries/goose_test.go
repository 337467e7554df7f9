package sqllibraries

import (
	"cmp"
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

func TestGooseFileControlsItsTransactions(t *testing.T) {
	ctx, node := startNode(t)
	migrations := fstest.MapFS{}
	for name, script := range map[string]string{
		"1_own.sql": "-- +goose NO TRANSACTION\n-- +goose Up\nPRAGMA foreign_keys = OFF;\nBEGIN TRANSACTION;\nCREATE TABLE trucks (id INTEGER);\n" +
			"INSERT INTO trucks VALUES (1);\nCOMMIT;\nPRAGMA foreign_keys = ON;",
		"2_one_text.sql": "-- +goose NO TRANSACTION\n-- +goose Up\n-- +goose StatementBegin\n/* first */ begin immediate;" +
			" INSERT INTO trucks VALUES (2);\n" +
			"CREATE TRIGGER note AFTER DELETE ON trucks BEGIN SELECT 'COMMIT;'; END; END;\nBEGIN; DELETE FROM trucks; ROLLBACK;\n-- +goose StatementEnd",
		"3_interrupted.sql": "-- +goose Up\nCOMMIT;\nINSERT INTO trucks VALUES (4);\nBEGIN;",
		"4_nested.sql":      "-- +goose Up\nBEGIN;\nINSERT INTO trucks VALUES (8);\nCOMMIT;",
	} {
		migrations[name] = &fstest.MapFile{Data: []byte(script)}
	}
	for _, outcome := range []error{errDeclined, nil} {
		require.Zero(t, node.QueryInt("SELECT count(*) FROM sqlite_schema WHERE name = 'trucks'"))
		require.Equal(t, outcome, node.Kernel.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			provider, err := goose.NewProvider(goose.DialectSQLite3, tx.DB(), migrations)
			if err == nil {
				_, err = provider.Up(ctx)
			}
			return cmp.Or(err, outcome)
		}))
	}
	node.Restart()
	require.Equal(t, 15, node.QueryInt("SELECT sum(id) FROM trucks"))
}
