package database

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// rebuildSuffix names the copy through which a database gets room for its checksums.
const rebuildSuffix = "-rebuild"

var errUnclosedReplica = base.Errorf(base.CodeCorrupt, "the file is a replica that was not closed, so it needs its node's log: "+
	"start it as a replica with that log, or run `callkernel adopt` to keep only the commits that the file has")

// prepare makes the file an unreplicated database in which every page has a checksum. It scans the file only if
// another program may have written to it (journal/page-checksums.md). The caller holds the lock file.
func (f fileSet) prepare() error {
	if err := f.removeWALOfDeletedDatabase(); err != nil {
		return err
	}
	if err := f.createFile(); err != nil {
		return err
	}
	return f.runWithoutLayer(func(conn *connection) error {
		file := conn.GetDatabaseFile()
		header, err := pagefile.ReadHeader(file)
		if err != nil {
			return err
		}
		walBytes, err := f.getFileSize(walSuffix)
		switch {
		case err != nil:
			return err
		case !header.IsDatabase():
			return f.initializeFile(file, &header, walBytes)
		case header.IsInRollbackMode() && walBytes > 0:
			// This is a restored backup. SQLite would mix old and new pages into a state that no commit produced.
			return base.Errorf(base.CodeCorrupt, "%q belongs to the database that %q replaced; move it and the -shm file away", f.path+walSuffix, f.path)
		case !header.HasLabel():
			return f.adoptContent(conn)
		default:
			return f.prepareLabelledFile(conn, &header, walBytes)
		}
	})
}

