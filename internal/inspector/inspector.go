// Package inspector answers operators' queries from the database of a running or stopped instance.
// It reads on its own connections, in snapshots of bounded size, so that it delays neither commits
// nor checkpoints.
package inspector

import (
	"context"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// defaultScanTimeout is the time after which a request reads no further batch.
const defaultScanTimeout = 500 * time.Millisecond

// Options says what an Inspector reads.
type Options struct {
	Path string
	// GetStats returns the figures of the running kernel. It is nil for a database file alone.
	GetStats func(context.Context) (base.Stats, error)
	// GetDirectory, if not nil, tells which instance a waiting call with a routing key goes to.
	GetDirectory func() (*directory.Snapshot, error)
}

// Inspector implements adminapi.Inspector. It is safe for concurrent use.
type Inspector struct {
	options     Options
	database    *database.Reader
	meta        record.Meta // as of Open
	scanTimeout time.Duration
}

// Open opens the database read-only.
func Open(options Options) (*Inspector, error) {
	reader, err := database.OpenReader(options.Path)
	if err != nil {
		return nil, err
	}
	i := &Inspector{options: options, database: reader, scanTimeout: defaultScanTimeout}
	if err := i.readSnapshot(context.Background(), func(reader store.Reader) (err error) {
		var found bool
		if i.meta, found, err = reader.ReadMeta(); err == nil && !found {
			return base.Errorf(base.CodeWrongDatabase, "database %q has no callkernel tables", options.Path)
		}
		return err
	}); err != nil {
		i.Close()
		return nil, err
	}
	return i, nil
}

// Close releases the database.
func (i *Inspector) Close() {
	_ = i.database.Close() // A read-only connection has nothing to lose.
}

func (i *Inspector) readSnapshot(ctx context.Context, read func(store.Reader) error) error {
	return i.database.Read(ctx, func(querier database.Querier) error { return read(store.NewReader(querier)) })
}
