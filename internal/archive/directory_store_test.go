package archive_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMaintenanceDeletesLeftoversOfKilledUploads(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Store, s.config.Directory, s.config.Retention = nil, s.directory, 400*time.Millisecond
	s.startNodes()
	s.waitUntilArchived()
	s.stopNodes()
	pages, log := filepath.Dir(filepath.Dir(s.listFiles("pages")[0])), filepath.Dir(s.listFiles("log")[0])
	writeLeftover := func(directory, name string, age time.Duration) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(directory, 0o700))
		require.NoError(t, os.WriteFile(path, []byte("deleted row"), 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		return path
	}
	recent := writeLeftover(log, ".partial-1", 0)
	expired := []string{writeLeftover(log, ".partial-2", 2*time.Hour), writeLeftover(filepath.Join(pages, "copy"), ".partial-3", 2*time.Hour)}
	s.startNodes()
	for _, path := range expired {
		s.waitUntil(path+" is deleted", func() bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		})
	}
	assert.FileExists(t, recent)
}
