package database

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// A node alternately locks and unlocks the file with currentLockSuffix while its replica keeps up with the instance's commits. That
// needs no write, and stops in a paused process. A clean Close removes the file, since 0579392 would not lock it.
const (
	currentLockSuffix       = "-current-lock"
	currentLockPollInterval = 20 * time.Millisecond
)

// MarkCurrent tells Reader.WaitUntilCurrent that the replica has every commit that was known at the previous call. It reports
// false if it must be repeated.
func (r *Replica) MarkCurrent() bool {
	if r.currentLock != nil {
		r.releaseCurrentLock()
		return true
	}
	lock, err := r.files.LockFile(r.files.path + currentLockSuffix)
	if err == nil {
		r.currentLock = lock
	}
	return err == nil
}

func (r *Replica) releaseCurrentLock() {
	if r.currentLock != nil {
		_ = r.currentLock.Close() // The lock ends even after an error.
		r.currentLock = nil
	}
}

// GetCurrentLockPath returns the path of the file that WaitUntilCurrent observes.
func (r *Reader) GetCurrentLockPath() string { return r.files.path + currentLockSuffix }

// WaitUntilCurrent waits for two calls of Replica.MarkCurrent, after which a replica has the commits from before the wait, or
// fails with ctx.Err(). It does not wait for an unreplicated database, a replica that was shut down, or one of 0579392.
func (r *Reader) WaitUntilCurrent(ctx context.Context) error {
	if label, err := r.readLabel(ctx); err != nil || label.IsClean || label.Position == (Position{}) {
		return err
	}
	wasFree, err := r.isCurrentLockFree()
	for changeCount := 0; err == nil && changeCount < 2; {
		time.Sleep(currentLockPollInterval)
		isFree, lockErr := r.isCurrentLockFree()
		if isFree != wasFree {
			changeCount++
		}
		wasFree, err = isFree, errors.Join(lockErr, ctx.Err())
	}
	if errors.Is(err, fs.ErrNotExist) {
		return r.files.requireFile()
	}
	return err
}

func (r *Reader) readLabel(ctx context.Context) (label pagefile.Label, _ error) {
	err := r.runInSnapshot(ctx, func(conn *connection) error {
		header, err := pagefile.ReadHeader(conn.GetDatabaseFile())
		if err == nil && header.HasLabel() {
			label, err = header.GetLabel()
		}
		return err
	})
	return label, err
}

func (r *Reader) isCurrentLockFree() (bool, error) {
	lock := flock.New(r.GetCurrentLockPath(), flock.SetFlag(os.O_RDONLY))
	isFree, err := lock.TryRLock()
	return isFree, errors.Join(err, lock.Close())
}
