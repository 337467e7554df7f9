package pagefile

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxPreallocatedBytes bounds the zeros that one commit appends to the WAL.
	maxPreallocatedBytes = 4 * windowBytes
	// A copy-on-write file system can refuse even the overwrite that completes an accepted commit. That commit cannot
	// be rolled back, so the write is repeated until the timeout.
	fullDiskInterval, fullDiskTimeout = 50 * time.Millisecond, 10 * time.Second
)

var zeroWindow [windowBytes]byte

// errForeignCommit is possible because the process loses its write lock if any of its code closes a descriptor of the WAL index.
var errForeignCommit = base.Errorf(base.CodeCorrupt, "another program has written to the replicated database")

// walWriter is the WAL of a WriteLayer. SQLite writes the WAL's header, a frame's header and a page with one call
// each, so the length of a write tells its kind. It writes a page alone if the transaction has already written
// that page, and then rewrites the later headers at the commit.
type walWriter struct {
	writeBuffer
	layer     *WriteLayer
	pageBytes int
	readAhead readAhead
	// pageNumbers is indexed by frame. It is valid for the frames that this connection has written.
	pageNumbers []uint32
	// firstOffset is that of the transaction's first frame, or 0 until SQLite has written one.
	firstOffset int64
	// commit is the header that ends the transaction, and commitOffset its offset, or 0 until SQLite has written it.
	commit       frameHeader
	commitOffset int64
	// knownSize is at most the size of the file.
	knownSize int64
	// usedBytes is the end of the furthest commit since the file was last emptied.
	usedBytes int64
	// nextOffset is where the next transaction begins, unless another program commits first.
	nextOffset int64
	// commitBytes counts what SQLite wrote between its last two syncs, and unsyncedBytes since then.
	commitBytes, unsyncedBytes int64
	pacer                      syncPacer
}

func (w *walWriter) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == frameHeaderBytes && w.layer.limitErr != nil {
		if w.layer.remainingBytes -= int64(w.pageBytes); w.layer.remainingBytes < 0 {
			return 0, w.layer.limitErr
		}
	}
	// A frame takes two writes. Rewriting only its header makes as much of the operating system's cache dirty.
	if w.pacer.recordWrite(w.layer.Capture, w.pageBytes/2) {
		if err := w.syncReplicatedWAL(); err != nil {
			return 0, err
		}
	}
	if err := w.recordVersion(data, offset); err != nil {
		return 0, err
	}
	w.unsyncedBytes += int64(len(data))
	buffered, err := w.add(data, offset)
	if err != nil {
		return 0, err
	}
	switch index := getFrameIndex(offset, w.pageBytes); len(data) {
	case frameHeaderBytes:
		header := frameHeader(data)
		if index >= len(w.pageNumbers) {
			w.pageNumbers = slices.Grow(w.pageNumbers, index+1-len(w.pageNumbers))[:index+1]
		}
		w.firstOffset = base.PickEarliest(w.firstOffset, offset)
		w.pageNumbers[index] = header.getPageNumber()
		if header.getCommittedPageCount() != 0 {
			w.commit, w.commitOffset = header, offset
			if w.layer.Capture != nil {
				clear(buffered)
			}
		}
	case walHeaderBytes:
		w.nextOffset = walHeaderBytes
	case w.pageBytes:
		if w.layer.canClearPage(w.pageNumbers[index]) {
			clearUnallocatedSpace(buffered)
		}
		stampFramePage(w.pageNumbers[index], buffered)
		w.layer.Expected.Frames.setChecksum(index, getShortChecksum(buffered))
	}
	return len(data), nil
}

// recordVersion passes a write to the FrameTable, and refuses one that would destroy a commit.
func (w *walWriter) recordVersion(data []byte, offset int64) error {
	switch len(data) {
	case frameHeaderBytes:
		return w.layer.Expected.Versions.recordFrame(getFrameIndex(offset, w.pageBytes), (*frameHeader)(data).getPageNumber())
	case walHeaderBytes:
		return w.layer.Capture.prepareRestart([8]byte(data[walSaltOffset:]))
	default:
		return nil
	}
}

