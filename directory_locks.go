package callkernel

import (
	"context"
	"maps"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// A directory that a node uses reads its lock files at these intervals, of which the second applies while a service has no lock.
const lockPollInterval, missingLockPollInterval = time.Second, 250 * time.Millisecond

// SetLock applies the lock of one service, which [Node.InitService] or "callkernel init" has returned, to every node that uses d.
// A directory from [LoadDirectory] also writes it to the service's lock file. Any other one keeps it only in memory, so store it
// with the program's configuration and set it before each start.
func (d *Directory) SetLock(content []byte) error {
	lock, err := directory.ParseLock("lock", content)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.path != "" {
		if err := directory.SaveLock(d.path, lock); err != nil {
			return err
		}
	}
	locks := directory.Locks{}
	maps.Copy(locks, d.getSnapshot().GetLocks())
	locks[lock.Service] = directory.LockState{Lock: lock}
	d.publishSnapshot(d.getSnapshot().WithLocks(locks))
	return nil
}

// GetLock returns the lock that d has for service, or nil.
func (d *Directory) GetLock(service string) []byte {
	if lock := d.getSnapshot().GetLock(service); lock != nil {
		return lock.Marshal()
	}
	return nil
}

// attachLocks returns snapshot with the lock files, or with the locks of SetLock if d has no path.
func (d *Directory) attachLocks(snapshot *directory.Snapshot) *directory.Snapshot {
	if d.path == "" {
		return snapshot.WithLocks(d.getSnapshot().GetLocks())
	}
	return snapshot.WithLocks(snapshot.LoadLocks(d.path))
}

// pollLocks applies each change of the lock files until ctx ends. It holds no mutex while it reads, since their disk can stall.
func (d *Directory) pollLocks(ctx context.Context) {
	previous := d.getSnapshot()
	for {
		interval := lockPollInterval
		if !previous.HasAllLocks() {
			interval = missingLockPollInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		previous = d.getSnapshot()
		if locks := previous.LoadLocks(d.path); !locks.Equals(previous.GetLocks()) {
			d.mutex.Lock()
			if d.getSnapshot() == previous { // Otherwise a later read has been applied.
				d.publishSnapshot(previous.WithLocks(locks))
			}
			d.mutex.Unlock()
		}
	}
}
