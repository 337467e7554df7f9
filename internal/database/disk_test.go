package database

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"modernc.org/sqlite/vfs"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errInjected = errors.New("injected I/O error")

// faultDisk is a VFS with a page cache that a power loss discards.
type faultDisk struct {
	options   Options
	files     map[string]*faultFile
	syncCount int

	freeBytes  int
	failsReads bool
	// failingSyncSuffix fails the next sync of a file whose name has this suffix. As on Linux, the
	// data stays readable and no later sync writes it; persistedWriteCount writes reach the disk.
	failingSyncSuffix   string
	persistedWriteCount int
}

type faultFile struct {
	disk            *faultDisk
	name            string
	cached, durable []byte
	dirtyRanges     [][2]int
}

func newFaultDisk(t *testing.T) *faultDisk {
	t.Helper()
	disk := &faultDisk{files: map[string]*faultFile{}, freeBytes: math.MaxInt}
	name, registration, err := vfs.Register(disk)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, registration.Close()) })
	disk.options = Options{Path: "test.db", Environment: base.Environment{VFS: name, FileSystem: faultFileSystem{disk: disk}}}
	return disk
}

func (d *faultDisk) losePower() {
	for _, file := range d.files {
		file.cached, file.dirtyRanges = bytes.Clone(file.durable), nil
	}
}

// clone returns the disk as a new process would find it after a kill.
func (d *faultDisk) clone(t *testing.T) *faultDisk {
	t.Helper()
	cloned := newFaultDisk(t)
	for name, file := range d.files {
		cloned.files[name] = &faultFile{cloned, name, bytes.Clone(file.cached), bytes.Clone(file.durable), slices.Clone(file.dirtyRanges)}
	}
	return cloned
}

func (d *faultDisk) Open(name string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if d.files[name] == nil {
		d.files[name] = &faultFile{disk: d, name: name}
	}
	return d.files[name], flags, nil
}

func (d *faultDisk) Delete(name string, _ bool) error {
	delete(d.files, name)
	return nil
}

func (d *faultDisk) Access(name string, _ vfs.AccessFlag) (bool, error) {
	return d.files[name] != nil, nil
}

func (d *faultDisk) FullPathname(name string) (string, error) { return name, nil }

func (f *faultFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.disk.failsReads {
		return 0, errInjected
	}
	return bytes.NewReader(f.cached).ReadAt(data, offset)
}

func (f *faultFile) WriteAt(data []byte, offset int64) (int, error) {
	end := int(offset) + len(data)
	if growth := end - len(f.cached); growth > 0 {
		if growth > f.disk.freeBytes {
			return 0, errors.Join(vfs.ErrFull, syscall.ENOSPC)
		}
		f.disk.freeBytes -= growth
		f.cached = resizeBytes(f.cached, end)
	}
	f.dirtyRanges = append(f.dirtyRanges, [2]int{int(offset), end})
	return copy(f.cached[offset:], data), nil
}

func (f *faultFile) Sync(vfs.SyncFlag) (err error) {
	f.disk.syncCount++
	if suffix := f.disk.failingSyncSuffix; suffix != "" && strings.HasSuffix(f.name, suffix) {
		f.disk.failingSyncSuffix, err = "", errInjected
		f.dirtyRanges = f.dirtyRanges[:min(len(f.dirtyRanges), f.disk.persistedWriteCount)]
	}
	size := len(f.cached)
	f.durable = resizeBytes(f.durable, size)
	for _, dirty := range f.dirtyRanges {
		start, end := min(dirty[0], size), min(dirty[1], size)
		copy(f.durable[start:end], f.cached[start:end])
	}
	f.dirtyRanges = nil
	return err
}

func (f *faultFile) Truncate(size int64) error {
	f.cached = resizeBytes(f.cached, int(size))
	return nil
}

func (f *faultFile) Size() (int64, error) { return int64(len(f.cached)), nil }

func (f *faultFile) Close() error { return nil }

// faultFileSystem shows the files of disk. It has only the methods that a DB uses.
type faultFileSystem struct {
	base.FileSystem
	disk *faultDisk
}

// faultDescriptor gives a faultFile the Sync of base.File.
type faultDescriptor struct{ *faultFile }

func (d faultDescriptor) Sync() error { return d.faultFile.Sync(vfs.SyncFull) }

func (s faultFileSystem) OpenFile(path string) (base.File, error) {
	if s.disk.files[path] == nil {
		return nil, fs.ErrNotExist
	}
	return faultDescriptor{s.disk.files[path]}, nil
}

func (s faultFileSystem) CreateFile(path string) (base.File, error) {
	_, _, _ = s.disk.Open(path, vfs.OpenCreate)
	return s.OpenFile(path)
}

func (s faultFileSystem) Remove(path string) error { return s.disk.Delete(path, true) }

func (faultFileSystem) SyncDirectory(string) error { return nil }

func (faultFileSystem) LockFile(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func resizeBytes(data []byte, size int) []byte {
	return append(data, make([]byte, max(0, size-len(data)))...)[:size]
}
