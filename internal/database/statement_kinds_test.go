package database

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsSchemaQuery(t *testing.T) {
	const trigger = "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE WHEN 1 THEN 2 END; DELETE FROM b; END;"
	for query, expected := range map[string]bool{
		"create table a (b DEFAULT '; INSERT'); -- ; DELETE\n;DROP INDEX c;": true,
		trigger + "ALTER TABLE a ADD c":                                      true,
		trigger + "DELETE FROM a":                                            false,
		"CREATE TABLE a (trigger); INSERT INTO a VALUES (1)":                 false,
		"/* CREATE */ SELECT 1":                                              false,
	} {
		require.Equal(t, expected, isSchemaQuery(query), query)
	}
}
