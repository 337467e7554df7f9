package database

import (
	"cmp"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// Position identifies a state of a replicated database by the caller's log index and the checksum of all pages.
type Position = pagefile.Position

// CommitHook makes a commit durable elsewhere, and returns its log index. It runs inside DB.Commit and may block.
// After an error the transaction is not committed here. CodeDiskFull and CodeTransactionAborted promise that it is
// committed nowhere; after any other error the DB must be closed.
type CommitHook = pagefile.CommitHook

// Span says which bytes of a commit's changes are passed.
type Span = pagefile.Span

// ErrRepeatSlices is the result of a CommitHook that has discarded the earlier slices, and expects the first one again.
var ErrRepeatSlices = pagefile.ErrRepeatSlices

// Entry is one committed entry of the log. Without Changes, it only advances the index.
type Entry struct {
	Index   uint64
	Changes []byte
	// Span marks a slice of a large commit, which must be committed as a whole, and is applied in a call of its own.
	Span Span
}

func isSlice(entries []Entry) bool {
	return len(entries) == 1 && entries[0].Span != pagefile.WholeChanges
}

// ErrReplicaBusy says that a reader or an unfinished operation delays the request, which has changed nothing.
var ErrReplicaBusy = errors.New("the replica is in use")

// ErrVerificationPending says that FinishRecovery has verified a part of the file, and must be called again.
var ErrVerificationPending = errors.New("the replica is not completely verified yet")

// verificationStepBytes bounds the reads of one FinishRecovery, so that a large replica applies entries in between.
const verificationStepBytes = 32 << 20

// CheckChanges validates what a CommitHook has received, and returns the database's checksum before and after it.
func CheckChanges(changes []byte) (before, after uint64, err error) {
	parsed, err := pagefile.ParseChanges(changes)
	return parsed.Before, parsed.After, err
}

// GetEmptyChecksum returns the checksum of every new replica.
func GetEmptyChecksum() uint64 { return pagefile.GetEmptyChecksum() }

// Replica is one copy of a replicated database. As a follower it applies entries without SQLite. As the leader it
// lends its file to a DB, whose checkpoints write the same bytes. The caller's log makes commits durable, and the
// file is synced only so that the log can be truncated (journal/change-capture.md).
//
// Invariants:
//   - Each byte of the file, on disk and in the cache, has its value at the position that Sync last returned, or at a
//     later committed one. Entries hold absolute values, so replaying the log from there repairs any torn page.
//     After a blocked checkpoint, that applies to the file together with its WAL.
//   - The same holds for every valid frame of the WAL, so any program may checkpoint the WAL after a crash.
//   - Once the position has reached uncertainUntil, the file and the WAL hold exactly that position.
//
// One task at a time may call Apply, FinishRecovery, MarkCurrent, Close and Remove, or open and close a DB. One task at a time may
// call Sync. The other methods are safe for concurrent use.
type Replica struct {
	files    fileSet
	lock     io.Closer
	file     *pagefile.ReplicaFile
	presence system.FilePresence
	// currentLock is nil unless MarkCurrent holds it.
	currentLock io.Closer
	// commitIndexFile is nil before the first RecordCommitIndex.
	commitIndexFile   base.File
	commitIndexBuffer [commitIndexFileBytes]byte
	// walSyncs is shared with the WAL of the DB to which the file is lent.
	walSyncs       system.SyncTracker
	operationCount atomic.Int32

	// uncertainUntil is the highest index whose bytes the file may already hold. It is unknown after a crash.
	uncertainUntil uint64
	invalidPages   pagefile.InvalidPages
	// needsWALMerge says that a WAL may hold commits up to position.
	needsWALMerge bool
	// abandonedChecksum is the result of Capture.GetAbandonedChecksum, until the file changes.
	abandonedChecksum uint64
	// skippedCommit is set by skipAbandonedCommit, until the other program's changes are committed.
	skippedCommit *pagefile.Batch
	// slices is nil except between the slices of a commit.
	slices *sliceApplication
	// hasReadChecksumFile limits adoptSavedChecksums to one attempt.
	hasReadChecksumFile bool
	// hasSnapshotFailed says that a read for OpenSnapshot has failed.
	hasSnapshotFailed atomic.Bool

	// labelMutex keeps an older label from replacing a newer one.
	labelMutex sync.Mutex
	// checksumFileMutex is held during saveChecksums.
	checksumFileMutex sync.Mutex
	// mutex guards the fields below, which Sync and the other concurrent methods read.
	mutex    sync.Mutex
	position Position
	// written is the latest position that the file holds without the WAL, and that no frame precedes.
	written Position
	// needsScan says that only a comparison of the whole file with position can show it to be right.
	needsScan bool
	// minLabelIndex is 0, or exceeds firstIndex once a synced label does. The file then never passes for an interrupted conversion.
	minLabelIndex uint64
	// foreignChecksum is not 0 while the file holds another program's changes that are not in the log.
	foreignChecksum uint64
	// db is the DB to which the file is lent, or nil.
	db *DB
	// capture describes the WAL from lendFile until that WAL is merged, and is otherwise nil.
	capture *pagefile.Capture
	// isCheckpointBlocked says that a reader or a full disk has kept written behind. Sync and OpenSnapshot then use the WAL too,
	// so that the log stays bounded.
	isCheckpointBlocked bool
	// err is the failure after which the file's state is unknown.
	err error
}

const unknownIndex = math.MaxUint64

// GetPosition returns the state that the replica has reached. The next entry to apply has a higher index.
func (r *Replica) GetPosition() Position {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.position
}

// IsEmpty reports whether the database has never had a table.
func (r *Replica) IsEmpty() bool { return r.GetPosition().Checksum == GetEmptyChecksum() }

// Apply writes committed entries, in order of their indexes and without a sync. After ErrReplicaBusy or CodeDiskFull
// the position is unchanged, and the call can be repeated. After CodeCorrupt the replica needs a snapshot. After any error,
// a large commit starts again with its first slice.
func (r *Replica) Apply(entries []Entry) error {
	if isSlice(entries) {
		return r.classifyError(r.applySlice(entries[0]))
	}
	r.endSlices()
	position := r.GetPosition()
	batch := pagefile.Batch{Checksum: position.Checksum}
	for index, entry := range entries {
		if entry.Index <= position.Index {
			return base.Errorf(base.CodeInvalidArgument, "entry %d does not follow index %d", entry.Index, position.Index)
		}
		if position.Index = entry.Index; len(entry.Changes) == 0 {
			continue
		}
		isFirst := batch.IsEmpty()
		if err := batch.Add(entry.Changes); err != nil {
			return wrapError(base.GetCode(err), "entry %d for %q: %w", entry.Index, r.files.path, err)
		}
		if isFirst && r.foreignChecksum != 0 && r.foreignChecksum != batch.Checksum {
			return r.skipAbandonedCommit(&batch, entry.Index, entries[index+1:])
		}
	}
	position.Checksum = batch.Checksum
	return r.classifyError(r.applyBatch(&batch, position))
}

// skipAbandonedCommit handles a commit that cannot be applied over another program's changes. If this replica had proposed it and
// closed without its outcome, nobody has seen its effect: any other leader commits again before it answers. The other program's
// changes then undo it. Otherwise no replica could continue after that program has written to all of them.
func (r *Replica) skipAbandonedCommit(commit *pagefile.Batch, index uint64, laterEntries []Entry) error {
	switch abandonedChecksum, err := r.file.LoadAbandonedChecksum(); {
	case err != nil:
		return r.classifyError(err)
	case abandonedChecksum != commit.Checksum:
		return r.newForeignWriteError()
	}
	r.skippedCommit = commit
	r.update(func() { r.position = Position{Index: index, Checksum: commit.Checksum} })
	return r.Apply(laterEntries)
}

// advanceWrittenLocked records that the file alone holds the position.
func (r *Replica) advanceWrittenLocked() {
	if r.skippedCommit == nil {
		r.written = r.position
	}
}

func (r *Replica) newForeignWriteError() error {
	return base.Errorf(base.CodeCorrupt, "another program has written to replica %q, and the log has continued without that; "+
		"without another replica, restore a backup, or run `callkernel adopt` to keep only the commits that the file has", r.files.path)
}

func (r *Replica) applyBatch(batch *pagefile.Batch, position Position) error {
	if err := r.prepareWrite(); err != nil {
		return err
	}
	if !batch.IsEmpty() {
		lock, err := r.excludeReaders()
		if err != nil {
			return err
		}
		defer lock.Close()
		if err := r.writeBatch(batch, r.beginWrite(position.Index)); err != nil {
			return err
		}
	}
	return r.advancePosition(position)
}

func (r *Replica) advancePosition(position Position) error {
	r.update(func() {
		r.position = position
		r.advanceWrittenLocked()
	})
	if position.Index < r.uncertainUntil {
		return nil
	}
	return r.checkWrittenPages()
}

// beginWrite precedes the writes of entries up to lastIndex. It returns nil unless those may leave invalid pages.
func (r *Replica) beginWrite(lastIndex uint64) (invalidPages pagefile.InvalidPages) {
	if r.position.Index < r.uncertainUntil {
		invalidPages = r.invalidPages
	}
	r.uncertainUntil = max(r.uncertainUntil, lastIndex)
	return invalidPages
}

func (r *Replica) writeBatch(batch *pagefile.Batch, invalidPages pagefile.InvalidPages) error {
	if r.foreignChecksum != 0 { // The batch starts with the other program's changes.
		if err := r.markOpen(); err != nil {
			return err
		}
		r.update(func() { r.foreignChecksum = 0 })
	}
	r.skippedCommit, r.abandonedChecksum = nil, 0
	return r.file.Apply(batch, invalidPages)
}

// prepareWrite fails unless the file alone holds the replica.
func (r *Replica) prepareWrite() error {
	r.mutex.Lock()
	err, isLent := r.err, r.db != nil
	r.mutex.Unlock()
	switch err = cmp.Or(err, r.presence.CheckFiles()); {
	case err != nil:
		return err
	case isLent:
		return base.Errorf(base.CodeInvalidArgument, "replica %q is open as a database", r.files.path)
	case r.needsWALMerge:
		return r.mergeWAL()
	default:
		return nil
	}
}

// checkWrittenPages requires the position to have reached uncertainUntil.
func (r *Replica) checkWrittenPages() error {
	if err := r.invalidPages.Err(); err != nil {
		return err
	}
	if r.foreignChecksum == 0 {
		r.file.MarkConsistent(r.position.Checksum)
		_ = r.writeLabel() // Only a backup needs the current checksum, and it refuses the file without that.
	}
	return nil
}

// FinishRecovery declares that every entry that was committed when the replica was opened has been applied. It fails
// with CodeCorrupt if a page is still invalid. Once after each OpenReplica it compares the whole file, or its saved checksums, with the checksum
// of its position, since nothing else reveals an earlier version of a page. That can take several calls: see ErrVerificationPending.
func (r *Replica) FinishRecovery() error { return r.classifyError(r.finishRecovery()) }

func (r *Replica) finishRecovery() error {
	if err := r.prepareWrite(); err != nil {
		return err
	}
	if r.uncertainUntil == unknownIndex {
		r.uncertainUntil = r.position.Index
	}
	if r.position.Index < r.uncertainUntil {
		return ErrReplicaBusy
	}
	if r.foreignChecksum != 0 {
		return nil
	}
	if err := errors.Join(r.checkWrittenPages(), pagefile.VerifyFirstPage(r.file)); err != nil {
		return err
	}
	if !r.file.IsVerified() {
		if err := r.continueVerification(); err != nil {
			return err
		}
	}
	if !r.needsScan {
		return nil
	}
	r.update(func() { r.needsScan = false })
	return r.checkWrittenPages()
}

func (r *Replica) continueVerification() error {
	isDone, err := r.file.VerifyNext(verificationStepBytes)
	if IsChecksumMismatch(err) { // The fault may have been one of reading.
		isDone, err = r.file.VerifyNext(verificationStepBytes)
	}
	if err != nil {
		return err
	}
	if !isDone {
		return r.adoptSavedChecksums()
	}
	r.saveChecksums(false)
	return r.files.removeReplacedDatabase()
}

// Sync returns the position from which a replay of the log restores the replica after a power loss. While a DB is
// open, that advances only with its checkpoints, unless those are blocked. After any error but ErrReplicaBusy the replica must be
// opened again.
func (r *Replica) Sync() (Position, error) {
	r.mutex.Lock()
	position, isForeign, needsWAL, err := r.getStoredPositionLocked(), r.foreignChecksum != 0, r.isCheckpointBlocked, r.err
	r.mutex.Unlock()
	if err != nil || isForeign {
		return position, err
	}
	if err := cmp.Or(r.presence.CheckFiles(), r.writeLabel()); err != nil {
		return Position{}, r.classifyError(err)
	}
	if err := r.syncWAL(needsWAL); err != nil {
		return Position{}, r.classifyError(r.newSyncError(err))
	}
	if err := r.syncFile(); err != nil {
		return Position{}, r.classifyError(err)
	}
	r.saveChecksums(false)
	return position, nil
}

// syncWAL is necessary even if the file has every commit: a recovery would copy earlier frames over later pages.
func (r *Replica) syncWAL(isNeeded bool) error {
	syncContent := func() error { return r.files.useFile(walSuffix, r.walSyncs.SyncFile) }
	if !isNeeded {
		return syncContent()
	}
	return r.file.SyncWAL(func() error { return errors.Join(syncContent(), r.files.syncDirectory()) })
}

// getStoredPositionLocked returns the position of Sync and OpenSnapshot.
func (r *Replica) getStoredPositionLocked() Position {
	if r.isCheckpointBlocked {
		return r.position
	}
	return r.written
}

func (r *Replica) noteBlockedCheckpoint() {
	r.update(func() { r.isCheckpointBlocked = r.capture != nil })
}

// syncFile returns ErrReplicaBusy while a large checkpoint syncs.
func (r *Replica) syncFile() error {
	switch isSynced, err := r.file.TrySync(); {
	case err != nil:
		return r.newSyncError(err)
	case !isSynced:
		return ErrReplicaBusy
	}
	return nil
}

func (r *Replica) newSyncError(cause error) error {
	return base.Errorf(base.CodeSyncFailed, "sync replica %q: %w", r.files.path, cause)
}

// unverifiedLabel precedes every position, so a file with this label is scanned after a crash too.
var unverifiedLabel = pagefile.Label{Position: Position{Checksum: 1}}

// writeLabel marks the file as open at its latest position. It does not sync.
func (r *Replica) writeLabel() error {
	r.labelMutex.Lock()
	defer r.labelMutex.Unlock()
	label := unverifiedLabel
	r.update(func() {
		if !r.needsScan {
			label = pagefile.Label{Position: Position{Index: max(r.written.Index, r.minLabelIndex), Checksum: r.written.Checksum}}
		}
	})
	return r.file.WriteLabel(label)
}

// GetFileIndex returns the index of the position that Sync would return now.
func (r *Replica) GetFileIndex() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getStoredPositionLocked().Index
}

