package database

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// walCopier checkpoints on a connection and a task of its own, while commits continue. It cannot merge its writes, so
// it serves only after large commits, whose checkpoint would stall small calls (journal/storage-isolation.md).
//
// Invariant: it works under the writer's checkpoint lock, so the writer makes no checkpoint from start until wait. None
// may follow a failed one either, because a later sync can succeed without writing the lost pages.
type walCopier struct {
	conn  *connection
	layer pagefile.WriteLayer
	done  base.Signal
	// isStarted belongs to the writer. The task sets isFinished after it has stored its result.
	isStarted  bool
	isFinished atomic.Bool
	wasBlocked bool
	err        error
}

func openWALCopier(files fileSet, expected pagefile.ExpectedChecksums) (w *walCopier, err error) {
	w = &walCopier{done: files.scheduler.NewSignal()}
	w.layer.OpenWAL, w.layer.Expected = files.openWAL, expected
	options := files.getOptions(sqlite.ReadWrite, &w.layer)
	options.BorrowedLocks = sqlite.CheckpointLock
	if w.conn, err = openConnection(options); err != nil {
		return nil, err
	}
	// Reading the schema version opens the WAL.
	if err := errors.Join(w.conn.DisableCheckpointOnClose(), w.conn.exec(durabilitySettings+"; PRAGMA schema_version")); err != nil {
		return nil, errors.Join(err, w.conn.close())
	}
	return w, nil
}

// start copies at least walFrames, unless a reader needs them, and syncs. It calls onFinished on its own task.
func (w *walCopier) start(scheduler base.Scheduler, walFrames int, onFinished func()) {
	w.isStarted = true
	w.isFinished.Store(false)
	scheduler.Go(func() {
		copiedFrames, err := w.conn.Checkpoint(sqlite.PassiveCopy)
		w.wasBlocked, w.err = err != nil || copiedFrames < walFrames, err
		if w.err == nil && w.conn.CountUncopiedFrames() > 0 { // SQLite syncs only at the end of the WAL.
			w.err = w.layer.SyncDatabase()
		}
		if w.err != nil && !isRecoverable(getStorageCode(w.err)) {
			w.conn.ResetCheckpointProgress() // Reads must not rely on the pages that the failure may have lost.
		}
		w.isFinished.Store(true)
		onFinished()
		w.done.Notify()
	})
}

func (w *walCopier) isRunning() bool { return w != nil && w.isStarted && !w.isFinished.Load() }

// wait returns the result of the copy, which must have been started.
func (w *walCopier) wait() (wasBlocked bool, err error) {
	_ = w.done.Wait(context.Background()) // The context cannot end.
	w.isStarted = false
	return w.wasBlocked, w.err
}
