package database

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

const (
	// readerWaitTimeout bounds how long one checkpoint makes the writer wait for readers.
	readerWaitTimeout = 10 * time.Millisecond
	// walLimitFactor times the threshold is the WAL length at which new Views are paused, and to
	// which a longer file is truncated. Below it the file is reused, since overwriting syncs faster
	// than appending.
	walLimitFactor = 4
	// truncationRetryDelay follows a blocked checkpoint with Options.SecureDelete.
	truncationRetryDelay = 10 * time.Second
)

// ErrCheckpoint is in the chain of a checkpoint's fatal error, which leaves no commit in doubt.
var ErrCheckpoint = errors.New("checkpoint")

// checkpointer keeps the WAL bounded.
//
// The WAL restarts only at a moment when no reader uses it, which overlapping readers never offer by
// themselves. So the writer waits briefly for short readers, and if the WAL still grows, new Views
// wait for the running ones. If the writer was too busy to use that pause, it waits for them too during the next one.
// A reader that outlasts a pause lets the WAL grow until it ends.
type checkpointer struct {
	files fileSet
	// replica is nil for a file without a log.
	replica *Replica
	conn    *connection
	readers *readerPool
	layer   *pagefile.WriteLayer
	// wake makes the writer call Maintain soon. It is safe for concurrent use, as are the two requests.
	wake                        func()
	isRequested, shouldTruncate atomic.Bool
	thresholdFrames             int
	// alwaysTruncates keeps old frames from staying behind the end of the WAL.
	alwaysTruncates bool
	isRetryPending  atomic.Bool

	// walFrames is the WAL's length. It is compared with dueFrames for the next attempt, and with
	// pauseFrames for the next pause of Views.
	walFrames, dueFrames, pauseFrames int
	// copiedFrames is how far the latest blocked attempt got, or -1.
	copiedFrames int
	stats        Stats
}

// start checkpoints what an earlier process has left in the WAL.
func (c *checkpointer) start(pageBytes int64) error {
	c.resetSchedule()
	limitBytes := c.getLimitBytes(pageBytes)
	if c.alwaysTruncates {
		limitBytes = 0
	}
	if err := c.conn.exec(fmt.Sprintf("PRAGMA journal_size_limit = %d", limitBytes)); err != nil {
		return err
	}
	if err := c.rewriteWAL(); err != nil {
		return err
	}
	return c.checkpoint()
}

func (c *checkpointer) getLimitBytes(pageBytes int64) int64 {
	return walLimitFactor * int64(c.thresholdFrames) * pageBytes
}

// rewriteWAL only takes the write lock of a replica, whose log makes it durable.
func (c *checkpointer) rewriteWAL() error {
	if c.replica != nil {
		return c.conn.exec("BEGIN IMMEDIATE; ROLLBACK")
	}
	return c.files.rewriteWAL(c.conn)
}

func (c *checkpointer) resetSchedule() {
	c.walFrames, c.copiedFrames = 0, -1
	c.dueFrames, c.pauseFrames = c.thresholdFrames, walLimitFactor*c.thresholdFrames
}

func (c *checkpointer) recordCommit(walFrames int) {
	if c.walFrames == 0 || walFrames <= c.walFrames {
		c.resetSchedule()
	}
	c.walFrames = walFrames
}

// requestCheckpoint makes a non-empty WAL due, so that a full disk can reuse its space.
func (c *checkpointer) requestCheckpoint() { c.dueFrames = 1 }

// requestMaintenance reaches a writer that is idle.
func (c *checkpointer) requestMaintenance() {
	c.isRequested.Store(true)
	c.wake()
}

// requestTruncation asks for one attempt to empty the WAL.
func (c *checkpointer) requestTruncation() {
	c.shouldTruncate.Store(true)
	c.requestMaintenance()
}

func (c *checkpointer) isDue() bool {
	if c.walFrames >= c.dueFrames || c.shouldTruncate.Load() {
		return true
	}
	wasBlocked := c.copiedFrames >= 0
	return wasBlocked && c.readers.isDrained()
}

