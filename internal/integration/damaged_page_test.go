package integration_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/admin"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// storageService is the service "storage", with three nodes and one instance.
type storageService struct {
	t       *testing.T
	ctx     context.Context
	configs []callkernel.NodeConfig
	nodes   []*callkernel.Node
}

func newStorageService(ctx context.Context, t *testing.T, setup func(context.Context, *callkernel.Kernel) error) *storageService {
	ctx, cancel := context.WithTimeout(ctx, kerneltest.Timeout)
	t.Cleanup(cancel)
	s := &storageService{t: t, ctx: ctx}
	var entries []callkernel.Instance
	for index := range 3 {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint("storage-", index), Service: "storage", Address: kerneltest.ReserveAddress(t)})
	}
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{{Name: "storage", Instances: 1}}, entries...)
	require.NoError(t, err)
	for _, entry := range entries {
		s.configs = append(s.configs, callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Setup: setup,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), ShutdownGracePeriod: time.Millisecond,
		})
	}
	t.Cleanup(s.stopNodes)
	s.startNodes()
	return s
}

func (s *storageService) startNodes() {
	for _, config := range s.configs {
		node, err := callkernel.OpenNode(s.ctx, config)
		require.NoError(s.t, err)
		s.nodes = append(s.nodes, node)
	}
}

func (s *storageService) stopNodes() {
	ended, cancel := context.WithCancel(context.WithoutCancel(s.ctx))
	cancel()
	for _, node := range s.nodes {
		_ = node.Shutdown(ended) // It may report the copies that the node still holds.
	}
	s.nodes = nil
}

// waitForKernel returns the kernel once the instance has its three copies, and isAccepted is true.
func (s *storageService) waitForKernel(isAccepted func(*callkernel.Kernel) bool) *callkernel.Kernel {
	s.t.Helper()
	for ; s.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		for _, node := range s.nodes {
			hasCopies := slices.ContainsFunc(node.GetStats().Replicas, func(replica callkernel.ReplicaStats) bool { return replica.Copies == 3 })
			if kernels := node.ListKernels(); len(kernels) == 1 && hasCopies && isAccepted(kernels[0]) {
				return kernels[0]
			}
		}
	}
	require.FailNow(s.t, "timed out waiting for the kernel")
	return nil
}

func listRecords(t *testing.T, k *callkernel.Kernel) *httptest.ResponseRecorder {
	handler, err := admin.NewHandler(k, admin.Options{AllowAnonymous: true})
	require.NoError(t, err)
	request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1/api/v1/records/list", strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, request)
	return recorder
}

func TestOperatorQueryStartsRepairOfDamagedReplica(t *testing.T) {
	t.Parallel()
	const storedText = "a request that one page holds"
	method := callkernel.NewMethod[string, string]("storage", "echo")
	s := newStorageService(t.Context(), t, func(_ context.Context, k *callkernel.Kernel) error {
		method.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request string) (string, error) { return request, nil })
		return nil
	})
	// The later calls move the first one to a page that the writer does not use, and the blob causes a checkpoint.
	damaged := s.waitForKernel(func(k *callkernel.Kernel) bool {
		for _, request := range append([]string{storedText}, slices.Repeat([]string{strings.Repeat("x", 900)}, 12)...) {
			if k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := method.Call(ctx, tx, request, callkernel.WithDelay(time.Hour))
				return err
			}) != nil {
				return false
			}
		}
		return executeSQL(s.ctx, k.Update, "CREATE TABLE IF NOT EXISTS blobs AS SELECT zeroblob(5e6)") == nil &&
			executeSQL(s.ctx, k.Update, "PRAGMA user_version = 1") == nil
	})
	// A reader can block that checkpoint, and the page is then still read from the WAL.
	kerneltest.WaitUntil(t, "a later checkpoint is complete", func() bool {
		before, err := damaged.GetStats(s.ctx)
		require.NoError(t, err)
		require.NoError(t, executeSQL(s.ctx, damaged.Update, "INSERT INTO blobs VALUES (zeroblob(5e6))"))
		require.NoError(t, executeSQL(s.ctx, damaged.Update, "PRAGMA user_version = 2"))
		after, err := damaged.GetStats(s.ctx)
		require.NoError(t, err)
		return after.Storage.Checkpoints > before.Storage.Checkpoints
	})
	content, err := os.ReadFile(damaged.Config().Path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(content, []byte(storedText)))
	file, err := os.OpenFile(damaged.Config().Path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset := 0; bytes.Contains(content[offset:], []byte(storedText)); offset++ {
		offset += bytes.Index(content[offset:], []byte(storedText))
		_, err = file.WriteAt([]byte("A"), int64(offset))
		require.NoError(t, err)
	}

	require.Contains(t, listRecords(t, damaged).Body.String(), "does not match its checksum")
	<-damaged.Done()
	assert.ErrorContains(t, damaged.Err(), "an operator's query has failed")
	s.waitForKernel(func(k *callkernel.Kernel) bool { return listRecords(t, k).Code == http.StatusOK })
}

func executeSQL(ctx context.Context, run func(context.Context, callkernel.TxFunc) error, query string, args ...any) error {
	return run(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, query, args...)
		return err
	})
}
