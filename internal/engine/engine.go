// Package engine runs a protocol.Machine on a database and a network.
//
// One task, the writer, owns the machine and the write connection. In each step it takes the queued
// inputs, runs them and the due jobs in one transaction, commits, and releases the outputs. Other
// tasks reach it only through the inbox. All time and concurrency come from a base.Scheduler, so
// the simulator runs this same code on one thread.
package engine

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Options configures an Engine. Interceptor and the fields after it may be zero.
type Options struct {
	Self directory.Instance
	Path string
	// GetDirectory is called in each step. Call Wake when its result changes.
	GetDirectory func() *directory.Snapshot
	Network      base.Network
	Environment  base.Environment
	Limits       base.Limits
	Logger       *slog.Logger
	Interceptor  Interceptor
	// Recovery is set for [Recover].
	Recovery *base.RecoverOptions
	// Leadership is set for a replicated database.
	Leadership *Leadership
	// IsRestored is that of protocol.Options.
	IsRestored bool
	// Succession is used if the database is new.
	Succession protocol.Succession
	// NoteGeneration is that of protocol.Options. The writer calls it.
	NoteGeneration func(instance string, generation uint16)
	// IsGenerationCheckDue, unless nil, reports whether GetDirectory may lack a later generation of the instance. The writer then calls
	// WaitForGenerationCheck before it commits.
	IsGenerationCheckDue   func() bool
	WaitForGenerationCheck func(context.Context)
	// SchemaVersion is stored with the application's first write. A database that has a higher one is refused.
	SchemaVersion int
	// GetMaxFormat returns the latest format that every node that can run the replicated database reads. The writer calls it.
	GetMaxFormat func() int
	// NoteDiskFull is called on the writer for each transaction that fails for lack of space.
	NoteDiskFull func()
	// NoteConfirmation is called on the writer when the result of IsUnconfirmed or IsDraining changes.
	NoteConfirmation func()
	// ReadCall reads a call of any instance of the service. It is nil for a single copy.
	ReadCall func(ctx context.Context, id base.CallID, read func(*Call) error) error
	// FindCompensation is Engine.FindCompensation on the instance that made the call submittedID. It is nil if ReadCall is.
	FindCompensation func(ctx context.Context, submittedID, undoneID base.CallID) (base.CallID, base.State, error)
	// These are the fields of protocol.Options. The writer calls the functions.
	ProcessID         uint64
	ReadProcessClock  func(processID uint64) (time.Duration, bool)
	FindOtherAttempts func() string
	// NoteStop is called once the database is closed, before Done.
	NoteStop func(cause error)
}

// Engine is a running instance. Its exported methods are safe for concurrent use.
type Engine struct {
	epoch     base.Epoch
	options   Options
	scheduler base.Scheduler
	db        *database.DB
	openedAt  base.WallTime

	// leadership is nil for a single copy.
	leadership *Leadership
	majority   majorityWait

	inbox      inbox
	watchers   watcherTable
	freeFrames frameFreeList
	// signalPool holds the signals of operations that have ended. None is notified.
	signalPool   sync.Pool
	stallMonitor stallMonitor
	inputDelay   inputDelayMonitor
	// yieldEnd is the argument of YieldUntil.
	yieldEnd atomic.Int64
	// submittedLookups belongs to the writer. Its keys are the first ids of the lookups.
	submittedLookups map[base.CallID]*submittedLookup
	// wasAvailable is set once the machine has allowed transactions.
	wasAvailable atomic.Bool
	// isSaturated says that the latest batch has left work for the next. jobCount counts the short handlers and hooks that have run.
	isSaturated atomic.Bool
	jobCount    atomic.Uint64
	// isUnconfirmed says that the latest committed mode is base.ModeUnconfirmed.
	isUnconfirmed atomic.Bool
	isActive      atomic.Bool
	isDraining    atomic.Bool
	// committedSchemaVersion is the result of GetSchemaVersion.
	committedSchemaVersion atomic.Int64
	// committedFormatVersion is the database format that HasFormat compares with.
	committedFormatVersion atomic.Int64
	// unfinishedAttemptCount counts the tasks of attempts, which can outlast the engine.
	unfinishedAttemptCount atomic.Int64
	// done is closed once the database is closed.
	done chan struct{}

	// mutex guards stopSignals.
	mutex       sync.Mutex
	stopSignals []base.Signal

	// The remaining fields belong to the writer.
	machine *protocol.Machine
	store   *store.Store
	// restartProof is nil if the host does not support it.
	restartProof base.RestartProof
	draft        protocol.Draft
	// alarm wakes the writer at alarmAt.
	alarm   base.Alarm
	alarmAt time.Duration
	batchState
	checker    cycleChecker
	conditions []*conditionWaiter
	attempts   map[*protocol.Attempt]*Run
	// attemptCount numbers the attempts, which gives them a deterministic order.
	attemptCount uint64
	shutdown     shutdownState
	// hasLoaded is false if the engine stops because it cannot open. Its opener then reports that.
	hasLoaded bool
	// stopCause ends the writer once it is set.
	stopCause error
}

// HasUnfinishedAttempts reports whether the function of an attempt has not returned, also after the engine has stopped.
func (e *Engine) HasUnfinishedAttempts() bool { return e.unfinishedAttemptCount.Load() > 0 }

// Wake makes the writer run a step.
func (e *Engine) Wake() { e.inbox.signal.Notify() }

// Apply runs change on the machine in a transaction. If change returns an error, it must have
// changed nothing.
func (e *Engine) Apply(ctx context.Context, change func(*protocol.Machine) error) error {
	return e.execute(ctx, &operation{change: func() error { return change(e.machine) }, class: classInternal, mayDetach: true})
}

// GetStats returns the instance's current figures.
func (e *Engine) GetStats(ctx context.Context) (stats base.Stats, err error) {
	err = e.read(ctx, func() error {
		stats = e.machine.GetStats()
		stats.CollectedBytes, stats.PendingTimers = e.store.GetCollectedBytes(), e.store.GetTimerCount()
		stats.Path, stats.OpenedAt, stats.Storage = e.options.Path, e.openedAt.Time(), base.StorageStats(e.db.GetStats())
		return nil
	})
	return stats, err
}
