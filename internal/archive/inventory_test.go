package archive_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// deleteSegmentsBefore deletes those that end before the start of the base with the given manifest, as the retention does.
func (s *testService) deleteSegmentsBefore(manifest string) {
	start := strings.Split(filepath.Base(manifest), "-")[3]
	for _, path := range s.listFiles("log") {
		_, numbers, _ := strings.Cut(filepath.ToSlash(path), "/log/")
		if strings.ReplaceAll(numbers, "/", "")[:len(start)] < start {
			require.NoError(s.t, os.Remove(path))
		}
	}
}

func TestInventoryReportsBaseWithoutItsFirstSegments(t *testing.T) {
	s, _ := openFixture(t, archive.FormatVersion, "plain")
	s.deleteSegmentsBefore(s.listFiles("bases")[1])
	assert.Contains(t, strings.Join(s.buildInventory().Problems, "\n"), "lacks the commits of its period")
}

func TestManifestOfPrunedBaseIsNoDamage(t *testing.T) {
	s, times := openFixture(t, archive.FormatVersion, "plain")
	s.deleteSegmentsBefore(s.listFiles("bases")[1])
	require.NoError(t, os.RemoveAll(filepath.Dir(s.listFiles("pages")[0])))
	_, err := s.restoreRowCount(archive.Target{At: times[0]})
	assert.Equal(t, base.CodeExpired, base.GetCode(err), "%v", err)
	assert.Empty(t, s.buildInventory().Problems)
	s.requireRowCount(fixtureRowCount, time.Time{})
}

func TestInventoryReportsDamagedMark(t *testing.T) {
	s, _ := openFixture(t, archive.FormatVersion, "plain")
	require.NoError(t, os.Truncate(s.listFiles("nodes")[0], 10))
	assert.Contains(t, strings.Join(s.buildInventory().Problems, "\n"), "/nodes/")
}

func TestInventoryReportsLostEndOfEarlierHistory(t *testing.T) {
	s := newTestService(t, 1)
	s.startNodes()
	s.waitUntilArchived()
	s.insertArchivedRow()
	s.stopNodes()
	segments := s.listFiles("log")
	s.configs[0].DataDirectory = t.TempDir()
	s.startNodes()
	s.waitUntilArchived()
	s.stopNodes()
	require.Empty(t, s.buildInventory().Problems)
	for _, path := range segments[1:] {
		require.NoError(t, os.Remove(path))
	}
	assert.Contains(t, strings.Join(s.buildInventory().Problems, "\n"), "the commit of history 1 at index")
}

func TestInventoryContinuesAfterTheFirstKey(t *testing.T) {
	s := newTestService(t, 1)
	s.startNodes()
	s.waitUntilArchived()
	before := s.insertRow(10)
	s.insertArchivedRow()
	s.stopNodes()
	s.config.KeyFile = writeKeyFile(t, fixtureKey)
	s.startNodes()
	s.insertArchivedRow()
	s.stopNodes()

	inventory := s.buildInventory()
	assert.Empty(t, inventory.Problems)
	assert.Equal(t, 1, inventory.UnencryptedBases)
	s.requirePeriodsAreRestorable()
	s.requireRowCount(3, time.Time{})
	s.config.KeyFile = ""
	s.requireRowCount(1, before)
}