// ReadAt shows SQLite the commit's header while the file lacks it.
func (w *walWriter) ReadAt(data []byte, offset int64) (int, error) {
	if w.layer.database.isInCheckpoint {
		return w.readAhead.readAt(&w.writeBuffer, data, offset)
	}
	length, err := w.writeBuffer.ReadAt(data, offset)
	if offset == w.commitOffset && offset != 0 {
		copy(data, w.commit[:])
	}
	return length, err
}

func (w *walWriter) Truncate(size int64) error {
	if size == 0 {
		if err := w.layer.Capture.prepareRestart([8]byte{}); err != nil {
			return err
		}
	}
	w.knownSize, w.usedBytes = 0, min(w.usedBytes, size)
	if err := w.writeBuffer.Truncate(size); err != nil || size > 0 {
		return err
	}
	if w.layer.Capture == nil { // A power loss would bring back other programs' frames, which lack checksums.
		return w.layer.syncFile(w.File)
	}
	return w.finishRestart()
}

// Sync follows a commit or a new header of the WAL, or precedes a checkpoint.
func (w *walWriter) Sync() error {
	w.commitBytes, w.unsyncedBytes = w.unsyncedBytes, 0
	capture := w.layer.Capture
	switch {
	case w.commitOffset != 0 && capture != nil:
		return w.commitThroughHook(capture)
	case w.commitOffset != 0:
		return w.commitWithSync()
	}
	newHeader := w.find(0, walHeaderBytes)
	hasNewHeader := newHeader != nil
	if err := w.flush(); err != nil {
		return err
	}
	if hasNewHeader && capture != nil {
		return w.finishRestart()
	}
	if hasNewHeader { // The database file is synced, and has every commit.
		w.layer.savePageChecksums((*walHeader)(newHeader).getTableID())
	}
	return w.layer.syncFile(w.File)
}

func (w *walWriter) getCommitEnd() int64 {
	return w.commitOffset + frameHeaderBytes + int64(w.pageBytes)
}

func (w *walWriter) recordDurableCommit() {
	w.layer.DurableCommitCount++
	w.layer.FollowsForeignCommit, w.nextOffset = w.firstOffset != w.nextOffset, w.getCommitEnd()
	w.usedBytes = max(w.usedBytes, w.getCommitEnd())
}

// checkTruncation follows the flush of a commit. It fails if another program has truncated the WAL before that. The flush has
// then left a range of zeros, at which a recovery would end.
func (w *walWriter) checkTruncation() error {
	var header walHeader
	if err := readWithZeroFill(w.File, header[:], 0); err != nil {
		return err
	}
	if header == (walHeader{}) {
		return errors.New("the WAL was emptied while the database was open, so its commits are lost")
	}
	// That range includes the end of the previous commit, or else of the first frame of this one.
	index := max(getFrameIndex(w.firstOffset, w.pageBytes)-1, 0)
	var trailer [TrailerBytes]byte
	if err := readWithZeroFill(w.File, trailer[:], getFrameOffset(index+1, w.pageBytes)-TrailerBytes); err != nil || trailer != [TrailerBytes]byte{} {
		return err
	}
	// Another program's frame can end in zeros too.
	frame, offset := make([]byte, frameHeaderBytes+w.pageBytes), getFrameOffset(index, w.pageBytes)
	if err := readWithZeroFill(w.File, frame, offset); err != nil {
		return err
	}
	if isValid, err := checkFrameSum(w.File, frame, offset); err != nil || isValid {
		return err
	}
	return errors.New("the WAL was truncated while the database was open, so its commits are lost")
}

func (w *walWriter) commitWithSync() error {
	err := w.flushAndPreallocate()
	if IsDiskFull(err) {
		err = w.verifyFailedCommit(err)
	}
	if err == nil {
		err = w.checkTruncation()
	}
	if err != nil {
		return err
	}
	if err := w.layer.syncFile(w.File); err != nil {
		return err
	}
	w.recordDurableCommit()
	end := w.getCommitEnd()
	marker := buildSyncMarker(w.commit.getSalt(), getFrameIndex(end, w.pageBytes))
	_ = writeAt(w.File, marker[:], end) // The commit is durable. Without the marker, damage to it looks like a torn write.
	w.commitOffset, w.layer.pageCount = 0, w.commit.getCommittedPageCount()
	return nil
}

