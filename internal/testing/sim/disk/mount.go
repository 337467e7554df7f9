package disk

import (
	"errors"
	"fmt"
	"path"
	"syscall"

	"modernc.org/sqlite/vfs"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// Mount registers a VFS through which process uses the disk, and returns its name. Every operation
// fails once process is killed. Each registration has its own SQLite locks, so the next process can
// open the database while the killed one still unwinds.
func (d *Disk) Mount(process *world.Process) (string, error) {
	name, registration, err := vfs.Register(mount{&fileSystem{disk: d, process: process}})
	if err != nil {
		return "", fmt.Errorf("register the VFS of process %s: %w", process.Name(), err)
	}
	process.OnExit(func() {
		if err := registration.Close(); err != nil {
			d.world.Fail(fmt.Errorf("process %s exited with an open database: %w", process.Name(), err))
		}
	})
	return name, nil
}

// mount implements vfs.VFS.
type mount struct{ *fileSystem }

func (m mount) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	opened, err := m.openDescriptor(name, flags&vfs.OpenCreate != 0)
	if err != nil {
		return nil, 0, err
	}
	return sqliteFile{opened}, flags, nil
}

func (m mount) Delete(name string, syncDirectory bool) error {
	if err := m.Remove(name); err != nil || !syncDirectory {
		return err
	}
	return m.SyncDirectory(path.Dir(name))
}

func (m mount) Access(name string, _ vfs.AccessFlag) (bool, error) {
	if !m.process.IsAlive() {
		return false, errProcessKilled
	}
	return m.disk.files[path.Clean(name)] != nil, nil
}

func (mount) FullPathname(name string) (string, error) { return name, nil }

// sqliteFile implements vfs.File.
type sqliteFile struct{ *descriptor }

func (f sqliteFile) WriteAt(data []byte, offset int64) (int, error) {
	length, err := f.descriptor.WriteAt(data, offset)
	if errors.Is(err, syscall.ENOSPC) {
		err = vfs.ErrFull
	}
	return length, err
}

func (f sqliteFile) Sync(vfs.SyncFlag) error {
	if err := f.descriptor.Sync(); err != nil {
		return err
	}
	if f.disk.linked[f.name] != f.content {
		f.disk.syncDirectory(path.Dir(f.name)) // As SQLite's unix VFS does with the first sync of a new journal or WAL.
	}
	return nil
}
