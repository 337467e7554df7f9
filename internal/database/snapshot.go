package database

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

const (
	snapshotSuffix = "-snapshot"
	// replacedSuffix names the database that a snapshot has replaced, until that snapshot is verified.
	replacedSuffix = "-replaced"
)

// OpenSnapshot returns the file as it changes. Each byte has its value at position or later, so a replay of the
// entries after position makes a copy exact. It is readable, in whole pages, until the replica is closed. A damaged page
// fails with CodeCorrupt, so that it does not replace a good copy.
func (r *Replica) OpenSnapshot() (position Position, content *io.SectionReader, err error) {
	r.mutex.Lock()
	position, err = r.getStoredPositionLocked(), r.err
	reader := snapshotReader{replica: r, isLent: r.db != nil}
	if r.isCheckpointBlocked {
		reader.capture = r.capture
	}
	r.mutex.Unlock()
	if err != nil {
		return Position{}, nil, err
	}
	size, err := reader.getSize()
	return position, io.NewSectionReader(reader, 0, size), r.classifyError(err)
}

// GetPageBytes returns the unit in which the content of OpenSnapshot is readable.
func (r *Replica) GetPageBytes() int { return r.file.GetPageBytes() }

// snapshotReader stays readable if the file shrinks.
type snapshotReader struct {
	replica *Replica
	isLent  bool
	// capture is nil unless the snapshot includes the WAL.
	capture *pagefile.Capture
}

func (r snapshotReader) getSize() (int64, error) {
	if r.capture != nil {
		return r.capture.GetSize(), nil
	}
	return r.replica.file.GetWholePagesSize()
}

func (r snapshotReader) ReadAt(pages []byte, offset int64) (int, error) {
	if err := r.readPages(pages, offset); err != nil {
		r.replica.hasSnapshotFailed.Store(true)
		return 0, classifyError(err)
	}
	return len(pages), nil
}

func (r snapshotReader) readPages(pages []byte, offset int64) error {
	if r.capture == nil {
		return r.replica.file.ReadPages(pages, offset, r.isLent)
	}
	wal, err := r.replica.files.openWAL()
	if errors.Is(err, fs.ErrNotExist) { // It has just been merged.
		return r.capture.ReadPages(bytes.NewReader(nil), pages, offset)
	}
	if err != nil {
		return err
	}
	return errors.Join(r.capture.ReadPages(wal, pages, offset), wal.Close())
}

// SnapshotWriter receives the content from another replica's OpenSnapshot in a file beside the database. Install or
// Abort must follow.
type SnapshotWriter struct {
	files fileSet
	file  base.File
	size  int64
	// decoder is used between the slices of a commit.
	decoder pagefile.SliceDecoder
	// err is the first failure of a sync.
	err error
}

// CreateSnapshotWriter ignores options.Durable. The replica that the snapshot will replace can stay open.
func CreateSnapshotWriter(options ReplicaOptions) (*SnapshotWriter, error) {
	files, err := newFileSet(options.Path, options.Environment)
	if err != nil {
		return nil, err
	}
	if err := files.removeFiles(snapshotSuffix); err != nil {
		return nil, classifyError(err)
	}
	file, err := files.CreateFile(files.path + snapshotSuffix)
	if err != nil {
		return nil, classifyError(err)
	}
	return &SnapshotWriter{files: files, file: file}, nil
}

// Write appends data. After CodeDiskFull it has appended nothing, and can be repeated.
func (w *SnapshotWriter) Write(data []byte) (int, error) {
	_, err := w.file.WriteAt(data, w.size)
	if pagefile.IsDiskFull(err) && w.files.removeSurplusCopy() {
		_, err = w.file.WriteAt(data, w.size)
	}
	if err != nil {
		return 0, classifyError(err)
	}
	w.size += int64(len(data))
	return len(data), nil
}

