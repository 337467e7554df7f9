package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	// insertPaymentMethod inserts a payment, and calls recordMethod.
	insertPaymentMethod = callkernel.NewMethod[string, struct{}]("payments", "pay")
	recordMethod        = callkernel.NewMethod[string, struct{}]("ledger", "record")
)

// switchedStore is an archive whose writes fail while isDown is set.
type switchedStore struct {
	callkernel.ArchiveStore
	isDown atomic.Bool
}

func (s *switchedStore) Put(ctx context.Context, name string, data []byte) error {
	if s.isDown.Load() {
		return errors.New("the store is down")
	}
	return s.ArchiveStore.Put(ctx, name, data)
}

// lossDeployment has the archived service payments, and after its nodes the one of its caller and callee ledger. Both have locks.
type lossDeployment struct {
	*nodeDeployment

	t                *testing.T
	archiveDirectory string
	store            *switchedStore
	configs          []callkernel.NodeConfig
	ledger           *callkernel.Node
}

func newLossDeployment(t *testing.T) *lossDeployment {
	nodes := &nodeDeployment{deployment: &deployment{tb: t, certsDirectory: t.TempDir()}}
	return &lossDeployment{nodeDeployment: nodes, t: t, archiveDirectory: t.TempDir()}
}

// startLossDeployment lists the instances of payments if instanceCount is 0.
func startLossDeployment(t *testing.T, nodeCount, instanceCount int) *lossDeployment {
	t.Parallel()
	d := newLossDeployment(t)
	directoryStore, err := archive.NewDirectoryStore(d.archiveDirectory)
	require.NoError(t, err)
	d.store = &switchedStore{ArchiveStore: directoryStore}
	content := fmt.Sprintf("services: [{name: ledger, replicas: 1}, {name: payments, instances: %d, keyed: true}]\ninstances:\n", instanceCount)
	if instanceCount == 0 {
		content = "services: [{name: ledger, replicas: 1}]\ninstances:\n"
	}
	for index := range nodeCount + 1 {
		config := callkernel.NodeConfig{
			Name: fmt.Sprint("payments-", index), Service: "payments", DataDirectory: t.TempDir(), Setup: d.setUpPayments,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), ShutdownGracePeriod: time.Millisecond,
			Archive: &callkernel.ArchiveConfig{Store: d.store, Interval: 50 * time.Millisecond},
		}
		shards := ""
		if index == nodeCount {
			config.Name, config.Service, config.Setup, config.Archive, shards = "ledger-1", "ledger", d.setUpLedger, nil, ", shards: 0-1023"
		} else if instanceCount == 0 {
			shards = fmt.Sprintf(", shards: %d-%d", index*callkernel.ShardCount/nodeCount, (index+1)*callkernel.ShardCount/nodeCount-1)
		}
		d.configs = append(d.configs, config)
		content += fmt.Sprintf("- {name: %s, service: %s, address: %q, admin_address: %q%s}\n",
			config.Name, config.Service, kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t), shards)
	}
	d.writeDirectory(content)
	d.nodes, d.networks = make([]*callkernel.Node, nodeCount+1), make([]base.Network, nodeCount+1)
	d.servers = slices.Grow(d.servers, nodeCount+1)[:nodeCount+1]
	for index := range d.configs {
		d.restartNode(index)
	}
	d.ledger = d.nodes[nodeCount]
	d.runCLI(0, "init", "--all")
	d.waitUntilPaymentsArchived()
	return d
}

// writeDirectory also issues the certificates.
func (d *lossDeployment) writeDirectory(content string) {
	d.flags = []string{"--directory", d.writeFile("directory.yaml", content), "--timeout=1m"}
	d.flags = append(d.flags, "--ca", d.getPath("ca.crt"), "--cert", d.getPath("operators/ada.crt"))
	for _, args := range [][]string{{"init"}, {"service", "payments", "ledger"}, {"operator", "ada"}} {
		d.runCLI(0, append([]string{"certs", "--certs-dir=" + d.certsDirectory}, args...)...)
	}
}

