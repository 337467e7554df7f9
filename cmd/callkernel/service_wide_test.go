package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const accountsSchema = `CREATE TABLE IF NOT EXISTS accounts (id TEXT PRIMARY KEY, balance INTEGER NOT NULL);
	CREATE TABLE IF NOT EXISTS entries (id INTEGER PRIMARY KEY, account TEXT NOT NULL REFERENCES accounts ON DELETE CASCADE, note)`

var (
	// openAccountMethod inserts an account with a balance of 10, and one entry.
	openAccountMethod = callkernel.NewMethod[string, struct{}]("payments", "open-account")
	execMethod        = callkernel.NewMethod[string, struct{}]("payments", "exec")
)

// startAccountNodes starts three nodes with a keyed service that has accountCount accounts.
func startAccountNodes(t *testing.T, instanceCount, accountCount int, adjustments ...func(*callkernel.NodeConfig)) *nodeDeployment {
	d := &nodeDeployment{adjustments: adjustments, register: func(k *callkernel.Kernel) {
		// A failure stops the kernel, and the next one repeats the migration.
		_ = k.Migrate(context.Background(), func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, accountsSchema)
			return err
		})
		openAccountMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, id string) (struct{}, error) {
			_, err := tx.ExecContext(ctx, "INSERT INTO accounts VALUES (?1, 10); INSERT INTO entries (account) VALUES (?1)", id)
			return struct{}{}, callkernel.Permanent(err)
		})
		execMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, query string) (struct{}, error) {
			_, err := tx.ExecContext(ctx, query)
			return struct{}{}, callkernel.Permanent(err)
		})
	}}
	content := fmt.Sprintf("services: [{name: payments, instances: %d, keyed: true}]\ninstances:\n", instanceCount)
	for index := range 3 {
		d.adminAddresses = append(d.adminAddresses, kerneltest.ReserveAddress(t))
		content += fmt.Sprintf("- {name: payments-%d, service: payments, address: %q, admin_address: %q}\n",
			index, kerneltest.ReserveAddress(t), d.adminAddresses[index])
	}
	d.startNodes(t.Context(), t, content, make([]string, 3))
	d.waitForStatus(0, hasCopies(3))
	for index := range accountCount {
		require.NoError(t, openAccount(t.Context(), d.nodes[0], fmt.Sprint("account-", index)))
	}
	return d
}

func openAccount(ctx context.Context, node *callkernel.Node, id string) error {
	_, err := openAccountMethod.SubmitAndWait(ctx, node, id, id, callkernel.WithRoutingKey(id))
	return err
}

// execOnInstances runs query on the first instanceCount of totalCount instances. Each query runs only once.
func (d *nodeDeployment) execOnInstances(instanceCount, totalCount int, query string) {
	for index := range instanceCount {
		key := "0"
		for number := 1; callkernel.GetShard(key) != index*callkernel.ShardCount/totalCount; number++ {
			key = strconv.Itoa(number)
		}
		_, err := execMethod.SubmitAndWait(d.tb.Context(), d.nodes[0], fmt.Sprint(index, query), query, callkernel.WithRoutingKey(key))
		require.NoError(d.tb, err)
	}
}

// sumOverInstances returns the sum of the one integer that query returns on each instance.
func (d *nodeDeployment) sumOverInstances(query string) (sum int) {
	d.tb.Helper()
	for _, row := range decodeOutput[[]struct{ Value int }](d.deployment, 0, "sql", "-s", "payments", "SELECT ("+query+") AS value") {
		sum += row.Value
	}
	return sum
}

func (d *nodeDeployment) writeFile(name, content string) (path string) {
	require.NoError(d.tb, os.WriteFile(d.getPath(name), []byte(content), 0o600))
	return d.getPath(name)
}

func TestDataCommandsNeedAListedOperator(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 1)
	d.runCLI(0, "certs", "operator", "bo", "--certs-dir", d.certsDirectory)
	d.runCLI(0, "backup", "-s", "payments", d.getPath("backup"))
	leader := d.nodes[d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Node)]
	server, err := admin.StartNode(leader, admin.Options{ListenAddress: kerneltest.ReserveAddress(t), DataOperators: []string{"bo"}})
	require.NoError(t, err)
	defer server.Close()
	for _, args := range [][]string{
		{"sql", "SELECT 1"}, {"backup", d.getPath("second")}, {"repair", "--yes", "--from", d.getPath("backup"), d.writeFile("repair.sql", "SELECT 1")},
	} {
		args = append(args, "--address", server.Address(), "-i", "payments.0")
		assert.Contains(t, d.runCLI(exitDenied, args...).stderr, "operator ada is not in admin.Options.DataOperators")
		d.runCLI(exitDenied, append(args, "--cert", d.getPath("services/payments.crt"))...)
		d.runCLI(0, append(args, "--cert", d.getPath("operators/bo.crt"))...)
	}
}

func TestDataCommandsNeedAWholeSelection(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 2, 0)
	assert.Contains(t, d.runCLI(exitUsage, "sql", "SELECT 1").stderr, "pass --service or --instance")
	assert.Contains(t, d.runCLI(exitUsage, "backup", d.getPath("backup")).stderr, "pass --service or --instance")
	for _, address := range d.adminAddresses {
		d.runCLI(exitUsage, "sql", "--address", address, "-s", "payments", "SELECT 1")
		d.runCLI(exitUsage, "sql", "--address", address, "-i", "payments.0,payments.7", "SELECT 1")
	}
}

func TestDataCommandsWorkOnASingleCopyFromOpen(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.payments.Exec("CREATE TABLE cards (id); INSERT INTO cards VALUES (7)")
	d.runCLI(0, "backup", "-s", "payments,web", d.getPath("backup"))
	d.payments.Exec("DROP TABLE cards")
	script := d.getPath("repair.sql")
	require.NoError(t, os.WriteFile(script, []byte("CREATE TABLE cards AS SELECT * FROM restored.cards"), 0o600))
	assert.Contains(t, d.runCLI(0, "repair", "-s", "payments", "--from", d.getPath("backup"), script, "--yes").stdout, "created table cards")
	d.stopNode(d.payments)
	d.payments.Start()
	assert.Equal(t, "instance    id\npayments-1  7\n", d.runCLI(0, "sql", "-s", "payments", "SELECT * FROM cards").stdout)
}

func TestDataCommandsNeedACertificateByDefault(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 1, 1)
	leader := d.nodes[d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Node)]
	for expectedExitCode, operators := range map[int][]string{exitDenied: nil, 0: {admin.AnonymousOperator}} {
		server, err := admin.StartNode(leader, admin.Options{ListenAddress: kerneltest.ReserveAddress(t), AllowAnonymous: true, DataOperators: operators})
		require.NoError(t, err)
		d.runCLI(expectedExitCode, "sql", "SELECT 1", "--address", server.Address(), "-i", "payments.0", "--cert", d.getPath("services/payments.crt"))
		require.NoError(t, server.Close())
	}
}