// Apply brings the bytes written so far up to date, so that a long transfer needs no long log. The next Write must
// come from an OpenSnapshot at the position of the last entry.
func (w *SnapshotWriter) Apply(entries []Entry) error {
	var batch pagefile.Batch
	for _, entry := range entries {
		var err error
		if isSlice(entries) {
			err = w.decoder.AddSlice(&batch, entry.Changes, entry.Span)
		} else if len(entry.Changes) > 0 {
			err = batch.Add(entry.Changes)
		}
		if err != nil {
			return err
		}
	}
	if batch.IsEmpty() || w.size == 0 {
		return nil
	}
	file, err := w.wrapFile()
	if err == nil {
		err = file.ApplyToPrefix(&batch, w.size)
	}
	return classifyError(err)
}

// Sync shortens the sync of Install, and keeps a large writeback from delaying the syncs of the log.
func (w *SnapshotWriter) Sync() error {
	if err := w.file.Sync(); err != nil {
		w.err = base.Errorf(base.CodeSyncFailed, "sync the snapshot for %q: %w", w.files.path, err)
	}
	return w.err
}

func (w *SnapshotWriter) wrapFile() (*pagefile.ReplicaFile, error) {
	header, err := pagefile.ReadHeader(w.file)
	if err == nil && !header.IsDatabase() {
		err = base.Errorf(base.CodeCorrupt, "the snapshot for %q is not a database", w.files.path)
	}
	return pagefile.NewReplicaFile(w.file, header.GetPageBytes(), unverifiedLabel), err
}

// Abort removes the received content.
func (w *SnapshotWriter) Abort() error {
	return classifyError(errors.Join(w.file.Close(), w.files.removeFiles(snapshotSuffix)))
}

// Install replaces the database, whose Replica must be closed, and opens it at the position and the size of the
// last OpenSnapshot. That is then the durable position. The replica's FinishRecovery verifies the whole file, and only
// then removes the earlier database.
func (w *SnapshotWriter) Install(position Position, size int64) (*Replica, error) {
	lock, err := w.files.lock()
	if err != nil {
		return nil, errors.Join(err, w.Abort())
	}
	if err := w.replaceDatabase(size); err != nil {
		_, _ = w.Abort(), lock.Close() // err is the cause.
		return nil, classifyError(err)
	}
	if err := w.file.Close(); err != nil {
		return nil, classifyError(errors.Join(err, lock.Close()))
	}
	return openLockedReplica(w.files, lock, position)
}

func (w *SnapshotWriter) replaceDatabase(size int64) error {
	file, err := w.wrapFile()
	if err != nil {
		return err
	}
	// With the sender's label, this replica awaits the commit of another program's changes as the sender does.
	hasForeignChanges, err := pagefile.HasForeignChanges(file)
	if err == nil && !hasForeignChanges {
		err = file.WriteLabel(unverifiedLabel)
	}
	if err != nil {
		return err
	}
	for _, step := range []func() error{
		func() error { return w.file.Truncate(size) }, w.Sync, w.files.keepReplacedDatabase,
		// SQLite would apply the old WAL to the new file.
		func() error {
			return w.files.removeFiles(walSuffix, indexSuffix, journalSuffix, checksumSuffix, commitIndexSuffix)
		},
		w.files.syncDirectory,
		func() error { return w.files.Rename(w.files.path+snapshotSuffix, w.files.path) }, w.files.syncDirectory,
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// keepReplacedDatabase renames the database and its WAL, unless they are an unverified snapshot themselves.
func (f fileSet) keepReplacedDatabase() error {
	if size, err := f.getFileSize(replacedSuffix); err != nil || size >= 0 {
		return err
	}
	for _, suffix := range []string{"", walSuffix} {
		if err := f.Rename(f.path+suffix, f.path+replacedSuffix+suffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// removeSurplusCopy frees space for a snapshot that follows an unverified one, and reports whether it has. It removes that
// earlier snapshot if no Replica has it open, as after a failed verification, and otherwise the database that it has replaced.
func (f fileSet) removeSurplusCopy() bool {
	if size, err := f.getFileSize(replacedSuffix); err != nil || size < 0 {
		return false
	}
	lock, err := f.lock()
	if err != nil {
		return base.GetCode(err) == base.CodeDatabaseLocked && f.removeReplacedDatabase() == nil
	}
	return errors.Join(f.Remove(f.path), lock.Close()) == nil
}

func (f fileSet) removeReplacedDatabase() error {
	return f.withPath(f.path+replacedSuffix).removeFiles(walSuffix, indexSuffix, "")
}
