package instance

import (
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// nodeDirectorySuffix turns the database path of a node into its NodeConfig.DataDirectory.
const nodeDirectorySuffix = ".node"

// ListReplicaFiles returns, by instance, the path of each database with content on the disk of node. It reads the
// layout that docs/storage.md describes, and does not ask the node.
func (m *Manifest) ListReplicaFiles(node scenario.Node) map[string]string {
	ownPath := m.Layout.DatabaseFile(node.Name)
	if m.GetService(node.Service).HasMovableInstances() {
		ownPath = filepath.Join(ownPath+nodeDirectorySuffix, node.Name+".db")
	}
	paths := make(map[string]string)
	for _, name := range m.SelectInstances([]string{node.Service}) {
		path := filepath.Join(ownPath+".replicas", name+".db")
		if name == node.Name {
			path = ownPath
		}
		if info, err := os.Stat(path); err == nil && info.Size() > 0 {
			paths[name] = path
		}
	}
	return paths
}
