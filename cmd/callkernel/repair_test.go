package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"text/tabwriter"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// bonusScript shows in the balances how often it was applied.
const bonusScript = "UPDATE accounts SET balance = balance + 1 WHERE id IN (SELECT id FROM restored.accounts)"

func (d *nodeDeployment) buildRepairArgs(script string, flags ...string) []string {
	return append([]string{"repair", "-s", "payments", "--from", d.getPath("copy of 100%?#"), d.writeFile("repair.sql", script)}, flags...)
}

func (d *nodeDeployment) writeCopies() (directory string) {
	directory = d.getPath("copy of 100%?#")
	require.NoError(d.tb, os.RemoveAll(directory))
	d.runCLI(0, "backup", "-s", "payments", directory)
	return directory
}

// openAccountsUntilStopped returns a function that ends the load, and returns the number of its accounts.
func (d *nodeDeployment) openAccountsUntilStopped(nodeIndex int) (stop func() int) {
	var isStopped atomic.Bool
	var accountCount atomic.Int64
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for !isStopped.Load() {
				assert.NoError(d.tb, openAccount(d.tb.Context(), d.nodes[nodeIndex], fmt.Sprint("load-", accountCount.Add(1))))
			}
		})
	}
	stop = func() int {
		isStopped.Store(true)
		clients.Wait()
		return int(accountCount.Load())
	}
	d.tb.Cleanup(func() { stop() })
	return stop
}

func TestRepairReturnsDeletedRowsUnderLoad(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 2, 20)
	d.writeCopies()
	d.execOnInstances(2, 2, "DROP TABLE entries; DELETE FROM accounts;"+accountsSchema)
	stopLoad := d.openAccountsUntilStopped(0)
	args := d.buildRepairArgs("\ufeffBEGIN;\r\n-- The children come first.\r\nINSERT INTO entries (account) SELECT account FROM restored.entries;\r\n" +
		"INSERT INTO accounts SELECT * FROM restored.accounts;\r\nCREATE INDEX by_account ON entries (account);\r\nCOMMIT;\r\n")
	const countQuery = "SELECT count(*) FROM accounts JOIN entries ON account = accounts.id WHERE account LIKE 'account-%'"

	output := d.runCLI(0, append(args, "--dry-run")...).stdout
	assert.Regexp(t, `total +- +accounts +20 +0 +0\ntotal +- +entries +20 +0 +0\npayments.0: created index by_account\n`, output)
	assert.Zero(t, d.sumOverInstances(countQuery))
	assert.Contains(t, d.runCLI(exitUsage, "repair", "-s", "payments", "--yes", "--from", d.getPath("directory.yaml"), "-").stderr, "is a file")
	assert.Contains(t, d.runCLI(0, append(args, "--yes")...).stdout, "Applied the script to 2 of 2 instances")
	assert.Equal(t, 20, d.sumOverInstances(countQuery))
	loadCount := stopLoad()
	assert.Equal(t, 20+loadCount, d.sumOverInstances("SELECT count(*) FROM accounts"))
	assert.Empty(t, d.listCallIDs("--state=in_doubt,failed"))
	for _, node := range d.nodes {
		copies, err := filepath.Glob(filepath.Join(node.Config().DataDirectory, "*", "*"+database.RepairCopySuffix+"*"))
		require.NoError(t, err)
		assert.Empty(t, copies)
	}
}

func TestRepairAppliesAScriptOnce(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 2, 20)
	directory := d.writeCopies()
	args := d.buildRepairArgs(bonusScript, "--yes")
	d.runCLI(0, "repair", "-i", "payments.1", "--from", directory, d.getPath("repair.sql"), "--yes")
	replies := decodeOutput[[]repairReply](d.deployment, 0, args...)
	assert.Equal(t, adminapi.RepairApplied, replies[0].Result.Outcome)
	assert.Equal(t, adminapi.RepairAlreadyApplied, replies[1].Result.Outcome)
	assert.EqualValues(t, 20, replies[0].Result.Tables[0].Updated+replies[1].Result.Tables[0].Updated)
	assert.Equal(t, 220, d.sumOverInstances("SELECT sum(balance) FROM accounts"))

	d.writeCopies()
	assert.Regexp(t, "ada applied this script at .* with another copy; .* --again", d.runCLI(exitFailure, args...).stderr)
	var commands sync.WaitGroup
	for range 3 {
		commands.Go(func() {
			assert.Zero(t, captureCommand(t, d.addFlags(append(slices.Clip(args), "--again"))...).exitCode)
		})
	}
	commands.Wait()
	assert.Equal(t, 240, d.sumOverInstances("SELECT sum(balance) FROM accounts"))
}

