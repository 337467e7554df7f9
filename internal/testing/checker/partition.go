package checker

import (
	"cmp"
	"errors"
	"os"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
)

const (
	// spillPartitionCount makes a partition of a history of 50 million calls about 25 MiB.
	spillPartitionCount = 1024
	spillBlockBytes     = 64 << 10
	// counterRangeBits keeps consecutive calls in one partition, where they are nearly sorted.
	counterRangeBits = 8
)

type subjectKind uint8

const (
	subjectCall subjectKind = iota
	subjectToken
	subjectOrderingKey
)

// subject is what a group of events is about. For a token or an ordering key, id.Epoch holds it.
type subject struct {
	id   base.CallID
	kind subjectKind
}

func (s *subject) codeFields(c *binenc.Coder) {
	binenc.Uint(c, &s.kind)
	c.CallID(&s.id)
}

// partitionSet groups events by subject with an external hash partition, so that only one
// partition is in memory at a time.
type partitionSet struct {
	// spillDirectory is empty if everything stays in memory.
	spillDirectory string
	spillFile      *os.File
	spillBytes     int64
	partitions     []partition
}

type partition struct {
	blocks []extent
	buffer []byte
}

type extent struct {
	offset int64
	size   int
}

func newPartitionSet(spillDirectory string) partitionSet {
	if spillDirectory == "" {
		return partitionSet{partitions: make([]partition, 1)}
	}
	return partitionSet{spillDirectory: spillDirectory, partitions: make([]partition, spillPartitionCount)}
}

func (s *partitionSet) addEvent(key subject, encodedEvent []byte) error {
	target := &s.partitions[HashWords(uint64(key.id.Epoch), uint64(key.id.Counter>>counterRangeBits))%uint64(len(s.partitions))]
	encoder := binenc.NewEncoder(target.buffer)
	key.codeFields(&encoder)
	encoder.Bytes(&encodedEvent)
	target.buffer = encoder.Buffer()
	if s.spillDirectory == "" || len(target.buffer) < spillBlockBytes-maxRecordBytes {
		return nil
	}
	return s.spillBuffer(target)
}

func (s *partitionSet) spillBuffer(target *partition) (err error) {
	if s.spillFile == nil {
		if s.spillFile, err = os.CreateTemp(s.spillDirectory, "checker-spill-"); err != nil {
			return err
		}
		// An unlinked file is released however the process ends.
		if err := os.Remove(s.spillFile.Name()); err != nil {
			return err
		}
	}
	size, err := s.spillFile.Write(target.buffer)
	target.blocks, target.buffer = append(target.blocks, extent{s.spillBytes, size}), target.buffer[:0]
	s.spillBytes += int64(size)
	return err
}

func (s *partitionSet) close() error {
	if s.spillFile == nil {
		return nil
	}
	return s.spillFile.Close()
}

// groupReader holds the buffers that are reused from one partition to the next.
type groupReader struct {
	data    []byte
	entries []indexEntry
	events  []Event
}

type indexEntry struct {
	subject
	offset int
}

// visitGroups calls visit for each subject of a partition, with its events in the order in which
// they were added. The events are valid until visit returns.
func (r *groupReader) visitGroups(set *partitionSet, index int, visit func(subject, []Event)) error {
	if err := errors.Join(r.loadData(set.spillFile, &set.partitions[index]), r.buildIndex()); err != nil {
		return err
	}
	for entries := r.entries; len(entries) > 0; {
		count := 0
		for ; count < len(entries) && entries[count].subject == entries[0].subject; count++ {
			if count == len(r.events) {
				r.events = append(r.events, Event{})
			}
			if err := DecodeEvent(r.data[entries[count].offset:], &r.events[count]); err != nil {
				return err
			}
		}
		visit(entries[0].subject, r.events[:count])
		entries = entries[count:]
	}
	return nil
}

func (r *groupReader) loadData(spillFile *os.File, source *partition) error {
	r.data = r.data[:0]
	for _, block := range source.blocks {
		start := len(r.data)
		r.data = slices.Grow(r.data, block.size)[:start+block.size]
		if _, err := spillFile.ReadAt(r.data[start:], block.offset); err != nil {
			return err
		}
	}
	r.data = append(r.data, source.buffer...)
	return nil
}

func (r *groupReader) buildIndex() error {
	r.entries = r.entries[:0]
	decoder := binenc.NewDecoder(r.data)
	for len(decoder.Buffer()) > 0 {
		var key subject
		var encodedEvent []byte
		key.codeFields(&decoder)
		decoder.Bytes(&encodedEvent)
		r.entries = append(r.entries, indexEntry{key, len(r.data) - len(decoder.Buffer()) - len(encodedEvent)})
	}
	slices.SortFunc(r.entries, func(a, b indexEntry) int {
		switch {
		case a.id.Epoch != b.id.Epoch:
			return cmp.Compare(a.id.Epoch, b.id.Epoch)
		case a.id.Counter != b.id.Counter:
			return cmp.Compare(a.id.Counter, b.id.Counter)
		case a.kind != b.kind:
			return cmp.Compare(a.kind, b.kind)
		}
		return a.offset - b.offset
	})
	return decoder.Err()
}