// removeWALOfDeletedDatabase precedes the creation of a missing file, so that no crash leaves an empty file beside commits.
func (f fileSet) removeWALOfDeletedDatabase() error {
	if err := f.requireFile(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if walPath, err := f.findWALWithCommits(); err == nil && walPath == "" {
		return nil
	}
	return errors.Join(f.removeFiles(walSuffix, walLinkSuffix), f.syncDirectory())
}

// findWALWithCommits returns the path of the WAL or of its link if that has a commit, and otherwise "".
func (f fileSet) findWALWithCommits() (walPath string, _ error) {
	for _, suffix := range []string{walSuffix, walLinkSuffix} {
		err := f.useFile(suffix, func(wal base.File) error {
			hasCommits, err := pagefile.HasCommits(wal)
			if hasCommits {
				walPath = f.path + suffix
			}
			return err
		})
		if err != nil || walPath != "" {
			return walPath, err
		}
	}
	return "", nil
}

func (f fileSet) initializeFile(file base.File, header *pagefile.Header, walBytes int64) error {
	switch size, err := file.Size(); {
	case err != nil:
		return err
	case !pagefile.IsUninitialized(header, size):
		return base.Errorf(base.CodeCorrupt, "the file is not a database")
	case walBytes > 0 && size > 0:
		return base.Errorf(base.CodeCorrupt, "the header of the database is lost, but %q holds commits", f.path+walSuffix)
	}
	switch walPath, err := f.findWALWithCommits(); {
	case err != nil:
		return err
	case walPath != "":
		return base.Errorf(base.CodeCorrupt, "the database file is empty, but %q holds commits: restore a backup, "+
			"or delete %q to start with an empty database", walPath, f.path)
	}
	// What is left beside an empty file belongs to a database that has been deleted.
	if err := errors.Join(f.removeFiles(walSuffix, walLinkSuffix, journalSuffix), f.syncDirectory()); err != nil {
		return err
	}
	return pagefile.WriteEmptyDatabase(file)
}

func (f fileSet) prepareLabelledFile(conn *connection, header *pagefile.Header, walBytes int64) error {
	file := conn.GetDatabaseFile()
	label, err := header.GetLabel()
	if err != nil {
		return err
	}
	isReplica := label.Position != pagefile.Position{}
	if isReplica && !label.IsClean {
		return errUnclosedReplica
	}
	if err := f.checkUnchangedPages(file, header); err != nil {
		return err
	}
	if err := errors.Join(f.repairWAL(conn), f.adoptCheckpointedPages(file, header, walBytes)); err != nil {
		return err
	}
	latestSuffix := chooseLatestWAL(header, walBytes)
	err = f.useFile(latestSuffix, func(wal base.File) error {
		if latestSuffix == walLinkSuffix { // repairWAL has not restored its last commit.
			return pagefile.CheckIndexedWAL(wal, 0)
		}
		return pagefile.CheckWAL(wal)
	})
	if err == nil && walBytes <= 0 {
		err = f.removeFiles(walLinkSuffix) // It may belong to a database that this one has replaced.
	}
	if base.GetCode(err) == base.CodeCorrupt {
		return base.Errorf(base.CodeCorrupt, "%w, and synced commits follow it: restore a backup, "+
			"or run `callkernel adopt` to keep the earlier commits", err)
	}
	hasForeignWrite, readErr := pagefile.HasForeignWrite(file, header)
	switch err := errors.Join(err, readErr); {
	case err != nil:
		return err
	case hasForeignWrite:
		return f.adoptContent(conn)
	case isReplica:
		return errors.Join(pagefile.UpdateHeader(file, func(header *pagefile.Header) { header.SetLabel(pagefile.Label{}) }), file.Sync())
	case walBytes <= 0 && header.IsSealed():
		return pagefile.VerifyFirstPage(file)
	case walBytes < 0 && !header.IsInRollbackMode():
		// Another program was the last to close the database. A page that it has written cannot be told from a
		// damaged one, so that is refused now instead of at some later read.
		result, err := pagefile.Scan(file)
		return errors.Join(err, result.Err())
	default:
		return nil
	}
}

// repairWAL restores a damaged last commit. Another process may keep a WAL index that lacks it.
func (f fileSet) repairWAL(conn *connection) error {
	return f.useFile(walSuffix, func(wal base.File) error {
		if isRepaired, err := pagefile.RepairWAL(wal); err != nil || !isRepaired {
			return err
		}
		if err := errors.Join(conn.DisableCheckpointOnClose(), conn.exec("BEGIN IMMEDIATE")); err != nil {
			return err
		}
		conn.InvalidateWALIndex()
		return conn.rollback()
	})
}

// adoptContent gives each page the checksum of what it holds. A crash at any point leaves the content intact, and
// makes the next Open repeat the rest.
func (f fileSet) adoptContent(conn *connection) error {
	file := conn.GetDatabaseFile()
	// In rollback mode, SQLite truncates the file after it has removed the journal. Only EXTRA syncs that removal.
	if err := errors.Join(conn.exec("PRAGMA synchronous = EXTRA"), conn.configureMemory(readerCacheBytes)); err != nil {
		return err
	}
	if err := errors.Join(f.removeFiles(checksumSuffix, walLinkSuffix), f.rewriteWAL(conn)); err != nil {
		return err
	}
	header, err := emptyWAL(conn)
	switch {
	case err != nil:
		return err
	case !header.IsDatabase(): // The rollback of another program's first transaction has emptied the file.
		return f.initializeFile(file, &header, 0)
	case !header.HasTrailerSpace():
		if err := f.rebuildWithTrailers(conn); err != nil {
			return err
		}
		if _, err := emptyWAL(conn); err != nil {
			return err
		}
	}
	// The write lock keeps other programs from changing the file meanwhile.
	if err := conn.exec("BEGIN IMMEDIATE"); err != nil {
		return err
	}
	if header.HasLabel() {
		_, err = scanForeignPages(conn)
	}
	if err == nil {
		err = pagefile.StampPages(file)
	}
	return errors.Join(err, conn.rollback(), f.removeFiles(rebuildSuffix))
}

// emptyWAL moves every commit into the database file, and returns the header of that.
func emptyWAL(conn *connection) (pagefile.Header, error) {
	if _, err := conn.Checkpoint(sqlite.TruncateWAL); err != nil {
		return pagefile.Header{}, err
	}
	return pagefile.ReadHeader(conn.GetDatabaseFile())
}

// scanForeignPages checks the structure of a database in which another program has written pages.
func scanForeignPages(conn *connection) (pagefile.ScanResult, error) {
	result, err := pagefile.Scan(conn.GetDatabaseFile())
	if err != nil || result.InvalidBytes == 0 {
		return result, err
	}
	report, err := queryValue[string](conn, "PRAGMA ignore_check_constraints = ON; PRAGMA quick_check(1)")
	if err == nil && report != "ok" {
		err = base.Errorf(base.CodeCorrupt, "the structure of the database is damaged: %s", report)
	}
	return result, err
}

// rebuildWithTrailers repacks every page with room for its trailer. VACUUM would renumber the rowids of a table
// without an INTEGER PRIMARY KEY, and VACUUM INTO does not. The copy is written back in one transaction instead of
// being renamed, since another file identity would make the instance look like a clone.
func (f fileSet) rebuildWithTrailers(conn *connection) (err error) {
	rebuilt := f.withPath(f.path + rebuildSuffix)
	if err := errors.Join(rebuilt.removeFiles("", journalSuffix), rebuilt.createFile(), conn.ReserveBytes(pagefile.TrailerBytes)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rebuilt.removeFiles("", journalSuffix)) }()
	if err = conn.kernelScripts.exec(context.Background(), "VACUUM INTO ?", []any{rebuilt.path}); err == nil {
		err = rebuilt.runWithoutLayer(func(source *connection) error { return source.CopyTo(context.Background(), conn.Conn) })
	}
	if err != nil {
		return fmt.Errorf("rebuild the file with page checksums, which takes twice its size in free space: %w", err)
	}
	return nil
}

// Adopt accepts the present content of a database that Open refuses because of its checksums, provided that its
// structure is intact. It discards the commits from a damaged frame of the WAL on, and makes a replica an
// unreplicated database.
func Adopt(path string, environment base.Environment) error {
	files, err := newFileSet(path, environment)
	if err != nil {
		return err
	}
	if err := files.requireFile(); err != nil {
		return err
	}
	lock, err := files.lock()
	if err != nil {
		return err
	}
	err = files.runWithoutLayer(func(conn *connection) error {
		if err := files.repairWAL(conn); err != nil {
			return err
		}
		return files.adoptContent(conn)
	})
	if err := errors.Join(err, lock.Close()); err != nil {
		return describeOpenError(files.path, err)
	}
	return nil
}
