package pagefile

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// WriteLayer is the layer of a connection that commits or checkpoints. It verifies reads as ReadLayer does, gives
// each written page its checksum, and merges small writes. SQLite must run with synchronous=FULL, because its
// request for a sync is what ends a commit or a checkpoint here.
//
// Invariants:
//   - Every page in the database file has a valid checksum, unless the WAL or a Capture's log replaces it.
//   - Without a Capture, a commit is synced before SQLite publishes it.
//   - With a Capture, no commit frame reaches the file before the hook has accepted that commit, and only a large
//     transaction or checkpoint syncs (syncPacer), or a checkpoint after ReplicaFile.SyncWAL.
type WriteLayer struct {
	// OpenWAL opens the WAL that SQLite has just opened.
	OpenWAL func() (base.File, error)
	// Capture is nil unless the database is replicated.
	Capture *Capture
	// Expected receives the checksums of the written pages. With a Capture, it must be that of the Capture.
	Expected ExpectedChecksums
	// WriteChecksumFile, if set, calls write with the file in which an unreplicated database saves Expected.Pages.
	WriteChecksumFile func(write func(base.File) error)
	// FailsOnFullDisk keeps a replicated commit from waiting for space.
	FailsOnFullDisk bool
	// ClearsUnallocatedSpace must not be set with auto_vacuum.
	ClearsUnallocatedSpace bool
	// Sleep waits for space on the disk.
	Sleep func(time.Duration)

	versions versionCheck
	database *databaseWriter
	wal      *walWriter
	// pageCount is the committed size of the database.
	pageCount uint32
	// SyncCount counts the syncs of both files.
	SyncCount uint64
	// DurableCommitCount counts the commits that are synced or that the hook has accepted, whatever SQLite reports afterwards.
	DurableCommitCount uint64
	// FollowsForeignCommit says that frames of another connection precede the latest commit.
	FollowsForeignCommit bool
	// transactionBytes is about what the latest transaction has written to the WAL.
	transactionBytes int64
	// remainingBytes is the size of the pages that may still enter the WAL, unless limitErr is nil.
	remainingBytes int64
	limitErr       error
}

// LimitGrowth makes a write fail with err once further pages of more than maxBytes have entered the WAL. A nil err removes the limit.
func (l *WriteLayer) LimitGrowth(maxBytes int64, err error) {
	l.remainingBytes, l.limitErr = maxBytes, err
}

// SetWALIndex makes the layer check the index through which its connection reads.
func (l *WriteLayer) SetWALIndex(walIndex WALIndex) {
	l.versions = versionCheck{table: l.Expected.Versions, walIndex: walIndex}
}

// checkVersion takes each page that the writer reads, except in a checkpoint, which checkCheckpoint verifies as a whole.
func (l *WriteLayer) checkVersion(pageNumber uint32, page []byte) error {
	if l.database.isInCheckpoint {
		return nil
	}
	return cmp.Or(l.versions.checkWriterSnapshot(), l.versions.checkPage(pageNumber, page))
}

// WrapDatabase returns the file that SQLite uses as the database.
func (l *WriteLayer) WrapDatabase(file base.File) base.File {
	if l.Capture != nil {
		file = l.Capture.replica
	}
	l.database = &databaseWriter{writeBuffer: writeBuffer{File: file}, layer: l}
	return l.database
}

// WrapWAL returns the file that SQLite uses as the WAL. It opens that file again, since base.File has the
// cheaper sync.
func (l *WriteLayer) WrapWAL(base.File) (base.File, error) {
	file, err := l.OpenWAL()
	if err != nil {
		return nil, err
	}
	header, err := ReadHeader(l.database.File)
	l.pageCount = header.getPageCount()
	l.wal = &walWriter{writeBuffer: writeBuffer{File: file}, layer: l, pageBytes: header.GetPageBytes()}
	if err != nil {
		_ = file.Close() // The error of ReadHeader is the cause.
		return nil, err
	}
	return &checkedWAL{File: l.wal, expected: l.Expected.Frames, versions: &l.versions, checkVersion: l.checkVersion}, nil
}

// BeginCheckpoint precedes a checkpoint's writes. Only a complete checkpoint ends with a sync.
func (l *WriteLayer) BeginCheckpoint(isComplete bool) {
	l.wal.readAhead.reset()
	l.database.discard() // What a failed checkpoint has left is copied again.
	l.database.isInCheckpoint, l.database.canBuffer, l.database.pacer = true, isComplete, syncPacer{}
}

// EndCheckpoint follows a checkpoint's writes, and precedes its sync.
func (l *WriteLayer) EndCheckpoint() { l.database.isInCheckpoint, l.database.canBuffer = false, false }

// EndTransaction precedes the release of the write lock. What remains of a rolled-back transaction must not
// overwrite the next writer's frames.
func (l *WriteLayer) EndTransaction() {
	if l.wal != nil {
		l.wal.discard()
		l.transactionBytes = int64(l.wal.pacer.writtenBytes)
		l.wal.firstOffset, l.wal.commitOffset, l.wal.pacer = 0, 0, syncPacer{}
	}
}

