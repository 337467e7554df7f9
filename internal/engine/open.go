package engine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Open opens the database, starts the writer and waits until the machine has left ModeVerifying.
// It owns options.Network, even if it fails.
func Open(ctx context.Context, options Options) (*Engine, error) {
	scheduler := options.Environment.Scheduler
	e := &Engine{
		options:    options,
		scheduler:  scheduler,
		openedAt:   scheduler.Now().Wall,
		inbox:      inbox{signal: scheduler.NewSignal(), scheduler: scheduler},
		done:       make(chan struct{}),
		batchState: batchState{abortedJobs: map[jobKey]error{}, batchDelay: batchDelay{limit: options.Limits.MaxBatchDelay}},
		watchers:   watcherTable{byCall: map[base.RecordID][]*callWatcher{}},
		signalPool: sync.Pool{New: func() any { return scheduler.NewSignal() }},
		attempts:   map[*protocol.Attempt]*Run{},
	}
	if err := e.openResources(ctx); err != nil {
		return nil, errors.Join(err, e.closeResources())
	}
	scheduler.Go(e.runWriter)
	if err := e.WaitUntil(ctx, checkVerified); err != nil {
		_ = e.Shutdown(context.WithoutCancel(ctx)) // It can only repeat err.
		return nil, err
	}
	return e, nil
}

func (e *Engine) openResources(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := e.loadMachine(); err != nil {
		return fmt.Errorf("open %s: %w", e.options.Path, err)
	}
	return e.options.Network.Listen(e.options.ListenAddress, networkHandler{e})
}

func (e *Engine) loadMachine() (err error) {
	options, environment := &e.options, &e.options.Environment
	e.db, err = database.Open(database.Options{
		Path: options.Path, VFS: environment.VFS, CacheBytes: options.Limits.CacheBytes, CheckpointPages: options.Limits.CheckpointPages,
	})
	if err != nil {
		return err
	}
	fileIdentity := environment.FileIdentity
	if fileIdentity == "" && environment.VFS == "" {
		if fileIdentity, err = database.GetFileIdentity(options.Path); err != nil {
			return err
		}
	}
	random := rand.New(environment.Random)
	identity := store.Identity{
		Instance:     options.Self.Name,
		FileIdentity: fileIdentity,
		Incarnation:  protocol.DrawIncarnation(random),
		Epoch:        base.Epoch(1 + random.Uint64N(math.MaxUint64)),
	}
	var snapshot protocol.Snapshot
	if e.store, snapshot, err = store.Open(e.db, identity, options.Limits, e.openedAt); err != nil {
		return err
	}
	e.machine = protocol.New(protocol.Options{
		Self: options.Self, Directory: options.GetDirectory(), FileIdentity: fileIdentity, Limits: options.Limits,
		Storage: e.store, Host: machineHost{e}, Random: random, Logger: options.Logger, Recovery: options.Recovery,
	}, snapshot, e.scheduler.Now())
	if environment.ExposeEvents != nil {
		environment.ExposeEvents(e.machine.GetEvents)
	}
	if e.machine.GetMode() == base.ModeFenced {
		return e.machine.CheckActive()
	}
	return e.store.Err()
}

func checkVerified(machine *protocol.Machine) error {
	switch machine.GetMode() {
	case base.ModeVerifying, base.ModeFenced:
		return errors.New("peers have yet to vouch for the database")
	case base.ModeQuarantined:
		machine.Warn("database is quarantined", "error", machine.CheckActive())
	case base.ModeUnconfirmed, base.ModeActive:
	}
	return nil
}

// machineHost receives the machine's outputs. Its methods are next to the code that they serve.
type machineHost struct{ *Engine }

type registration struct {
	name     base.MethodName
	policy   protocol.Policy
	function Function
	err      error
}

// Register adds function to the method name at Start, which also reports declarationErr.
func (e *Engine) Register(name base.MethodName, policy protocol.Policy, function Function, declarationErr error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.startCalled {
		panic(fmt.Sprintf("callkernel: %s of %s after Start", function.Kind(), name))
	}
	e.registrations = append(e.registrations, registration{name, policy, function, declarationErr})
}

// Start applies the registrations and starts the machine.
func (e *Engine) Start(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	e.mutex.Lock()
	wasCalled := e.startCalled
	e.startCalled = true
	e.mutex.Unlock()
	if wasCalled {
		return base.Errorf(base.CodeInvalidArgument, "Start was called twice")
	}
	ctx = context.WithoutCancel(ctx)
	if err := e.read(ctx, e.applyRegistrations); err != nil {
		return err
	}
	return e.Apply(ctx, func(machine *protocol.Machine) error {
		machine.Start()
		return nil
	})
}

func (e *Engine) applyRegistrations() error {
	var errs []error
	for _, r := range e.registrations {
		if r.err == nil {
			r.err = e.machine.Register(r.name, r.policy, r.function)
		}
		errs = append(errs, r.err)
	}
	return errors.Join(errs...)
}
