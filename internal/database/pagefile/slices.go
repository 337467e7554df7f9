package pagefile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
)

// Span says which bytes of a commit's changes are passed. The slices of a large commit are passed in order, and may end
// at any byte. The commit exists only once its LastSlice does.
type Span uint8

// The spans. A FirstSlice or WholeChanges discards the slices of an incomplete commit.
const (
	WholeChanges Span = iota
	FirstSlice
	MiddleSlice
	LastSlice
)

const (
	// Changes of up to maxWholeSliceCount slices are passed whole, which saves a pass over their pages and a copy on disk.
	maxWholeSliceCount = 4
	// A replicated transaction or checkpoint that has written unsyncedSliceCount slices syncs after every
	// syncIntervalSliceCount further ones. One large sync would delay the log's syncs on the same disk for seconds.
	unsyncedSliceCount, syncIntervalSliceCount = 8, 2
)

// ErrRepeatSlices is the result of a CommitHook that has discarded the earlier slices, and expects the first one again.
var ErrRepeatSlices = errors.New("the slices of the commit must be passed again")

// NewSpan returns the span that has the given ends of a commit's changes.
func NewSpan(isFirst, isLast bool) Span {
	switch {
	case isFirst && isLast:
		return WholeChanges
	case isFirst:
		return FirstSlice
	case isLast:
		return LastSlice
	}
	return MiddleSlice
}

// IsFirst reports whether s begins a commit's changes.
func (s Span) IsFirst() bool { return s == WholeChanges || s == FirstSlice }

// IsLast reports whether s ends a commit's changes.
func (s Span) IsLast() bool { return s == WholeChanges || s == LastSlice }

// sliceConsumer receives the next slice of a commit's changes.
type sliceConsumer func(slice []byte, isLast bool) error

// commitSlices passes the slices from produce to hook, as often as that asks for them.
func (hook CommitHook) commitSlices(produce func(sliceConsumer) error) (index uint64, err error) {
	for err = ErrRepeatSlices; errors.Is(err, ErrRepeatSlices); {
		isFirst := true
		err = produce(func(slice []byte, isLast bool) (err error) {
			index, err = hook(slice, NewSpan(isFirst, isLast))
			isFirst = false
			return err
		})
	}
	return index, err
}

// CommitInSlices passes changes to hook in slices of sliceBytes.
func (hook CommitHook) CommitInSlices(changes []byte, sliceBytes int) (index uint64, err error) {
	return hook.commitSlices(func(consume sliceConsumer) error {
		remainingBytes := len(changes)
		for slice := range slices.Chunk(changes, sliceBytes) {
			remainingBytes -= len(slice)
			if err := consume(slice, remainingBytes == 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// SliceDecoder turns the slices of one commit into batches. Its zero value expects a FirstSlice.
type SliceDecoder struct {
	// buffer holds the bytes of the latest batch, and from parsedBytes on those that no batch has had yet.
	buffer      []byte
	parsedBytes int
	// changes is zero until the header is parsed, and crc covers the bytes up to parsedBytes.
	changes    Changes
	lastNumber uint32
	crc        uint32
	isStarted  bool
}

// AddSlice adds the pages that slice completes to batch, which must be empty and is valid until the next call. It sets
// batch.Checksum only for the LastSlice. It fails with CodeCorrupt unless the changes start from batch.Checksum.
func (d *SliceDecoder) AddSlice(batch *Batch, slice []byte, span Span) error {
	if span.IsFirst() {
		*d = SliceDecoder{isStarted: true}
	}
	if !d.isStarted {
		return errMalformedChanges
	}
	d.buffer, d.parsedBytes = append(append(d.buffer[:0], d.buffer[d.parsedBytes:]...), slice...), 0
	if !span.IsLast() {
		return d.parsePages(batch, false)
	}
	d.isStarted = false
	if err := d.parsePages(batch, true); err != nil {
		return err
	}
	if d.changes.pageCount == 0 || d.crc != binary.LittleEndian.Uint32(d.buffer[d.parsedBytes:]) {
		return errMalformedChanges
	}
	batch.Checksum, batch.isPartial = d.changes.After, false
	return nil
}

// GetFinalChecksum returns the database's checksum after the commit, once a batch has had its header.
func (d *SliceDecoder) GetFinalChecksum() uint64 { return d.changes.After }

func (d *SliceDecoder) parsePages(batch *Batch, isLast bool) (err error) {
	rest := d.buffer[:max(0, len(d.buffer)-crc32.Size)]
	end := len(rest)
	if d.changes.pageCount == 0 {
		if len(rest) < changesHeaderBytes {
			return nil
		}
		if d.changes, err = parseHeader(rest); err != nil {
			return err
		}
		if err := batch.checkStart(d.changes); err != nil {
			return err
		}
		rest = rest[changesHeaderBytes:]
	}
	// The encoding of a page is shorter than two pages, so this many bytes contain a complete one.
	minRemainingBytes := 2 * d.changes.pageBytes
	if isLast {
		minRemainingBytes = 1
	}
	for len(rest) >= minRemainingBytes {
		var edit pageEdit
		if edit, rest, err = d.changes.parsePage(rest, d.lastNumber); err != nil {
			return err
		}
		batch.edits, d.lastNumber = append(batch.edits, edit), edit.number
	}
	d.parsedBytes = end - len(rest)
	d.crc = crc32.Update(d.crc, castagnoliTable, d.buffer[:d.parsedBytes])
	batch.pageBytes, batch.pageCount, batch.isPartial = d.changes.pageBytes, d.changes.pageCount, true
	return nil
}

// syncPacer decides when a large replicated transaction or checkpoint syncs what it has written.
type syncPacer struct{ writtenBytes, syncedBytes int }

// recordWrite reports whether a sync is due. capture may be nil.
func (p *syncPacer) recordWrite(capture *Capture, byteCount int) (isSyncDue bool) {
	p.writtenBytes += byteCount
	if capture == nil || p.writtenBytes < max(unsyncedSliceCount*capture.sliceBytes, p.syncedBytes+syncIntervalSliceCount*capture.sliceBytes) {
		return false
	}
	p.syncedBytes = p.writtenBytes
	return true
}
