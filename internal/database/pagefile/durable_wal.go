package pagefile

import (
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// SyncWAL makes the commits in the WAL durable with syncFile, so that the log no longer needs them. The caller must have read
// their position before, and must call TrySync afterwards, for the checkpoints that have preceded it.
//
// This generation of the WAL then ends with SQLite's usual syncs. The database file is synced before the WAL restarts. The
// restart is synced before a frame is overwritten, since a recovery would otherwise copy a prefix of the frames over later pages.
func (f *ReplicaFile) SyncWAL(syncFile func() error) error {
	f.mustSyncCheckpoint.Store(true)
	f.mustSyncRestart.Store(true)
	err := syncFile()
	if err == nil && f.hasWALSyncFailed.Load() {
		return errors.New("an earlier sync of the WAL has failed")
	}
	return err
}

// finishCheckpoint ends a complete checkpoint. It calls sleep while another sync is running.
func (f *ReplicaFile) finishCheckpoint(sleep func(time.Duration)) error {
	if !f.mustSyncCheckpoint.Swap(false) {
		return nil
	}
	for {
		switch isSynced, err := f.TrySync(); {
		case isSynced:
			return nil
		case err != nil:
			f.mustSyncCheckpoint.Store(true)
			return describeSyncError(err)
		}
		sleep(time.Millisecond)
	}
}

// finishRestart follows a new header or a truncation of a replica's WAL.
func (w *walWriter) finishRestart() error {
	capture := w.layer.Capture
	if capture.restartWAL(); !capture.replica.mustSyncRestart.Swap(false) {
		return nil
	}
	return w.syncReplicatedWAL()
}

func (w *walWriter) syncReplicatedWAL() error {
	err := w.File.Sync()
	if err != nil {
		w.layer.Capture.replica.hasWALSyncFailed.Store(true)
	}
	return describeSyncError(err)
}

// MergeWAL is the recovery and the checkpoint of a WAL that SQLite refuses because the database file is torn.
func (f *ReplicaFile) MergeWAL(wal base.File) error {
	var header walHeader
	if err := readWithZeroFill(repeatedReadFile{wal}, header[:], 0); err != nil {
		return err
	}
	frame := make([]byte, frameHeaderBytes+f.pageBytes)
	readFrameAt := func(index int) error {
		return readWithZeroFill(repeatedReadFile{wal}, frame, getFrameOffset(index, f.pageBytes))
	}
	current, previousSum, copiedCount := (*frameHeader)(frame), header.getSum(), 0
	for index := 0; ; index++ {
		if err := readFrameAt(index); err != nil {
			return err
		}
		if !header.isFrameValid(frame, previousSum) {
			return f.Sync()
		}
		if previousSum = current.getSum(); current.getCommittedPageCount() == 0 {
			continue
		}
		for ; copiedCount <= index; copiedCount++ {
			if err := readFrameAt(copiedCount); err != nil {
				return err
			}
			if err := writeAt(f, frame[frameHeaderBytes:], getPageOffset(current.getPageNumber(), f.pageBytes)); err != nil {
				return err
			}
		}
	}
}
