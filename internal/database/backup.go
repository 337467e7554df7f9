package database

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// PartialBackupPattern matches the directories in which backups are written before they get their names. A killed process leaves one.
const PartialBackupPattern = ".callkernel-backup-*"

// Backup writes one snapshot to the new file destination and syncs it. A partial copy never has
// that name. Each of edits can write to the copy before it gets the name.
func (r *Reader) Backup(ctx context.Context, destination string, edits ...func(Querier) error) error {
	return r.files.createBackup(ctx, destination, edits, func(partial fileSet) error { return r.copyDatabase(ctx, partial) })
}

// ExportPages writes the pages of one snapshot to output, for ImportBackup. It needs no disk space.
func (r *Reader) ExportPages(ctx context.Context, output io.Writer) (states pagefile.ChecksumPair, _ error) {
	err := r.runInSnapshot(ctx, func(source *connection) error {
		expected, err := r.checkSnapshot(ctx, source)
		if err != nil {
			return err
		}
		states = expected.States
		return source.kernelScripts.query(ctx, "SELECT data FROM sqlite_dbpage", func(row Row) error {
			_, err := output.Write(row.BorrowBytes(0))
			return err
		}, nil)
	})
	if sqlite.GetClass(err) != sqlite.ClassOther {
		return 0, classifyError(err)
	}
	return states, err
}

// ImportBackup is Reader.Backup for a database on another machine. receive passes on the output and the result of ExportPages, and
// its error is returned unchanged.
func ImportBackup(
	ctx context.Context, destination string, receive func(io.Writer) (pagefile.ChecksumPair, error), edits ...func(Querier) error,
) error {
	files, err := newFileSet(destination, base.Environment{})
	if err != nil {
		return err
	}
	var receiveErr error
	err = files.createBackup(ctx, destination, edits, func(partial fileSet) error {
		return partial.useFile("", func(file base.File) error {
			var expected pagefile.ExpectedCopy
			if expected.States, receiveErr = receive(io.NewOffsetWriter(file, 0)); receiveErr != nil {
				return receiveErr
			}
			return expected.CheckFile(file)
		})
	})
	return cmp.Or(receiveErr, err)
}

// CheckHasNoJournal precedes the creation of a database at path, to which SQLite would apply another database's leftover WAL or journal.
func CheckHasNoJournal(path string) error {
	for _, suffix := range []string{walSuffix, journalSuffix} {
		if _, err := os.Lstat(path + suffix); err == nil {
			return base.Errorf(base.CodeInvalidArgument, "%q: %w, and SQLite would apply it to the new database; delete it, or use another path",
				path+suffix, fs.ErrExist)
		}
	}
	return nil
}

// createBackup calls writePages to fill an empty file.
func (f fileSet) createBackup(ctx context.Context, destination string, edits []func(Querier) error, writePages func(partial fileSet) error) error {
	if err := ValidatePath(destination); err != nil {
		return err
	}
	if _, err := os.Lstat(destination); err == nil {
		return base.Errorf(base.CodeInvalidArgument, "backup destination %q: %w", destination, fs.ErrExist)
	}
	if err := CheckHasNoJournal(destination); err != nil {
		return err
	}
	switch err := f.writeBackup(ctx, destination, edits, writePages); {
	case err == nil || errors.Is(err, ctx.Err()):
		return err
	case errors.Is(err, fs.ErrNotExist):
		return base.Errorf(base.CodeInvalidArgument, "the directory of backup destination %q does not exist", destination)
	default:
		return wrapError(getStorageCode(err), "back up to %q: %w", destination, err)
	}
}

func (f fileSet) writeBackup(ctx context.Context, destination string, edits []func(Querier) error, writePages func(partial fileSet) error) error {
	directory := filepath.Dir(destination)
	temporaryDirectory, err := os.MkdirTemp(directory, PartialBackupPattern)
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	partial := f.withPath(filepath.Join(temporaryDirectory, "partial"))
	if partial.path, err = resolvePath(partial.path); err != nil {
		return err
	}
	if err := partial.createFile(); err != nil {
		return err
	}
	if err := writePages(partial); err != nil {
		return err
	}
	if err := partial.runWithoutLayer(func(target *connection) error { return finishCopy(ctx, target, edits) }); err != nil {
		return err
	}
	// Rename overwrites, so the name is claimed exclusively first.
	claimed, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, base.FileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(claimed.Close(), os.Rename(partial.path, destination)); err != nil {
		return err
	}
	return f.SyncDirectory(directory)
}

// copyDatabase does not sync, so that the snapshot blocks checkpoints as briefly as possible.
func (r *Reader) copyDatabase(ctx context.Context, partial fileSet) error {
	return partial.runWithoutLayer(func(target *connection) error {
		if err := target.exec("PRAGMA synchronous = OFF"); err != nil {
			return err
		}
		var expected pagefile.ExpectedCopy
		if err := r.runInSnapshot(ctx, func(source *connection) (err error) {
			if expected, err = r.checkSnapshot(ctx, source); err != nil {
				return err
			}
			return source.CopyTo(ctx, target.Conn)
		}); err != nil {
			return err
		}
		return expected.CheckFile(target.GetDatabaseFile())
	})
}

// finishCopy makes the copy an unreplicated database with valid checksums, and syncs it.
func finishCopy(ctx context.Context, target *connection, edits []func(Querier) error) error {
	// Outside WAL mode the copy is readable in a read-only directory.
	if err := target.exec("PRAGMA synchronous = OFF; PRAGMA journal_mode = DELETE"); err != nil {
		return err
	}
	for _, edit := range edits {
		if err := editCopy(ctx, target, edit); err != nil {
			return err
		}
	}
	file := target.GetDatabaseFile()
	header, err := pagefile.ReadHeader(file)
	switch {
	case err != nil:
		return err
	case header.HasLabel():
		return pagefile.StampPages(file)
	default:
		return file.Sync()
	}
}

func editCopy(ctx context.Context, target *connection, edit func(Querier) error) error {
	if err := target.exec("BEGIN"); err != nil {
		return err
	}
	if err := newViewTx(ctx, target).run(func(tx *Tx) error { return edit(tx) }); err != nil {
		return err
	}
	return target.exec("COMMIT")
}
