package archive_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestEachCommitCanBeRestoredAcrossMoves(t *testing.T) {
	s := newTestService(t, 3)
	s.startNodes()
	s.waitUntilArchived()
	firstBases := s.listFiles("bases") // A move during the first base can have left two.
	var times []time.Time
	for range 3 {
		for range 4 {
			times = append(times, s.insertRow(5000))
		}
		node, _ := s.waitForRunner()
		require.NoError(t, node.ShutdownForRestart(s.ctx))
		s.startNodes()
	}
	s.execute(`DELETE FROM rows`)
	s.waitUntilArchived()
	for index, at := range times {
		s.requireRowCount(index+1, at)
	}
	s.requireRowCount(0, time.Time{})
	inventory := s.buildInventory()
	assert.Empty(t, inventory.Problems)
	assert.Len(t, inventory.Periods, 1)
	assert.Equal(t, firstBases, s.listFiles("bases"), "a successor continues the chain")
}

func TestShutdownArchivesTheLastCommits(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Interval = time.Hour
	s.startNodes()
	s.waitUntil("the base is complete", func() bool { return s.getStats().HasBase })
	s.insertRow(10)
	assert.Positive(t, s.getStats().Lag)
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	s.requireRowCount(1, time.Time{})
}

func TestLargeCommitsAndConcurrentBases(t *testing.T) {
	s := newTestService(t, 1)
	s.adjustLimits = func(limits *base.Limits) {
		limits.Replication.SliceBytes, limits.CheckpointPages = 128<<10, 16
		limits.Archive.SegmentBytes, limits.Archive.PartBytes, limits.Archive.BaseBytesPerSecond = 100<<10, 64<<10, 8<<20
		limits.Archive.MinReplayBytes, limits.Archive.MinBaseInterval = 1, 1
	}
	s.startNodes()
	s.waitUntilArchived()
	var times []time.Time
	for len(times) < 8 || len(s.listFiles("bases")) < 3 {
		times = append(times, s.insertRow([]int{100, 70 << 10, 700 << 10}[len(times)%3]))
		s.execute(`UPDATE rows SET body = randomblob(3000) WHERE id < ?`, s.rowCount-1)
	}
	s.waitUntilArchived()
	for index := 0; index < len(times); index += 1 + len(times)/12 {
		s.requireRowCount(index+1, times[index])
	}
}

func TestFailingStoreDelaysNoCommitAndLeavesNoGap(t *testing.T) {
	s := newTestService(t, 3)
	s.startNodes()
	s.waitUntilArchived()
	node, _ := s.waitForRunner()
	takeoverCount := node.GetStats().Takeovers
	s.store.isFull.Store(true)
	first := s.insertRow(10)
	s.waitUntil("the failure is reported", func() bool { return strings.Contains(s.getStats().Problem, errStoreIsFull.Error()) })
	s.waitUntil("the lag grows", func() bool { return s.getStats().Lag > 100*time.Millisecond })
	minLag := time.Since(first)
	lag := s.getStats().Lag
	if runner, _ := s.waitForRunner(); runner == node && node.GetStats().Takeovers == takeoverCount { // A successor learns of the commit later.
		assert.GreaterOrEqual(t, lag, minLag)
	}
	require.NoError(t, node.ShutdownForRestart(s.ctx))
	s.startNodes()
	s.store.isBlocked.Store(true)
	second := s.insertRow(10)

	s.store.isFull.Store(false)
	s.store.isBlocked.Store(false)
	s.waitUntilArchived()
	s.requireRowCount(1, first)
	s.requireRowCount(2, second)
	s.requireRowCount(2, time.Time{})
	s.waitUntil("the problem has ended", func() bool { return s.getStats().Problem == "" })
	assert.Zero(t, s.getStats().Gaps)
}

func TestLongOutageIsReportedAsGap(t *testing.T) {
	s := newTestService(t, 1)
	s.adjustLimits = func(limits *base.Limits) {
		limits.Replication.RetainedBytes, limits.Replication.RotationBytes, limits.CheckpointPages = 64<<10, 16<<10, 16
		limits.Replication.HeartbeatInterval = 20 * time.Millisecond
	}
	s.startNodes()
	s.waitUntilArchived()
	before := s.insertRow(10)
	s.execute(`PRAGMA user_version = 1`)
	s.waitUntilArchived()
	s.store.isFull.Store(true)
	during := s.insertRow(10)
	s.waitUntil("the log has dropped the commits", func() bool {
		s.insertRow(100 << 10)
		return !s.getStats().HasBase
	})
	s.store.isFull.Store(false)
	s.waitUntilArchived()

	assert.EqualValues(t, 1, s.getStats().Gaps)
	s.requireRowCount(1, before)
	s.requireRowCount(s.rowCount, time.Time{})
	_, err := s.restoreRowCount(archive.Target{At: during})
	assert.Equal(t, base.CodeExpired, base.GetCode(err))
	assert.ErrorContains(t, err, "it has a gap from")
	rowCount, err := s.restoreRowCount(archive.Target{At: during, AllowsEarlier: true})
	require.NoError(t, err)
	assert.Equal(t, 1, rowCount)
	inventory := s.buildInventory()
	assert.Len(t, inventory.Periods, 2)
	assert.Empty(t, inventory.Problems)
}

