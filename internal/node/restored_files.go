package node

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// unusedSuffix follows the name of a restored file that has made way for the copy of an existing group.
const unusedSuffix = ".unused"

// restoredFiles is the node's replication.Storage. It keeps replication from overwriting or deleting a file that an operator has restored.
type restoredFiles struct {
	replication.Storage
	node *Node

	// versions describes the restored files at the start, and rewritten those of rewritten_files.go. hasTask and nextTaskTime belong to
	// startSettingAside. Node.mutex guards these four.
	versions, rewritten map[string]engine.FileVersion
	hasTask             bool
	nextTaskTime        time.Duration

	// isRenaming is the lock of lockRenames.
	isRenaming atomic.Bool
	// mutex is taken last, and is not held during I/O.
	mutex sync.Mutex
	// isRenamed has an entry for each restored file that may still be needed, which is true once it has unusedSuffix.
	isRenamed map[string]bool
}

func (f *restoredFiles) listInstances() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Sorted(maps.Keys(f.isRenamed))
}

func (f *restoredFiles) findFile(instance string) (isRenamed, isFound bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isRenamed, isFound = f.isRenamed[instance]
	return isRenamed, isFound
}

func (f *restoredFiles) recordFile(instance string, isRenamed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isRenamed == nil {
		f.isRenamed = map[string]bool{}
	}
	f.isRenamed[instance] = isRenamed
}

func (f *restoredFiles) forgetFile(instance string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.isRenamed, instance)
}

// CreateSnapshot implements replication.Storage.
func (f *restoredFiles) CreateSnapshot(instance string) (replication.SnapshotWriter, error) {
	if err := f.setFileAside(instance); err != nil {
		return nil, err
	}
	return f.Storage.CreateSnapshot(instance)
}

// Remove implements replication.Storage.
func (f *restoredFiles) Remove(instance string) error {
	if err := f.setFileAside(instance); err != nil {
		return err
	}
	_, isRestored := f.findFile(instance)
	if record := f.node.sharedRecord.Load(); !isRestored && record != nil && record.AwaitsSuccessor(instance) {
		if err := f.keepDamagedFile(instance); err != nil {
			return err
		}
	}
	return f.Storage.Remove(instance)
}

// keepDamagedFile sets the database of a retired instance aside, if it has one, since no other copy of its rows is left.
func (f *restoredFiles) keepDamagedFile(instance string) error {
	defer f.lockRenames()()
	path := f.node.getDatabasePath(instance)
	names, err := f.node.options.Environment.FileSystem.ListDirectory(filepath.Dir(path))
	if err != nil || !slices.Contains(names, filepath.Base(path)) {
		return addStorageCode(err)
	}
	if err := f.keepEarlierFile(path + unusedSuffix); err != nil {
		return err
	}
	return f.renameDatabase(path, path+unusedSuffix)
}

// lockRenames waits through the scheduler, since no mutex may be held during I/O.
func (f *restoredFiles) lockRenames() (unlock func()) {
	for !f.isRenaming.CompareAndSwap(false, true) {
		f.node.scheduler.Sleep(time.Millisecond)
	}
	return func() { f.isRenaming.Store(false) }
}

// keepEarlierFile appends an unused number to the name of the file at path, if there is one.
func (f *restoredFiles) keepEarlierFile(path string) error {
	names, err := f.node.options.Environment.FileSystem.ListDirectory(filepath.Dir(path))
	freePath := path
	for number := 1; slices.Contains(names, filepath.Base(freePath)); number++ {
		freePath = fmt.Sprint(path, ".", number)
	}
	if err != nil || freePath == path {
		return addStorageCode(err)
	}
	return f.renameDatabase(path, freePath)
}

func (f *restoredFiles) setFileAside(instance string) error {
	defer f.lockRenames()()
	if isRenamed, isFound := f.findFile(instance); isRenamed || !isFound {
		return nil
	}
	path := f.node.getDatabasePath(instance)
	if err := f.keepEarlierFile(path + unusedSuffix); err != nil {
		return err
	}
	if err := f.renameDatabase(path, path+unusedSuffix); err != nil {
		return err
	}
	f.recordFile(instance, true)
	f.node.logger.Warn("the restored file is set aside, because other nodes have the instance", "instance", instance, "path", path+unusedSuffix)
	return nil
}

// placeFile undoes setFileAside. It deletes the replica that has taken the file's place.
func (f *restoredFiles) placeFile(instance string) error {
	defer f.lockRenames()()
	if isRenamed, _ := f.findFile(instance); !isRenamed {
		return nil
	}
	path := f.node.getDatabasePath(instance)
	if err := f.Storage.Remove(instance); err != nil {
		return err
	}
	if err := f.renameDatabase(path+unusedSuffix, path); err != nil {
		return err
	}
	f.recordFile(instance, false)
	return nil
}

// renameDatabase moves only the main file. engine.ClassifyFile has merged any WAL into it.
func (f *restoredFiles) renameDatabase(oldPath, newPath string) error {
	return addStorageCode(f.node.options.Environment.FileSystem.Rename(oldPath, newPath))
}