// verifyFailedCommit returns writeErr only if recovery would discard the commit. On a copy-on-write file system, an
// overwrite can fail although the file already holds the rest of the commit, such as preallocated zeros.
func (w *walWriter) verifyFailedCommit(writeErr error) error {
	frame := make([]byte, frameHeaderBytes+w.pageBytes)
	for offset := w.firstOffset; offset <= w.commitOffset; offset += int64(len(frame)) {
		if err := readWithZeroFill(w.File, frame, offset); err != nil {
			return err
		}
		if isValid, err := checkFrameSum(w.File, frame, offset); err != nil || !isValid {
			return cmp.Or(err, writeErr)
		}
	}
	if size, err := w.File.Size(); err != nil || size < w.getCommitEnd() || frameHeader(frame) != w.commit {
		return cmp.Or(err, writeErr)
	}
	return nil
}

func (w *walWriter) commitThroughHook(capture *Capture) error {
	if getFrameIndex(w.firstOffset, w.pageBytes) != capture.frameCount {
		return errForeignCommit
	}
	frames := w.pageNumbers[:getFrameIndex(w.commitOffset, w.pageBytes)+1]
	w.readAhead.reset()
	defer capture.encoder.release()
	changes, err := capture.buildChanges(w, frames, w.commit.getCommittedPageCount())
	// A full disk must fail the commit before the hook has accepted it.
	if err == nil {
		err = w.flush()
	}
	if err == nil {
		err = capture.runHook(w, changes)
	}
	if err != nil {
		capture.clearCache()
		return err
	}
	w.recordDurableCommit()
	offset := w.commitOffset
	w.commitOffset, w.layer.pageCount = 0, w.commit.getCommittedPageCount()
	for waited := time.Duration(0); ; waited += fullDiskInterval {
		if err := writeAt(w.File, w.commit[:], offset); !IsDiskFull(err) || waited >= fullDiskTimeout || w.layer.FailsOnFullDisk {
			return err
		}
		w.layer.Sleep(fullDiskInterval)
	}
}

// flushAndPreallocate appends zeros after a commit that has extended the WAL. The next commits then overwrite, and
// their syncs need not write the file's metadata. fallocate does not achieve that.
func (w *walWriter) flushAndPreallocate() (err error) {
	end := w.getCommitEnd()
	markerEnd := end + frameHeaderBytes
	if err := w.flush(); err != nil || markerEnd <= w.knownSize {
		return err
	}
	if w.knownSize, err = w.Size(); err != nil || w.knownSize >= markerEnd {
		return err
	}
	for targetSize := end + min(end, maxPreallocatedBytes); w.knownSize < targetSize; {
		length := min(targetSize-w.knownSize, windowBytes-w.knownSize%windowBytes)
		if writeAt(w.File, zeroWindow[:length], w.knownSize) != nil {
			break // The commit's frames are complete, so this must not fail it.
		}
		w.knownSize += length
	}
	return nil
}

// readPage returns the page of a frame that this connection has written. It may return buffer.
func (w *walWriter) readPage(index int, buffer []byte) ([]byte, error) {
	offset := getFrameOffset(index, w.pageBytes)
	if page := w.find(offset+frameHeaderBytes, w.pageBytes); page != nil {
		return page, nil
	}
	page := buffer[:w.pageBytes]
	var source io.ReaderAt = w
	if offset >= w.firstOffset { // A large transaction is read back in the order of its frames.
		source = readAheadFile{&w.writeBuffer, &w.readAhead}
	}
	if err := readWithZeroFill(source, page, offset+frameHeaderBytes); err != nil {
		return nil, err
	}
	if !isPageValid(w.pageNumbers[index], page) {
		return nil, newWALError(index + 1)
	}
	return page, w.layer.Expected.Frames.checkPage("WAL frame", index, page)
}

// RewriteFile writes the content of wal over itself and syncs it. A sync alone is not enough after a failed one,
// since Linux then marks the unwritten pages as clean.
func RewriteFile(wal base.File) error {
	chunk := make([]byte, windowBytes)
	for offset := int64(0); ; offset += windowBytes {
		length, err := repeatedReadFile{wal}.ReadAt(chunk, offset)
		if ignoreEOF(err) != nil || offset+int64(length) == 0 {
			return ignoreEOF(err)
		}
		if length > 0 {
			if err := writeAt(wal, chunk[:length], offset); err != nil {
				return err
			}
		}
		if errors.Is(err, io.EOF) {
			return wal.Sync()
		}
	}
}
