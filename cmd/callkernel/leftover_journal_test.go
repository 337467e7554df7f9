package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestNoDatabaseIsWrittenBesideLeftoverJournal(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	d := startArchivedNodes(t, 1, 4, callkernel.ArchiveConfig{Directory: archiveDirectory})
	for _, suffix := range []string{"-wal", "-journal"} {
		directory := t.TempDir()
		path := filepath.Join(directory, "payments.0.db")
		require.NoError(t, os.WriteFile(path+suffix, []byte("of another database"), 0o600))
		for _, args := range [][]string{
			{"backup", "-s", "payments", directory},
			{"restore", "-s", "payments", "--archive", archiveDirectory, "--to", directory},
			{"restore", "-s", "payments", "--archive", archiveDirectory, "--merge", path},
		} {
			assert.Contains(t, d.runCLI(exitUsage, args...).stderr, path+suffix)
			assert.NoFileExists(t, path)
		}
	}
}
