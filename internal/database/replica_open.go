package database

import (
	"cmp"
	"errors"
	"io"
	"io/fs"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// maxForeignBytes bounds the pages of another program that a replica commits as one entry.
const maxForeignBytes = 256 << 20

// firstIndex is the position that a replica reaches before its group is in the log.
const firstIndex = 1

// ErrOtherDatabase is in the chain of the error of OpenReplica if a whole database, such as a backup, has replaced the replica.
var ErrOtherDatabase = errors.New("another database has replaced the file")

// ReplicaOptions configures OpenReplica.
type ReplicaOptions struct {
	Path        string
	Environment base.Environment
	// Durable is a result of Replica.Sync or SnapshotWriter.Install after which the caller's log has every entry.
	// If it is zero, the file is created or converted and then scanned, and its position has index 0. The caller must
	// store that position before it applies or commits anything.
	Durable Position
}

// OpenReplica fails with CodeCorrupt if the file is missing, or does not continue from options.Durable.
func OpenReplica(options ReplicaOptions) (*Replica, error) {
	files, err := newFileSet(options.Path, options.Environment)
	if err != nil {
		return nil, err
	}
	lock, err := files.lock()
	if err != nil {
		return nil, err
	}
	return openLockedReplica(files, lock, options.Durable)
}

func openLockedReplica(files fileSet, lock io.Closer, durable Position) (*Replica, error) {
	r := &Replica{files: files, lock: lock, invalidPages: pagefile.InvalidPages{}}
	_ = files.removeFiles(RepairCopySuffix) // A crash can leave it, and the next repair replaces it.
	// mergeWAL syncs this name before the file loses its clean mark.
	currentLock := files.withPath(files.path + currentLockSuffix)
	wasClosed := currentLock.requireFile() != nil
	err := currentLock.createFile()
	if err == nil && durable == (Position{}) {
		err = r.convertFile()
	} else if err == nil {
		err = r.continueFrom(durable, wasClosed)
	}
	if err == nil && files.vfs == "" {
		err = r.presence.RecordFiles(files.path)
	}
	if err == nil {
		err = errors.Join(files.withPath(files.path+applyLockSuffix).createFile(), files.withPath(files.path+backupLockSuffix).createFile())
	}
	if err == nil && r.foreignChecksum == 0 {
		err = r.markOpen()
	}
	if err == nil && r.uncertainUntil != unknownIndex {
		err = r.checkWrittenPages()
	}
	if err != nil {
		_ = r.releaseFiles() // err is the cause.
		return nil, describeOpenError(files.path, err)
	}
	return r, nil
}

// openFile returns the file's label, which is zero unless the file is a replica.
func (r *Replica) openFile() (label pagefile.Label, err error) {
	file, err := r.files.OpenFile(r.files.path)
	if errors.Is(err, fs.ErrNotExist) {
		return label, nil
	}
	if err != nil {
		return label, err
	}
	header, err := pagefile.ReadHeader(file)
	if err == nil && header.IsDatabase() && header.HasLabel() {
		label, err = header.GetLabel()
	}
	r.file = pagefile.NewReplicaFile(system.EnableWriteback(file), header.GetPageBytes(), label)
	return label, err
}

// convertFile starts a new history with whatever the file holds.
func (r *Replica) convertFile() error {
	label, err := r.openFile()
	if err != nil {
		return err
	}
	// After an interrupted conversion, the file is right if it holds exactly the labelled position.
	isUnclean := label.Position != Position{} && !label.IsClean
	if isUnclean && label.Position.Index > firstIndex {
		return errUnclosedReplica
	}
	if !isUnclean {
		if err := r.reopenPreparedFile(); err != nil {
			return err
		}
	}
	if err := r.mergeWAL(); err != nil {
		return err
	}
	result, err := pagefile.Scan(r.file)
	if err = errors.Join(err, result.Err()); err == nil && isUnclean {
		err = pagefile.CompareChecksums(result.Checksum, label.Position.Checksum)
	}
	r.position = Position{Checksum: result.Checksum}
	r.written = r.position
	return err
}

// reopenPreparedFile goes through an unreplicated DB, which leaves every commit synced in the database file.
func (r *Replica) reopenPreparedFile() error {
	if r.file != nil {
		if err := r.file.Close(); err != nil {
			return err
		}
		r.file = nil
	}
	db, err := openFiles(r.files, Options{})
	if err != nil {
		return err
	}
	if err := db.Close(); err != nil {
		return err
	}
	if _, err = r.openFile(); err != nil {
		return err
	}
	if err := (pagefile.ExpectedCopy{Pages: db.layer.Expected.Pages}).CheckFile(r.file); err != nil {
		return err
	}
	return r.files.removeFiles(checksumSuffix, commitIndexSuffix)
}

func (r *Replica) continueFrom(durable Position, wasClosed bool) error {
	label, err := r.openFile()
	if err == nil && r.file != nil && label == (pagefile.Label{}) {
		label, err = r.reopenVacuumedFile()
	}
	if IsChecksumMismatch(err) { // The replay and the verification need no label.
		label = unverifiedLabel
	} else if err != nil {
		return err
	}
	isBehind := label.Position.Checksum != durable.Checksum && label.Position.Index <= durable.Index
	if label.Position == (Position{}) || label.IsClean && isBehind {
		return r.describeUnrelatedFile(durable, wasClosed)
	}
	if max(label.Position.Index, durable.Index) > firstIndex {
		r.minLabelIndex = firstIndex + 1
	}
	r.position, r.uncertainUntil, r.needsScan = durable, unknownIndex, isBehind
	if label.IsClean {
		r.position, r.uncertainUntil = Position{Index: max(durable.Index, label.Position.Index), Checksum: label.Position.Checksum}, 0
	}
	r.written = r.position
	// A reader in another process can delay the merge. The first Apply then repeats it.
	if err := r.mergeWAL(); err != nil && (label.IsClean || !errors.Is(err, ErrReplicaBusy)) {
		return err
	}
	if label.IsClean {
		return cmp.Or(r.files.removeFiles(commitIndexSuffix), r.detectForeignChanges()) // That file is from another state.
	}
	return nil
}

// describeUnrelatedFile returns the error for a file that the log cannot continue.
func (r *Replica) describeUnrelatedFile(durable Position, wasClosed bool) error {
	if r.file == nil {
		return base.Errorf(base.CodeCorrupt, "the file is missing, but its log continues from index %d: put it back, or restore a backup", durable.Index)
	}
	if err := pagefile.CheckGeometry(r.file); err != nil {
		return err
	}
	if header, err := pagefile.ReadHeader(r.file); err != nil {
		return err
	} else if !header.HasLabel() && !wasClosed {
		return base.Errorf(base.CodeCorrupt, "another program has rewritten the file since a crash, as VACUUM does, so it can lack commits of the log; "+
			"without another replica, restore a backup, or run `callkernel adopt` to keep only the commits that the file has")
	}
	return base.Errorf(base.CodeCorrupt, "%w: its log continues from index %d", ErrOtherDatabase, durable.Index)
}

// detectForeignChanges finds what another program has written since a clean Close.
func (r *Replica) detectForeignChanges() error {
	header, err := pagefile.ReadHeader(r.file)
	if err != nil {
		return err
	}
	if hasForeignWrite, err := pagefile.HasForeignWrite(r.file, &header); err != nil || !hasForeignWrite {
		return err
	}
	return r.files.runWithoutLayer(func(conn *connection) error {
		switch result, err := scanForeignPages(conn); {
		case err != nil:
			return err
		case result.Checksum == r.position.Checksum && result.InvalidBytes == 0:
			return pagefile.StampFirstPage(r.file)
		case result.InvalidBytes > maxForeignBytes:
			return base.Errorf(base.CodeInvalidArgument, "another program has written %d MiB to the replica, and at most %d MiB can be replicated that way: "+
				"move the file away, so that it is restored from the other replicas, and use Kernel.Migrate; for a single copy, run `callkernel adopt` instead",
				result.InvalidBytes>>20, maxForeignBytes>>20)
		default:
			r.foreignChecksum = result.Checksum
			return r.checkUnchangedPages()
		}
	})
}

// markOpen durably removes the clean mark, which must precede any other write.
func (r *Replica) markOpen() error {
	if err := r.writeLabel(); err != nil {
		return err
	}
	if err := r.file.Sync(); err != nil {
		return r.newSyncError(err)
	}
	return nil
}

// mergeWAL moves the WAL's frames into the file and empties the WAL durably. It uses SQLite instead of removing the
// WAL, because other connections may have that open. It also rolls back another program's interrupted transaction.
func (r *Replica) mergeWAL() error {
	r.needsWALMerge = true
	walBytes, err := r.files.getFileSize(walSuffix)
	journalBytes, journalErr := r.files.getFileSize(journalSuffix)
	if err = errors.Join(err, journalErr); err == nil && max(walBytes, journalBytes) >= 0 {
		if r.file.RestartVerification(); r.capture == nil && max(walBytes, journalBytes) > 0 {
			r.file.MarkUnverified()
		}
		err = r.files.runWithoutLayer(r.truncateWAL)
	}
	switch sqlite.GetClass(err) {
	case sqlite.ClassBusy:
		r.noteBlockedCheckpoint()
		return ErrReplicaBusy
	case sqlite.ClassCorrupt: // After a power loss, SQLite can refuse files that the log will repair.
		if err = r.files.useFile(walSuffix, r.file.MergeWAL); err == nil {
			err = r.files.removeFiles(walSuffix, indexSuffix)
		}
	default:
	}
	if err != nil {
		return err
	}
	if err := r.files.useFile(walSuffix, base.File.Sync); err != nil {
		return err
	}
	if err := r.files.syncDirectory(); err != nil {
		return err
	}
	if err := r.capture.CheckMergedPages(); err != nil {
		return err
	}
	r.needsWALMerge = false
	r.update(func() {
		r.capture, r.isCheckpointBlocked = nil, false
		r.advanceWrittenLocked()
	})
	return nil
}

func (r *Replica) truncateWAL(conn *connection) error {
	conn.SetBusyTimeout(readerWaitTimeout)
	// The read opens the WAL even if it then finds page 1 torn.
	if err := conn.exec("PRAGMA schema_version"); err != nil && sqlite.GetClass(err) != sqlite.ClassCorrupt {
		return err
	}
	conn.ResetCheckpointProgress()
	_, err := conn.Checkpoint(sqlite.TruncateWAL)
	if sqlite.GetClass(err) == sqlite.ClassFull && conn.trimWAL(r.trimWAL) == nil {
		conn.ResetCheckpointProgress()
		_, err = conn.Checkpoint(sqlite.TruncateWAL)
	}
	if err != nil {
		return err
	}
	conn.InvalidateWALIndex()
	return nil
}

func (r *Replica) trimWAL(frameCount int) error {
	return r.files.useFile(walSuffix, func(wal base.File) error { return pagefile.TrimWAL(wal, frameCount, r.file.GetPageBytes()) })
}

// Close marks the file as clean if it holds exactly its position. Any DB on it must be closed first.
func (r *Replica) Close() error {
	if r.lock == nil {
		return nil
	}
	var err error
	if r.err == nil && r.position.Index >= r.uncertainUntil && !r.needsScan && r.foreignChecksum == 0 {
		if err = r.markClean(); errors.Is(err, ErrReplicaBusy) {
			err = nil // The next OpenReplica replays the log.
		}
	}
	if r.err != nil || r.hasSnapshotFailed.Load() { // The next recovery must read the whole file.
		err = errors.Join(err, r.files.removeFiles(checksumSuffix))
	}
	return classifyError(errors.Join(err, r.releaseFiles()))
}

func (r *Replica) markClean() error {
	if err := r.prepareWrite(); err != nil {
		return err
	}
	if r.abandonedChecksum != 0 {
		if err := r.file.StoreAbandonedChecksum(r.abandonedChecksum); err != nil {
			return err
		}
	}
	if err := r.file.DeriveChangeCounter(r.position); err != nil {
		return err
	}
	position, err := r.Sync()
	if err != nil {
		return err
	}
	if err := r.file.WriteLabel(pagefile.Label{Position: position, IsClean: true}); err != nil {
		return err
	}
	if err := r.file.Sync(); err != nil {
		return err
	}
	r.saveCloseRecord()
	r.saveChecksums(true)
	return r.files.removeFiles(currentLockSuffix, commitIndexSuffix)
}

// Remove closes the replica and deletes its files, except the lock file.
func (r *Replica) Remove() error {
	return classifyError(errors.Join(r.files.removeDatabase(), r.releaseFiles()))
}

// RemoveReplica is Replica.Remove for files that are not open. It ignores options.Durable.
func RemoveReplica(options ReplicaOptions) error {
	files, err := newFileSet(options.Path, options.Environment)
	if err != nil {
		return err
	}
	lock, err := files.lock()
	if err != nil {
		return err
	}
	return classifyError(errors.Join(files.removeDatabase(), lock.Close()))
}

func (r *Replica) releaseFiles() (err error) {
	if r.lock == nil {
		return nil
	}
	r.endSlices()
	r.releaseCurrentLock()
	r.closeCommitIndexFile()
	if r.file != nil {
		err = r.file.Close()
	}
	err = errors.Join(err, r.lock.Close())
	r.lock = nil
	r.update(func() { r.err = errClosed })
	return err
}