func TestRolledBackSingleCopyBeginsAnotherHistory(t *testing.T) {
	for name, laterRowCount := range map[string]int{"behind the archive": 0, "past the archive": 12} {
		t.Run(name, func(t *testing.T) {
			s := newTestService(t, 1)
			s.startNodes()
			s.insertRow(10)
			s.waitUntilArchived()
			s.stopNodes()
			data, image := s.configs[0].DataDirectory, filepath.Join(t.TempDir(), "image")
			require.NoError(t, os.CopyFS(image, os.DirFS(data)))
			s.startNodes()
			for range 5 {
				s.insertRow(10)
			}
			replaced := time.Now()
			s.execute(`PRAGMA user_version = 1`)
			s.waitUntilArchived()
			s.stopNodes()

			overwriteFiles(t, data, image)
			s.rowCount = 1
			s.configs[0].Archive = nil
			s.startNodes()
			for range laterRowCount {
				s.insertRow(10)
			}
			s.stopNodes()
			s.configs[0].Archive = &s.config
			s.startNodes()
			s.insertRow(10)
			s.waitUntilArchived()
			s.requireRowCount(s.rowCount, time.Time{})
			s.requireRowCount(6, replaced)
		})
	}
}

// overwriteFiles gives the files in directory the content of those in image, and keeps their inodes, as the rollback of a volume does.
func overwriteFiles(t *testing.T, directory, image string) {
	require.NoError(t, filepath.WalkDir(image, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return os.WriteFile(filepath.Join(directory, path[len(image):]), content, 0o600)
	}))
}

func TestRetentionDeletesOnlyEarlierStates(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Retention = 400 * time.Millisecond
	s.startNodes()
	s.waitUntilArchived()
	first := s.insertRow(10)
	firstFiles := []string{s.listFiles("bases")[0], s.listFiles("pages")[0], s.listFiles("log")[0]}
	foreignFile := filepath.Join(filepath.Dir(firstFiles[2]), "notes.txt")
	require.NoError(t, os.WriteFile(foreignFile, nil, 0o600))
	s.waitUntil("the first base, part and segment are deleted", func() bool {
		s.insertRow(10)
		for _, path := range firstFiles {
			if _, err := os.Stat(path); err == nil {
				return false
			}
		}
		return true
	})
	s.stopNodes()
	stoppedAt := time.Now()

	assert.FileExists(t, foreignFile)
	inventory := s.buildInventory()
	assert.Empty(t, inventory.Problems)
	require.Len(t, inventory.Periods, 1)
	assert.GreaterOrEqual(t, stoppedAt.Sub(inventory.Periods[0].From), s.config.Retention)
	s.requireRowCount(s.rowCount, time.Time{})
	if _, err := s.restoreRowCount(archive.Target{At: first}); inventory.Periods[0].From.After(first) {
		assert.ErrorContains(t, err, "it begins at")
	}
}

func TestDeletedArchiveGetsAnotherBase(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Retention = 400 * time.Millisecond
	s.startNodes()
	s.waitUntilArchived()
	s.insertRow(10)
	s.store.isBlocked.Store(true)
	s.waitUntil("the archive is deleted", func() bool { return os.RemoveAll(filepath.Join(s.directory, "payments")) == nil })
	s.store.isBlocked.Store(false)
	s.waitUntil("the row can be restored", func() bool {
		rowCount, _ := s.restoreRowCount(archive.Target{})
		return rowCount == 1
	})
}

func TestBaseWithDeletedObjectsIsReplaced(t *testing.T) {
	for _, kind := range []string{"bases", "pages", "log"} {
		t.Run(kind, func(t *testing.T) {
			s := newTestService(t, 1)
			s.config.Retention = 400 * time.Millisecond
			s.startNodes()
			s.waitUntilArchived()
			insertedAfter := fmt.Sprintf("%016x", base.NewWallTime(time.Now()))
			s.insertRow(10)
			s.waitUntil("only a base with the row is left, so that none is due", func() bool {
				bases := s.listFiles("bases")
				return len(bases) == 1 && strings.Split(filepath.Base(bases[0]), "-")[4] > insertedAfter
			})
			for _, path := range s.listFiles(kind) {
				require.NoError(t, os.RemoveAll(path))
			}
			s.waitUntil("the row can be restored", func() bool {
				rowCount, _ := s.restoreRowCount(archive.Target{})
				return rowCount == 1
			})
		})
	}
}

