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
	return r.acquireSharedLock(ctx, applyLockSuffix)
}

// acquireSharedLock returns a lock that is not held if no file has suffix.
func (r *Reader) acquireSharedLock(ctx context.Context, suffix string) (*flock.Flock, error) {
	lock := flock.New(r.files.path+suffix, flock.SetFlag(os.O_RDONLY))
	if _, err := lock.TryRLockContext(ctx, applyLockPollInterval); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return lock, nil
}

// restartSnapshot replaces the snapshot on source with one to which the result of DB.publishChecksums applies.
func restartSnapshot(ctx context.Context, source *connection) (pagefile.ChecksumPair, error) {
	for {
		published := source.GetSharedValue().Load()
		if err := errors.Join(ctx.Err(), source.rollback(), source.beginSnapshot()); err != nil || published == source.GetSharedValue().Load() {
			return pagefile.ChecksumPair(published), err
		}
	}
}

// checkSnapshot restarts the snapshot on source, and returns what a copy of it must match. It fails unless the snapshot is a
// committed state. The caller has excluded Apply.
func (r *Reader) checkSnapshot(ctx context.Context, source *connection) (expected pagefile.ExpectedCopy, err error) {
	published, err := restartSnapshot(ctx, source)
	if err != nil {
		return expected, err
	}
	file := source.GetDatabaseFile()
	header, err := pagefile.ReadHeader(file)
	if err != nil || !header.HasLabel() {
		return expected, err
	}
	label, labelErr := header.GetLabel()
	hasForeignWrite, err := pagefile.HasForeignWrite(file, &header)
	switch err = errors.Join(labelErr, err); {
	case err != nil:
		return expected, err
	case label.Position == Position{}:
		expected.Pages, err = r.files.loadPageChecksums(file)
		return expected, errors.Join(err, r.checkSingleCopyWAL(source, &header))
	case label.IsClean:
		if !hasForeignWrite && source.CountWALFrames() == 0 {
			expected.States = pagefile.NewChecksumPair(label.Position.Checksum, label.Position.Checksum)
		}
		return expected, nil
	}
	if isLeader, err := r.hasRunningLeader(); err != nil || isLeader {
		return pagefile.ExpectedCopy{States: published}, err
	}
	return expected, r.checkFollowerSnapshot(source, label)
}

// checkSingleCopyWAL fails if the snapshot on source ends at a damaged frame, or lacks the commits of a deleted WAL.
func (r *Reader) checkSingleCopyWAL(source *connection, header *pagefile.Header) error {
	walBytes, err := r.files.getFileSize(walSuffix)
	if err != nil {
		return err
	}
	latestSuffix := chooseLatestWAL(header, walBytes)
	if latestSuffix == walLinkSuffix {
		if err := r.files.checkCheckpointedPages(source.GetDatabaseFile(), header); err != nil {
			return err
		}
	}
	err = r.files.useFile(latestSuffix, func(wal base.File) error {
		return pagefile.CheckIndexedWAL(wal, source.CountWALFrames())
	})
	if base.GetCode(err) == base.CodeCorrupt {
		return base.Errorf(base.CodeCorrupt, "%w, so the copy would lack commits: start the instance, which repairs that or names the next step", err)
	}
	return err
}

// checkFollowerSnapshot fails if the file mixes several states, as it can from a crash or a snapshot until the replica has caught up.
func (r *Reader) checkFollowerSnapshot(source *connection, label pagefile.Label) error {
	result, err := pagefile.Scan(source.GetDatabaseFile())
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
