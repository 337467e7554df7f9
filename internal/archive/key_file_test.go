package archive_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/archive"
)

func TestRotatedKeyRestoresIdleInstanceWithoutRestart(t *testing.T) {
	newKey := strings.Repeat("7a", 32)
	s := newTestService(t, 1)
	nodeKeyFile := writeKeyFile(t, fixtureKey)
	s.config.KeyFile = nodeKeyFile
	s.startNodes()
	s.insertArchivedRow()
	require.NoError(t, os.Rename(writeKeyFile(t, newKey+"\n"+fixtureKey), nodeKeyFile))

	s.config.KeyFile = writeKeyFile(t, newKey) // Only the restores read this field from now on.
	s.waitUntil("the new key alone restores the row", func() bool {
		rowCount, _ := s.restoreRowCount(archive.Target{})
		return rowCount == 1
	})

	require.NoError(t, os.Rename(writeKeyFile(t, "not a key"), nodeKeyFile))
	s.waitForProblem("still encrypts the archive with its previous key")
	s.insertArchivedRow()
	s.requireRowCount(2, time.Time{})
}
