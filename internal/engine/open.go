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
	"github.com/gulmarfreight/callkernel/internal/record"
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
	var snapshot record.Snapshot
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
		return errors.New("peers have yet to confirm the database")
	case base.ModeQuarantined:
		if machine.IsAwaitingClaim() {
			return errors.New("peers have yet to store the epoch of the copied database")
		}
		machine.Warn("database is quarantined", "error", machine.CheckActive())
	case base.ModeUnconfirmed, base.ModeActive: // Transactions are allowed.
	}
	return nil
}

// machineHost receives the machine's outputs. Its methods are next to the code that they serve.
type machineHost struct{ *Engine }
