package callkernel

import (
	"context"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node"
)

// Kernel is one instance's inbox, outbox and database. Its methods are safe for concurrent use.
type Kernel struct {
	config   Config
	engine   *node.Kernel
	instance Instance
	// responseCheckers maps the name of each method that has a hook at the caller to its responseChecker.
	responseCheckers sync.Map
}

// Open is [OpenNode] for a process that runs only the instance of its own name, so that instance waits while the process is down.
//
// It opens or creates the instance's database and listens for peers. It asks its witnesses and
// recent peers whether the database has lost commits, and waits at most a second for their answers.
// ctx bounds Open only, not the life of the kernel.
//
// Transactions work at once, unless the database is a copy that a peer has yet to confirm; see
// [Kernel.WaitActive]. A copy can take one more second. No call is sent or run until [Kernel.Start]. In [ModeUnconfirmed],
// transactions wait for peers, except for [Kernel.Migrate] and an Update that only changes the schema. Insert initial rows in Migrate.
//
// In a service of several nodes, the database is replicated, and this process also holds replicas of other
// instances, in the directory PATH.replicas. An empty, old or damaged disk is restored from the other nodes. If no
// majority answers within two seconds, Open returns a kernel whose methods wait for one. The first start of an instance
// needs all of its replicas' nodes.
//
// Start the admin server before Migrate and Start, which wait for "callkernel init". Register handlers before Start. Exit with
// [Kernel.Err] once [Kernel.Done] is closed, so that a supervisor restarts the process.
//
// To change a program to [OpenNode], move its registrations into NodeConfig.Setup, set DataDirectory so that DataDirectory/NAME.db
// is the former Path, and restart the nodes one by one. Leave SchemaVersion at 0 while a node may have to return to Open, which
// refuses a database with a higher one.
func Open(ctx context.Context, config Config) (*Kernel, error) {
	options, err := config.buildPinnedOptions(ctx)
	if err != nil {
		return nil, err
	}
	opened, err := node.OpenKernel(ctx, options)
	if err != nil {
		return nil, err
	}
	return &Kernel{config: config, engine: opened, instance: Instance(options.Self)}, nil
}

// Config returns the configuration that was passed to [Open]. For a kernel of a [Node], it has the instance's name and file.
func (k *Kernel) Config() Config { return k.config }

// Instance returns the kernel's own entry in the directory, as it was at [Open].
func (k *Kernel) Instance() Instance { return k.instance }

// Start begins to send, accept and run calls, and resumes those that were open at the last exit.
// It returns the errors of invalid registrations. ctx bounds Start only.
func (k *Kernel) Start(ctx context.Context) error { return k.engine.Start(ctx) }

// Shutdown stops the kernel and closes its database. Long handlers may continue for
// Config.ShutdownGracePeriod or until ctx ends; their contexts are then cancelled. A warning in the log names
// the calls whose handlers have not returned.
//
// Shutdown is not a cancel: every open call and run continues after the next Open. It can be
// called more than once, and returns an error if the kernel had stopped because of a failure.
//
// While another node of the service is catching up, Shutdown waits as [Node.Shutdown] does, and can return [ErrReplicasNeeded].
//
// If a transaction function still blocks the writer when ctx ends, Shutdown returns [ErrUnresponsive]
// with its name. Exiting the process is then as safe as a crash. Otherwise it waits at most 5 more seconds
// for the database to close.
func (k *Kernel) Shutdown(ctx context.Context) error { return k.engine.Shutdown(ctx) }

// Done returns a channel that is closed once the kernel has stopped, after Shutdown or because of
// a failed sync, a corrupt database or a fence. A service should exit then. A replicated kernel from [Open] instead
// outlasts a partition and a failure of its own files, and a kernel of a [Node] also stops when its instance moves.
func (k *Kernel) Done() <-chan struct{} { return k.engine.Done() }

// Err returns nil while the kernel runs, and then the reason why it stopped.
func (k *Kernel) Err() error { return k.engine.Err() }

// CheckHealth is the liveness check. It returns the result of [Kernel.Err], or [ErrUnresponsive] while one
// transaction function other than a migration has run for more than 10 seconds. It never waits.
func (k *Kernel) CheckHealth() error { return k.engine.CheckHealth() }

// Update runs fn in a write transaction, and returns once that is synced to disk, on a majority of the replicas. See "Transaction
// functions" in the package documentation for what fn may do.
//
// An error means that nothing was committed, except for [ErrSyncFailed], after which the outcome
// is unknown. Once fn has started, Update waits for the commit even if ctx ends, unless a majority
// of the replicas has been missing for half a second, or the disk or another function blocks the commit for
// two more seconds: it then returns [ErrCommitUnknown], which
// matches ErrSyncFailed. A panic or runtime.Goexit in fn is returned as [ErrPanic]. If fn changes
// more than 256 MiB of the database, it fails with [ErrTransactionTooLarge].
func (k *Kernel) Update(ctx context.Context, fn TxFunc) error {
	return k.engine.UpdateFrom(ctx, engine.GetSource(fn), adaptTxFunc(fn))
}

// Migrate is [Kernel.Update] for changes of the service's schema. It follows SQLite's procedure for them
// (https://sqlite.org/lang_altertable.html#otheralter): foreign keys are not enforced while fn runs, so fn can
// rebuild a table without triggering ON DELETE actions, and all foreign keys are checked before the commit.
// A violation, like any error, discards everything that fn did.
//
// It has no size limit, and needs little memory on any replica. The instance commits nothing else meanwhile, so call
// Migrate before [Kernel.Start]. If fn changes no table and no row, the check is skipped. Under [OpenNode], fn is
// rolled back and repeated later if it runs no SQL for 20 s during a deploy, and otherwise for a minute. The last replica
// to try gets 10 minutes.
//
// It needs a few times CacheBytes of memory, and 2% of the changed pages. Each replica needs disk space for the database's growth
// and for the changes. Without that on a majority, Migrate returns [ErrDiskFull] and frees the space. [Kernel.Update] can create
// and alter tables too, but refuses to drop one that an ON DELETE action refers to. Run a script that has BEGIN and COMMIT on
// [Tx.DB].
//
// PRAGMA foreign_keys is accepted and ignored in fn. A replica that runs out of space after the commit waits until it has some.
func (k *Kernel) Migrate(ctx context.Context, fn TxFunc) error {
	return k.engine.Migrate(ctx, adaptTxFunc(fn))
}

// View runs fn on a read-only snapshot of the committed state, concurrently with the writer. At most 64
// Views run at once, and further ones wait in order of arrival. A View inside another does not wait for those.
//
// With replicas, it takes one round trip to a follower, because a leader that has been paused could otherwise answer from the past. So do
// an Update that writes nothing, and a read of the status of a call that is not done.
func (k *Kernel) View(ctx context.Context, fn TxFunc) error {
	return k.engine.View(ctx, adaptTxFunc(fn))
}
