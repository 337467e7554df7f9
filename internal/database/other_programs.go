package database

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// adoptForeignFrames follows a commit. Another program's frames get their checksums only in the kernel's checkpoint. After
// a crash, any program that closes the database would copy them without, so they leave the WAL at once.
func (db *DB) adoptForeignFrames() {
	if !db.layer.FollowsForeignCommit {
		return
	}
	db.layer.FollowsForeignCommit = false
	if db.checkpointer.shouldTruncate.Store(true); db.writer.CanCheckpoint() {
		_ = db.recordFailure(db.checkpointer.checkpoint()) // The commit has succeeded, and Err reports the failure.
	}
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
