package database

import (
	"context"
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// Reader reads the database of a running or stopped instance, from any process. It is safe for
// concurrent use.
type Reader struct {
	files fileSet
	pool  *readerPool
}

// OpenReader opens an existing database read-only. It takes no lock file.
func OpenReader(path string) (*Reader, error) {
	files, err := newFileSet(path, base.Environment{})
	if err != nil {
		return nil, err
	}
	if err := files.requireFile(); err != nil {
		return nil, err
	}
	reader := &Reader{files: files}
	reader.pool = newReaderPool(files, reader.connect)
	reader.pool.clearsCaches = true
	if err := reader.Read(context.Background(), func(Querier) error { return nil }); err != nil {
		_ = reader.Close() // The error of Read is the cause.
		return nil, err
	}
	return reader, nil
}

// connect verifies the pages' checksums, unless the next Open has yet to add or renew them.
func (r *Reader) connect() (*connection, error) {
	layer := &pagefile.ReadLayer{}
	conn, err := r.files.connect(sqlite.ReadOnly, layer, 0)
	if err != nil {
		return nil, err
	}
	// Only a leader sets the shared value, and it excludes other programs' frames.
	layer.SetForeignWALIndex(conn.Conn, func() bool { return conn.IsReadingWAL() && conn.GetSharedValue().Load() != 0 })
	header, err := pagefile.ReadHeader(conn.GetDatabaseFile())
	if layer.IsDisabled = !header.IsDatabase() || !header.HasLabel(); err == nil && !layer.IsDisabled {
		layer.IsDisabled, err = pagefile.HasForeignWrite(conn.GetDatabaseFile(), &header)
	}
	if err != nil {
		return nil, errors.Join(err, conn.close())
	}
	return conn, nil
}

// Close releases the files. A running Read keeps its snapshot.
func (r *Reader) Close() error { return classifyError(r.pool.close()) }

func (r *Reader) runInSnapshot(ctx context.Context, read func(*connection) error) error {
	lock, err := r.excludeApply(ctx)
	if err != nil {
		return err
	}
	defer lock.Close()
	return r.pool.runInSnapshot(ctx, read)
}

// Read calls read with a Querier on one snapshot, which is valid until read returns. Its
// queries fail with ctx.Err() when ctx ends.
func (r *Reader) Read(ctx context.Context, read func(Querier) error) error {
	return r.runInSnapshot(ctx, func(conn *connection) error {
		return newViewTx(ctx, conn).run(func(tx *Tx) error { return read(tx) })
	})
}