// maintain makes a checkpoint that is due. It returns only fatal errors.
func (c *checkpointer) maintain() error {
	if !c.isDue() {
		return nil
	}
	if c.walFrames >= c.pauseFrames && c.readers.hasMissedPause() {
		c.pauseFrames = 2 * c.walFrames
		c.readers.pauseAndWait()
	}
	return c.checkpoint()
}

// checkpoint makes one attempt on the writer and schedules the next. It returns only fatal errors.
func (c *checkpointer) checkpoint() error {
	mode, wasTruncationRequested := sqlite.RestartWAL, c.shouldTruncate.Swap(false)
	if wasTruncationRequested || c.alwaysTruncates {
		mode = sqlite.TruncateWAL
	}
	wasDrained := c.readers.isDrained() // A View that ends during the attempt can still block it.
	copiedFrames, err := c.copyFrames(mode, 0)
	// Without progress since the last attempt, the same long reader blocks, and waiting is useless.
	if sqlite.GetClass(err) == sqlite.ClassBusy && copiedFrames != c.copiedFrames {
		copiedFrames, err = c.copyFrames(mode, readerWaitTimeout)
	}
	if sqlite.GetClass(err) == sqlite.ClassFull && c.trimWAL() == nil {
		copiedFrames, err = c.copyFrames(mode, 0)
	}
	// An attempt costs time in proportion to the WAL's length, so the interval grows with it.
	c.dueFrames = max(c.thresholdFrames, c.walFrames+c.walFrames/8+1)
	switch class := sqlite.GetClass(err); {
	case err == nil:
		c.recordCompletion(copiedFrames)
	case class == sqlite.ClassBusy:
		c.recordBlockedAttempt(copiedFrames, wasDrained)
	case class != sqlite.ClassFull:
		// Until the writer stops, reads must not rely on the pages that the failure may have lost.
		c.conn.ResetCheckpointProgress()
		return fmt.Errorf("%w: %w", ErrCheckpoint, err)
	}
	if err != nil && wasTruncationRequested && c.replica != nil {
		c.replica.noteBlockedCheckpoint()
	}
	if err != nil && c.alwaysTruncates && !c.isRetryPending.Swap(true) { // An idle writer would not notice the end of the reader.
		c.files.scheduler.AfterFunc(truncationRetryDelay, func() {
			c.isRetryPending.Store(false)
			c.requestTruncation()
		})
	}
	return nil
}

// trimWAL frees the space of rolled-back frames, which a checkpoint may need.
func (c *checkpointer) trimWAL() error { return c.conn.trimWAL(c.layer.TrimWAL) }

// trimWAL calls trim with the number of committed frames, while it holds the write lock.
func (c *connection) trimWAL(trim func(frameCount int) error) error {
	if err := c.exec("BEGIN IMMEDIATE"); err != nil {
		return err
	}
	return errors.Join(trim(c.CountWALFrames()), c.rollback())
}

func (c *checkpointer) copyFrames(mode sqlite.CheckpointMode, timeout time.Duration) (copiedFrames int, err error) {
	c.conn.SetBusyTimeout(timeout)
	defer c.conn.SetBusyTimeout(busyTimeout)
	return c.conn.Checkpoint(mode)
}

func (c *checkpointer) recordCompletion(copiedFrames int) {
	if copiedFrames > 0 || c.walFrames > 0 {
		c.stats.Checkpoints++
	}
	c.resetSchedule()
	c.readers.resume()
}

func (c *checkpointer) recordBlockedAttempt(copiedFrames int, wasDrained bool) {
	c.stats.BlockedCheckpoints++
	c.copiedFrames = copiedFrames
	switch {
	case wasDrained && c.readers.isDrained():
		c.readers.resume() // The blocking reader is not a View.
	case c.walFrames >= c.pauseFrames:
		c.pauseFrames = 2 * c.walFrames
		c.readers.pause(c.requestMaintenance, drainedTimeout)
	}
}
