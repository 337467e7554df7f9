package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

const defaultAttemptTimeout = time.Second

// Config configures the application of one instance.
type Config struct {
	Instance, Service string
	// Services lists the services that plans and their children call.
	Services []string
	Runtime  Runtime
	Recorder checker.Recorder
	// GetOwner returns the instance on which a call with a routing key has to take effect.
	// Default: routing is not checked.
	GetOwner func(service, key string) string
	// IsDiskIntact reports whether a lookup that fails with CodeCorrupt is a violation. Default: it is none.
	IsDiskIntact func() bool
	// ConcurrencyLimit and Retry apply to every handler. Default: those of the kernel, except for an explicit MaxAttempts of 12.
	ConcurrencyLimit int
	Retry            callkernel.RetryPolicy
	// OmitsMaxAttempts selects the kernel's default, under which no crash fails a call and no child gives up.
	OmitsMaxAttempts bool
	// AttemptTimeout applies to MethodTimed. Default: 1 second.
	AttemptTimeout time.Duration
	// OmitHandlers makes the process an old release that has none of its service's methods.
	OmitHandlers bool
	Release      Release
	// ContinuesPastErrors makes a third of the steps fail, which their handlers ignore.
	ContinuesPastErrors bool
	// Compensates makes OnCompensate call a handler that fails for longer than the retry limit allows.
	Compensates bool
}

// NewOwnerLookup returns a Config.GetOwner for a directory.
func NewOwnerLookup(instances []callkernel.Instance, services ...callkernel.Service) (func(service, key string) string, error) {
	entries := make([]directory.Instance, len(instances))
	for index, instance := range instances {
		entries[index] = directory.Instance(instance)
	}
	settings := make([]directory.Service, len(services))
	for index, service := range services {
		settings[index] = directory.Service(service)
	}
	snapshot, err := directory.NewWithServices(settings, entries...)
	if err != nil {
		return nil, err
	}
	return func(service, key string) string {
		owner, _ := snapshot.GetOwner(service, directory.GetShard(key))
		return owner
	}, nil
}

type method = callkernel.Method[request, response]

var (
	methodNames = [methodCount]string{"short", "long", "timed", "forbidden"}
	tokenTimer  = callkernel.NewTimer[uint64]("workload")
)

// App is the application in one process. It is safe for concurrent use.
type App struct {
	config  Config
	kernel  *callkernel.Kernel
	methods map[string]*[methodCount]*method
	// inheritedRowCount is the number of rows that earlier processes committed.
	inheritedRowCount int64

	cancelCount, activeTaskCount atomic.Int64
	stateCounts                  [base.StateCancelled + 1]atomic.Int64

	hookMutex        sync.Mutex
	hookFailureCount map[hookKey]int
}

// Counters shows the progress of one process. Only the checker's counts are complete.
type Counters struct {
	Done, Failed, Cancels int64
	// ActiveTasks is the number of clients that have not returned.
	ActiveTasks int64
}

// New creates the application's table and registers its handlers and hooks. Call it between Open and
// Start.
func New(ctx context.Context, kernel *callkernel.Kernel, config Config) (*App, error) {
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	app := &App{config: config, kernel: kernel, methods: make(map[string]*[methodCount]*method), hookFailureCount: make(map[hookKey]int)}
	createTable := func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if _, err = tx.ExecContext(ctx, createTableStatement); err == nil {
			app.inheritedRowCount, err = CountRows(ctx, tx)
		}
		return err
	}
	commit := kernel.Update
	if kernel.IsUnconfirmed() { // An Update that counts rows would wait for the peers.
		commit = kernel.Migrate
	}
	err := commit(ctx, createTable)
	for errors.Is(err, callkernel.ErrCommitUnknown) && ctx.Err() == nil { // The transaction is idempotent.
		if err = kernel.WaitActive(ctx); err == nil { // A forced continuation is quarantined at first.
			err = commit(ctx, createTable)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("create the workload's table: %w", err)
	}
	for _, service := range append([]string{config.Service}, config.Services...) {
		if app.methods[service] == nil {
			app.declareMethods(service)
		}
	}
	tokenTimer.OnFire(kernel, app.handleTimer)
	if config.Release == ReleaseChangedRequestType {
		app.registerChangedHandlers()
	} else if !config.OmitHandlers {
		app.registerHandlers()
	}
	return app, nil
}

func (a *App) declareMethods(service string) {
	a.methods[service] = new([methodCount]*method)
	retry := a.config.Retry
	if !a.config.OmitsMaxAttempts {
		retry.MaxAttempts = cmp.Or(retry.MaxAttempts, 12)
	}
	for index, name := range methodNames {
		declared := callkernel.NewMethod[request, response](service, name, callkernel.WithOptionalRoutingKey(), callkernel.WithRetryPolicy(retry))
		declared.OnResult(a.kernel, a.newCallHook(checker.KindResultRow))
		declared.OnCompensate(a.kernel, a.newCallHook(checker.KindCompensationRow))
		a.methods[service][index] = declared
	}
}

func (a *App) registerHandlers() {
	own := a.methods[a.config.Service]
	limit := callkernel.WithConcurrencyLimit(a.config.ConcurrencyLimit)
	own[MethodShort].HandleTx(a.kernel, a.handleShortCall)
	own[MethodForbidden].HandleTx(a.kernel, a.handleShortCall, callkernel.WithAllowedCallers())
	own[MethodLong].Handle(a.kernel, a.handleLongCall, limit)
	own[MethodLong].OnAbort(a.kernel, a.handleAbort)
	own[MethodTimed].Handle(a.kernel, a.handleLongCall, limit, callkernel.WithAttemptTimeout(a.config.AttemptTimeout))
	own[MethodTimed].OnAbort(a.kernel, a.handleAbort)
}

// GetCounters returns the totals since New.
func (a *App) GetCounters() Counters {
	return Counters{
		Done:        a.stateCounts[base.StateDone].Load(),
		Failed:      a.stateCounts[base.StateFailed].Load(),
		Cancels:     a.cancelCount.Load(),
		ActiveTasks: a.activeTaskCount.Load(),
	}
}

func (a *App) startTask(task func()) {
	a.activeTaskCount.Add(1)
	a.config.Runtime.Go(func() {
		defer a.activeTaskCount.Add(-1)
		task()
	})
}

func (a *App) stampEvent(kind checker.Kind, event *checker.Event) {
	event.Kind, event.Instance, event.Time = kind, a.config.Instance, base.NewWallTime(a.config.Runtime.Now())
}

func (a *App) recordEvent(kind checker.Kind, event checker.Event) {
	a.stampEvent(kind, &event)
	a.config.Recorder.Record(event)
}
