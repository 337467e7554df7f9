package database

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

func (db *DB) borrowReplica(replica *Replica, hook CommitHook, sliceBytes int) (err error) {
	db.replica = replica
	db.layer.Capture, err = replica.lendFile(db, sliceBytes, func(changes []byte, span Span) (uint64, error) {
		index, err := hook(changes, span)
		if !errors.Is(err, ErrRepeatSlices) {
			db.hookErr = err
		}
		if err == nil && span.IsLast() {
			db.publishChecksums()
		}
		return index, err
	})
	if err == nil {
		db.layer.Expected = db.layer.Capture.GetExpectedChecksums()
	}
	return err
}

// publishChecksums tells a backup in any process which checksum its snapshot of a leader must have.
func (db *DB) publishChecksums() {
	if capture := db.layer.Capture; capture != nil {
		db.writer.SetSharedValue(uint64(capture.GetVisibleChecksums()))
	}
}

// finishViewRead makes a failed read of a replica stop the writer too, so that the log or another copy repairs this one. An
// unreplicated database continues, since its other pages are all that there is.
func (db *DB) finishViewRead(err error) error {
	if db.isFileReturned.Load() {
		return errClosed
	}
	if err = classifyError(err); db.replica != nil && err != nil {
		db.viewErr.CompareAndSwap(nil, new(err))
		db.checkpointer.requestMaintenance()
	}
	return err
}

// HasDamagedReplica reports whether a View's read has failed, which stops the writer. It is safe for concurrent use.
func (db *DB) HasDamagedReplica() bool { return db.viewErr.Load() != nil }

// lendFile prepares the replica for db, whose commits go through hook. returnFile must follow a success.
func (r *Replica) lendFile(db *DB, sliceBytes int, hook CommitHook) (*pagefile.Capture, error) {
	if err := r.prepareWrite(); err != nil {
		return nil, r.classifyError(err)
	}
	// Another program has opened the follower's file if that has a WAL, and has written if the WAL is not empty.
	walBytes, err := r.files.getFileSize(walSuffix)
	if err != nil {
		return nil, r.classifyError(err)
	}
	r.needsWALMerge = walBytes >= 0
	r.update(func() { r.needsScan = r.needsScan || walBytes > 0 })
	if err := r.finishVerification(); err != nil {
		return nil, err
	}
	if r.foreignChecksum != 0 {
		if err := r.commitForeignChanges(hook, sliceBytes); err != nil {
			return nil, err
		}
	}
	if err := r.markDependentOnLog(); err != nil {
		return nil, r.classifyError(err)
	}
	capture, err := pagefile.NewCapture(r.file, r.position, hook, sliceBytes, func(position Position) {
		r.update(func() { r.written, r.isCheckpointBlocked = position, false })
	})
	if err != nil {
		return nil, r.classifyError(err)
	}
	r.update(func() { r.db, r.capture = db, capture })
	return capture, nil
}

// markDependentOnLog precedes the first commit of a new group, which only the log makes durable.
func (r *Replica) markDependentOnLog() error {
	if r.minLabelIndex > firstIndex {
		return nil
	}
	r.update(func() { r.minLabelIndex = firstIndex + 1 })
	return r.markOpen()
}

// commitForeignChanges replicates what another program has written to the closed file, such as a migration.
func (r *Replica) commitForeignChanges(hook CommitHook, sliceBytes int) error {
	changes, err := pagefile.BuildForeignChanges(r.file, r.position.Checksum, r.skippedCommit)
	if err != nil {
		return r.classifyError(err)
	}
	index, err := hook.CommitInSlices(changes, sliceBytes)
	if err != nil {
		return err
	}
	if err := r.Apply([]Entry{{Index: index, Changes: changes}}); err != nil {
		return err
	}
	return r.finishVerification()
}

func (r *Replica) finishVerification() error {
	for {
		if err := r.FinishRecovery(); !errors.Is(err, ErrVerificationPending) {
			return err
		}
	}
}

// finishCommit follows each commit that SQLite has published.
func (r *Replica) finishCommit(capture *pagefile.Capture) {
	position := capture.FinishCommit()
	r.update(func() { r.position = position })
}

// returnFile makes the replica a follower again. failure is the fatal error of the DB's files, or nil.
func (r *Replica) returnFile(capture *pagefile.Capture, failure error) {
	if index, ok := capture.GetUnfinishedIndex(); ok {
		r.uncertainUntil = index // The WAL may hold that commit.
		r.file.MarkUnverified()
	}
	r.needsWALMerge, r.abandonedChecksum = true, capture.GetAbandonedChecksum()
	r.update(func() {
		r.db = nil
		if code := base.GetCode(failure); code == base.CodeCorrupt || code == base.CodeStorageFailed {
			r.err = failure
		}
	})
	// The next Apply repeats what a running View prevents here, and reports any other error.
	if r.classifyError(r.prepareWrite()) == nil && r.position.Index >= r.uncertainUntil {
		_ = r.checkWrittenPages() // No page was invalid when the file was lent.
	}
}
