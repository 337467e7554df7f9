package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestForceContinuesInstanceThatLostItsMajority(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	survivor := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	id, err := chargeMethod.Submit(t.Context(), d.nodes[0], "key", "ok")
	require.NoError(t, err)
	d.waitForOutput("is done", "calls", "show", id.String())
	assert.Contains(t, d.runCLI(exitFailure, "force", "payments.0", "--yes").stderr, "has not lost its majority")

	d.stopAtOnce((survivor + 1) % 3)
	d.stopAtOnce((survivor + 2) % 3)
	d.waitForStatus(exitUnreachable, func(instance adminapi.InstanceStatus) bool { return instance.Replica.Leader == "" })
	assert.Regexp(t, `payments.0 +UNREACHABLE +- +\?/3 .*No majority`, d.runCLI(exitUnreachable, "status").stdout)
	assert.Contains(t, d.runCLI(exitFailure, "recover", "payments.0").stderr, "callkernel force payments.0")
	assert.Contains(t, d.runCLI(exitUsage, "force", "payments.0").stderr, "--yes")
	assert.Contains(t, d.runCLI(0, "force", "payments.0", "--dry-run").stdout, fmt.Sprint("The best replica is on payments-", survivor))
	d.runCLI(0, "force", "payments.0", "--yes")
	d.waitForOutput("is done", "calls", "show", id.String())
}

func TestForceWaitsOnlyForMajorityWithDataAndWithoutLeader(t *testing.T) {
	t.Parallel()
	var intact, empty, led adminapi.Replica
	intact.HasData, intact.DesiredCopies = true, 3
	led.HasData, led.Leader = true, "payments-1"
	assert.True(t, mayBeElecting([]adminapi.Replica{intact, intact, empty}))
	assert.False(t, mayBeElecting([]adminapi.Replica{intact, empty, empty}))
	assert.False(t, mayBeElecting([]adminapi.Replica{intact, intact, led}))
	assert.False(t, mayBeElecting([]adminapi.Replica{empty}))
}

func TestRecoverReportsWhatForcedReplicaLacked(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t, fmt.Sprintf("- {name: web-1, service: web, address: %q}\n", kerneltest.ReserveAddress(t)))
	d.runCLI(0, "certs", "instance", "web-1", "--certs-dir", d.certsDirectory)
	d.flags = append(d.flags, "--service=payments")
	stem := d.getPath("instances/web-1")
	web, err := callkernel.Open(t.Context(), callkernel.Config{
		Instance: "web-1", Path: filepath.Join(t.TempDir(), "web-1.db"), Directory: d.nodes[0].Config().Directory, Logger: slog.New(slog.DiscardHandler),
		TLS: &callkernel.TLSConfig{CAFile: d.getPath("ca.crt"), CertFile: stem + ".crt", KeyFile: stem + ".key"}, Development: true,
	})
	require.NoError(t, err)
	defer func() { assert.NoError(t, web.Shutdown(context.Background())) }()
	require.NoError(t, web.Start(t.Context()))
	charge := func() (id callkernel.CallID) {
		require.NoError(t, web.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = chargeMethod.Call(ctx, tx, "ok")
			return err
		}))
		_, err := chargeMethod.Wait(t.Context(), web, id)
		require.NoError(t, err)
		return id
	}
	charge()
	leader := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	survivor := (leader + 1) % 3
	d.stopAtOnce(survivor)
	lost := charge()
	d.stopAtOnce(leader)
	d.stopAtOnce((leader + 2) % 3)
	d.startNode(survivor, d.nodes[survivor].Config())

	d.waitForOutput(`If a disk is gone for good, run "callkernel force payments.0"`, "status")
	kerneltest.WaitUntil(t, "force is accepted", func() bool {
		output := captureCommand(t, slices.Concat(d.flags, []string{"force", "payments.0", "--yes"})...)
		if output.exitCode != 0 {
			require.Contains(t, output.stderr, "has not opened its replica of instance payments.0 yet", "force may be refused for no other reason")
			return false
		}
		require.Contains(t, output.stdout, fmt.Sprint("continues from the replica on payments-", survivor))
		return true
	})
	d.waitForOutput("fenced", "status")
	report := decodeOutput[callkernel.RecoveryReport](d.deployment, 0, "recover", "payments.0")
	var lostEffects []callkernel.CallID
	for _, entry := range report.LostEffects {
		lostEffects = append(lostEffects, entry.CallID)
	}
	assert.Contains(t, lostEffects, lost)
	d.waitForStatus(exitUnhealthy, hasCopies(1))
	charge()
}

func TestBackupOfQuarantinedReplicaRecordsTheForce(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	survivor := d.findNode(d.waitForStatus(0, hasCopies(3))[0].Replica.Leader)
	config := d.nodes[survivor].Config()
	isForcedBackup := func() bool {
		path := filepath.Join(t.TempDir(), "backup.db")
		replicaPath := filepath.Join(config.DataDirectory, config.Name+".db.replicas", "payments.0.db")
		d.runCLI(0, "backup", "--allow-stale", "--database", replicaPath, path)
		db, err := database.Open(database.Options{Path: path})
		require.NoError(t, err)
		meta, _, err := store.NewReader(db).ReadMeta()
		require.NoError(t, errors.Join(err, db.Close()))
		return meta.IsForcedBackup()
	}
	require.False(t, isForcedBackup())

	content, err := os.ReadFile(d.getPath("directory.yaml"))
	require.NoError(t, err)
	content = fmt.Appendf(content, "- {name: web-1, service: web, address: %q}\n", kerneltest.ReserveAddress(t)) // It never confirms.
	require.NoError(t, os.WriteFile(d.getPath("larger.yaml"), content, 0o600))
	config.Directory, err = callkernel.LoadDirectory(d.getPath("larger.yaml"))
	require.NoError(t, err)
	for index := range d.nodes {
		d.stopAtOnce(index)
	}
	d.startNode(survivor, config)
	kerneltest.WaitUntil(t, "force is accepted", func() bool { return d.nodes[survivor].ForceInstance(t.Context(), "payments.0") == nil })
	d.waitForOutput("quarantined", "status")
	require.True(t, isForcedBackup())
}

func TestForceWithoutDataAsksForUnresponsiveNodesBeforeABackup(t *testing.T) {
	t.Parallel()
	_, err := chooseForcedReplica("payments.0", []adminapi.Replica{{Node: "payments-2"}})
	assert.ErrorContains(t, err, "Start each node that still has its disk")
}
