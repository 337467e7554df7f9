package database

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// A node alternately locks and unlocks the file with currentLockSuffix while its replica keeps up with the instance's commits. That
// needs no write, and stops in a paused process. A clean Close removes the file. A backup that waits for those changes holds a shared lock
// on the file with backupLockSuffix.
const (
	currentLockSuffix       = "-current-lock"
	backupLockSuffix        = "-backup-lock"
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

// HasWaitingBackup reports whether a Reader may be in WaitUntilCurrent.
func (r *Replica) HasWaitingBackup() bool {
	lock, err := r.files.LockFile(r.files.path + backupLockSuffix)
	if err == nil {
		_ = lock.Close() // The lock ends even after an error.
	}
	return errors.Is(err, base.ErrFileLocked)
}

func (r *Replica) releaseCurrentLock() {
	if r.currentLock != nil {
		_ = r.currentLock.Close() // The lock ends even after an error.
		r.currentLock = nil
	}
}

// ReadLabel returns the label of the database at path, which this process must not have open.
func ReadLabel(path string, environment base.Environment) (label pagefile.Label, _ error) {
	files, err := newFileSet(path, environment)
	if err == nil {
		err = files.useFile("", func(file base.File) (err error) {
			label, err = readFileLabel(file)
			return err
		})
	}
	return label, err
}

// WaitUntilCurrent waits for two calls of Replica.MarkCurrent, after which a replica has the commits from before the wait, or
// fails with ctx.Err(). It does not wait for a file that is no replica.
func (r *Reader) WaitUntilCurrent(ctx context.Context) error {
	if label, err := r.readLabel(ctx); err != nil || label.Position == (Position{}) {
		return err
	}
	lock, err := r.acquireSharedLock(ctx, backupLockSuffix)
	if err != nil {
		return err
	}
	defer lock.Close()
	wasFree, err := r.isCurrentLockFree()
	for changeCount := 0; err == nil && changeCount < 2; {
		time.Sleep(currentLockPollInterval)
		isFree, lockErr := r.isCurrentLockFree()
		if isFree != wasFree {
			changeCount++
		}
		wasFree, err = isFree, errors.Join(lockErr, ctx.Err())
	}
	return err
}

func (r *Reader) readLabel(ctx context.Context) (label pagefile.Label, _ error) {
	err := r.runInSnapshot(ctx, func(conn *connection) (err error) {
		label, err = readFileLabel(conn.GetDatabaseFile())
		return err
	})
	return label, err
}

// readFileLabel returns the zero value for a file without a label.
func readFileLabel(file base.File) (pagefile.Label, error) {
	header, err := pagefile.ReadHeader(file)
	if err != nil || !header.HasLabel() {
		return pagefile.Label{}, err
	}
	return header.GetLabel()
}

func (r *Reader) isCurrentLockFree() (bool, error) {
	lock := flock.New(r.files.path+currentLockSuffix, flock.SetFlag(os.O_RDONLY))
	isFree, err := lock.TryRLock()
	if errors.Is(err, fs.ErrNotExist) { // The replica is closed.
		isFree, err = true, nil
	}
	return isFree, errors.Join(err, lock.Close())
}
