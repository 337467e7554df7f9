package replication

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/binenc"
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

// A change is one or more consecutive entries of one term, each of which begins with a byte of these flags. A change
// whose last part was never committed has no effect.
const (
	isFirstPart = 1 << iota
	isLastPart
)

// splitChange returns the entries of a change, whose data it appends to buffer.
func splitChange(data []byte, chunkBytes int, buffer []byte) ([]*raftpb.Entry, []byte) {
	var entries []*raftpb.Entry
	buffer = slices.Grow(buffer, len(data)+len(data)/chunkBytes+1)
	for flags := byte(isFirstPart); ; flags = 0 {
		start, length := len(buffer), min(len(data), chunkBytes)
		if length == len(data) {
			flags |= isLastPart
		}
		buffer = append(append(buffer, flags), data[:length]...)
		entries, data = append(entries, &raftpb.Entry{Data: buffer[start:]}), data[length:]
		if flags&isLastPart != 0 {
			return entries, buffer
		}
	}
}

func isConfiguration(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }

func isPart(entry *raftpb.Entry) bool {
	return !isConfiguration(entry) && len(entry.GetData()) > 0
}

func completesChange(entry *raftpb.Entry) bool {
	return isPart(entry) && entry.GetData()[0]&isLastPart != 0
}

// changeAssembler joins the parts of changes.
type changeAssembler struct{ parts [][]byte }

// addEntries returns the changes that entries complete.
func (a *changeAssembler) addEntries(entries []*raftpb.Entry) (changes []Change) {
	for _, entry := range entries {
		if !isPart(entry) {
			continue
		}
		flags, data := entry.GetData()[0], entry.GetData()[1:]
		if flags&isFirstPart != 0 {
			a.parts = nil
		}
		if flags&isLastPart == 0 {
			a.parts = append(a.parts, data)
			continue
		}
		if len(a.parts) > 0 {
			data, a.parts = slices.Concat(append(a.parts, data)...), nil
		}
		changes = append(changes, Change{Index: entry.GetIndex(), Changes: data})
	}
	return changes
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
