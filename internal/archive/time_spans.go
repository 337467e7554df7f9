package archive

import (
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// timeSpan is the part of a history between two discontinuities. It has the commits that follow the index start, up to and including
// the index end, and the times from one until the other. Only within a span do times say which of two commits is the later one.
type timeSpan struct {
	start, end  uint64
	from, until base.WallTime
}

func (s timeSpan) covers(at base.WallTime) bool { return s.from <= at && at <= s.until }

// splitIntoSpans returns the spans of the history whose first base is first, except those without a duration. The last one has no end.
func splitIntoSpans(first baseName, discontinuities []discontinuity) (spans []timeSpan) {
	current := timeSpan{from: first.time}
	for _, d := range discontinuities {
		if d.index < first.end {
			continue
		}
		if current.end, current.until = d.index, d.before; current.start < current.end && current.from < current.until {
			spans = append(spans, current)
		}
		current = timeSpan{start: d.index, from: d.after}
	}
	current.end, current.until = math.MaxUint64, math.MaxInt64
	return append(spans, current)
}

// subtractSpans returns the parts of span whose times none of others covers.
func subtractSpans(span timeSpan, others []timeSpan) []timeSpan {
	if span.from > span.until {
		return nil
	}
	index := slices.IndexFunc(others, func(other timeSpan) bool { return other.from <= span.until && other.until >= span.from })
	if index < 0 {
		return []timeSpan{span}
	}
	earlier, later := span, span
	earlier.until = others[index].from - 1
	parts := subtractSpans(earlier, others[index+1:])
	if others[index].until < span.until {
		later.from = others[index].until + 1
		parts = append(parts, subtractSpans(later, others[index+1:])...)
	}
	return parts
}

// selection identifies a state in a history: that of the time at within span, or the end of the history if at is 0.
type selection struct {
	at   base.WallTime
	span timeSpan
}

// excludes reports whether the commit with the entry index, and with the time committedAt, follows the selected state.
func (s selection) excludes(index uint64, committedAt base.WallTime) bool {
	return s.at != 0 && index > s.span.start && (index > s.span.end || committedAt > s.at)
}

// selectState returns the state of target, and the latest of bases that precedes it. With an error, those belong to an earlier state,
// and the base is nil if there is none. bases must not be empty.
func selectState(target Target, bases []baseName, discontinuities map[history][]discontinuity) (selection, *baseName, error) {
	at := base.NewWallTime(target.At)
	if at == 0 {
		return selection{}, &bases[len(bases)-1], nil
	}
	// A history replaces the earlier ones from the time of its first base.
	for end := len(bases); end > 0; {
		h := bases[end-1].history
		start := slices.IndexFunc(bases, func(b baseName) bool { return b.history == h })
		earlierBases, ownBases := bases[:start], bases[start:end]
		end = start
		selected, err := selectSpan(target.Instance, at, splitIntoSpans(ownBases[0], discontinuities[h]))
		if selected.at == 0 || selected.at < at && start > 0 && selected.at < earlierBases[start-1].time {
			continue
		}
		isExcluded := func(b baseName) bool { return selected.excludes(b.end, b.time) }
		count := slices.IndexFunc(ownBases, isExcluded)
		if count < 0 {
			count = len(ownBases)
		}
		if count == 0 {
			continue
		}
		// Neither release 6209476b nor the first node of a chain can store every discontinuity, but the times of the bases can show one.
		if slices.ContainsFunc(ownBases[count:], func(b baseName) bool { return b.end > ownBases[count].end && !isExcluded(b) }) ||
			start > 0 && earlierBases[start-1].time > at && earlierBases[0].time <= at {
			err = newAmbiguousTimeError(target.Instance, at)
		}
		return selected, &ownBases[count-1], err
	}
	return selection{}, nil, base.Errorf(base.CodeExpired, "the archive of instance %s does not have %s: it begins at %s",
		target.Instance, FormatTime(target.At), formatWallTime(bases[0].time))
}

// selectSpan fails unless exactly one of spans covers at. It then selects an earlier state, or returns the zero value if there is none.
func selectSpan(instance string, at base.WallTime, spans []timeSpan) (selected selection, _ error) {
	covering := slices.DeleteFunc(slices.Clone(spans), func(span timeSpan) bool { return !span.covers(at) })
	if len(covering) == 1 {
		return selection{at, covering[0]}, nil
	} else if len(covering) > 1 {
		return selection{at, covering[0]}, newAmbiguousTimeError(instance, at)
	}
	gapEnd := base.WallTime(math.MaxInt64)
	for _, span := range spans {
		if span.from > at {
			gapEnd = min(gapEnd, span.from)
		} else if span.until > selected.at {
			selected = selection{span.until, span}
		}
	}
	return selected, base.Errorf(base.CodeExpired, "the archive of instance %s does not have %s: it has a gap from %s until %s, "+
		"in which a node's clock was stepped or the instance ran without an archive", instance, formatWallTime(at), formatWallTime(selected.at),
		formatWallTime(gapEnd))
}

func newAmbiguousTimeError(instance string, at base.WallTime) error {
	return base.Errorf(base.CodeExpired, `the archive of instance %s has more than one state for %s, because a node's clock went back; `+
		`"callkernel archive" lists the times that have only one`, instance, formatWallTime(at))
}
