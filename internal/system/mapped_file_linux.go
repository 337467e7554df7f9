package system

import (
	"errors"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

const (
	// mappedBytes is the size of the file's prefix that is mapped. It bounds the resident memory.
	mappedBytes = 8 << 20
	// minWriteCount is the number of consecutive writes after which further ones are expected.
	minWriteCount = 8
	// The range that is made writable at once grows with that number, so that a rarely written file needs little memory.
	writableBytesPerWrite, maxWritableBytes = 4 << 10, 512 << 10
	// writableDuration is the time for which that range is used. Writeback makes pages read-only again, by default
	// after 30 s. A longer pause also ends a series of writes.
	writableDuration = time.Second
	// extensionBytes is the size and alignment of the writes that extend the file.
	extensionBytes = 128 << 10
)

var extensionZeros [extensionBytes]byte

// mappedFile stores a series of writes through a shared mapping, where other processes see them as they see any
// write. That saves a system call per write, each of which wakes the runtime's monitor thread (journal/mapped-wal.md).
//
// A page fault can wait for the disk without releasing its processor, and reports a full disk as SIGBUS. So an ordinary
// system call first makes the pages writable. Whatever fails on that path is repeated as an ordinary write, which
// returns the error. A read uses the mapping if its pages are in memory.
type mappedFile struct {
	systemFile
	descriptor int
	// canFreeze is false on tmpfs.
	canFreeze bool
	syncs     *SyncTracker

	mutex       sync.Mutex
	freezeProbe FreezeProbe
	// mapping is nil if the file system or the kernel does not support it, and after Close.
	mapping []byte
	// The bytes from writableStart to writableEnd exist in the file, and were made writable at writableAt, after
	// writableSyncCount syncs.
	writableStart, writableEnd int64
	writableAt                 time.Time
	writableSyncCount          uint64
	// writeCount is the length of the series that ended at writtenAt.
	writeCount int64
	writtenAt  time.Time
}

// OpenMappedFile opens an existing file of the operating system for sequential writes that are rarely synced.
// The file can grow by zeros beyond the last write. A sync through another descriptor must use syncs.
func OpenMappedFile(path string, hooks base.FileHooks, syncs *SyncTracker) (base.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR, base.FileMode)
	if err != nil {
		return nil, err
	}
	descriptor := int(file.Fd())
	mapping, _ := unix.Mmap(descriptor, 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED) // It is optional.
	mapped := &mappedFile{systemFile: systemFile{file}, descriptor: descriptor, canFreeze: !isOnTmpfs(descriptor), syncs: syncs, mapping: mapping}
	return hooks.WrapFile(mapped, path), nil
}

func (f *mappedFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.tryMappedRead(data, offset) {
		return len(data), nil
	}
	return f.systemFile.ReadAt(data, offset)
}

func (f *mappedFile) tryMappedRead(data []byte, offset int64) (isRead bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end := offset + int64(len(data))
	if offset < 0 || end > min(f.writableEnd, int64(len(f.mapping))) {
		return false
	}
	return rawio.IsResident(f.mapping[offset-offset%int64(os.Getpagesize()):end]) && copyMapped(data, f.mapping[offset:end])
}

func (f *mappedFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.tryMappedWrite(data, offset) {
		return len(data), nil
	}
	return f.systemFile.WriteAt(data, offset)
}

func (f *mappedFile) tryMappedWrite(data []byte, offset int64) (isWritten bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end := offset + int64(len(data))
	syncCount, isSyncing := f.syncs.CountSyncs()
	if syncCount != f.writableSyncCount {
		f.writableEnd, f.writableSyncCount = 0, syncCount
	}
	if isSyncing || offset < 0 || end > int64(len(f.mapping)) {
		f.writeCount = 0
		return false
	}
	now := time.Now()
	if now.Sub(f.writtenAt) > writableDuration {
		f.writeCount = 0
	}
	f.writeCount, f.writtenAt = f.writeCount+1, now
	isWritable := offset >= f.writableStart && end <= f.writableEnd && now.Sub(f.writableAt) <= writableDuration
	if !isWritable && f.writeCount < minWriteCount {
		return false
	}
	// A freeze cleans every page, and only that protects one that was writable. This check wakes no thread, unlike the probe.
	if f.canFreeze && (!isWritable || !rawio.IsDirty(f.descriptor, offset, end)) {
		f.freezeProbe.WaitUntilWritable(f.descriptor)
	}
	if isWritten = (isWritable || f.makeWritable(offset, end)) && copyMapped(f.mapping[offset:end], data); !isWritten {
		f.writableEnd, f.writeCount = 0, 0
	}
	return isWritten
}

// makeWritable extends the file if necessary, reserves its blocks and maps its pages, from start to beyond end.
func (f *mappedFile) makeWritable(start, end int64) bool {
	start -= start % int64(os.Getpagesize())
	end = min(end+min(f.writeCount*writableBytesPerWrite, maxWritableBytes), mappedBytes)
	err := f.extendFile(end)
	if err == nil {
		err = unix.Madvise(f.mapping[start:end], unix.MADV_POPULATE_WRITE)
	}
	if errors.Is(err, unix.EINVAL) { // Linux has had that advice since 5.14.
		_ = f.unmap()
	}
	f.writableStart, f.writableEnd, f.writableAt = start, end, time.Now()
	return err == nil
}

// extendFile appends zeros up to at least minSize. Written zeros occupy large folios of the operating system's cache, which
// are mapped with one fault each. The holes that a truncation adds take a fault per page, and five times the CPU.
func (f *mappedFile) extendFile(minSize int64) error {
	size, err := f.Size()
	for err == nil && size < minSize {
		var length int
		length, err = f.systemFile.WriteAt(extensionZeros[size%extensionBytes:], size)
		size += int64(length)
	}
	return err
}

// copyMapped reports false after SIGBUS, which remains possible after writeback or another program's truncation.
func copyMapped(target, data []byte) (isCopied bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // The setting belongs to this goroutine.
	defer func() { isCopied = recover() == nil }()
	copy(target, data)
	return true
}

func (f *mappedFile) Sync() error { return f.syncs.SyncFile(f.systemFile) }

func (f *mappedFile) Truncate(size int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.writableEnd = min(f.writableEnd, size)
	return f.systemFile.Truncate(size)
}

func (f *mappedFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return errors.Join(f.unmap(), f.systemFile.Close())
}

func (f *mappedFile) unmap() error {
	mapping := f.mapping
	if f.mapping = nil; mapping == nil {
		return nil
	}
	return unix.Munmap(mapping)
}
