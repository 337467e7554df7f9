package database

import (
	"errors"
	"os"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// walLinkSuffix names a hard link to the WAL of a single copy. After a crash, any program that closes the database copies
// the WAL's frames and deletes it. The link then shows which pages without a valid checksum are another program's commits,
// and whether damage has made that program omit commits.
const walLinkSuffix = "-wal-link"

// linkWAL precedes the sync of the directory.
func (f fileSet) linkWAL() error {
	if f.vfs != "" {
		return nil
	}
	err := f.removeFiles(walLinkSuffix)
	_ = os.Link(f.path+walSuffix, f.path+walLinkSuffix) // On a file system without hard links, such pages need Adopt.
	return err
}

// unlinkDeletedWAL follows a clean close.
func (f fileSet) unlinkDeletedWAL() error {
	if size, err := f.getFileSize(walSuffix); err != nil || size > 0 {
		return err
	}
	return f.removeFiles(walLinkSuffix)
}

// chooseLatestWAL returns the suffix of the file with the latest frames of the single copy that has header.
func chooseLatestWAL(header *pagefile.Header, walBytes int64) string {
	if walBytes <= 0 && !header.IsSealed() && !header.IsInRollbackMode() {
		return walLinkSuffix
	}
	return walSuffix
}

// adoptCheckpointedPages applies the link to file, the database of f. It fails if the WAL was deleted without a checkpoint.
func (f fileSet) adoptCheckpointedPages(file base.File, header *pagefile.Header, walBytes int64) error {
	err := f.useFile(walLinkSuffix, func(wal base.File) error { return pagefile.AdoptCheckpointedPages(file, wal) })
	return f.describeMissingCommits(err, file, header, walBytes)
}

// checkCheckpointedPages is adoptCheckpointedPages without writes, for a caller with a snapshot. That snapshot keeps a running
// writer from emptying its WAL again, so the size of the WAL is read after the comparison.
func (f fileSet) checkCheckpointedPages(file base.File, header *pagefile.Header) error {
	err := f.useFile(walLinkSuffix, func(wal base.File) error { return pagefile.CheckCheckpointedPages(file, wal) })
	walBytes, sizeErr := f.getFileSize(walSuffix)
	if sizeErr != nil {
		return sizeErr
	}
	return f.describeMissingCommits(err, file, header, walBytes)
}

// describeMissingCommits takes the result err of a comparison with the link. It ignores pagefile.ErrMissingCommits if the link is outdated.
func (f fileSet) describeMissingCommits(err error, file base.File, header *pagefile.Header, walBytes int64) error {
	if !errors.Is(err, pagefile.ErrMissingCommits) {
		return err
	}
	hasForeignWrite, readErr := pagefile.HasForeignWrite(file, header)
	if readErr != nil || hasForeignWrite || chooseLatestWAL(header, walBytes) != walLinkSuffix {
		return readErr
	}
	return base.Errorf(base.CodeCorrupt, "%w: rename %q to %q, or delete it if you have replaced the database",
		err, f.path+walLinkSuffix, f.path+walSuffix)
}

// adoptForeignFrames follows a commit. Another program's frames get their checksums only in the kernel's checkpoint. After
// a crash, any program that closes the database would copy them without, so they leave the WAL at once.
func (db *DB) adoptForeignFrames() {
	if !db.layer.FollowsForeignCommit {
		return
	}
	db.checkpointer.shouldTruncate.Store(true)
	if db.layer.FollowsForeignCommit = false; db.writer.CanCheckpoint() {
		_ = db.recordFailure(db.checkpointer.checkpoint()) // The commit has succeeded, and Err reports the failure.
	}
}

// removeSeal follows a commit, which has put an unsealed page 1 into the WAL. A sealed file cannot be told from a restored copy, to
// which the link does not apply. The checkpoint normally replaces page 1, but a reader can block it.
func (db *DB) removeSeal() error {
	if !db.mayBeSealed || db.layer.DurableCommitCount == 0 || db.fatalErr != nil {
		return nil
	}
	file := db.writer.GetDatabaseFile()
	header, err := pagefile.ReadHeader(file)
	if err == nil && header.IsSealed() && db.writer.CanCheckpoint() {
		err = db.checkpointer.checkpoint()
	}
	if err == nil {
		err = pagefile.RemoveSeal(file)
	}
	if db.mayBeSealed = err != nil; pagefile.IsDiskFull(err) {
		return nil // The next commit repeats it.
	}
	return err
}

// sealSharedDatabase follows the close of a single copy's writer, which seals the file only if it is the last connection.
func (f fileSet) sealSharedDatabase() error {
	return f.useFile(walSuffix, func(wal base.File) error {
		return f.runWithoutLayer(func(conn *connection) error {
			if err := errors.Join(conn.DisableCheckpointOnClose(), conn.exec("BEGIN IMMEDIATE")); err != nil {
				return err
			}
			err := pagefile.SealThroughWAL(conn.GetDatabaseFile(), wal, conn.CountWALFrames())
			conn.InvalidateWALIndex()
			return errors.Join(err, conn.rollback())
		})
	})
}
