package process

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	memoryVariable = "CALLKERNEL_TESTBED_MEMORY"
	memoryMount    = "/dev/shm"
	memoryPrefix   = "callkernel-testbed-"
)

// GetMemoryDirectory returns a directory on tmpfs that stands for the memory of the child's Spec.Host: it outlives the
// process, but not the host or the parent. It is empty without a Host or a tmpfs.
func GetMemoryDirectory() string { return os.Getenv(memoryVariable) }

func (g *Group) createMemoryDirectoryLocked(host string) (path string, err error) {
	if host == "" {
		return "", nil
	}
	if g.memoryRoot == "" {
		if g.memoryRoot, err = os.MkdirTemp(memoryMount, memoryPrefix); errors.Is(err, fs.ErrNotExist) {
			return "", nil
		} else if err != nil {
			return "", err
		}
	}
	path = filepath.Join(g.memoryRoot, host)
	return path, os.MkdirAll(path, 0o700)
}

// ClearMemory emulates a reboot or the loss of host, whose processes must have exited.
func (g *Group) ClearMemory(host string) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.memoryRoot == "" {
		return nil
	}
	return os.RemoveAll(filepath.Join(g.memoryRoot, host))
}

// removeOrphanedMemory cleans up for a parent that was killed.
func removeOrphanedMemory() {
	if directory := GetMemoryDirectory(); directory != "" {
		_ = os.RemoveAll(filepath.Dir(directory)) // The other children race for it.
	}
}
