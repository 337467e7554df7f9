package archive_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRemovedInstanceIsDeletedAfterRetention(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Retention = 400 * time.Millisecond
	s.startNodes()
	s.insertArchivedRow()
	s.stopNodes()
	services, err := filepath.Glob(filepath.Join(s.directory, "payments", "*"))
	require.NoError(t, err)
	removed := filepath.Join(services[0], "instances", "payments.7")
	require.NoError(t, os.CopyFS(removed, os.DirFS(filepath.Join(services[0], "instances", instanceName))))
	foreignFile := filepath.Join(removed, "notes.txt")
	require.NoError(t, os.WriteFile(foreignFile, nil, 0o600))
	staleRecord := filepath.Join(services[0], "removed", instanceName)
	require.NoError(t, os.Mkdir(filepath.Dir(staleRecord), 0o700))
	require.NoError(t, os.WriteFile(staleRecord, nil, 0o600))

	startedAt := time.Now()
	s.startNodes()
	s.waitUntil("only the foreign file of the removed instance is left", func() bool { return len(s.listFiles("payments.7")) == 1 })
	assert.GreaterOrEqual(t, time.Since(startedAt), s.config.Retention)
	s.stopNodes()
	assert.FileExists(t, foreignFile)
	assert.NoFileExists(t, staleRecord)
	s.requireRowCount(1, time.Time{})
}
