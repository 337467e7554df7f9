package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"modernc.org/sqlite/vfs"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

var (
	errProcessKilled = errors.New("the process was killed")
	errSyncFailed    = errors.New("injected sync failure")
)

// Mount registers a VFS through which process uses the disk, and returns its name. Every operation
// fails once process is killed. Each registration has its own SQLite locks, so the next process can
// open the database while the killed one still unwinds.
func (d *Disk) Mount(process *world.Process) (string, error) {
	name, registration, err := vfs.Register(mount{disk: d, process: process})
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
type mount struct {
	disk    *Disk
	process *world.Process
}

func (m mount) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if !m.process.IsAlive() {
		return nil, 0, errProcessKilled
	}
	if m.disk.files[name] == nil {
		if flags&vfs.OpenCreate == 0 {
			return nil, 0, fs.ErrNotExist
		}
		m.disk.files[name] = new(file)
	}
	return &descriptor{mount: m, content: m.disk.files[name]}, flags, nil
}

func (m mount) Delete(name string, syncDirectory bool) error {
	content := m.disk.files[name]
	switch {
	case !m.process.IsAlive():
		return errProcessKilled
	case content == nil:
		return fs.ErrNotExist
	case content.isLinked:
		m.disk.unlinked[name] = content
	}
	delete(m.disk.files, name)
	if syncDirectory {
		m.disk.syncDirectory()
	}
	return nil
}

func (m mount) Access(name string, _ vfs.AccessFlag) (bool, error) {
	if !m.process.IsAlive() {
		return false, errProcessKilled
	}
	return m.disk.files[name] != nil, nil
}

func (mount) FullPathname(name string) (string, error) { return name, nil }

// descriptor implements vfs.File.
type descriptor struct {
	mount
	content *file
}

func (d *descriptor) ReadAt(buffer []byte, offset int64) (int, error) {
	if !d.process.IsAlive() {
		return 0, errProcessKilled
	}
	return bytes.NewReader(d.content.cached).ReadAt(buffer, offset)
}

func (d *descriptor) WriteAt(data []byte, offset int64) (int, error) {
	growth := max(0, int(offset)+len(data)-len(d.content.cached))
	switch {
	case !d.process.IsAlive():
		return 0, errProcessKilled
	case growth > d.disk.FreeBytes:
		d.disk.ErrorCount++
		return 0, vfs.ErrFull
	}
	d.disk.FreeBytes -= growth
	d.content.write(data, int(offset))
	return len(data), nil
}

func (d *descriptor) Truncate(size int64) error {
	if !d.process.IsAlive() {
		return errProcessKilled
	}
	d.content.truncate(int(size))
	return nil
}

func (d *descriptor) Sync(vfs.SyncFlag) error {
	w := d.disk.world
	if d.process.IsAlive() && d.disk.BeforeSync != nil {
		d.disk.BeforeSync()
	}
	if d.process.IsAlive() && d.disk.SyncLatency != (world.Latency{}) {
		latency := d.disk.SyncLatency.Draw(w.Random())
		d.disk.SyncEndsAt = max(d.disk.SyncEndsAt, w.Elapsed()+latency)
		w.Sleep(latency)
	}
	switch {
	case !d.process.IsAlive():
		return errProcessKilled
	case d.disk.FailNextSync:
		d.disk.FailNextSync = false
		d.disk.ErrorCount++
		d.content.flushPartially(w.Random())
		w.Tracef(world.TopicFault, d.process.Name(), "a sync fails")
		return errSyncFailed
	}
	d.content.flush()
	if !d.content.isLinked {
		d.disk.syncDirectory() // As SQLite's unix VFS does with the first sync of a new journal or WAL.
	}
	return nil
}

func (d *descriptor) Size() (int64, error) {
	if !d.process.IsAlive() {
		return 0, errProcessKilled
	}
	return int64(len(d.content.cached)), nil
}

func (*descriptor) Close() error { return nil }