func (d *lossDeployment) restartNode(index int) {
	stem := d.getPath("services/" + d.configs[index].Service)
	d.configs[index].TLS = &callkernel.TLSConfig{CAFile: d.getPath("ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"}
	var err error
	d.configs[index].Directory, err = callkernel.LoadDirectory(d.getPath("directory.yaml"))
	require.NoError(d.t, err)
	d.startNode(index, d.configs[index])
}

func (d *lossDeployment) setUpPayments(ctx context.Context, k *callkernel.Kernel) error {
	chargeMethod.Handle(k, handleCharge)
	insertPaymentMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, id string) (struct{}, error) {
		_, err := tx.ExecContext(ctx, "INSERT INTO payments VALUES (?)", id)
		if err == nil {
			_, err = recordMethod.Call(ctx, tx, id, callkernel.WithRoutingKey("entry-"+id), callkernel.WithLabel("payment", id))
		}
		return struct{}{}, err
	})
	return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS payments (id TEXT)")
		return err
	})
}

func (d *lossDeployment) setUpLedger(_ context.Context, k *callkernel.Kernel) error {
	recordMethod.HandleTx(k, func(context.Context, *callkernel.Tx, string) (struct{}, error) { return struct{}{}, nil })
	return nil
}

// waitUntilPaymentsArchived also waits until no call of payments is open.
func (d *lossDeployment) waitUntilPaymentsArchived() {
	d.waitForInstances(func(summary adminapi.Summary) bool {
		return summary.Archive != nil && summary.Archive.HasBase && summary.Archive.Lag == 0 && summary.BacklogCalls+summary.BoundCalls == 0
	})
}

func (d *lossDeployment) waitForInstances(isExpected func(adminapi.Summary) bool) {
	d.t.Helper()
	kerneltest.WaitUntil(d.t, "the instances of payments are as expected", func() bool {
		output := captureCommand(d.t, d.addFlags([]string{"status", "-s", "payments", "--json"})...)
		return !slices.ContainsFunc(decodeJSON[[]adminapi.InstanceStatus](d.t, output.stdout), func(instance adminapi.InstanceStatus) bool {
			return !hasCopies(3)(instance) || !isExpected(instance.Result)
		})
	})
}

// makePayments calls payments from ledger, and returns the ids.
func (d *lossDeployment) makePayments(prefix string, count int) (ids []string) {
	for index := range count {
		id := fmt.Sprint(prefix, index)
		_, err := insertPaymentMethod.SubmitAndWait(d.t.Context(), d.ledger, id, id,
			callkernel.WithRoutingKey(id), callkernel.WithLabel("order", "order-"+id))
		require.NoError(d.t, err)
		ids = append(ids, id)
	}
	return ids
}

