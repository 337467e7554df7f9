package callkernelpg

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/extension"
	"github.com/gulmarfreight/callkernel/internal/node"
)

// kernelSchema has the tables in the instance's own database. callkernelpg_incarnation has the incarnation that committed the latest batch.
const kernelSchema = `
CREATE TABLE IF NOT EXISTS callkernelpg_slots (
	slot INTEGER PRIMARY KEY, incarnation INTEGER NOT NULL, sequence INTEGER NOT NULL, holder TEXT UNIQUE, is_lost INTEGER NOT NULL DEFAULT 0);
CREATE TABLE IF NOT EXISTS callkernelpg_relay (id INTEGER PRIMARY KEY, batch INTEGER NOT NULL, load_count INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS callkernelpg_incarnation (id INTEGER PRIMARY KEY, incarnation INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS callkernelpg_calls (id TEXT PRIMARY KEY, call_id TEXT NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS callkernelpg_results (
	position INTEGER PRIMARY KEY, failure_count INTEGER NOT NULL DEFAULT 0, retry_at INTEGER NOT NULL DEFAULT 0, content BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS callkernelpg_results_due ON callkernelpg_results (retry_at);`

// warningInterval is the least time between two log records about the failures of one task.
const warningInterval = 30 * time.Second

// Attachment connects a kernel to a [Store]. Pass it to [HandleTx] and [Relay] before the kernel starts.
type Attachment struct {
	store  *Store
	kernel *callkernel.Kernel
	// runtime is the implementation of kernel.
	runtime *node.Kernel
	logger  *slog.Logger
	// hooks has each method that was passed to Relay, with nil if it has no hook. It does not change once the kernel has started.
	hooks map[string]resultHook
	// resultAdded wakes the delivery of results.
	resultAdded base.Signal
	gate        cancelGate
	// synchronizedIncarnation is the kernel's incarnation once PostgreSQL's cursor has had it, and 0 before.
	synchronizedIncarnation atomic.Int64
	// needsReconciliation is set once a side is known to have lost commits.
	needsReconciliation atomic.Bool
}

// Attach prepares k, in NodeConfig.Setup or before [callkernel.Kernel.Start], without a request to PostgreSQL. Call it on every instance
// of the service. The one that fires the service's schedules also relays its calls, until k stops.
func (s *Store) Attach(ctx context.Context, k *callkernel.Kernel) (*Attachment, error) {
	runtime := extension.UnwrapKernel(k)
	switch service := k.Instance().Service; {
	case service != s.service:
		return nil, base.Errorf(base.CodeInvalidArgument, "the kernel belongs to service %s, but callkernelpg.Open got service %s", service, s.service)
	case runtime.IsSetUp():
		return nil, base.Errorf(base.CodeInvalidArgument, "the kernel has started; call Store.Attach in NodeConfig.Setup, or before Kernel.Start")
	}
	if err := k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, kernelSchema)
		return err
	}); err != nil {
		return nil, err
	}
	if !runtime.SetTerminationGuard(refuseTermination) {
		return nil, base.Errorf(base.CodeInvalidArgument, "the kernel already has a Store; call Store.Attach once, and keep its result")
	}
	a := &Attachment{
		store: s, kernel: k, runtime: runtime, logger: runtime.GetLogger(), hooks: map[string]resultHook{}, resultAdded: s.scheduler.NewSignal(),
	}
	runtime.RegisterSendGate(a.admitCall)
	s.scheduler.Go(a.runTasks)
	return a, nil
}

// runTasks starts the tasks of the relay once the kernel has started, and ends them with it.
func (a *Attachment) runTasks() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	s := a.store.scheduler
	for !a.runtime.IsSetUp() {
		if s.waitUntilClosed(a.kernel.Done(), 5*time.Millisecond) {
			return
		}
	}
	s.Go(func() { a.store.watchServer(ctx) })
	if a.runtime.IsScheduleOwner() {
		s.Go(func() { a.repeatTask(ctx, "read the cancels", a.checkCancels) })
		s.Go(func() { a.repeatTask(ctx, "relay the calls", (&relay{Attachment: a}).runRound) })
		s.Go(func() { a.repeatTask(ctx, "deliver the results", (&delivery{Attachment: a}).runRound) })
		s.Go(func() { a.repeatTask(ctx, "check the pending calls", (&reconciliation{Attachment: a}).runRound) })
		s.Go(func() { a.repeatTask(ctx, "delete the expired calls", a.pruneCalls) })
	}
	s.waitUntilClosed(a.kernel.Done(), 0)
}

// repeatTask calls runRound until ctx ends, with a backoff after errors.
func (a *Attachment) repeatTask(ctx context.Context, task string, runRound func(context.Context) error) {
	var warnings warningLimit
	for delay := minRetryDelay; ctx.Err() == nil; {
		err := runRound(ctx)
		if err == nil {
			delay = minRetryDelay
			continue
		}
		if a.store.scheduler.sleep(ctx, delay); ctx.Err() == nil && warnings.admitWarning(a.store.scheduler) {
			a.logger.Warn("callkernelpg has failed to "+task+", and keeps trying", "error", err)
		}
		delay = min(2*delay, maxRetryDelay)
	}
}

// recoverPanic, when deferred, turns a panic of the application into *err.
func (a *Attachment) recoverPanic(err *error) {
	if value := recover(); value != nil {
		panicErr, stack := engine.DescribePanic(value)
		a.logger.Warn("application function panicked", "error", panicErr, "stack", stack)
		*err = panicErr
	}
}

func unwrapMethod[Req, Resp any](method *callkernel.Method[Req, Resp]) extension.Method[Req, Resp] {
	return extension.UnwrapMethod(method).(extension.Method[Req, Resp])
}
