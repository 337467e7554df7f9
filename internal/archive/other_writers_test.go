package archive_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func (s *testService) waitForProblem(expectedText string) {
	s.t.Helper()
	s.waitUntil("a problem has the text "+expectedText, func() bool { return strings.Contains(s.getStats().Problem, expectedText) })
}

// liveWriterStore lists the marks only once writer has stored another, so that no delay of the machine makes that look stopped.
type liveWriterStore struct {
	archive.Store
	writer *testService
}

func (s liveWriterStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]archive.Object, error) {
	for now := time.Now(); strings.HasSuffix(prefix, "/nodes/"); time.Sleep(time.Millisecond) {
		reader, err := archive.OpenReader(ctx, archive.ReaderOptions{Store: s.writer.store, Service: "payments"})
		if err != nil {
			return nil, err
		} else if reader.GetLatestMarkTime(instanceName).After(now) {
			break
		}
	}
	return s.Store.List(ctx, prefix, startAfter, limit)
}

func TestOtherDeploymentBeginsNoHistoryBesideLiveWriter(t *testing.T) {
	production := newTestService(t, 1)
	production.startNodes()
	production.insertArchivedRow()

	requireDrillIsRefused(t, production, liveWriterStore{production.store, production})
	production.requireRowCount(1, time.Time{})
}

// committingStore lists the marks only once writer has stored another segment.
type committingStore struct {
	archive.Store
	writer *testService
}

func (s committingStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]archive.Object, error) {
	if strings.HasSuffix(prefix, "/nodes/") {
		for count := len(s.writer.listFiles("log")); count == len(s.writer.listFiles("log")) && ctx.Err() == nil; {
			for _, kernel := range s.writer.nodes[0].ListKernels() {
				_ = kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { // The loop repeats it.
					_, err := tx.ExecContext(ctx, `UPDATE rows SET body = randomblob(10)`)
					return err
				})
			}
		}
	}
	return s.Store.List(ctx, prefix, startAfter, limit)
}

func TestOtherDeploymentBeginsNoHistoryBesideWriterWithoutMarks(t *testing.T) {
	production := newTestService(t, 1)
	production.config.Store = unwritableStore{production.store, "/nodes/"}
	production.startNodes()
	production.insertRow(10)
	production.waitUntil("the base is complete", func() bool { return production.getStats().HasBase })
	requireDrillIsRefused(t, production, committingStore{production.store, production})
}

// requireDrillIsRefused starts a node with the configuration of production, an empty disk and store.
func requireDrillIsRefused(t *testing.T, production *testService, store archive.Store) {
	drill := *production
	drill.nodes, drill.configs = make([]*callkernel.Node, 1), slices.Clone(production.configs)
	drill.config.Store = store
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "payments", Instances: 1, Replicas: 1}},
		callkernel.Instance{Name: drill.configs[0].Name, Service: "payments", Address: kerneltest.ReserveAddress(t)})
	require.NoError(t, err)
	drill.configs[0].DataDirectory, drill.configs[0].Directory, drill.configs[0].Archive = t.TempDir(), directory, &drill.config
	defer drill.stopNodes()
	drill.startNodes()
	drill.waitUntil("the drill is refused or archived", func() bool { stats := drill.getStats(); return stats.HasBase || stats.Problem != "" })
	assert.Contains(t, drill.getStats().Problem, "another deployment")
}

func TestReplacedNodeDoesNotDisplaceItsSuccessor(t *testing.T) {
	s := newTestService(t, 1)
	s.configs[0].Development = false
	s.startNodes()
	kerneltest.InitService(s.ctx, t, s.nodes[0], s.configs[0].Directory)
	s.insertRow(10)
	s.insertArchivedRow()
	s.stopNodes()
	replacedDirectory := s.configs[0].DataDirectory
	s.configs[0].DataDirectory = t.TempDir()
	s.startNodes()
	_, err := s.nodes[0].CreateSuccessor(s.ctx, instanceName, callkernel.SuccessorOptions{})
	require.NoError(t, err)
	s.insertArchivedRow()
	s.stopNodes()

	s.configs[0].DataDirectory = replacedDirectory
	s.startNodes()
	s.waitUntil("the node is refused or archived", func() bool { stats := s.getStats(); return stats.HasBase || stats.Problem != "" })
	require.Contains(t, s.getStats().Problem, "a recovery has replaced it")
	s.requireRowCount(1, time.Time{})

	_, pattern, _ := strings.Cut(s.getStats().Problem, "delete the objects ")
	manifests, err := filepath.Glob(filepath.Join(s.directory, pattern))
	require.NoError(t, err)
	for _, path := range manifests {
		require.NoError(t, os.Remove(path))
	}
	s.waitUntilArchived()
	s.requireRowCount(2, time.Time{})
}

