package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestBackupRefusesReplicaOfNodeThatWasShutDown(t *testing.T) {
	t.Parallel()
	d := startListedNodes(t)
	d.waitForStatus(0, hasCopies(3))
	config := d.nodes[0].Config()
	require.NoError(t, d.nodes[0].ShutdownForRestart(t.Context()))
	_, err := chargeMethod.SubmitAndWait(t.Context(), d.nodes[1], "key", "ok")
	require.NoError(t, err)

	path := filepath.Join(config.DataDirectory, config.Name+".db.replicas", "payments.0.db")
	assert.Contains(t, d.runCLI(exitFailure, "backup", "--database", path, d.getPath("backup.db")).stderr, "its node is stopped")
	assert.NoFileExists(t, d.getPath("backup.db"))
	d.runCLI(0, "backup", "--allow-stale", "--database", path, d.getPath("backup.db"))
}

func TestBackupOfCopiedDirectoryHasTheCommitsOfItsLog(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "payments-1")
	node := d.Nodes[0]
	node.Start()
	var ids []callkernel.CallID
	for index := range 10 {
		ids = append(ids, kerneltest.Call(node, chargeMethod, fmt.Sprint(index), callkernel.WithDelay(kerneltest.Timeout)))
	}
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(node.Config.Path))))
	node.Stop()
	node.Config.Path = filepath.Join(directory, filepath.Base(node.Config.Path))
	require.NoError(t, os.Remove(node.Config.Path+"-wal"), "a power loss can take the WAL, which is not synced")
	require.ErrorContains(t, node.Open(), `run "callkernel backup"`)

	restoredPath := filepath.Join(t.TempDir(), "payments-1.db")
	d.runCLI(0, "backup", "--database", node.Config.Path, restoredPath)
	node.Config.Path = restoredPath
	_, err := callkernel.Recover(t.Context(), node.Config, callkernel.RecoverOptions{})
	require.NoError(t, err)
	node.Start()
	for _, id := range ids {
		assert.Equal(t, callkernel.StateInDoubt, node.GetStatus(id).State)
	}
}

func TestBackupFindsTheLogThroughSymbolicLinks(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "payments-1")
	node := d.Nodes[0]
	node.Start()
	id := kerneltest.Call(node, chargeMethod, "ok", callkernel.WithDelay(kerneltest.Timeout))
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(node.Config.Path))))
	node.Stop()
	path := filepath.Join(directory, filepath.Base(node.Config.Path))
	require.NoError(t, os.Remove(path+"-wal"))
	require.NoError(t, os.Symlink(path, d.getPath("link.db")))

	d.runCLI(0, "backup", "--database", d.getPath("link.db"), d.getPath("backup.db"))
	assert.Contains(t, captureCommand(t, "calls", "list", "--database", d.getPath("backup.db")).stdout, id.String())
}
