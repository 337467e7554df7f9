package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// TestRestoreInPlaceRecoversCopiedBackups restores such a backup.
func TestServiceBackupWritesOneFilePerInstance(t *testing.T) {
	t.Parallel()
	d := startAccountNodes(t, 2, 20)
	directory := d.getPath("backups/first")
	assert.Contains(t, d.runCLI(0, "backup", "-s", "payments", directory).stdout, "Saved 2 of 2 instances")
	require.Equal(t, []string{"payments.0.db", "payments.1.db"}, listDirectory(t, directory))
	assert.Contains(t, d.runCLI(exitUsage, "backup", "-s", "payments", directory).stderr, "a directory of its own")
	assert.Equal(t, "instance    integrity_check\npayments.1  ok\n",
		d.runCLI(0, "sql", "--database", filepath.Join(directory, "payments.1.db"), "PRAGMA integrity_check").stdout)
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