func TestEmptiedArchiveContinuesAboveTheMarkedHistories(t *testing.T) {
	s := newTestService(t, 1)
	for range 2 { // The second, empty disk begins history 2.
		s.configs[0].DataDirectory = t.TempDir()
		s.startNodes()
		s.insertArchivedRow()
		s.stopNodes()
	}
	markPath := s.listFiles("nodes")[0]
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(markPath), "..", "instances")))
	// This node has not replaced its mark of history 2 yet.
	s.config.Store = unwritableStore{s.store, "/nodes/"}
	s.startNodes()
	s.waitUntil("a base is stored", func() bool { return s.getStats().HasBase })
	s.requireRowCount(1, time.Time{})
}

// unwritableStore fails each Put of a name that contains element.
type unwritableStore struct {
	archive.Store
	element string
}

func (s unwritableStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, s.element) {
		return errStoreIsFull
	}
	return s.Store.Put(ctx, name, data)
}

func TestFailureOfMarksIsAProblem(t *testing.T) {
	s := newTestService(t, 1)
	s.config.Store = unwritableStore{s.store, "/nodes/"}
	s.startNodes()
	s.waitForProblem("/nodes/payments-0 in the archive")
}

func TestNodeWithAnotherStoreIsAProblem(t *testing.T) {
	s := newTestService(t, 3)
	s.startNodes()
	s.insertArchivedRow()
	leader, _ := s.waitForRunner()
	index := (slices.Index(s.nodes, leader) + 1) % len(s.nodes)
	restartWith := func(config *callkernel.ArchiveConfig) {
		require.NoError(t, s.nodes[index].ShutdownForRestart(s.ctx))
		s.configs[index].Archive = config
		s.startNodes()
	}
	restartWith(&callkernel.ArchiveConfig{Directory: t.TempDir(), Interval: s.config.Interval})
	s.waitForProblem("mount the same volume")
	restartWith(&s.config)
	s.waitUntil("the problem has ended", func() bool { stats := s.getStats(); return stats.HasBase && stats.Problem == "" })
}

// droppingNetwork discards each received frame while isDropping is set. Its connections stay open.
type droppingNetwork struct {
	base.Network
	isDropping *atomic.Bool
}

type droppingHandler struct {
	base.NetworkHandler
	isDropping *atomic.Bool
}

func (n droppingNetwork) Listen(address string, handler base.NetworkHandler) error {
	return n.Network.Listen(address, droppingHandler{handler, n.isDropping})
}

func (h droppingHandler) HandleFrame(conn base.Conn, frame []byte) {
	if !h.isDropping.Load() {
		h.NetworkHandler.HandleFrame(conn, frame)
	}
}

func TestPartitionedLeaderMarksNoLaterTime(t *testing.T) {
	s := newTestService(t, 3)
	var isDropping atomic.Bool
	s.environment.WrapNetwork = func(network base.Network) base.Network { return droppingNetwork{network, &isDropping} }
	s.startNodes()
	s.insertArchivedRow()
	isDropping.Store(true)
	partitionedAt := time.Now()
	s.waitUntil("no node leads", func() bool {
		return !slices.ContainsFunc(s.nodes, func(node *callkernel.Node) bool {
			stats := node.GetStats()
			return len(stats.Replicas) > 0 && stats.Replicas[0].Leader == stats.Node
		})
	})
	s.stopNodes()
	reader, err := s.openReader()
	require.NoError(t, err)
	assert.False(t, reader.GetLatestMarkTime(instanceName).After(partitionedAt))
}

func TestSoleNodeReportsAnotherStoreAcrossRestarts(t *testing.T) {
	s := newTestService(t, 1)
	waitUntilRecordIsSaved := func() (path string) {
		s.waitUntil("the node has saved the name of its record", func() bool {
			paths, _ := filepath.Glob(filepath.Join(s.configs[0].DataDirectory, "*", membership.ArchiveRecordFileName)) // The pattern is valid.
			path = strings.Join(paths, "")
			return path != ""
		})
		return path
	}
	s.startNodes()
	path := waitUntilRecordIsSaved()
	s.configs[0].Archive = &callkernel.ArchiveConfig{Directory: t.TempDir(), Interval: s.config.Interval}
	for range 2 {
		s.stopNodes()
		s.startNodes()
		s.waitForProblem("delete " + path)
	}
	require.NoError(t, os.Remove(path))
	waitUntilRecordIsSaved()
	s.waitUntil("the problem has ended", func() bool { return s.getStats().Problem == "" })
}
