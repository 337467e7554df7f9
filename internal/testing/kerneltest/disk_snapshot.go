package kerneltest

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
)

// DiskSnapshot maps the path of each file of a node, including its log, to the content of that file.
type DiskSnapshot map[string][]byte

// TakeDiskSnapshot reads the files of a node that is stopped or idle.
func (n *Node) TakeDiskSnapshot() DiskSnapshot {
	n.Cluster.tb.Helper()
	snapshot := DiskSnapshot{}
	for _, path := range n.listFiles() {
		content, err := os.ReadFile(path)
		require.NoError(n.Cluster.tb, err)
		snapshot[path] = content
	}
	return snapshot
}

// RollBackDisk returns the files of a stopped node to snapshot. Like the rollback of a volume, it keeps their identities.
func (n *Node) RollBackDisk(snapshot DiskSnapshot) {
	n.Cluster.tb.Helper()
	for _, path := range n.listFiles() {
		if _, isKept := snapshot[path]; !isKept {
			require.NoError(n.Cluster.tb, os.Remove(path))
		}
	}
	for path, content := range snapshot {
		require.NoError(n.Cluster.tb, os.WriteFile(path, content, 0o600))
	}
}

func (n *Node) listFiles() (paths []string) {
	n.Cluster.tb.Helper()
	require.NoError(n.Cluster.tb, filepath.WalkDir(filepath.Dir(n.Config.Path), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasPrefix(path, n.Config.Path) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}
