package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

// openArchiveWithSegments archives a commit after the base copy of payments.0 and payments.1. Both have the state of archivedTime.
func openArchiveWithSegments(t *testing.T, directory string) (_ *archive.Reader, archivedTime time.Time) {
	d := startArchivedNodes(t, 2, 2, callkernel.ArchiveConfig{Directory: directory})
	d.execOnInstances(2, 2, "CREATE TABLE notes (body)")
	archivedTime = time.Now()
	d.runCLI(0, "restore", "-s", "payments", "--archive", directory, "--at", archive.FormatTime(archivedTime), "--to", t.TempDir())
	store, err := archive.NewDirectoryStore(directory)
	require.NoError(t, err)
	reader, err := archive.OpenReader(t.Context(), archive.ReaderOptions{Store: store, Service: "payments"})
	require.NoError(t, err)
	return reader, archivedTime
}

func TestRestoreOmitsUnreadableRemovedInstanceOnlyAfterItsEnd(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	reader, archivedTime := openArchiveWithSegments(t, directory)
	manifests, err := filepath.Glob(filepath.Join(directory, "payments/*/instances/payments.1/bases/*"))
	require.NoError(t, err)
	require.NotEmpty(t, manifests)
	for _, path := range manifests {
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}

	restore := servicewide.FileRestore{Reader: reader, Instances: []string{"payments.0"}, At: archivedTime.Add(time.Hour)}
	notices, err := restore.SelectInstancesOfTime(t.Context())
	require.NoError(t, err)
	assert.Len(t, notices, 1)
	assert.Equal(t, []string{"payments.0"}, restore.Instances)

	restore.At = archivedTime
	_, err = restore.SelectInstancesOfTime(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []string{"payments.0", "payments.1"}, restore.Instances)
}

func TestRestoreOmitsInstanceThatWasAddedAndRemovedLater(t *testing.T) {
	t.Parallel()
	reader, archivedTime := openArchiveWithSegments(t, t.TempDir())
	// The selection keeps a listed instance without objects, which stands for one that has the time.
	restore := servicewide.FileRestore{Reader: reader, Instances: []string{"payments.2"}, At: archivedTime.Add(-time.Hour)}
	notices, err := restore.SelectInstancesOfTime(t.Context())
	require.NoError(t, err)
	assert.Len(t, notices, 2)
	assert.Equal(t, []string{"payments.2"}, restore.Instances)

	restore.Instances = []string{"payments.1", "payments.2"}
	_, err = restore.SelectInstancesOfTime(t.Context())
	assert.Equal(t, base.CodeExpired, base.GetCode(err), "an instance that is still listed needs --allow-earlier")
}