func TestRepairAppliesOnceThroughInterruptionAndFailover(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 4, 20)
	d.writeCopies()
	args := d.addFlags(d.buildRepairArgs(bonusScript+
		"; WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT count(*) FROM n", "--yes"))
	failingIndex := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Node)
	stopLoad := d.openAccountsUntilStopped((failingIndex + 1) % 3)
	const sumQuery = "SELECT sum(balance) FROM accounts WHERE id LIKE 'account-%'"
	ctx, cancel := context.WithCancel(t.Context())
	var command sync.WaitGroup
	command.Go(func() { t.Log(captureCommand(contextTB{t, ctx}, args...)) })
	kerneltest.WaitUntil(t, "an instance has applied the script", func() bool { return d.sumOverInstances(sumQuery) > 200 })
	d.stopAtOnce(failingIndex)
	cancel()
	command.Wait()
	output := captureCommand(t, args...)
	require.Zero(t, output.exitCode, output.stderr)
	assert.Equal(t, 220, d.sumOverInstances(sumQuery))
	loadCount := stopLoad()
	assert.Equal(t, 20+loadCount, d.sumOverInstances("SELECT count(*) FROM accounts"))
}

func TestRepairWithAFailingScriptChangesNothing(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 2, 20)
	d.writeCopies()
	d.execOnInstances(1, 2, "CREATE TABLE only_first (id)")
	stopLoad := d.openAccountsUntilStopped(0)
	for statement, expected := range map[string]string{
		"DELETE FROM only_first":         "payments.1: invalid_argument: the statement in line 3: no such table: only_first",
		"DELETE FROM callkernel_records": "reserved for the kernel",
		"REPLACE INTO main.callkernel_meta SELECT * FROM restored.callkernel_meta":                        "reserved for the kernel",
		"CREATE TRIGGER t AFTER UPDATE ON accounts BEGIN DELETE FROM callkernel_meta; END;" + bonusScript: "reserved for the kernel",
		"DROP TABLE callkernel_timers":  "reserved for the kernel",
		"PRAGMA writable_schema = ON":   "not allowed",
		"DETACH restored":               "not allowed",
		"DELETE FROM restored.accounts": "readonly",
		"INSERT OR ROLLBACK INTO accounts SELECT * FROM restored.accounts": "UNIQUE constraint failed",
		"DELETE FROM accounts":               "FOREIGN KEY constraint failed",
		"BEGIN":                              "BEGIN without COMMIT",
		"BEGIN; ROLLBACK":                    "ROLLBACK and savepoints are not allowed",
		"DELETE FROM entries WHERE id = :id": "has a parameter",
	} {
		output := captureCommand(t, d.addFlags(d.buildRepairArgs(bonusScript+";\n-- comment\n"+statement, "--yes"))...)
		assert.NotZero(t, output.exitCode, statement)
		assert.Contains(t, output.stderr, expected, statement)
		assert.Contains(t, output.stderr, "nothing was changed", statement)
	}
	endlessScript := bonusScript + "; UPDATE accounts SET balance = (" + endlessQuery + ")"
	assert.Contains(t, d.runCLI(exitFailure, d.buildRepairArgs(endlessScript, "--yes", "--script-timeout=100ms")...).stderr, "raise --script-timeout")
	assert.Contains(t, d.runCLI(exitUsage, d.buildRepairArgs("-- nothing", "--yes")...).stderr, "no statement")
	d.runCLI(exitUsage, d.buildRepairArgs(bonusScript)...)
	loadCount := stopLoad()
	assert.Equal(t, 10*(20+loadCount), d.sumOverInstances("SELECT sum(balance) FROM accounts"))
	for _, node := range d.nodes {
		assert.Zero(t, node.GetStats().Failovers)
	}
}

func TestRepairRefusesAForeignOrDamagedCopy(t *testing.T) {
	t.Parallel()
	d, other := startAccountNodes(t, 2, 20), startAccountNodes(t, 2, 20)
	directory := d.writeCopies()
	readFile := func(directory, name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return content
	}
	path, intact := filepath.Join(directory, "payments.1.db"), readFile(directory, "payments.1.db")
	for expected, content := range map[string][]byte{
		`is a copy of instance "payments.0"`: readFile(directory, "payments.0.db"),
		"another service or deployment":      readFile(other.writeCopies(), "payments.1.db"),
		"checksum":                           bytes.ReplaceAll(intact, []byte("account-1"), []byte("account-X")),
		"malformed":                          intact[:len(intact)/2],
		"has no callkernel tables":           nil,
		"not a database":                     bytes.Repeat([]byte("text\n"), 1000),
	} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		output := captureCommand(t, d.addFlags(d.buildRepairArgs(bonusScript, "--yes"))...)
		assert.NotZero(t, output.exitCode, expected)
		assert.Regexp(t, "payments.1: .*"+expected, output.stderr)
	}
	require.NoError(t, os.Remove(path))
	assert.Contains(t, d.runCLI(exitUsage, d.buildRepairArgs(bonusScript, "--yes")...).stderr, "does not exist")
	assert.Equal(t, 200, d.sumOverInstances("SELECT sum(balance) FROM accounts"))
}

func TestRepairSummaryCountsInstancesWithoutAnAnswer(t *testing.T) {
	var output strings.Builder
	p := &printer{tabwriter.NewWriter(&output, 0, 0, 1, ' ', 0)}
	printRepair(p, []repairReply{{Instance: "payments.0", Error: &base.Error{Code: base.CodeDeadlineExceeded}}}, false)
	require.NoError(t, p.writer.Flush())
	assert.Contains(t, output.String(), "1 instances have not confirmed it, and may have committed it.")
}