// FinishClose follows the removal of the WAL by the last connection, which still excludes all others. It seals the
// file, so that the next Open recognizes another program's writes.
func (l *WriteLayer) FinishClose() error {
	if l.Capture != nil {
		return nil
	}
	var sealed Header
	if err := UpdateHeader(l.database.File, func(header *Header) {
		header.setSealed(true)
		sealed = *header
	}); err != nil {
		return err
	}
	if digest := l.Expected.Pages.getDigest(); digest != 0 && writeFiller(l.database.File, sealed.GetPageBytes(), digest) == nil {
		l.savePageChecksums(sealed.getTableID(digest))
	}
	return l.database.Sync()
}

// GetCommitBytes returns the size of what the latest commit appended to the WAL.
func (l *WriteLayer) GetCommitBytes() int64 { return l.wal.commitBytes }

// GetTransactionBytes returns about how much the latest transaction has written to the WAL, even if it was rolled back.
func (l *WriteLayer) GetTransactionBytes() int64 { return l.transactionBytes }

// TrimWAL is the function of that name, but keeps the space that earlier commits have used, and that later ones reuse.
func (l *WriteLayer) TrimWAL(frameCount int) error {
	return TrimWAL(l.wal, max(frameCount, getFrameIndex(l.wal.usedBytes, l.wal.pageBytes)), l.wal.pageBytes)
}

// GetWALSize returns the size of the WAL file.
func (l *WriteLayer) GetWALSize() (int64, error) { return l.wal.Size() }

func (l *WriteLayer) syncFile(file base.File) error {
	if l.Capture != nil {
		return nil
	}
	l.SyncCount++
	return describeSyncError(file.Sync())
}

// describeSyncError does not wrap err: a sync that fails for lack of space is as fatal as any other.
func describeSyncError(err error) error {
	if err == nil {
		return nil
	}
	return errors.New("sync failed: " + err.Error())
}

// databaseWriter is the database file of a WriteLayer.
type databaseWriter struct {
	writeBuffer
	layer                     *WriteLayer
	isInCheckpoint, canBuffer bool
	pacer                     syncPacer
}

// ReadAt accepts a page that has never been written. With auto_vacuum, SQLite reads the position from which it has
// just moved a page of the running transaction.
func (d *databaseWriter) ReadAt(page []byte, offset int64) (int, error) {
	length, err := checkedDatabase{File: &d.writeBuffer, expected: d.layer.Expected.Pages}.ReadAt(page, offset)
	isNew := d.layer.wal != nil && offset >= int64(d.layer.pageCount)*int64(len(page))
	if isNew && base.GetCode(err) == base.CodeCorrupt && bytes.Equal(page, zeroWindow[:len(page)]) {
		err = nil
	}
	if err == nil && isPageSize(len(page)) {
		err = d.layer.checkVersion(uint32(offset/int64(len(page)))+1, page)
	}
	return length, err
}

// Truncate ends a complete checkpoint, which can include other programs' commits.
func (d *databaseWriter) Truncate(size int64) error {
	if wal := d.layer.wal; wal != nil {
		d.layer.pageCount = uint32(size / int64(wal.pageBytes))
	}
	return d.writeBuffer.Truncate(size)
}

func (d *databaseWriter) WriteAt(page []byte, offset int64) (int, error) {
	if capture := d.layer.Capture; d.pacer.recordWrite(capture, len(page)) {
		if _, err := capture.replica.TrySync(); err != nil {
			return 0, describeSyncError(err)
		}
	}
	buffered, err := d.add(page, offset)
	if err != nil {
		return 0, err
	}
	// A checkpoint has just read the page with its checksum. Any other write is in rollback mode, before the WAL exists.
	if !d.isInCheckpoint && isPageSize(len(page)) {
		stampPage(uint32(offset/int64(len(page)))+1, buffered)
	}
	if offset == 0 {
		(*Header)(buffered).SetLabel(Label{}) // The copy in SQLite's cache is unverified. A ReplicaFile sets its own.
	}
	if d.isInCheckpoint && d.layer.Capture == nil { // A partial checkpoint is not synced. A ReplicaFile records its own writes.
		d.layer.Expected.Pages.setChecksum(int(offset/int64(len(page))), getShortChecksum(page))
	}
	if !d.canBuffer {
		err = d.flush()
	}
	return len(page), err
}

func (d *databaseWriter) Sync() error {
	if err := d.flush(); err != nil {
		return err
	}
	if capture := d.layer.Capture; capture != nil {
		if err := capture.checkCheckpoint(); err != nil {
			return err
		}
		capture.replica.MarkConsistent(capture.position.Checksum)
		return capture.replica.finishCheckpoint(d.layer.Sleep)
	}
	return d.layer.syncFile(d.File)
}

// Close leaves the file to its owner, which is SQLite or a replica.
func (*databaseWriter) Close() error { return nil }
