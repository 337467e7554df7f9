package pagefile

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// builderSyncBytes is the size of the pages after which a Builder syncs.
const builderSyncBytes = 32 << 20

// Builder makes a database from the pages of a snapshot and the changes that follow its position. It verifies each page as it
// writes it and keeps the checksum of the whole file, so the result needs no scan.
type Builder struct {
	file    summedFile
	replica *ReplicaFile
	// mutex orders the calls of WritePages, which would otherwise spin on the file's lock in the operating system.
	mutex        sync.Mutex
	invalidPages InvalidPages
	// firstEdits are those of SetFirstBatch that WritePages applies, sorted by their pages.
	firstEdits []pageEdit
}

// summedFile keeps checksum equal to the XOR of the stored checksums of its pages. It accepts only whole pages.
type summedFile struct {
	base.File
	pageBytes int
	checksum  uint64
	// size is at least that of the file.
	size int64
	// unsyncedBytes counts only the writes that extend the file. A page that is written again is likely to change once more.
	unsyncedBytes atomic.Int64
}

// NewBuilder requires an empty file. It fails with CodeCorrupt unless firstPage begins a database.
func NewBuilder(file base.File, firstPage []byte) (*Builder, error) {
	if len(firstPage) < HeaderBytes || !(*Header)(firstPage).IsDatabase() {
		return nil, base.Errorf(base.CodeCorrupt, "the first page is not that of a database")
	}
	pageBytes := (*Header)(firstPage).GetPageBytes()
	b := &Builder{file: summedFile{File: file, pageBytes: pageBytes}, invalidPages: InvalidPages{}}
	b.replica = NewReplicaFile(&b.file, pageBytes, Label{})
	return b, nil
}

// SetFirstBatch makes WritePages apply the changes that follow a snapshot of snapshotBytes, which saves a read and a write of each of their
// pages. It must precede WritePages, and the remainder of batch must be the first argument of Apply.
func (b *Builder) SetFirstBatch(batch *Batch, snapshotBytes int64) {
	if batch.pageBytes != b.file.pageBytes { // Apply refuses it.
		return
	}
	batch.edits = slices.DeleteFunc(batch.edits, func(edit pageEdit) bool {
		isInSnapshot := edit.number != 1 && getPageOffset(edit.number, batch.pageBytes) < snapshotBytes // Page 1 has local fields.
		if isInSnapshot {
			b.firstEdits = append(b.firstEdits, edit)
		}
		return isInSnapshot
	})
	slices.SortStableFunc(b.firstEdits, func(a, b pageEdit) int { return cmp.Compare(a.number, b.number) })
}

func (b *Builder) applyFirstEdits(pages []byte, offset int64) {
	pageBytes := b.file.pageBytes
	start, _ := slices.BinarySearchFunc(b.firstEdits, offset, func(edit pageEdit, offset int64) int {
		return cmp.Compare(getPageOffset(edit.number, pageBytes), offset)
	})
	for _, edit := range b.firstEdits[start:] {
		pageStart := getPageOffset(edit.number, pageBytes) - offset
		if pageStart >= int64(len(pages)) {
			return
		}
		edit.apply(pages[pageStart:][:pageBytes])
	}
}

