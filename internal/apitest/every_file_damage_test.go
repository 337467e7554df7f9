package apitest_test

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The files are whichever a crashed single copy has, so a new kind of file is covered without a change here.
func TestDamageToAnyFileOfCrashedNodeGivesNoWrongValue(t *testing.T) {
	const blockBytes = 4096
	_, nodes := newCluster(t, "payments-1", "booking-1")
	node, random := nodes[0], rand.New(rand.NewPCG(1, 0))
	node.Config.Logger, node.Environment.FileIdentity = slog.New(slog.DiscardHandler), "original" // A file that is put back is no copy.
	node.Environment.AdjustLimits = func(limits *base.Limits) { limits.Replication.RotationBytes = 16 << 10 }
	startNode(nodes[1]) // The witness confirms the new database, and is then unreachable.
	node.Start()
	require.NoError(t, node.Kernel.WaitActive(node.Cluster.Context))
	kerneltest.WaitUntil(t, "the log has rotated", func() bool {
		require.NoError(t, node.Kernel.Update(node.Cluster.Context, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.ExecContext(ctx, "CREATE TABLE IF NOT EXISTS padding (bytes); INSERT INTO padding VALUES (randomblob(50000))")
			return err
		}))
		info, err := os.Stat(node.Config.Path + ".replicas/log-0")
		return err == nil && info.Size() > 0
	})
	node.Stop()
	nodes[1].Stop()
	node.Environment.AdjustLimits = nil // The checkpoint after a further rotation would change the files while they are copied.
	earlierFiles := node.TakeDiskSnapshot()
	fixture := newDamageFixture(t, node, true)
	for _, suffix := range []string{"", "-wal", "-shm", ".replicas/log-0", ".replicas/log-1"} {
		require.NotEmpty(t, fixture.files[node.Config.Path+suffix], suffix)
	}
	damages := map[string]func(path string, content []byte) []byte{
		"deleted":     func(string, []byte) []byte { return nil },
		"empty":       func(string, []byte) []byte { return []byte{} },
		"rolled back": func(path string, _ []byte) []byte { return earlierFiles[path] },
		"truncated":   func(_ string, used []byte) []byte { return used[:len(used)/2] },
		"zeroed block": func(_ string, used []byte) []byte {
			start := random.IntN(len(used)+1) / blockBytes * blockBytes
			clear(used[start:min(len(used), start+blockBytes)])
			return used[:cap(used)]
		},
	}
	for _, path := range slices.Sorted(maps.Keys(fixture.files)) {
		for _, name := range slices.Sorted(maps.Keys(damages)) {
			if len(fixture.files[path]) == 0 && name != "deleted" {
				continue
			}
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				files, content := maps.Clone(fixture.files), slices.Clip(bytes.Clone(fixture.files[path]))
				if files[path] = damages[name](path, content[:len(bytes.TrimRight(content, "\x00"))]); files[path] == nil {
					delete(files, path)
				}
				node.RollBackDisk(files)
				ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
				defer cancel()
				node.Cluster.Context = ctx
				if err := fixture.readEverything(t, node); err != nil {
					require.Contains(t, []base.Code{base.CodeCorrupt, base.CodeStorageFailed}, base.GetCode(err), "%v", err)
				}
			})
		}
	}
}
