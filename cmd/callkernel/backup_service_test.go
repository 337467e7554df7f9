package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

func listDirectory(t *testing.T, path string) (names []string) {
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestServiceBackupIsRestoredByTheDocumentedCommands(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 2, 20)
	directory := d.getPath("backups/first")
	assert.Contains(t, d.runCLI(0, "backup", "-s", "payments", directory).stdout, "Saved 2 of 2 instances")
	require.Equal(t, []string{"payments.0.db", "payments.1.db"}, listDirectory(t, directory))
	assert.Contains(t, d.runCLI(exitUsage, "backup", "-s", "payments", directory).stderr, "a directory of its own")
	assert.Equal(t, "instance    integrity_check\npayments.1  ok\n",
		d.runCLI(0, "sql", "--database", filepath.Join(directory, "payments.1.db"), "PRAGMA integrity_check").stdout)

	for index := range d.nodes {
		d.stopAtOnce(index)
	}
	for index, node := range d.nodes {
		config := node.Config()
		if config.DataDirectory = t.TempDir(); index == 0 {
			require.NoError(t, os.CopyFS(filepath.Join(config.DataDirectory, config.Name+".db.replicas"), os.DirFS(directory)))
		}
		d.startNode(index, config)
	}
	d.waitForStatus(exitUnreachable, func(instance adminapi.InstanceStatus) bool {
		return instance.Error != nil && strings.Contains(instance.Error.Message, "callkernel recover")
	})
	for _, instance := range []string{"payments.0", "payments.1"} {
		t.Log(captureCommand(t, d.addFlags([]string{"recover", instance, "--timeout=2s"})...))
	}
	assert.Equal(t, 20, d.sumOverInstances("SELECT count(*) FROM accounts"))
	require.NoError(t, openAccount(t.Context(), d.nodes[0], "after the restore"))
}

func TestServiceBackupContinuesAnIncompleteOne(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 3, 20)
	directory := d.getPath("backup")
	// A directory with the name of its file fails one instance.
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "payments.2.db", "entry"), 0o700))
	require.NoError(t, os.Chtimes(filepath.Join(directory, "payments.2.db"), time.Time{}, time.Now().Add(-2*time.Hour)))
	d.writeFile("backup/"+servicewide.IncompleteMarker, "")
	output := d.runCLI(exitFailure, "backup", "-s", "payments", directory)
	assert.Contains(t, output.stdout, "Saved 2 of 3 instances")
	assert.Contains(t, output.stderr, "repeat the command")
	assert.Contains(t, d.runCLI(exitUsage, "backup", "-i", "payments.0", directory).stderr, "incomplete backup that includes instance payments.1")

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "payments.2.db")))
	require.NoError(t, os.Mkdir(filepath.Join(directory, ".callkernel-backup-of-a-killed-process"), 0o700))
	require.NoError(t, os.Chtimes(filepath.Join(directory, "payments.1.db"), time.Time{}, time.Now().Add(-2*time.Hour)))
	d.execOnInstances(3, 3, "CREATE TABLE later (id)")
	d.runCLI(0, "backup", "-s", "payments", directory)
	require.Equal(t, []string{"payments.0.db", "payments.1.db", "payments.2.db"}, listDirectory(t, directory))
	for name, expectedExitCode := range map[string]int{"payments.0.db": exitUsage, "payments.1.db": 0, "payments.2.db": 0} {
		d.runCLI(expectedExitCode, "sql", "--database", filepath.Join(directory, name), "SELECT * FROM later")
	}
}