// WritePages writes a part of the snapshot, and may change pages. Calls can overlap, must cover each page once, and precede Apply.
func (b *Builder) WritePages(pages []byte, offset int64) error {
	pageBytes := b.file.pageBytes
	if len(pages)%pageBytes != 0 || offset%int64(pageBytes) != 0 {
		return base.Errorf(base.CodeCorrupt, "%d bytes at offset %d are not whole pages of %d bytes", len(pages), offset, pageBytes)
	}
	b.applyFirstEdits(pages, offset)
	var checksum uint64
	var invalidNumbers []uint32
	for start := 0; start < len(pages); start += pageBytes {
		if number, page := uint32((offset+int64(start))/int64(pageBytes))+1, pages[start:][:pageBytes]; offset+int64(start) != lockByteOffset {
			if checksum ^= getStoredChecksum(number, page); !isPageValid(number, page) {
				invalidNumbers = append(invalidNumbers, number) // A checkpoint had not written it yet, so a change replaces it.
			}
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.file.checksum ^= checksum
	for _, number := range invalidNumbers {
		b.invalidPages[number] = struct{}{}
	}
	b.file.noteWrite(pages, offset)
	return writeAt(b.file.File, pages, offset)
}

// SyncIfDue lets the disk work while further pages are written. It is safe for concurrent use with WritePages and Apply, and returns at once during
// another call. It also bounds the dirty pages, which count toward a container's memory.
func (b *Builder) SyncIfDue() error {
	if count := b.file.unsyncedBytes.Load(); count < builderSyncBytes || !b.file.unsyncedBytes.CompareAndSwap(count, 0) {
		return nil
	}
	_, err := b.replica.TrySync()
	return err
}

// Apply writes a batch that is not empty.
func (b *Builder) Apply(batch *Batch) error {
	b.firstEdits = nil
	return b.replica.Apply(batch, b.invalidPages)
}

// Finish fails with CodeCorrupt unless the file has the expected checksum. It then makes the file an unreplicated database, and syncs it.
func (b *Builder) Finish(expected uint64) error {
	_, pageCount, err := readGeometry(b.file.File)
	if err == nil {
		err = b.replica.Apply(&Batch{pageBytes: b.file.pageBytes, pageCount: pageCount}, b.invalidPages) // It cuts surplus pages off.
	}
	switch {
	case err != nil:
		return err
	case len(b.invalidPages) > 0 || b.file.checksum != expected:
		return base.Errorf(base.CodeCorrupt, "the result has checksum %016x and %d invalid pages, but its last commit expects checksum %016x",
			b.file.checksum, len(b.invalidPages), expected)
	}
	return SelectRollbackMode(b.file.File)
}

// SelectRollbackMode gives a closed database without WAL frames the header of a backup, which is readable in a read-only directory.
// It syncs the file.
func SelectRollbackMode(file base.File) error {
	if err := UpdateHeader(file, func(header *Header) {
		header.SetLabel(Label{})
		header.setSealed(false)
		header[journalModeOffset], header[journalModeOffset+1] = rollbackMode, rollbackMode
	}); err != nil {
		return err
	}
	if err := StampFirstPage(file); err != nil {
		return err
	}
	return file.Sync()
}

func (f *summedFile) WriteAt(pages []byte, offset int64) (int, error) {
	if err := f.toggleChecksums(offset, min(offset+int64(len(pages)), f.size)); err != nil {
		return 0, err
	}
	for start := 0; start < len(pages); start += f.pageBytes {
		f.checksum ^= getStoredChecksum(uint32((offset+int64(start))/int64(f.pageBytes))+1, pages[start:][:f.pageBytes])
	}
	f.noteWrite(pages, offset)
	return f.File.WriteAt(pages, offset)
}

func (f *summedFile) noteWrite(pages []byte, offset int64) {
	if end := offset + int64(len(pages)); end > f.size {
		f.unsyncedBytes.Add(end - f.size)
		f.size = end
	}
}

func (f *summedFile) Truncate(size int64) error {
	previousSize, err := f.Size()
	if err == nil {
		err = f.toggleChecksums(size, previousSize)
	}
	if err != nil {
		return err
	}
	return f.File.Truncate(size)
}

// toggleChecksums removes the stored pages between two offsets from checksum.
func (f *summedFile) toggleChecksums(start, end int64) error {
	pageBytes := int64(f.pageBytes)
	return visitPages(f.File, f.pageBytes, uint32(start/pageBytes)+1, uint32(end/pageBytes), func(number uint32, page []byte) (bool, error) {
		f.checksum ^= getStoredChecksum(number, page)
		return false, nil
	})
}

// ReadChecksums returns the database's checksum before and after the commit whose changes, or first slice, data is.
func ReadChecksums(data []byte) (before, after uint64, _ error) {
	if len(data) < changesHeaderBytes {
		return 0, 0, errMalformedChanges
	}
	changes, err := parseHeader(data)
	return changes.Before, changes.After, err
}
