package replication

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/bufferpool"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// position identifies an entry.
type position struct{ Term, Index uint64 }

func getPosition(entry *raftpb.Entry) position { return position{entry.GetTerm(), entry.GetIndex()} }

// isBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p position) isBefore(other position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func pickLatest(a, b position) position {
	if a.isBefore(b) {
		return b
	}
	return a
}

func codePosition(c *binenc.Coder, value *position) {
	binenc.Uint(c, &value.Term)
	binenc.Uint(c, &value.Index)
}

// Span says which bytes of a change are passed.
type Span = pagefile.Span

// A change is one or more entries of one term, with no other change between them. Each begins with a byte of these
// flags. A change whose last part was never committed has no effect. A node ignores the flags that it does not know.
const (
	isFirstPart = 1 << iota
	isLastPart
	isCompressed
	// isLarge marks every part of a change that no node should hold in memory as a whole.
	isLarge
	// isReference never leaves a node (part_files.go).
	isReference
	// isComplete says that the change of a large part is committed. It is set on the way to a changeAssembler.
	isComplete
	// isTime marks an entry whose data is the time at which the next change was proposed. It also has isFirstPart, so for all but
	// a Cursor it is a change that was never completed.
	isTime
)

const (
	// minCompressedBytes excludes the parts whose cost is in their sync and their packet, not in their bytes.
	minCompressedBytes = 4 << 10
	// maxPartBytes is far above any Limits.ChunkBytes.
	maxPartBytes   = 1 << 20
	timeEntryBytes = 1 + 8
	// purgeMarker is an optional byte after those of a time entry. See Node.MarkPurge.
	purgeMarker = 1
)

// splitChange returns the entries of a change or of one slice of it, whose data it appends to buffer.
func splitChange(data []byte, span Span, chunkBytes int, buffer []byte) ([]*raftpb.Entry, []byte) {
	var entries []*raftpb.Entry
	buffer = bufferpool.Grow(buffer, s2.MaxEncodedLen(chunkBytes)+len(data)+len(data)/chunkBytes+1)
	for {
		start, length, flags := len(buffer), min(len(data), chunkBytes), byte(0)
		if span != pagefile.WholeChanges {
			flags |= isLarge
		}
		if span.IsFirst() && len(entries) == 0 {
			flags |= isFirstPart
		}
		if span.IsLast() && length == len(data) {
			flags |= isLastPart
		}
		buffer = appendPart(buffer, flags, data[:length])
		entries, data = append(entries, &raftpb.Entry{Data: buffer[start:]}), data[length:]
		if len(data) == 0 {
			return entries, buffer
		}
	}
}

// appendPart requires buffer to have the capacity for any compression of data.
func appendPart(buffer []byte, flags byte, data []byte) []byte {
	if len(data) >= minCompressedBytes {
		buffer := append(buffer, flags|isCompressed)
		if compressed := s2.Encode(buffer[len(buffer):], data); len(compressed) < len(data) {
			return buffer[:len(buffer)+len(compressed)]
		}
	}
	return append(append(buffer, flags), data...)
}

func newTimeEntry(proposedAt base.WallTime, marksPurge bool) *raftpb.Entry {
	data := binary.BigEndian.AppendUint64(append(make([]byte, 0, timeEntryBytes), isFirstPart|isTime), uint64(proposedAt))
	if marksPurge {
		data = append(data, purgeMarker)
	}
	return &raftpb.Entry{Data: data}
}

func isPurgeMarker(entry *raftpb.Entry) bool {
	return hasFlag(entry, isTime) && len(entry.GetData()) > timeEntryBytes && entry.GetData()[timeEntryBytes] == purgeMarker
}

func parseTimeEntry(entry *raftpb.Entry) (proposedAt base.WallTime, isValid bool) {
	if !hasFlag(entry, isTime) || len(entry.GetData()) < timeEntryBytes {
		return 0, false
	}
	return base.WallTime(binary.BigEndian.Uint64(entry.GetData()[1:])), true
}

func isConfiguration(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }

func isPart(entry *raftpb.Entry) bool {
	return !isConfiguration(entry) && len(entry.GetData()) > 0
}

func hasFlag(entry *raftpb.Entry, flag byte) bool {
	return isPart(entry) && entry.GetData()[0]&flag != 0
}

func completesChange(entry *raftpb.Entry) bool { return hasFlag(entry, isLastPart) }

func isLargePart(entry *raftpb.Entry) bool { return hasFlag(entry, isLarge) }

// loadCompleteParts prepares the result of memoryLog.selectEntries for a changeAssembler. It does not need the mutex.
func (n *Node) loadCompleteParts(entries []*raftpb.Entry) error {
	for index, entry := range entries {
		if isLargePart(entry) && !hasFlag(entry, isReference) { // The log shares its data.
			entries[index] = newEntry(getPosition(entry), false, slices.Clone(entry.GetData()))
		}
	}
	if err := n.loadParts(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		if isLargePart(entry) {
			entry.Data[0] |= isComplete
		}
	}
	return nil
}

