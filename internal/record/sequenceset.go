package record

import (
	"slices"
	"sort"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// SequenceSet is a set of sequence numbers that is small when they are nearly dense.
type SequenceSet struct {
	// Watermark is the highest n such that the set contains 1 to n.
	Watermark wire.Sequence
	// Ranges holds the rest, sorted, with a gap before each range.
	Ranges []SequenceRange
}

// SequenceRange is an inclusive range.
type SequenceRange struct {
	First, Last wire.Sequence
}

// Contains reports whether sequence is in the set.
func (s SequenceSet) Contains(sequence wire.Sequence) bool {
	if sequence <= s.Watermark {
		return true
	}
	index := s.findRange(sequence)
	return index < len(s.Ranges) && s.Ranges[index].First <= sequence
}

// Count returns the number of elements.
func (s SequenceSet) Count() uint64 {
	count := s.Watermark
	for _, received := range s.Ranges {
		count += received.Last - received.First + 1
	}
	return uint64(count)
}

// GetLast returns the highest element, or 0.
func (s SequenceSet) GetLast() wire.Sequence {
	if len(s.Ranges) == 0 {
		return s.Watermark
	}
	return s.Ranges[len(s.Ranges)-1].Last
}

// With returns the set that also contains sequence. It does not modify s.
func (s SequenceSet) With(sequence wire.Sequence) SequenceSet {
	if s.Contains(sequence) {
		return s
	}
	merged := SequenceRange{sequence, sequence}
	start := s.findRange(sequence)
	end := start
	if start > 0 && s.Ranges[start-1].Last == sequence-1 {
		start--
		merged.First = s.Ranges[start].First
	}
	if end < len(s.Ranges) && s.Ranges[end].First == sequence+1 {
		merged.Last = s.Ranges[end].Last
		end++
	}
	if merged.First == s.Watermark+1 {
		return SequenceSet{Watermark: merged.Last, Ranges: s.Ranges[end:]}
	}
	return SequenceSet{Watermark: s.Watermark, Ranges: slices.Concat(s.Ranges[:start], []SequenceRange{merged}, s.Ranges[end:])}
}

// Without returns the set that lacks sequences, which are sorted elements of s. It does not modify s.
func (s SequenceSet) Without(sequences []wire.Sequence) (rest SequenceSet) {
	keepRange := func(first, last wire.Sequence) {
		if first == 1 {
			rest.Watermark = last
		} else if first <= last {
			rest.Ranges = append(rest.Ranges, SequenceRange{first, last})
		}
	}
	for _, current := range slices.Concat([]SequenceRange{{1, s.Watermark}}, s.Ranges) {
		for ; len(sequences) > 0 && sequences[0] <= current.Last; sequences = sequences[1:] {
			keepRange(current.First, sequences[0]-1)
			current.First = sequences[0] + 1
		}
		keepRange(current.First, current.Last)
	}
	return rest
}

// findRange returns the index of the first range that ends at or after sequence.
func (s SequenceSet) findRange(sequence wire.Sequence) int {
	return sort.Search(len(s.Ranges), func(index int) bool { return s.Ranges[index].Last >= sequence })
}
