package database

import (
	"errors"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

const (
	// maxCopyRounds bounds the attempts of one copy to reach the end of a growing WAL.
	maxCopyRounds = 4
	// maxLagFrames is the most frames that may arrive during a round for another round to follow. A
	// writer that adds more is too busy to stay idle for a round.
	maxLagFrames = 64
	// writerWaitTimeout bounds how long copyWithWriteLock waits for a running transaction.
	writerWaitTimeout = 100 * time.Millisecond
)

// walCopier checkpoints on a connection of its own, without the write lock, so commits continue
// meanwhile (journal/background-checkpoints.md).
type walCopier struct {
	// mutex guards the fields below. The writer holds it during its own checkpoints too: none may
	// follow a failed one, because a later sync can succeed without writing the lost pages.
	mutex sync.Mutex
	conn  *connection
	// err is the first fatal error of any checkpoint, or errClosed.
	err error
}

// copyResult describes one copy.
type copyResult struct {
	syncCount uint64
	outcome   sqlite.CheckpointOutcome
}

func openWALCopier(path string) (*walCopier, error) {
	conn, err := openConnection(path, "", sqlite.ReadWrite)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(conn.DisableCheckpointOnClose(), conn.exec(durabilitySettings)); err != nil {
		return nil, errors.Join(err, conn.close())
	}
	conn.SetBusyTimeout(writerWaitTimeout)
	return &walCopier{conn: conn}, nil
}

// startCopy runs copyFrames on a new goroutine.
func (w *walCopier) startCopy() <-chan copyResult {
	results := make(chan copyResult, 1)
	go func() { results <- w.copyFrames() }()
	return results
}

// copyFrames copies the WAL's frames to the database file and syncs it.
func (w *walCopier) copyFrames() (result copyResult) {
	err := w.runExclusively(func() error {
		for range maxCopyRounds {
			outcome, err := w.conn.CheckpointPassively()
			if err != nil {
				return err
			}
			result = copyResult{outcome: outcome, syncCount: result.syncCount + syncsPerCheckpoint}
			if outcome != sqlite.CheckpointBehind || w.conn.CountUncopiedFrames() > maxLagFrames {
				break
			}
		}
		return nil
	})
	if err != nil {
		result.outcome = sqlite.CheckpointBlocked // The writer's own attempt follows, and reports a fatal error.
	}
	return result
}

// copyWithWriteLock makes a checkpoint that no commit can extend.
func (w *walCopier) copyWithWriteLock() error {
	return w.runExclusively(func() error {
		_, err := w.conn.Checkpoint()
		return err
	})
}

// runExclusively runs checkpoint unless an earlier one has failed fatally.
func (w *walCopier) runExclusively(checkpoint func() error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	err := checkpoint()
	if err != nil && !isRecoverable(getStorageCode(err)) {
		w.err = err
		// Until the writer stops, reads must not rely on the pages that the failure may have lost.
		w.conn.ResetCheckpointProgress()
	}
	return err
}

// close waits for a running copy.
func (w *walCopier) close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = errClosed
	return w.conn.close()
}
