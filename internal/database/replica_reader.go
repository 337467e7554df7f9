package database

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// A follower writes its file without SQLite, whose locks therefore do not protect a Reader. Instead each Read holds a
// shared lock on the file with applyLockSuffix, and Replica.Apply an exclusive one.
const (
	applyLockSuffix       = "-apply-lock"
	applyLockPollInterval = time.Millisecond
)

// excludeReaders does not wait, since a backup can take minutes.
func (r *Replica) excludeReaders() (io.Closer, error) {
	lock, err := r.files.LockFile(r.files.path + applyLockSuffix)
	if errors.Is(err, base.ErrFileLocked) {
		return nil, ErrReplicaBusy
	}
	return lock, err
}

// excludeApply returns a lock that is not held if the file has never been a replica.
func (r *Reader) excludeApply(ctx context.Context) (*flock.Flock, error) {
	lock := flock.New(r.files.path+applyLockSuffix, flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryRLockContext(ctx, applyLockPollInterval); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return lock, nil
}

// checkReplicaSnapshot fails unless the snapshot on source is a committed state. The file of a replica can mix
// several states, from a crash or a snapshot until the replica has caught up. The caller has excluded Apply.
func (r *Reader) checkReplicaSnapshot(source *connection) error {
	file := source.GetDatabaseFile()
	header, err := pagefile.ReadHeader(file)
	if err != nil || !header.HasLabel() {
		return err
	}
	label, err := header.GetLabel()
	if err != nil || label.IsClean || label.Position == (Position{}) {
		return err
	}
	if isLeader, err := r.hasRunningLeader(); err != nil || isLeader {
		return err
	}
	result, err := pagefile.Scan(file)
	if err != nil && base.GetCode(err) != base.CodeCorrupt {
		return err
	}
	if err != nil || result.Err() != nil || result.Checksum != label.Position.Checksum || source.CountWALFrames() > 0 {
		return base.Errorf(base.CodeTransactionAborted, "replica %q may lack a part of a commit until its node has started and caught up; "+
			"back up another replica, or try again then", r.files.path)
	}
	return nil
}

// hasRunningLeader tests the write lock, which the DB of a replica never releases.
func (r *Reader) hasRunningLeader() (isRunning bool, err error) {
	err = r.files.runWithoutLayer(func(conn *connection) error {
		if err := errors.Join(conn.DisableCheckpointOnClose(), conn.exec("PRAGMA schema_version")); err != nil {
			return err
		}
		conn.SetBusyTimeout(readerWaitTimeout) // Another backup holds the lock only for a moment.
		err := conn.exec("BEGIN IMMEDIATE; ROLLBACK")
		if isRunning = sqlite.GetClass(err) == sqlite.ClassBusy; isRunning {
			return nil
		}
		return err
	})
	return isRunning, err
}
