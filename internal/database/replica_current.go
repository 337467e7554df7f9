package database

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// currentLockSuffix names the file that a node locks while its replica receives the instance's commits.
const currentLockSuffix = "-current-lock"

// SetCurrent tells Reader.IsStale whether the replica receives the instance's commits. It reports false if it must be repeated.
func (r *Replica) SetCurrent(isCurrent bool) bool {
	if r.currentLock != nil {
		_ = r.currentLock.Close() // The lock ends even after an error.
		r.currentLock = nil
	}
	if isCurrent {
		lock, err := r.files.LockFile(r.files.path + currentLockSuffix)
		if err != nil {
			return false
		}
		r.currentLock = lock
	}
	return true
}

// IsStale reports whether the file is a replica that does not receive its instance's commits, although it was not shut down.
// It is false for a replica of a release that has no such lock.
func (r *Reader) IsStale(ctx context.Context) (bool, error) {
	var label pagefile.Label
	if err := r.runInSnapshot(ctx, func(conn *connection) error {
		header, err := pagefile.ReadHeader(conn.GetDatabaseFile())
		if err == nil && header.HasLabel() {
			label, err = header.GetLabel()
		}
		return err
	}); err != nil || label.IsClean || label.Position == (Position{}) {
		return false, err
	}
	lock := flock.New(r.files.path+currentLockSuffix, flock.SetFlag(os.O_RDONLY))
	isFree, err := lock.TryRLock()
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return isFree, errors.Join(err, lock.Close())
}
