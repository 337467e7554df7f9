package archive_test

import (
	"context"
	"crypto/rand"
	"database/sql"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const instanceName = "payments.0"

var errStoreIsFull = errors.New("the store is full")

// faultyStore is a directory whose requests a test can fail.
type faultyStore struct {
	archive.Store
	// isFull fails each Put, and isBlocked keeps it from returning.
	isFull, isBlocked atomic.Bool
	// omitsBases makes the next listing of the bases empty, as in a directory whose mount is briefly missing.
	omitsBases atomic.Bool
}

func (s *faultyStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]archive.Object, error) {
	if strings.HasSuffix(prefix, "/bases/") && s.omitsBases.Swap(false) {
		return nil, nil
	}
	return s.Store.List(ctx, prefix, startAfter, limit)
}

func (s *faultyStore) Put(ctx context.Context, name string, data []byte) error {
	for s.isBlocked.Load() && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	if s.isFull.Load() || ctx.Err() != nil {
		return errStoreIsFull
	}
	return s.Store.Put(ctx, name, data)
}

// testService is a service with one instance, whose table "rows" has the ids from 1 to rowCount.
type testService struct {
	t            *testing.T
	ctx          context.Context
	directory    string
	store        *faultyStore
	config       callkernel.ArchiveConfig
	adjustLimits func(*base.Limits)
	environment  base.Environment
	configs      []callkernel.NodeConfig
	nodes        []*callkernel.Node
	rowCount     int
}

