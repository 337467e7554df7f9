// Package inspector answers operators' queries from the database of a running or stopped instance.
// It reads on its own connections, in snapshots of bounded size, so that it delays neither commits
// nor checkpoints.
package inspector

import (
	"context"
	"errors"
	"sync"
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
	// GetRunActivities is Kernel.GetRunActivities, or nil.
	GetRunActivities func(context.Context, ...base.CallID) (map[base.CallID]base.RunActivity, error)
	// GetDirectory, if not nil, tells which instance a waiting call with a routing key goes to.
	GetDirectory func() (*directory.Snapshot, error)
	// IsUnconfirmed is Kernel.IsUnconfirmed, or nil.
	IsUnconfirmed func() bool
	// View, if not nil, runs an empty Kernel.View. It tells the kernel of a damaged page, which starts the repair of a replica.
	View func(context.Context) error
}

// Inspector implements adminapi.Inspector. It is safe for concurrent use.
type Inspector struct {
	options     Options
	scanTimeout time.Duration

	// mutex guards the remaining fields until database is set, after which database and meta are constant.
	mutex    sync.Mutex
	isClosed bool
	database *database.Reader
	meta     record.Meta
}

// New returns the Inspector of a running kernel. It opens the database at the first query, since a kernel that
// waits for its replicas may have none yet.
func New(options Options) *Inspector {
	return &Inspector{options: options, scanTimeout: defaultScanTimeout}
}

// Open opens the database read-only.
func Open(options Options) (*Inspector, error) {
	i := New(options)
	if err := i.openDatabase(context.Background()); err != nil {
		return nil, err
	}
	return i, nil
}

func (i *Inspector) openDatabase(ctx context.Context) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isClosed {
		return base.Errorf(base.CodeStopped, "the kernel has stopped")
	}
	if i.database != nil {
		return nil
	}
	reader, err := database.OpenReader(i.options.Path)
	if err != nil {
		return err
	}
	if err := reader.Read(ctx, func(querier database.Querier) (err error) {
		var found bool
		if i.meta, found, err = store.NewReader(querier).ReadMeta(); err == nil && !found {
			return base.Errorf(base.CodeWrongDatabase, "database %q has no callkernel tables", i.options.Path)
		}
		return err
	}); err != nil {
		return errors.Join(err, reader.Close())
	}
	i.database = reader
	return nil
}

// Close releases the database.
func (i *Inspector) Close() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.isClosed = true; i.database != nil {
		_ = i.database.Close() // A read-only connection has nothing to lose.
	}
}

func (i *Inspector) checkConfirmed() error {
	if i.options.IsUnconfirmed != nil && i.options.IsUnconfirmed() {
		return base.Errorf(base.CodeFenced, `the database is unconfirmed, and so may lack records; see "callkernel status"`)
	}
	return nil
}

func (i *Inspector) readSnapshot(ctx context.Context, read func(store.Reader) error) error {
	err := i.openDatabase(ctx)
	if err == nil {
		err = i.database.Read(ctx, func(querier database.Querier) error { return read(store.NewReader(querier)) })
	}
	if database.IsChecksumMismatch(err) && i.options.View != nil {
		_ = i.options.View(database.WithDamage(ctx, base.Errorf(base.CodeCorrupt, "an operator's query has failed: %w", err))) // err is the result.
	}
	return err
}
