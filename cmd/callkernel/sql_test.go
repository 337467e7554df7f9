package main

import (
	"context"
	"crypto/rand"
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const endlessQuery = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n, accounts"

func TestSQLPrintsExactValues(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 0)
	d.execOnInstances(1, 1, "CREATE TABLE times (at DATETIME); INSERT INTO times VALUES ('2027-01-10 08:00:00')")
	for _, test := range []struct{ expression, table, csv, json string }{
		{"9223372036854775807", "9223372036854775807", "9223372036854775807", "9223372036854775807"},
		{"-9007199254740993", "-9007199254740993", "-9007199254740993", "-9007199254740993"},
		{"1.0", "1.0", "1.0", "1.0"},
		{"0.1 + 0.2", "0.30000000000000004", "0.30000000000000004", "0.30000000000000004"},
		{"1e300", "1e+300", "1e+300", "1e+300"},
		{"-1e999", "-9e999", "-9e999", "-9e999"},
		{"NULL", "NULL", "", "null"},
		{"'NULL'", `"NULL"`, `"NULL"`, `"NULL"`},
		{"''", `""`, `""`, `""`},
		{"'007'", "007", `"007"`, `"007"`},
		{"x'00ff'", "x'00ff'", `\x00ff`, `{"blob_base64":"AP8="}`},
		{"x''", "x''", `\x`, `{"blob_base64":""}`},
		{"CAST(x'ff' AS TEXT)", `"\xff"`, "\"\xff\"", `{"text_base64":"/w=="}`},
		{`'Å,"\' || char(10, 0, 27)`, `"Å,\"\\\n\x00\x1b"`, "\"Å,\"\"\\\n\x00\x1b\"", `"Å,\"\\\u000a\u0000\u001b"`},
		{"(SELECT at FROM times)", "2027-01-10 08:00:00", `"2027-01-10 08:00:00"`, `"2027-01-10 08:00:00"`},
	} {
		args := []string{"sql", "-s", "payments", "SELECT " + test.expression + " AS v; -- comment"}
		assert.Equal(t, "instance    v\npayments.0  "+test.table+"\n", d.runCLI(0, args...).stdout)
		assert.Equal(t, "\"instance\",\"v\"\n\"payments.0\","+test.csv+"\n", d.runCLI(0, append(args, "--csv")...).stdout)
		assert.Equal(t, "[\n{\"instance\":\"payments.0\",\"v\":"+test.json+"}\n]\n", d.runCLI(0, append(args, "--json")...).stdout)
	}
	assert.Equal(t, "[\n"+`{"instance":"payments.0","instance:2":1,"a":2,"a:2":3}`+"\n]\n",
		d.runCLI(0, "sql", "-s", "payments", "--json", "SELECT 1 AS instance, 2 AS a, 3 AS a").stdout)
	assert.Equal(t, "[]\n", d.runCLI(0, "sql", "-s", "payments", "--json", "SELECT 1 WHERE false").stdout)
}

func TestSQLReturnsTheRowsOfEveryInstanceOrNone(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 4, 20)
	const largeQuery = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT id, i, hex(zeroblob(50)) FROM accounts, n"
	countRows := func() int {
		records, err := csv.NewReader(strings.NewReader(d.runCLI(0, "sql", "-s", "payments", "--csv", largeQuery).stdout)).ReadAll()
		require.NoError(t, err)
		return len(records) - 1
	}
	assert.Equal(t, 20_000, countRows())
	d.execOnInstances(1, 4, "ALTER TABLE accounts ADD COLUMN currency")
	output := d.runCLI(exitUsage, "sql", "-s", "payments", "SELECT * FROM accounts")
	assert.Contains(t, output.stderr, `payments.1,payments.2,payments.3: invalid_argument: it has the columns ["id" "balance"], but payments.0 has`)
	assert.Empty(t, output.stdout)

	d.stopAtOnce(d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Node))
	assert.Equal(t, 20_000, countRows(), "the command waits for the failover")
	for index := range d.nodes[1:] {
		d.stopAtOnce(index)
	}
	output = d.runCLI(exitUnreachable, "sql", "-s", "payments", "--timeout=300ms", "SELECT 1")
	assert.Contains(t, output.stderr, "payments.3")
	assert.Empty(t, output.stdout)
}

func TestSQLRefusesAllButOneReadOnlyStatement(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 1)
	for query, expected := range map[string]string{
		"DELETE FROM accounts":                       "not a read-only query",
		"DELETE FROM accounts RETURNING id":          "not a read-only query",
		"CREATE TEMP TABLE t (a)":                    "not a read-only query",
		"COMMIT":                                     "not a read-only query",
		"PRAGMA user_version = 3":                    "not a read-only query",
		"VACUUM INTO '" + d.getPath("copy.db") + "'": "not a read-only query",
		"ATTACH '" + d.getPath("copy.db") + "' AS c": "ATTACH and DETACH are not allowed",
		"PRAGMA wal_checkpoint":                      "not allowed",
		"SELECT 1; DELETE FROM accounts":             "more than one statement",
		"SELECT ?":                                   "has a parameter",
		" ; ":                                        "no statement",
		"SELECT * FROM acounts":                      "no such table: acounts",
		"SELECT zeroblob(1000000000)":                "too big",
	} {
		assert.Contains(t, d.runCLI(exitUsage, "sql", "-s", "payments", query).stderr, expected, query)
	}
	assert.NoFileExists(t, d.getPath("copy.db"))
	assert.Equal(t, 1, d.sumOverInstances("SELECT count(*) FROM accounts"))
	assert.Contains(t, d.runCLI(exitFailure, "sql", "-s", "payments", "--query-timeout=10ms", endlessQuery).stderr, "raise --query-timeout")
}

func TestSQLBlocksNeitherCallsNorAHandover(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 1)
	leaderIndex := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Node)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	outputs := make(chan commandOutput)
	go func() {
		outputs <- captureCommand(contextTB{t, ctx}, d.addFlags([]string{"sql", "-s", "payments", "--query-timeout=1h", endlessQuery})...)
	}()
	kerneltest.WaitUntil(t, "the query holds a snapshot", func() bool {
		d.execOnInstances(1, 1, fmt.Sprintf("INSERT INTO entries (account, note) VALUES ('account-0', zeroblob(4000000)) -- %s", rand.Text()))
		stats, err := d.nodes[leaderIndex].ListKernels()[0].GetStats(t.Context())
		return err == nil && stats.Storage.BlockedCheckpoints > 0
	})
	require.NoError(t, openAccount(t.Context(), d.nodes[0], "during the query"))
	require.NoError(t, d.nodes[leaderIndex].ShutdownForRestart(t.Context()))
	require.NoError(t, openAccount(t.Context(), d.nodes[(leaderIndex+1)%3], "after the handover"))
	cancel()
	const expectedMessage = "callkernel: the command was interrupted; no row was printed, because the result is incomplete\n"
	assert.Equal(t, commandOutput{exitFailure, "", expectedMessage}, <-outputs)
}
