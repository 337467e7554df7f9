package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// restoreBackup overwrites the stopped node's database, which keeps its file identity.
func (d *deployment) restoreBackup(node *kerneltest.Node) {
	content, err := os.ReadFile(d.getPath("backup.db"))
	require.NoError(d.tb, err)
	require.NoError(d.tb, os.RemoveAll(node.Config.Path+"-wal"))
	require.NoError(d.tb, os.WriteFile(node.Config.Path, content, 0o600))
}

func TestBackupAndRecover(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	path := d.payments.Config.Path
	openID := d.startBlockedCharge("open")
	d.runCLI(0, "backup", "--database", path, d.getPath("backup.db"))
	assert.Contains(t, d.runCLI(exitUsage, "backup", "--database", path, d.getPath("backup.db")).stderr, "exists")
	lostID := kerneltest.Call(d.web, chargeMethod, "ok")
	d.web.WaitForState(lostID, callkernel.StateDone)
	recoverArgs := []string{"recover", "--database", path, "--cert", d.payments.Config.TLS.CertFile}
	assert.Contains(t, d.runCLI(exitFailure, recoverArgs...).stderr, "database_locked")

	d.stopNode(d.payments)
	d.restoreBackup(d.payments)
	output := d.runCLI(0, recoverArgs...).stdout
	assert.Contains(t, output, "Cause: it is a backup")
	assert.Regexp(t, `Lost effects .*: 1\n.*\n`+lostID.String()+` +payments.charge +web-1 +payments-1 +done`, output)
	assert.Regexp(t, `In doubt .*: 1\n.*\n`+openID.String(), output)

	d.stopNode(d.booking)
	report := decodeOutput[callkernel.RecoveryReport](d, exitUnreachable, append(recoverArgs, "--timeout=100ms")...)
	assert.Empty(t, report.Reason)
	assert.Equal(t, "booking-1", report.UnreachablePeers[0].Instance)

	d.payments.Start()
	d.web.WaitForState(kerneltest.Call(d.web, chargeMethod, "ok"), callkernel.StateDone)
}

func TestBackupOfRunningInstanceNeedsRecoveryWithoutAnyFenceReason(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "payments-1")
	node := d.Nodes[0]
	node.Start()
	id := kerneltest.Call(node, chargeMethod, "ok", callkernel.WithDelay(time.Hour))
	d.runCLI(0, "backup", "--database", node.Config.Path, d.getPath("backup.db"))
	require.True(t, node.WaitCancel(node.Cancel(id)).Stopped)
	node.Stop()
	d.restoreBackup(node)

	require.ErrorIs(t, node.OpenAndGetFence(), callkernel.ErrFenced)
	d.runCLI(0, "recover", "--database", node.Config.Path, "--cert", node.Config.TLS.CertFile)
	node.Start()
	assert.Equal(t, callkernel.StateInDoubt, node.GetStatus(id).State)
}

func TestBackupRestoredInPlaceIsQuarantined(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.stopNode(d.payments)
	d.runCLI(0, "backup", "--database", d.payments.Config.Path, d.getPath("backup.db"))
	for _, node := range d.Nodes {
		d.stopNode(node)
	}
	d.restoreBackup(d.payments)
	require.NoError(t, d.payments.Open())
	assert.Equal(t, callkernel.ModeQuarantined, d.payments.GetStats().Mode)
}

func TestRecoverCreatesNoDatabase(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "payments-1")
	assert.Contains(t, d.runCLI(exitUsage, "recover").stderr, "pass --database")
	d.runCLI(exitUsage, "recover", "--database", d.Nodes[0].Config.Path)
	assert.NoFileExists(t, d.Nodes[0].Config.Path)

	emptyPath := d.getPath("empty.db")
	require.NoError(t, os.WriteFile(emptyPath, nil, 0o600))
	assert.Contains(t, d.runCLI(exitFailure, "recover", "--database", emptyPath).stderr, "start the instance on it once")
}