// GetPendingGrowth returns by how many bytes the commit that the hook is receiving extends the database.
func (r *Replica) GetPendingGrowth() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.capture == nil {
		return 0
	}
	return r.capture.GetPendingGrowth()
}

// RequestCheckpoint makes an open DB advance the position of Sync and OpenSnapshot to its latest commit soon.
func (r *Replica) RequestCheckpoint() {
	r.mutex.Lock()
	db, isBehind := r.db, r.written != r.position
	r.mutex.Unlock()
	if db != nil && isBehind {
		db.checkpointer.requestTruncation()
	}
}

// IsInUse reports whether an operation of the DB is running, which may be waiting for the disk.
func (r *Replica) IsInUse() bool { return r.operationCount.Load() > 0 }

// beginOperation makes IsInUse true until endOperation. It returns r, which may be nil.
func (r *Replica) beginOperation() *Replica {
	if r != nil {
		r.operationCount.Add(1)
	}
	return r
}

func (r *Replica) endOperation() {
	if r != nil {
		r.operationCount.Add(-1)
	}
}

// VerifyNext checks about maxBytes of the file, and reports isDone after each complete pass. It makes no progress
// during recovery or between the parts of a checkpoint.
func (r *Replica) VerifyNext(maxBytes int) (isDone bool, err error) {
	isDone, err = r.file.VerifyNext(maxBytes)
	return isDone, r.classifyError(cmp.Or(err, r.presence.CheckFiles()))
}

func (r *Replica) update(edit func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit()
}

// classifyError gives err its code, and remembers it unless the operation can be repeated.
func (r *Replica) classifyError(err error) error {
	if err == nil || errors.Is(err, ErrReplicaBusy) || errors.Is(err, ErrVerificationPending) || base.GetCode(err) == base.CodeInvalidArgument {
		return err
	}
	if err = classifyError(err); !isRecoverable(base.GetCode(err)) {
		r.update(func() { r.err = err })
	}
	return err
}
