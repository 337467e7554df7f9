// Package database is the kernel's use of SQLite: one durable writer whose transaction many
// application functions share, guards that isolate those functions, WAL maintenance and readers.
// It knows no kernel schema.
package database

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/gofrs/flock"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// durabilitySettings apply to every connection that writes. fullfsync has an effect only on macOS,
// whose fsync does not flush the drive's cache.
const durabilitySettings = "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON"

// Options configures Open. A zero number selects the default limit.
type Options struct {
	Path string
	// VFS names a registered SQLite VFS. The database then has one connection, no lock file and no
	// dependence on time.
	VFS string
	// CacheBytes is the size of the writer's page cache.
	CacheBytes int
	// CheckpointPages is the WAL length at which Maintain checkpoints.
	CheckpointPages int
	// Scheduler suspends the Views that have to wait. Default: the system's.
	Scheduler base.Scheduler
}

// Stats describes the files, and counts events since Open.
type Stats struct {
	DatabaseBytes, FreeBytes, WALBytes int64
	// Syncs counts the syncs of commits and checkpoints.
	Syncs uint64
	// Checkpoints counts completed checkpoints, and BlockedCheckpoints those that a reader prevented.
	Checkpoints, BlockedCheckpoints uint64
}

// DB is the only writer of a database. View is safe for concurrent use; calls of all other methods
// must be serialized.
type DB struct {
	writer *connection
	// lockFile and readers are nil with Options.VFS.
	lockFile *flock.Flock
	readers  *readerPool

	checkpointer checkpointer
	presence     presenceCheck
	pageBytes    int64

	inTransaction bool
	// function is the Tx of the running RunFunction, or nil.
	function  *Tx
	isolation isolation
	err       error
	// hasFatalError outlasts Rollback: the files are in an unknown state until the next Open.
	hasFatalError bool
	isClosed      bool
}

// Open opens or creates the database. Everything that it can read on return is on disk.
func Open(options Options) (*DB, error) {
	defaults := base.NewDefaultLimits()
	options.CacheBytes = cmp.Or(options.CacheBytes, defaults.CacheBytes)
	options.CheckpointPages = cmp.Or(options.CheckpointPages, defaults.CheckpointPages)
	if err := ValidatePath(options.Path); err != nil {
		return nil, err
	}
	db := &DB{}
	if options.VFS == "" {
		var err error
		if options.Path, err = createFile(options.Path); err != nil {
			return nil, err
		}
		if db.lockFile, err = acquireLockFile(options.Path); err != nil {
			return nil, err
		}
		db.readers = newReaderPool(options.Path, cmp.Or(options.Scheduler, base.NewSystemScheduler()))
	}
	if err := db.openWriter(options); err != nil {
		db.hasFatalError = true
		_ = db.Close() // The error of openWriter is the cause.
		return nil, describeOpenError(options.Path, err)
	}
	return db, nil
}

func (db *DB) openWriter(options Options) (err error) {
	if db.writer, err = openConnection(options.Path, options.VFS, sqlite.ReadWrite); err != nil {
		return err
	}
	settings := durabilitySettings + "; PRAGMA foreign_keys = ON"
	if options.VFS != "" {
		// A Go VFS has no shared memory, so the WAL index must be private before the first read.
		settings = "PRAGMA locking_mode = EXCLUSIVE; " + settings
		db.writer.AssumePowersafeOverwrite()
	} else if err := checkForLeftoverWAL(db.writer, options.Path); err != nil {
		return err
	}
	if err := db.writer.exec(settings); err != nil {
		return err
	}
	if err := db.writer.configureMemory(options.CacheBytes); err != nil {
		return err
	}
	mode, err := queryValue[string](db.writer, "PRAGMA journal_mode = WAL")
	if err != nil {
		return err
	}
	if mode != "wal" {
		return fmt.Errorf("journal_mode is %q: the file system does not support WAL mode", mode)
	}
	// Reading the schema version opens the WAL of a new database.
	if db.pageBytes, err = queryValue[int64](db.writer, "PRAGMA schema_version; PRAGMA page_size"); err != nil {
		return err
	}
	db.checkpointer = checkpointer{conn: db.writer, readers: db.readers, thresholdFrames: options.CheckpointPages}
	if err := db.checkpointer.start(db.pageBytes); err != nil || options.VFS != "" {
		return err
	}
	return errors.Join(db.writer.PinFiles(), db.presence.start(options.Path))
}

// Close rolls back an open transaction and releases the files. A running View keeps its snapshot.
func (db *DB) Close() error {
	if db.isClosed {
		return nil
	}
	var err error
	if db.readers != nil {
		err = db.readers.close()
	}
	if db.writer != nil {
		err = errors.Join(err, db.closeWriter())
	}
	if db.lockFile != nil {
		err = errors.Join(err, db.lockFile.Close())
	}
	db.isClosed, db.err = true, errClosed
	return classifyError(err)
}

func (db *DB) closeWriter() error {
	err := db.Rollback()
	if !db.hasFatalError {
		// SQLite checkpoints on close too, but discards the error.
		err = db.recordFailure(db.checkpointer.checkpoint())
	}
	if db.hasFatalError {
		// A sync that follows a failed one can succeed without writing, so the WAL must survive.
		err = errors.Join(err, db.writer.DisableCheckpointOnClose())
	}
	return errors.Join(err, db.writer.close())
}

// View runs fn on a read-only snapshot of the committed state. With Options.VFS it uses the writer's
// connection, and must be called between transactions.
func (db *DB) View(ctx context.Context, fn func(*Tx) error) error {
	read := func(conn *connection) error { return newViewTx(ctx, conn).run(fn) }
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case db.readers != nil:
		return db.readers.runInSnapshot(ctx, read)
	case db.err != nil:
		return db.err
	case db.inTransaction:
		return base.Errorf(base.CodeInTransaction, "View cannot share the only connection with a write transaction")
	case db.writer.InTransaction():
		return read(db.writer) // A nested View shares the snapshot.
	default:
		return db.writer.runInSnapshot(read)
	}
}

// GetStats returns the current statistics. A size that cannot be read is 0.
func (db *DB) GetStats() Stats {
	stats := db.checkpointer.stats
	if db.err != nil {
		return stats
	}
	pageCount, _ := queryValue[int64](db.writer, "PRAGMA page_count")
	freePageCount, _ := queryValue[int64](db.writer, "PRAGMA freelist_count")
	stats.DatabaseBytes, stats.FreeBytes = pageCount*db.pageBytes, freePageCount*db.pageBytes
	if size, err := db.writer.GetWALSize(); err == nil {
		stats.WALBytes = size
	}
	return stats
}
