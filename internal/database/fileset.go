package database

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// The suffixes of the files beside a database.
const (
	walSuffix     = "-wal"
	indexSuffix   = "-shm"
	journalSuffix = "-journal"
	lockSuffix    = "-lock"
)

// fileSet locates a database and the files beside it, on the operating system's files or in a simulator.
type fileSet struct {
	base.FileSystem
	path      string
	scheduler base.Scheduler
	hooks     base.FileHooks
	// vfs, memoryIndex and simulation are zero on the operating system's files.
	vfs         string
	memoryIndex *sqlite.MemoryIndex
	simulation  *sqlite.Simulation
}

// newFileSet creates no file.
func newFileSet(path string, environment base.Environment) (files fileSet, err error) {
	if err := ValidatePath(path); err != nil {
		return files, err
	}
	files = fileSet{FileSystem: environment.FileSystem, path: path, scheduler: environment.Scheduler, hooks: environment.FileHooks, vfs: environment.VFS}
	if files.FileSystem == nil {
		files.FileSystem = system.NewFileSystem(files.hooks)
	}
	if files.scheduler == nil {
		files.scheduler = system.NewScheduler()
	}
	if files.vfs != "" {
		files.memoryIndex = &sqlite.MemoryIndex{}
		if scheduler := files.scheduler; environment.Random != nil {
			files.simulation = &sqlite.Simulation{GetTime: func() time.Time { return scheduler.Now().Wall.Time() }, Random: environment.Random}
		}
		return files, nil
	}
	files.path, err = resolvePath(path)
	return files, err
}

// withPath returns the set of another database in the same file system.
func (f fileSet) withPath(path string) fileSet {
	if f.path = path; f.memoryIndex != nil {
		f.memoryIndex = &sqlite.MemoryIndex{}
	}
	return f
}

// lock excludes every other writer, in this process too. The file is never deleted, since two processes could
// then lock different files of the same name.
func (f fileSet) lock() (io.Closer, error) {
	lock, err := f.LockFile(f.path + lockSuffix)
	if errors.Is(err, base.ErrFileLocked) {
		return nil, base.Errorf(base.CodeDatabaseLocked, "database %q is open in another kernel, which holds %q", f.path, f.path+lockSuffix)
	}
	if err != nil {
		return nil, describeOpenError(f.path, err)
	}
	return lock, nil
}

// connect opens a connection. Without a layer, it reads and writes as any other program would.
func (f fileSet) connect(access sqlite.Access, layer sqlite.Layer, retainedLocks sqlite.IndexLocks) (*connection, error) {
	options := f.getOptions(access, layer)
	options.RetainedLocks = retainedLocks
	return openConnection(options)
}

func (f fileSet) getOptions(access sqlite.Access, layer sqlite.Layer) sqlite.Options {
	return sqlite.Options{
		Path: f.path, Access: access, VFS: f.vfs, MemoryIndex: f.memoryIndex, Layer: layer, Hooks: f.hooks, Sleep: f.scheduler.Sleep,
		Simulation: f.simulation,
	}
}

func (f fileSet) openWAL() (base.File, error) { return f.OpenFile(f.path + walSuffix) }

// openUnsyncedWAL opens a WAL to which commits write without a sync.
func (f fileSet) openUnsyncedWAL(syncs *system.SyncTracker) (base.File, error) {
	if f.vfs != "" {
		return f.openWAL()
	}
	return system.OpenMappedFile(f.path+walSuffix, f.hooks, syncs)
}

// runWithoutLayer calls use with a connection that neither verifies nor stores checksums, and that syncs. It repeats
// each read instead.
func (f fileSet) runWithoutLayer(use func(*connection) error) error {
	conn, err := f.connect(sqlite.ReadWrite, pagefile.RepeatedReadLayer{Hooks: f.hooks, WALPath: f.path + walSuffix}, 0)
	if err != nil {
		return err
	}
	if err = use(conn); err != nil {
		_ = conn.DisableCheckpointOnClose() // A sync that follows a failed one can succeed without writing.
	}
	return errors.Join(err, conn.close())
}

// useFile calls use with the file that has suffix, if that exists. It must not be the database file or the WAL
// index, whose POSIX locks this process would lose.
func (f fileSet) useFile(suffix string, use func(base.File) error) error {
	file, err := f.OpenFile(f.path + suffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

// getFileSize returns -1 if no file has suffix.
func (f fileSet) getFileSize(suffix string) (size int64, err error) {
	size = -1
	err = f.useFile(suffix, func(file base.File) (err error) {
		size, err = file.Size()
		return err
	})
	return size, err
}

// removeFiles removes those of the files with suffixes that exist.
func (f fileSet) removeFiles(suffixes ...string) error {
	for _, suffix := range suffixes {
		if err := f.Remove(f.path + suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (f fileSet) removeDatabase() error {
	return errors.Join(f.removeReplacedDatabase(),
		f.removeFiles(walSuffix, walLinkSuffix, indexSuffix, journalSuffix, applyLockSuffix, currentLockSuffix, backupLockSuffix),
		f.removeFiles(closeRecordSuffix, checksumSuffix, commitIndexSuffix, snapshotSuffix, RepairCopySuffix, ""), f.syncDirectory())
}

func (f fileSet) syncDirectory() error { return f.SyncDirectory(filepath.Dir(f.path)) }

// rewriteWAL makes the WAL durable. After a kill or a failed sync, the page cache can hold commits that are not on
// disk. They must reach the WAL before a checkpoint: a power loss in the middle of that would otherwise leave a part
// of them in the database file. It holds the write lock, so that it cannot overwrite another program's commit.
func (f fileSet) rewriteWAL(conn *connection) error {
	if err := conn.exec("BEGIN IMMEDIATE"); err != nil {
		return err
	}
	err := f.useFile(walSuffix, pagefile.RewriteFile)
	if err == nil { // An earlier Open may have failed before it synced the header of a new or converted file.
		err = pagefile.RewriteFirstPage(conn.GetDatabaseFile())
	}
	conn.ResetCheckpointProgress()
	return errors.Join(err, conn.rollback())
}
