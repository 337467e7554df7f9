package pagefile

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Batch collects the changes of consecutive commits, so that each page is read and written once. It refers to the
// added bytes, and needs no memory for the pages themselves.
type Batch struct {
	// Checksum is that of the database after the added changes. Its initial value is that before them, or 0 for any.
	Checksum  uint64
	pageBytes int
	pageCount uint32
	edits     []pageEdit
	// isPartial says that further slices of the commit follow.
	isPartial bool
}

// Add fails with CodeCorrupt unless data is intact and starts from b.Checksum. The batch is then unusable.
func (b *Batch) Add(data []byte) error {
	changes, err := parseChanges(data, func(edit pageEdit) { b.edits = append(b.edits, edit) })
	if err != nil {
		return err
	}
	if b.pageBytes != 0 && b.pageBytes != changes.pageBytes {
		return errMalformedChanges
	}
	err = b.checkStart(changes)
	b.Checksum, b.pageBytes, b.pageCount = changes.After, changes.pageBytes, changes.pageCount
	return err
}

func (b *Batch) checkStart(changes Changes) error {
	return CompareChecksums(cmp.Or(b.Checksum, changes.Before), changes.Before)
}

// IsEmpty reports whether nothing was added.
func (b *Batch) IsEmpty() bool { return b.pageBytes == 0 }

// InvalidPages holds the numbers of the pages that differed from their checksums when they were last written.
// That is no damage while the file may hold bytes of later commits, which will write those pages again. At any other
// time it must be nil, and an invalid page is then refused instead of written.
type InvalidPages map[uint32]struct{}

// Err returns CodeCorrupt unless p is empty.
func (p InvalidPages) Err() error {
	if len(p) == 0 {
		return nil
	}
	return newPageError(slices.Min(slices.Collect(maps.Keys(p))))
}

// Apply writes a batch that is not empty, without a sync, and updates invalid. It can be repeated after an error.
func (f *ReplicaFile) Apply(batch *Batch, invalid InvalidPages) error {
	if err := f.applyUpTo(batch, batch.pageCount, invalid); err != nil || batch.isPartial {
		return err
	}
	maps.DeleteFunc(invalid, func(number uint32, _ struct{}) bool { return number > batch.pageCount })
	size, err := f.Size()
	if expected := int64(batch.pageCount) * int64(f.pageBytes); err == nil && size > expected {
		return f.Truncate(expected)
	}
	return err
}

// ApplyToPrefix writes the changes of the pages within the first size bytes, and verifies nothing.
func (f *ReplicaFile) ApplyToPrefix(batch *Batch, size int64) error {
	return f.applyUpTo(batch, uint32(size/int64(f.pageBytes)), InvalidPages{})
}

func (f *ReplicaFile) applyUpTo(batch *Batch, lastNumber uint32, invalid InvalidPages) error {
	if batch.pageBytes != f.pageBytes {
		return base.Errorf(base.CodeCorrupt, "the changes have pages of %d bytes, but the replica has pages of %d", batch.pageBytes, f.pageBytes)
	}
	edits := slices.DeleteFunc(batch.edits, func(edit pageEdit) bool { return edit.number > lastNumber })
	slices.SortStableFunc(edits, func(a, b pageEdit) int { return cmp.Compare(a.number, b.number) })
	batch.edits = edits
	for len(edits) > 0 {
		// A run covers consecutive pages up to chunkBytes.
		runLength := 1
		for runLength < len(edits) && edits[runLength].number <= edits[runLength-1].number+1 &&
			int(edits[runLength].number-edits[0].number) < chunkBytes/f.pageBytes {
			runLength++
		}
		if err := f.applyRun(edits[:runLength], invalid); err != nil {
			return err
		}
		edits = edits[runLength:]
	}
	return nil
}

func (f *ReplicaFile) applyRun(edits []pageEdit, invalid InvalidPages) error {
	first := edits[0].number
	runBytes := int(edits[len(edits)-1].number-first+1) * f.pageBytes
	f.applyBuffer = slices.Grow(f.applyBuffer, runBytes)
	pages, offset := f.applyBuffer[:runBytes], getPageOffset(first, f.pageBytes)
	// New pages follow the others, and need no read.
	storedBytes := 0
	for index, edit := range edits {
		if isFirst := index == 0 || edits[index-1].number != edit.number; isFirst && !edit.startsAsZeros {
			storedBytes = int(edit.number-first+1) * f.pageBytes
		}
	}
	if err := readWithZeroFill(f, pages[:storedBytes], offset); err != nil {
		return err
	}
	for len(edits) > 0 {
		number, editCount := edits[0].number, 1
		for editCount < len(edits) && edits[editCount].number == number {
			editCount++
		}
		if err := f.editPage(pages[int(number-first)*f.pageBytes:][:f.pageBytes], edits[:editCount], invalid); err != nil {
			return err
		}
		edits = edits[editCount:]
	}
	return writeAt(f, pages, offset)
}

// editPage applies the edits of one page to its stored content. Where the checksum does not confirm that content, it is
// read again, so that a transient read error is never written.
func (f *ReplicaFile) editPage(page []byte, edits []pageEdit, invalid InvalidPages) error {
	number := edits[0].number
	applyEdits := func() (isValid bool) {
		for index := range edits {
			edits[index].apply(page)
		}
		return isPageValid(number, page)
	}
	isValid := number != 1 && applyEdits() // No checksum covers the local fields of page 1.
	if !isValid {
		if err := readWithZeroFill(repeatedReadFile{f}, page, getPageOffset(number, f.pageBytes)); err != nil {
			return err
		}
		isValid = applyEdits()
	}
	switch {
	case isValid:
		delete(invalid, number)
	case invalid == nil:
		return newPageError(number)
	default:
		invalid[number] = struct{}{}
	}
	return nil
}
