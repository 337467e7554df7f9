package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

var (
	errProcessKilled = errors.New("the process was killed")
	errSyncFailed    = errors.New("injected sync failure")
)

// NewFileSystem returns process's access to the files that Mount shows to SQLite. Every operation fails
// once process is killed.
func (d *Disk) NewFileSystem(process *world.Process) base.FileSystem {
	return &fileSystem{disk: d, process: process}
}

// fileSystem implements base.FileSystem.
type fileSystem struct {
	disk    *Disk
	process *world.Process
}

func (s *fileSystem) OpenFile(name string) (base.File, error) {
	return convertToFile(s.openDescriptor(name, false))
}

func (s *fileSystem) CreateFile(name string) (base.File, error) {
	return convertToFile(s.openDescriptor(name, true))
}

func convertToFile(opened *descriptor, err error) (base.File, error) {
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (s *fileSystem) openDescriptor(name string, shouldCreate bool) (*descriptor, error) {
	name = path.Clean(name)
	switch {
	case !s.process.IsAlive():
		return nil, errProcessKilled
	case s.disk.files[name] != nil:
	case shouldCreate:
		s.disk.files[name] = new(file)
	default:
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &descriptor{fileSystem: s, name: name, content: s.disk.files[name], reportedSyncCount: s.disk.files[name].failedSyncCount}, nil
}

func (s *fileSystem) Rename(oldName, newName string) error {
	opened, err := s.openDescriptor(oldName, false)
	if err == nil {
		delete(s.disk.files, opened.name)
		s.disk.files[path.Clean(newName)] = opened.content
	}
	return err
}

func (s *fileSystem) Remove(name string) error {
	opened, err := s.openDescriptor(name, false)
	if err == nil {
		delete(s.disk.files, opened.name)
	}
	return err
}

func (s *fileSystem) CreateDirectory(string) error { return s.checkAlive() }

func (s *fileSystem) ListDirectory(directory string) (names []string, _ error) {
	prefix := strings.TrimPrefix(strings.TrimSuffix(path.Clean(directory), "/")+"/", "./")
	for name := range s.disk.files {
		if relative, ok := strings.CutPrefix(name, prefix); ok {
			child, _, _ := strings.Cut(relative, "/")
			names = append(names, child)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), s.checkAlive()
}

func (s *fileSystem) SyncDirectory(directory string) error {
	if s.process.IsAlive() {
		s.disk.syncDirectory(path.Clean(directory))
	}
	return s.checkAlive()
}

func (s *fileSystem) GetFreeBytes(string) int64 { return int64(max(s.disk.FreeBytes, 0)) }

// LockFile creates no file, so that snapshots hold only data.
func (s *fileSystem) LockFile(name string) (io.Closer, error) {
	name = path.Clean(name)
	if err := s.checkAlive(); err != nil {
		return nil, err
	}
	if holder := s.disk.lockHolders[name]; holder != nil && holder.IsAlive() {
		return nil, &fs.PathError{Op: "lock", Path: name, Err: base.ErrFileLocked}
	}
	s.disk.lockHolders[name] = s.process
	return fileLock{fileSystem: s, name: name}, nil
}

func (s *fileSystem) checkAlive() error {
	if !s.process.IsAlive() {
		return errProcessKilled
	}
	return nil
}

type fileLock struct {
	*fileSystem
	name string
}

func (l fileLock) Close() error {
	if l.disk.lockHolders[l.name] == l.process {
		delete(l.disk.lockHolders, l.name)
	}
	return nil
}

// descriptor implements base.File.
type descriptor struct {
	*fileSystem
	name              string
	content           *file
	reportedSyncCount int
}

func (d *descriptor) ReadAt(buffer []byte, offset int64) (int, error) {
	if !d.process.IsAlive() {
		return 0, errProcessKilled
	}
	length, err := bytes.NewReader(d.content.cached).ReadAt(buffer, offset)
	switch fault := d.disk.NextReadFault; {
	case fault == ReadError:
		d.disk.ErrorCount++
		length, err = 0, syscall.EIO
	case fault == FlippedBit && length >= sectorBytes:
		d.disk.FlipCount++
		bitIndex := d.disk.world.Random().IntN(8 * length)
		buffer[bitIndex/8] ^= 1 << (bitIndex % 8)
	default:
		return length, err
	}
	d.disk.NextReadFault = NoReadFault
	d.disk.world.Tracef(world.TopicFault, d.process.Name(), "a read of %s at offset %d is faulty", d.name, offset)
	return length, err
}

func (d *descriptor) WriteAt(data []byte, offset int64) (int, error) {
	growth := max(0, int(offset)+len(data)-len(d.content.cached))
	switch {
	case !d.process.IsAlive():
		return 0, errProcessKilled
	case growth > d.disk.FreeBytes:
		d.disk.ErrorCount++
		return 0, syscall.ENOSPC
	}
	d.disk.FreeBytes -= growth
	d.content.write(data, int(offset))
	return len(data), nil
}

func (d *descriptor) Truncate(size int64) error {
	if d.process.IsAlive() {
		d.content.truncate(int(size))
	}
	return d.checkAlive()
}

func (d *descriptor) Sync() error {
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
		d.content.failedSyncCount++
	default:
		d.content.flush()
	}
	if d.reportedSyncCount != d.content.failedSyncCount {
		d.reportedSyncCount = d.content.failedSyncCount
		return errSyncFailed
	}
	return nil
}

func (d *descriptor) Size() (int64, error) { return int64(len(d.content.cached)), d.checkAlive() }

func (*descriptor) Close() error { return nil }