// changeAssembler joins the parts of changes.
type changeAssembler struct {
	// buffer holds the changes of the latest addEntries, and from start on the parts of an incomplete one.
	buffer []byte
	start  int
}

// addEntries returns the changes that entries complete, which are valid until the next call and can alias entries. Parts with
// isComplete, which must be of one change and without other parts, are returned as one slice instead.
func (a *changeAssembler) addEntries(entries []*raftpb.Entry) (changes []Change, err error) {
	if a.start > 0 {
		a.buffer, a.start = append(a.buffer[:0], a.buffer[a.start:]...), 0
	}
	a.reserve(entries)
	var sliceIndex uint64
	var sliceFlags byte
	for _, entry := range entries {
		if !isPart(entry) {
			continue
		}
		flags, part := entry.GetData()[0], entry.GetData()[1:]
		if flags&isFirstPart != 0 {
			a.buffer = a.buffer[:a.start]
		}
		if isWholeChange(entry) {
			changes = append(changes, Change{Index: entry.GetIndex(), Changes: part})
			continue
		}
		if flags&isCompressed == 0 {
			a.buffer = append(a.buffer, part...)
		} else if a.buffer, err = appendDecompressed(a.buffer, part); err != nil {
			return nil, base.Errorf(base.CodeCorrupt, "entry %d: %w", entry.GetIndex(), err)
		}
		if flags&isComplete != 0 {
			sliceIndex, sliceFlags = entry.GetIndex(), sliceFlags|flags
		} else if flags&isLastPart != 0 {
			changes = append(changes, a.takeChange(entry.GetIndex(), pagefile.WholeChanges))
		}
	}
	if sliceIndex != 0 {
		changes = append(changes, a.takeChange(sliceIndex, pagefile.NewSpan(sliceFlags&isFirstPart != 0, sliceFlags&isLastPart != 0)))
	}
	return changes, nil
}

// isWholeChange reports whether the data after the flags of a part is a change as it is.
func isWholeChange(part *raftpb.Entry) bool { return part.GetData()[0] == isFirstPart|isLastPart }

// reserve grows the buffer at most once for entries.
func (a *changeAssembler) reserve(entries []*raftpb.Entry) {
	byteCount := 0
	for _, entry := range entries {
		if isPart(entry) && !isWholeChange(entry) {
			byteCount += max(len(entry.GetData()), min(estimateDecompressedBytes(entry), maxPartBytes))
		}
	}
	a.buffer = bufferpool.Grow(a.buffer, byteCount)
}

// reset discards an incomplete change, and invalidates the returned ones.
func (a *changeAssembler) reset() { a.buffer, a.start = bufferpool.Reset(a.buffer), 0 }

func (a *changeAssembler) takeChange(index uint64, span Span) Change {
	change := Change{Index: index, Changes: slices.Clip(a.buffer[a.start:]), Span: span}
	a.start = len(a.buffer)
	return change
}

func appendDecompressed(buffer, part []byte) ([]byte, error) {
	length, err := s2.DecodedLen(part)
	if err != nil || length > maxPartBytes {
		return buffer, s2.ErrCorrupt
	}
	buffer = slices.Grow(buffer, length)
	_, err = s2.Decode(buffer[len(buffer):len(buffer)+length], part)
	return buffer[:len(buffer)+length], err
}

// codeEntries codes consecutive entries. Their decoded data aliases the input.
func codeEntries(c *binenc.Coder, entries *[]*raftpb.Entry) (isValid bool) {
	isValid = true
	var index uint64
	if len(*entries) > 0 {
		index = (*entries)[0].GetIndex()
	}
	binenc.Uint(c, &index)
	binenc.Slice(c, entries, func(c *binenc.Coder, entry **raftpb.Entry) {
		term, data := (*entry).GetTerm(), (*entry).GetData()
		hasConfiguration := isConfiguration(*entry)
		binenc.Uint(c, &term)
		c.Bool(&hasConfiguration)
		c.Bytes(&data)
		if c.IsDecoding() {
			*entry = newEntry(position{term, index}, hasConfiguration, data)
			index++
			if hasConfiguration && isValid {
				_, _, isValid = parseConfiguration(*entry)
			}
		}
	})
	return isValid && index <= math.MaxInt64
}

func newEntry(at position, hasConfiguration bool, data []byte) *raftpb.Entry {
	// One allocation holds the entry and the values that it points to.
	created := &struct {
		entry raftpb.Entry
		at    position
	}{at: at}
	created.entry.Term, created.entry.Index, created.entry.Data = &created.at.Term, &created.at.Index, data
	if hasConfiguration {
		created.entry.Type = raftpb.EntryConfChangeV2.Enum()
	}
	return &created.entry
}