func newTestService(t *testing.T, nodeCount int) *testService {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
	t.Cleanup(cancel)
	s := &testService{t: t, ctx: ctx, directory: t.TempDir(), nodes: make([]*callkernel.Node, nodeCount), adjustLimits: func(*base.Limits) {}}
	store, err := archive.NewDirectoryStore(s.directory)
	require.NoError(t, err)
	s.store = &faultyStore{Store: store}
	s.config = callkernel.ArchiveConfig{Store: s.store, Interval: 20 * time.Millisecond}
	var entries []callkernel.Instance
	for index := range nodeCount {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint("payments-", index), Service: "payments", Address: kerneltest.ReserveAddress(t)})
	}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "payments", Instances: 1, Replicas: nodeCount}}, entries...)
	require.NoError(t, err)
	for _, entry := range entries {
		s.configs = append(s.configs, callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Archive: &s.config,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), ShutdownGracePeriod: time.Millisecond,
			Setup: func(ctx context.Context, k *callkernel.Kernel) error {
				return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS rows (id INTEGER PRIMARY KEY, body BLOB)`)
					return err
				})
			},
		})
	}
	t.Cleanup(s.stopNodes)
	return s
}

func (s *testService) startNodes() {
	s.t.Helper()
	s.environment.AdjustLimits = s.adjustLimits
	ctx := base.WithEnvironment(s.ctx, s.environment)
	for index, node := range s.nodes {
		if node == nil || node.Err() != nil {
			var err error
			s.nodes[index], err = callkernel.OpenNode(ctx, s.configs[index])
			require.NoError(s.t, err)
		}
	}
}

func (s *testService) stopNodes() {
	for _, node := range s.nodes {
		if node != nil && node.Err() == nil {
			kerneltest.ShutDownAtOnce(s.t, node.ShutdownForRestart)
		}
	}
}

func (s *testService) waitUntil(description string, isSatisfied func() bool) {
	s.t.Helper()
	for !isSatisfied() {
		require.NoError(s.t, s.ctx.Err(), "timed out waiting until %s", description)
		time.Sleep(5 * time.Millisecond)
	}
}

// waitForRunner returns the node that runs the instance, and its kernel.
func (s *testService) waitForRunner() (node *callkernel.Node, kernel *callkernel.Kernel) {
	s.t.Helper()
	s.waitUntil("the instance runs", func() bool {
		for _, node = range s.nodes {
			if kernels := node.ListKernels(); len(kernels) > 0 {
				kernel = kernels[0]
				return true
			}
		}
		return false
	})
	return node, kernel
}

// execute repeats statement until it is committed.
func (s *testService) execute(statement string, args ...any) {
	s.t.Helper()
	s.waitUntil("the statement is committed", func() bool {
		_, kernel := s.waitForRunner()
		err := kernel.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, statement, args...)
			return err
		})
		if err != nil {
			s.t.Log(err)
		}
		return err == nil
	})
}

// insertRow commits a row with a random body, and returns a time between its commit and the next one.
func (s *testService) insertRow(bodyBytes int) time.Time {
	s.t.Helper()
	body := make([]byte, bodyBytes)
	_, _ = rand.Read(body)
	s.rowCount++
	s.execute(`INSERT OR IGNORE INTO rows VALUES (?, ?)`, s.rowCount, body)
	return time.Now()
}

// insertArchivedRow returns once the archive has a further row.
func (s *testService) insertArchivedRow() {
	s.insertRow(10)
	s.waitUntilArchived()
}

func (s *testService) getStats() callkernel.ArchiveStats {
	node, _ := s.waitForRunner()
	for _, replica := range node.GetStats().Replicas {
		if replica.Archive != nil {
			return *replica.Archive
		}
	}
	return callkernel.ArchiveStats{}
}

// waitUntilArchived returns once the archive covers the present.
func (s *testService) waitUntilArchived() {
	s.t.Helper()
	now := time.Now()
	s.waitUntil("the archive covers the present", func() bool {
		reader, err := s.openReader()
		return err == nil && reader.GetLatestMarkTime(instanceName).After(now) && s.getStats().HasBase
	})
}

func (s *testService) openReader() (*archive.Reader, error) {
	keys, err := archive.LoadKeys(s.config.KeyFile)
	require.NoError(s.t, err)
	return archive.OpenReader(s.ctx, archive.ReaderOptions{Store: s.store, Keys: keys, Service: "payments"})
}

// restoreRowCount restores target, and checks that it leaves one valid file, or none after an error.
func (s *testService) restoreRowCount(target archive.Target) (rowCount int, _ error) {
	s.t.Helper()
	reader, err := s.openReader()
	if err != nil {
		return 0, err
	}
	target.Instance = instanceName
	plan, err := reader.PlanRestore(s.ctx, target)
	if err != nil {
		return 0, err
	}
	directory := s.t.TempDir()
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "restored.db")
	_, restoreErr := reader.Restore(s.ctx, plan, path, func(int64) {})
	files, err := os.ReadDir(directory)
	require.NoError(s.t, err)
	if restoreErr != nil {
		require.Empty(s.t, files)
		return 0, restoreErr
	}
	require.Len(s.t, files, 1)
	db, err := sql.Open("sqlite", "file:"+path+"?mode=ro")
	require.NoError(s.t, err)
	defer db.Close()
	var integrity string
	require.NoError(s.t, db.QueryRowContext(s.ctx, `PRAGMA integrity_check`).Scan(&integrity))
	require.Equal(s.t, "ok", integrity)
	require.NoError(s.t, db.QueryRowContext(s.ctx, `SELECT count(*) FROM rows`).Scan(&rowCount))
	return rowCount, nil
}

// requireRowCount checks the state at a time, or with the zero time the latest one.
func (s *testService) requireRowCount(expected int, at time.Time) {
	s.t.Helper()
	rowCount, err := s.restoreRowCount(archive.Target{At: at})
	require.NoError(s.t, err)
	require.Equal(s.t, expected, rowCount)
}

// listFiles returns the sorted paths of the objects whose names contain element.
func (s *testService) listFiles(element string) (paths []string) {
	require.NoError(s.t, filepath.WalkDir(s.directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name()[0] != '.' && strings.Contains(filepath.ToSlash(path[len(s.directory):]), "/"+element+"/") {
			paths = append(paths, path)
		}
		return nil // The retention may have removed a directory.
	}))
	return paths
}

func (s *testService) buildInventory() archive.Inventory {
	s.t.Helper()
	reader, err := s.openReader()
	require.NoError(s.t, err)
	inventory, err := reader.BuildInventory(s.ctx, instanceName, func(int64) {})
	require.NoError(s.t, err)
	return inventory
}