func TestArchiveContinuesAfterListingThatOmitsItsBase(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Retention = 400 * time.Millisecond
	s.startNodes()
	s.waitUntilArchived()
	for range 3 { // The Shipper ignores a listing during which it has stored another base.
		s.store.omitsBases.Store(true)
		s.waitUntil("the bases are listed", func() bool { return !s.store.omitsBases.Load() })
	}
	s.insertRow(10)
	s.waitUntil("the row can be restored", func() bool {
		rowCount, _ := s.restoreRowCount(archive.Target{})
		return rowCount == 1
	})
}

func TestReadOnlyArchiveIsNotWritten(t *testing.T) {
	s := newTestService(t, 1)
	s.config.ReadOnly = true
	s.startNodes()
	s.insertRow(10)
	s.stopNodes()
	assert.Empty(t, s.listFiles("payments"))
}

func TestForcedReplicaBeginsAnotherHistory(t *testing.T) {
	s := newTestService(t, 3)
	s.startNodes()
	s.waitUntilArchived()
	before := s.insertRow(10)
	s.insertArchivedRow()
	survivor, _ := s.waitForRunner()
	index := slices.Index(s.nodes, survivor)
	s.stopNodes()
	s.nodes, s.configs = s.nodes[index:index+1], s.configs[index:index+1]
	s.startNodes()
	s.waitUntil("the instance is forced", func() bool { return s.nodes[0].ForceInstance(s.ctx, instanceName) == nil })
	s.insertRow(10)
	s.waitUntilArchived()
	s.requireRowCount(1, before)
	s.requireRowCount(3, time.Time{})
	assert.Len(t, s.buildInventory().Periods, 2)
}

func TestSuccessorBeginsAnotherHistory(t *testing.T) {
	s := newTestService(t, 1)
	s.configs[0].Development = false
	s.startNodes()
	kerneltest.InitService(s.ctx, t, s.nodes[0], s.configs[0].Directory)
	s.waitUntilArchived()
	s.insertRow(10)
	before := s.insertRow(10)
	s.insertRow(10)
	s.waitUntilArchived()
	s.stopNodes()
	s.configs[0].DataDirectory = t.TempDir()
	s.startNodes()
	_, err := s.nodes[0].CreateSuccessor(s.ctx, instanceName, callkernel.SuccessorOptions{})
	require.NoError(t, err)
	s.insertRow(10)
	s.waitUntilArchived()
	s.requireRowCount(2, before)
	s.requireRowCount(1, time.Time{})
}

func TestInvalidConfigurationIsRefused(t *testing.T) {
	s := newTestService(t, 1)
	for expected, config := range map[string]callkernel.ArchiveConfig{
		"exactly one of":          {},
		"package s3archive":       {Directory: "s3://backups"},
		"Archive.Interval is neg": {Directory: s.directory, Interval: -1},
		"key file":                {Directory: s.directory, KeyFile: filepath.Join(s.directory, "missing.key")},
	} {
		s.config = config
		_, err := callkernel.OpenNode(s.ctx, s.configs[0])
		assert.ErrorContains(t, err, expected)
	}
}

func TestCommitsKeepTheirTimesThroughOutageAndRestart(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			s := newTestService(t, nodeCount)
			s.adjustLimits = func(limits *base.Limits) { limits.Replication.SliceBytes = 128 << 10 }
			s.startNodes()
			s.waitUntilArchived()
			s.store.isFull.Store(true)
			var times []time.Time
			for _, bodyBytes := range []int{10, 100 << 10, 700 << 10, 10} { // One part, several parts and several slices.
				times = append(times, s.insertRow(bodyBytes))
			}
			s.stopNodes()
			s.store.isFull.Store(false)
			s.startNodes()
			s.waitUntilArchived()
			for index, at := range times {
				s.requireRowCount(index+1, at)
			}
		})
	}
}

// pruningStore runs prune before it reads the first part of a base.
type pruningStore struct {
	archive.Store
	prune func()
}

func (s pruningStore) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.Contains(name, "/pages/") {
		s.prune()
	}
	return s.Store.Get(ctx, name)
}

func TestVerificationIgnoresObjectsThatExpireMeanwhile(t *testing.T) {
	s := newTestService(t, 1)
	s.adjustLimits = func(limits *base.Limits) {
		limits.CheckpointPages, limits.Archive.MinReplayBytes, limits.Archive.MinBaseInterval = 16, 1, 1
	}
	s.startNodes()
	s.waitUntilArchived()
	getStart := func(manifest string) string { return strings.Split(filepath.Base(manifest), "-")[3] }
	s.waitUntil("a base has a later start than the first", func() bool {
		s.insertRow(100 << 10)
		manifests := s.listFiles("bases")
		return getStart(manifests[0]) != getStart(manifests[len(manifests)-1])
	})
	s.stopNodes()
	manifests, firstPart := s.listFiles("bases"), s.listFiles("pages")[0]
	s.store.Store = pruningStore{s.store.Store, sync.OnceFunc(func() {
		for _, path := range append(manifests[:len(manifests)-1], firstPart) {
			assert.NoError(t, os.Remove(path))
		}
	})}
	assert.Empty(t, s.buildInventory().Problems)
	assert.NoFileExists(t, firstPart)
}
