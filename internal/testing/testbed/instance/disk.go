package instance

import (
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// blockBytes is the unit in which a power loss keeps or discards unsynced data.
const blockBytes = 4096

// disk injects storage faults into the writes and syncs of the process's databases and logs.
type disk struct {
	hasFailedSync atomic.Bool

	mutex     sync.Mutex
	syncDelay time.Duration
	// slowUntil ends a sync that is still delayed when its fault ends.
	slowUntil time.Time
	isFull    bool
	// nextSyncFault is PowerLoss, FailedSync or empty.
	nextSyncFault scenario.Kind
	// files is nil unless the instance loses power at some time.
	files map[string]*trackedFile
}

// trackedFile holds the synced content of each block that has been written since the last sync.
type trackedFile struct {
	// file is never closed, because that would release SQLite's POSIX locks.
	file         *os.File
	syncedBlocks map[int64]*[blockBytes]byte
}

func (d *disk) buildHooks(events []*scenario.Event) base.FileHooks {
	if hasEvent(events, scenario.PowerLoss) {
		d.files = make(map[string]*trackedFile)
	} else if !hasEvent(events, scenario.SlowDisk, scenario.FullDisk, scenario.FailedSync) {
		return base.FileHooks{}
	}
	return base.FileHooks{BeforeWrite: d.interceptWrite, BeforeSync: d.interceptSync}
}

func (d *disk) applyFaults(events []*scenario.Event, start time.Time, offset time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncDelay, d.isFull = 0, false
	for _, event := range events {
		if !event.IsActive(offset) {
			continue
		}
		if end := start.Add(event.End); event.Kind == scenario.SlowDisk && end.After(d.slowUntil) {
			d.slowUntil = end
		}
		d.syncDelay += event.SyncDelay
		d.isFull = d.isFull || event.Kind == scenario.FullDisk
	}
}

func (d *disk) failNextSync(kind scenario.Kind) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.nextSyncFault = kind
}

func (d *disk) interceptWrite(path string, offset int64, length int) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isFull {
		// As on a copy-on-write file system, even an overwrite needs space.
		return syscall.ENOSPC
	}
	if d.files == nil {
		return nil
	}
	if tracked := d.files[path]; tracked == nil || len(tracked.syncedBlocks) == 0 && tracked.isReplaced(path) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		d.files[path] = &trackedFile{file: file, syncedBlocks: make(map[int64]*[blockBytes]byte)}
	}
	return d.files[path].saveBlocks(offset, length)
}

func (d *disk) interceptSync(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	time.Sleep(min(d.syncDelay, time.Until(d.slowUntil)))
	switch d.nextSyncFault {
	case scenario.FailedSync:
		d.nextSyncFault = ""
		d.hasFailedSync.Store(true)
		return syscall.EIO
	case scenario.PowerLoss:
		for _, tracked := range d.files {
			if err := tracked.revertBlocks(rand.Float64()); err != nil {
				log.Fatalf("emulate a power loss: %v", err) //nolint:gocritic // The mutex must stay locked, to stop further writes.
			}
		}
		process.KillSelf()
	}
	if tracked := d.files[path]; tracked != nil {
		clear(tracked.syncedBlocks)
	}
	return nil
}

// isReplaced reports whether path now names another file, as after the rebuild of a replica.
func (f *trackedFile) isReplaced(path string) bool {
	tracked, trackedErr := f.file.Stat()
	current, err := os.Stat(path)
	return trackedErr == nil && err == nil && !os.SameFile(tracked, current)
}

func (f *trackedFile) saveBlocks(offset int64, length int) error {
	for blockOffset := offset / blockBytes * blockBytes; blockOffset < offset+int64(length); blockOffset += blockBytes {
		if f.syncedBlocks[blockOffset] == nil {
			block := new([blockBytes]byte)
			if _, err := f.file.ReadAt(block[:], blockOffset); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			f.syncedBlocks[blockOffset] = block
		}
	}
	return nil
}

// revertBlocks restores the synced content of each unsynced block with probability.
func (f *trackedFile) revertBlocks(probability float64) error {
	for offset, block := range f.syncedBlocks {
		if rand.Float64() < probability {
			if _, err := f.file.WriteAt(block[:], offset); err != nil {
				return err
			}
		}
	}
	return nil
}
