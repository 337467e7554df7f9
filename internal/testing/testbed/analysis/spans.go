package analysis

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// never is the offset of something that has not happened.
const never = time.Duration(math.MaxInt64)

// always lasts from before the first process until after the last.
var always = span{-never / 2, never}

// span holds offsets from the start of the load.
type span struct{ start, end time.Duration }

func (s span) overlapsWith(other span) bool { return s.start <= other.end && other.start <= s.end }

func (s span) containsOffset(offset time.Duration) bool { return s.start <= offset && offset <= s.end }

// spanSet holds sorted, disjoint spans of positive length.
type spanSet []span

// findOverlaps returns the time that lies in at least minCount of spans.
func findOverlaps(minCount int, spans ...span) (overlaps spanSet) {
	type edge struct {
		offset time.Duration
		step   int
	}
	edges := make([]edge, 0, 2*len(spans))
	for _, current := range spans {
		if current.start < current.end {
			edges = append(edges, edge{current.start, 1}, edge{current.end, -1})
		}
	}
	// Starts come first, which joins spans that touch.
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Or(cmp.Compare(a.offset, b.offset), b.step-a.step) })
	var start time.Duration
	count := 0
	for _, current := range edges {
		if count += current.step; current.step > 0 && count == minCount {
			start = current.offset
		} else if current.step < 0 && count == minCount-1 && start < current.offset {
			overlaps = append(overlaps, span{start, current.offset})
		}
	}
	return overlaps
}

func joinSpans(spans ...span) spanSet { return findOverlaps(1, spans...) }

func (s spanSet) intersectWith(other spanSet) spanSet {
	return findOverlaps(2, slices.Concat(s, other)...)
}

func (s spanSet) subtractSpans(spans ...span) spanSet {
	var gaps spanSet
	start := always.start
	for _, removed := range joinSpans(spans...) {
		gaps, start = append(gaps, span{start, removed.start}), removed.end
	}
	return s.intersectWith(append(gaps, span{start, never}))
}

// delayStarts returns the time at which a span of s has lasted for delay.
func (s spanSet) delayStarts(delay time.Duration) (delayed spanSet) {
	for _, current := range s {
		if start := current.start + delay; start < current.end {
			delayed = append(delayed, span{start, current.end})
		}
	}
	return delayed
}

// findSpan returns the span of s that contains offset.
func (s spanSet) findSpan(offset time.Duration) (found span, isFound bool) {
	index := sort.Search(len(s), func(index int) bool { return s[index].end >= offset })
	if index == len(s) || s[index].start > offset {
		return span{}, false
	}
	return s[index], true
}

func (s spanSet) sumLengths() (total time.Duration) {
	for _, current := range s {
		total += current.end - current.start
	}
	return total
}
