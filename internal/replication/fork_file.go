package replication

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
)

// forkFilePrefix precedes the name of an instance in that of the file with its storedFork, in the directory of the log.
const forkFilePrefix = "fork-"

// storedFork is the part of forkEvidence that outlasts a restart. It is zero without a fork.
type storedFork struct {
	Lineage uint64 `json:"lineage"`
	Peer    string `json:"peer,omitempty"`
	Witness string `json:"witness,omitempty"`
}

func (g *group) getForkToStore() (fork storedFork) {
	if g.isRemoved || !g.isForked() {
		return fork
	}
	if fork.Lineage = g.Configuration.Lineage; g.node.clock < g.fork.expiresAt {
		fork.Peer = g.fork.peer
	}
	if g.hasForkReport() {
		fork.Witness = g.fork.witness
	}
	return fork
}

// storeFork is a step of the database task.
func (g *group) storeFork() error {
	n, fork := g.node, g.getForkToStore()
	n.unlock()
	err := n.writeForkFile(g.instance, fork)
	n.mutex.Lock()
	if err != nil {
		g.logWarning("storing that the instance has two histories failed, and is repeated", "error", err)
		g.storeForkAt = n.clock + n.limits.DemotionTimeout
	} else {
		g.storedFork = fork
	}
	return nil
}

func (n *Node) writeForkFile(instance string, fork storedFork) error {
	files, directory := n.options.Environment.FileSystem, n.options.LogDirectory
	path, partialPath := filepath.Join(directory, forkFilePrefix+instance), filepath.Join(directory, "partial-"+forkFilePrefix+instance)
	if fork == (storedFork{}) {
		if err := files.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return files.SyncDirectory(directory)
	}
	content, err := json.Marshal(fork)
	if err != nil {
		return err
	}
	file, err := files.CreateFile(partialPath)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	if err := errors.Join(err, file.Truncate(int64(len(content))), file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(files.Rename(partialPath, path), files.SyncDirectory(directory))
}

// loadForks follows loadLog. It ignores the file of another lineage, which storeFork then removes.
func (n *Node) loadForks() error {
	files, directory := n.options.Environment.FileSystem, n.options.LogDirectory
	names, err := files.ListDirectory(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		instance, isForkFile := strings.CutPrefix(name, forkFilePrefix)
		g := n.groupsByInstance[instance]
		if !isForkFile || g == nil {
			continue
		}
		file, err := files.OpenFile(filepath.Join(directory, name))
		if err != nil {
			return err
		}
		const maxFileBytes = 4096
		content, err := io.ReadAll(io.NewSectionReader(file, 0, maxFileBytes))
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		if err := json.Unmarshal(content, &g.storedFork); err != nil {
			g.logWarning("the record of two histories is damaged, and is ignored", "file", name, "error", err)
		} else if g.storedFork.Lineage == g.Configuration.Lineage {
			g.restoreForkEvidence(g.storedFork)
		}
	}
	return nil
}

func (g *group) restoreForkEvidence(stored storedFork) {
	expiresAt := g.node.clock + g.node.limits.DemotionTimeout
	if stored.Peer != "" {
		g.fork.peer, g.fork.expiresAt = stored.Peer, expiresAt
	}
	if stored.Witness != "" {
		g.fork.witness, g.fork.reportExpiresAt = stored.Witness, expiresAt
	}
}
