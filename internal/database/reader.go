package database

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// Reader reads the database of a running or stopped instance, from any process. It is safe for
// concurrent use.
type Reader struct{ pool *readerPool }

// OpenReader opens an existing database read-only. It takes no lock file.
func OpenReader(path string) (*Reader, error) {
	if err := ValidatePath(path); err != nil {
		return nil, err
	}
	resolved, err := resolvePath(path)
	if err != nil {
		return nil, err
	}
	reader := &Reader{pool: newReaderPool(resolved, base.NewSystemScheduler())}
	if err := reader.Read(context.Background(), func(Querier) error { return nil }); err != nil {
		_ = reader.Close() // The error of Read is the cause.
		return nil, err
	}
	return reader, nil
}

// Close releases the files. A running Read keeps its snapshot.
func (r *Reader) Close() error { return classifyError(r.pool.close()) }

// Read calls read with a Querier on one snapshot, which is valid until read returns. Its
// queries fail with ctx.Err() when ctx ends.
func (r *Reader) Read(ctx context.Context, read func(Querier) error) error {
	return r.pool.runInSnapshot(ctx, func(conn *connection) error {
		return newViewTx(ctx, conn).run(func(tx *Tx) error { return read(tx) })
	})
}

// Backup writes one snapshot to the new file destination and syncs it. A partial copy never has
// that name. Each of edits can write to the copy before it gets the name.
func (r *Reader) Backup(ctx context.Context, destination string, edits ...func(Querier) error) error {
	if err := ValidatePath(destination); err != nil {
		return err
	}
	// SQLite would apply another database's leftover WAL or journal to the copy.
	for _, path := range []string{destination, destination + "-wal", destination + "-journal"} {
		if _, err := os.Lstat(path); err == nil {
			return base.Errorf(base.CodeInvalidArgument, "backup destination %q: %w", path, fs.ErrExist)
		}
	}
	switch err := r.writeBackup(ctx, destination, edits); {
	case err == nil || errors.Is(err, ctx.Err()):
		return err
	case errors.Is(err, fs.ErrNotExist):
		return base.Errorf(base.CodeInvalidArgument, "the directory of backup destination %q does not exist", destination)
	default:
		return base.Errorf(getStorageCode(err), "back up to %q: %w", destination, err)
	}
}

func (r *Reader) writeBackup(ctx context.Context, destination string, edits []func(Querier) error) error {
	directory := filepath.Dir(destination)
	temporaryDirectory, err := os.MkdirTemp(directory, ".callkernel-backup-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	temporaryPath := filepath.Join(temporaryDirectory, "partial")
	if err := r.pool.runInSnapshot(ctx, func(source *connection) error { return copySnapshot(ctx, source, temporaryPath, edits) }); err != nil {
		return err
	}
	if err := syncPath(temporaryPath); err != nil {
		return err
	}
	// Rename overwrites, so the name is claimed exclusively first.
	if err := createEmptyFile(destination, os.O_EXCL); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, destination); err != nil {
		return err
	}
	return syncPath(directory)
}

// copySnapshot does not sync, so that the snapshot blocks checkpoints as briefly as possible.
func copySnapshot(ctx context.Context, source *connection, path string, edits []func(Querier) error) (err error) {
	if err := createEmptyFile(path, os.O_EXCL); err != nil {
		return err
	}
	target, err := openConnection(path, "", sqlite.ReadWrite)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.close()) }()
	if err := target.exec("PRAGMA synchronous = OFF"); err != nil {
		return err
	}
	if err := source.CopyTo(ctx, target.Conn); err != nil {
		return err
	}
	for _, edit := range edits {
		if err := editCopy(ctx, target, edit); err != nil {
			return err
		}
	}
	// Outside WAL mode the copy is readable in a read-only directory. The read detects the copied mode.
	return target.exec("PRAGMA schema_version; PRAGMA journal_mode = DELETE")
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