// loseDisks crashes the nodes, or all of payments, and starts them empty.
func (d *lossDeployment) loseDisks(indexes ...int) {
	d.store.isDown.Store(true)
	if indexes == nil {
		for index := range len(d.nodes) - 1 {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		_ = d.networks[index].Close() // No node may hand an instance over.
	}
	for _, index := range indexes {
		d.stopAtOnce(index)
	}
	d.store.isDown.Store(false)
	for _, index := range indexes {
		d.configs[index].DataDirectory = d.t.TempDir()
		d.restartNode(index)
	}
}

// restoreInPlace uses a short timeout, since a recovery can wait that long for another instance that is still fenced.
func (d *lossDeployment) restoreInPlace() servicewide.RestoreReport {
	d.t.Helper()
	return decodeOutput[servicewide.RestoreReport](d.deployment, 0, "restore", "-s", "payments", "--in-place", "--timeout=10s")
}

func listFindings(report servicewide.RestoreReport) (findings []string) {
	for _, call := range report.Calls {
		findings = append(findings, fmt.Sprint(call.Finding, " ", call.Method, " ", call.RoutingKey, " ", formatLabels(call.Labels)))
	}
	return findings
}

func TestRestoreInPlaceNamesEachLostCall(t *testing.T) {
	for name, instanceCount := range map[string]int{"counted": 4, "listed": 0} {
		t.Run(name, func(t *testing.T) {
			d := startLossDeployment(t, 3, instanceCount)
			d.makePayments("kept-", 8)
			_, err := chargeMethod.Submit(t.Context(), d.ledger, "open", "blocks", callkernel.WithRoutingKey("open"), callkernel.WithLabel("order", "9"))
			require.NoError(t, err)
			d.waitForOutput("blocks", "calls", "list", "--json")
			d.waitUntilPaymentsArchived()
			assert.Contains(t, d.runCLI(exitUsage, "restore", "-s", "payments", "--in-place").stderr, "never replaces a replica")

			d.store.isDown.Store(true)
			expected := []string{"abandoned_run payments.charge open order=9", "in_doubt payments.charge open order=9"}
			for _, id := range d.makePayments("lost-", 6) {
				expected = append(expected, "lost_effect payments.pay "+id+" order=order-"+id, "lost_call ledger.record entry-"+id+" payment="+id)
			}
			d.waitForInstances(func(summary adminapi.Summary) bool { return summary.BacklogCalls+summary.BoundCalls == 0 })
			d.loseDisks()

			report := d.restoreInPlace()
			assert.ElementsMatch(t, expected, listFindings(report))
			require.Len(t, report.Instances, max(instanceCount, 3))
			assert.WithinDuration(t, time.Now(), report.Instances[0].RestoredUntil, kerneltest.Timeout)
			assert.Equal(t, 8, d.sumOverInstances("SELECT count(*) FROM payments"))
			assert.ElementsMatch(t, expected, listFindings(d.restoreInPlace()), "a repetition reads the report again")

			d.makePayments("later-", 4)
			d.waitUntilPaymentsArchived()
			d.loseDisks()
			assert.Contains(t, d.runCLI(0, "restore", "-s", "payments", "--in-place", "--timeout=10s").stdout, "Service payments runs.")
			assert.Equal(t, 12, d.sumOverInstances("SELECT count(*) FROM payments"), "the archive has followed the first restore")
		})
	}
}

func TestRestoreInPlaceChangesNothingUnlessEveryDownloadSucceeds(t *testing.T) {
	d := startLossDeployment(t, 3, 2)
	d.makePayments("kept-", 4)
	d.waitUntilPaymentsArchived()
	d.loseDisks()
	args := []string{"restore", "-s", "payments", "--in-place"}
	assert.Contains(t, d.runCLI(exitNotFound, append(args, "--at", "1h")...).stderr, "it begins at")
	parts, err := filepath.Glob(filepath.Join(d.archiveDirectory, "payments/*/instances/payments.1/*/pages/*/*"))
	require.NoError(t, err)
	for _, part := range parts {
		require.NoError(t, os.Rename(part, part+".moved"))
	}
	assert.Regexp(t, "instance payments.1: .*is missing. No instance was changed", d.runCLI(exitFailure, args...).stderr)
	for _, config := range d.configs[:3] {
		files, err := filepath.Glob(filepath.Join(config.DataDirectory, "*/*.db"))
		require.NoError(t, err)
		assert.Empty(t, files)
	}

	for _, part := range parts {
		require.NoError(t, os.Rename(part+".moved", part))
	}
	d.stopAtOnce(2)
	assert.Contains(t, d.runCLI(exitUnreachable, append(args, "--wait=200ms")...).stderr, "needs every node")
	d.restartNode(2)
	assert.Empty(t, d.restoreInPlace().Calls)
	assert.Equal(t, 4, d.sumOverInstances("SELECT count(*) FROM payments"))
}

func TestRestoreInPlaceLeavesIntactInstancesAlone(t *testing.T) {
	d := startLossDeployment(t, 6, 2)
	d.makePayments("kept-", 8)
	var holders []int
	kerneltest.WaitUntil(t, "three nodes hold payments.0", func() bool {
		holders = nil
		for index, node := range d.nodes {
			if slices.ContainsFunc(node.GetStats().Replicas, func(replica callkernel.ReplicaStats) bool { return replica.Instance == "payments.0" }) {
				holders = append(holders, index)
			}
		}
		return len(holders) == 3
	})
	d.waitUntilPaymentsArchived()
	d.loseDisks(holders...)
	d.waitForOutput(`"started": true`, "status", "-i", "payments.1", "--json")
	report := d.restoreInPlace()
	require.Len(t, report.Instances, 1)
	assert.Equal(t, "payments.0", report.Instances[0].Instance)
	assert.Equal(t, 8, d.sumOverInstances("SELECT count(*) FROM payments"))
}

func TestRestoreInPlaceRecoversCopiedBackups(t *testing.T) {
	d := startLossDeployment(t, 3, 2)
	d.makePayments("kept-", 4)
	d.waitUntilPaymentsArchived()
	d.runCLI(0, "backup", "-s", "payments", d.getPath("backup"))
	for index := range 3 {
		d.configs[index].Archive = nil
	}
	d.loseDisks()
	assert.Contains(t, d.runCLI(exitUsage, "restore", "-s", "payments", "--in-place").stderr, "has no NodeConfig.Archive")
	d.stopAtOnce(0)
	require.NoError(t, os.CopyFS(filepath.Join(d.configs[0].DataDirectory, "payments-0.db.replicas"), os.DirFS(d.getPath("backup"))))
	d.restartNode(0)
	assert.Len(t, d.restoreInPlace().Instances, 2)
	assert.Equal(t, 4, d.sumOverInstances("SELECT count(*) FROM payments"))
}

// Without a peer, only the archive knows that the earlier state has been recovered before.
func TestRestoreOfAnEarlierTimeExceedsEveryArchivedGeneration(t *testing.T) {
	d := startLossDeployment(t, 3, 1)
	before := archive.FormatTime(time.Now())
	d.makePayments("undone-", 1)
	d.waitUntilPaymentsArchived()
	d.stopAtOnce(3)
	for expected := range uint16(2) {
		d.loseDisks()
		args := []string{"restore", "-s", "payments", "--in-place", "--timeout=1s", "--at", before}
		assert.Contains(t, d.runCLI(exitUsage, args...).stderr, "pass --force")
		report := decodeOutput[servicewide.RestoreReport](d.deployment, exitUnreachable, append(args, "--force")...)
		incarnation, err := strconv.ParseUint(report.Instances[0].Incarnation, 16, 64)
		require.NoError(t, err)
		assert.Equal(t, expected+1, protocol.GetGeneration(base.Incarnation(incarnation)))
		assert.Zero(t, d.sumOverInstances("SELECT count(*) FROM payments"))
		d.waitUntilPaymentsArchived()
	}
}

func TestRestoreDrillNeedsAReadOnlyArchive(t *testing.T) {
	d := startLossDeployment(t, 3, 1)
	d.makePayments("kept-", 2)
	d.waitUntilPaymentsArchived()
	drill := newLossDeployment(t)
	content := "services: [{name: payments, instances: 1, keyed: true, replicas: 1}]\ninstances:\n" +
		fmt.Sprintf("- {name: payments-0, service: payments, address: %q, admin_address: %q}", kerneltest.ReserveAddress(t), kerneltest.ReserveAddress(t))
	drill.writeDirectory(content)
	lock, err := os.ReadFile(d.getPath("directory.yaml.payments.lock"))
	require.NoError(t, err)
	drill.writeFile("directory.yaml.payments.lock", string(lock))
	drill.configs, drill.nodes, drill.networks = slices.Clone(d.configs[:1]), make([]*callkernel.Node, 1), make([]base.Network, 1)
	drill.servers, drill.configs[0].DataDirectory = slices.Clone(d.servers[:1]), t.TempDir()
	// The drill waits for a mark for four of its own intervals, which leaves a slow machine enough time.
	drill.configs[0].Archive = &callkernel.ArchiveConfig{Directory: d.archiveDirectory, Interval: 2 * time.Second}
	drill.restartNode(0)
	assert.Contains(t, drill.runCLI(exitUsage, "restore", "-s", "payments", "--in-place").stderr, "set ArchiveConfig.ReadOnly")

	drill.stopAtOnce(0)
	drill.configs[0].Archive.ReadOnly = true
	drill.restartNode(0)
	output := captureCommand(t, drill.addFlags([]string{"restore", "-s", "payments", "--in-place"})...)
	assert.Contains(t, output.stdout, "Service payments runs.", output.stderr)
	assert.Equal(t, 2, drill.sumOverInstances("SELECT count(*) FROM payments"))
	assert.Equal(t, 1, strings.Count(d.runCLI(0, "archive", "-s", "payments", "--archive", d.archiveDirectory).stdout, "payments.0"))
}
