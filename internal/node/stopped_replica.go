package node

import (
	"path/filepath"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// replicaDirectorySuffix follows Options.Path in the name of the directory of the node's log.
const replicaDirectorySuffix = ".replicas"

// ReplayLog is replication.ReplayLog for the database at path, which is in the data directory of a node.
func ReplayLog(path string, environment base.Environment) error {
	environment.OpenRestartProof = nil // The proof belongs to the node's process.
	if parent := filepath.Dir(path); strings.HasSuffix(parent, replicaDirectorySuffix) {
		return replication.ReplayLog(environment, parent, strings.TrimSuffix(filepath.Base(path), ".db"), path)
	}
	return replication.ReplayLog(environment, path+replicaDirectorySuffix, "", path)
}
