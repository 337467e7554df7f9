package admin

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/extension"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// confirmationTimeout bounds the wait for a majority, since the client takes the heartbeats of its stream for progress.
const confirmationTimeout = 5 * time.Second

// dataLimits leaves most of a node's cores to its calls. Queries have their own slots, so that they do not wait for a long backup.
type dataLimits struct {
	querySlots, transferSlots *semaphore.Weighted
	// repairSlots maps the name of an instance to a *semaphore.Weighted of size 1, which guards the file of its copy.
	repairSlots sync.Map
}

func newDataLimits() *dataLimits {
	slotCount := int64(max(1, runtime.GOMAXPROCS(0)/4))
	return &dataLimits{querySlots: semaphore.NewWeighted(slotCount), transferSlots: semaphore.NewWeighted(slotCount)}
}

func (c controller) RunSQL(ctx context.Context, request adminapi.SQLRequest, output io.Writer) (result adminapi.SQLResult, _ error) {
	err := c.readFile(ctx, c.limits.querySlots, func(ctx context.Context, path string) (err error) {
		result, err = adminapi.RunSQLOnFile(ctx, path, request, output)
		return err
	})
	return result, err
}

func (c controller) ExportDatabase(ctx context.Context, output io.Writer) (result adminapi.ExportResult, _ error) {
	err := c.readFile(ctx, c.limits.transferSlots, func(ctx context.Context, path string) error {
		reader, err := database.OpenReader(path)
		if err != nil {
			return err
		}
		defer reader.Close()
		result.States, err = reader.ExportPages(ctx, output)
		return err
	})
	return result, err
}

// readFile calls read once the file has every commit that was confirmed before. read opens a connection of its own, because a checkpoint
// makes new Views wait for a long one. It must end with the kernel, since the replica applies nothing while it is read.
func (c controller) readFile(ctx context.Context, slots *semaphore.Weighted, read func(ctx context.Context, path string) error) error {
	return c.runUntilStopped(ctx, func(ctx context.Context) error {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
		if err := c.viewStore(ctx, func(store.Reader) error { return nil }); err != nil {
			return err
		}
		current := extension.UnwrapKernel(c.kernel).GetEngine()
		err := read(ctx, c.kernel.Config().Path)
		if database.IsChecksumMismatch(err) { // The View starts the repair of the replica, and err is the result.
			damage := base.Errorf(base.CodeCorrupt, "an operator's request has failed: %w", err)
			_ = reportDamage(database.WithDamage(ctx, damage), current)
		}
		return errors.Join(err, c.kernel.Err())
	})
}

// runUntilStopped ends the context of run when the kernel stops, and then gives the error CodeMoved.
func (c controller) runUntilStopped(ctx context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-c.kernel.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	err := run(ctx)
	if cause := c.kernel.Err(); err != nil && cause != nil {
		return base.Errorf(base.CodeMoved, "the instance has stopped on this node: %s", cause.Error())
	}
	return err
}

// viewStore calls read once a majority has confirmed that the node runs the instance.
func (c controller) viewStore(ctx context.Context, read func(store.Reader) error) error {
	viewCtx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	err := c.kernel.View(viewCtx, func(_ context.Context, tx *callkernel.Tx) error {
		reader := store.NewReader((*engine.Tx)(tx).SQL())
		switch meta, _, err := reader.ReadMeta(); {
		case err != nil:
			return err
		case !meta.Confirmed:
			return base.Errorf(adminapi.CodeUnreachable, "the database is new, and no peer has confirmed that it replaces no lost one")
		}
		return read(reader)
	})
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		return base.Errorf(adminapi.CodeUnreachable, `the instance has waited %s for its replicas or peers; see "callkernel status"`, confirmationTimeout)
	}
	return err
}
