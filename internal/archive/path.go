package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxSkippedCount bounds the consecutive segments that a search lists without advancing. Only those of a deposed leader can precede the one
// that does.
const maxSkippedCount = 200

// segmentPath has the commits from a base to a state.
type segmentPath struct {
	// segments are adjacent. The first one includes the start of the base, and the last one lastIndex.
	segments []listedSegment
	// lastIndex is the entry up to which commits are applied, and generation that of its segment.
	lastIndex  uint64
	generation uint16
	// hasLaterCommit says that the archive has a commit that follows both lastIndex and the requested time.
	hasLaterCommit bool
	// isAmbiguous says that a still later segment does not follow the requested time. Release 6209476b stored no discontinuity for that.
	isAmbiguous bool
	// Without a later commit, nextErr is the damage of the segment that follows, or next is the first one beyond a break. Both may be nil.
	nextErr error
	next    *segmentName
}

func (p segmentPath) getEnd() segmentName { return p.segments[len(p.segments)-1].segmentName }

// pathSearch finds the segments that lead from a base to a time. Two leaders can have stored the same commits with different times, and
// a paused one learns of its last commit long after its successor. So a segment that ends after the time does not end the search.
type pathSearch struct {
	base baseName
	selection
	// passed has, by their last indexes, the segments that the base reaches and that end by at. farthest is the last of them, or nil.
	passed   map[uint64]listedSegment
	farthest *listedSegment
	// crossing has the segments that continue one of those, and end after at.
	crossing []listedSegment
	next     *segmentName
	// isAmbiguous is that of the segmentPath.
	isAmbiguous bool
}

// addSegment takes the segments in order of their ends, and reports whether the search has advanced.
func (s *pathSearch) addSegment(listed listedSegment) bool {
	_, isKnown := s.passed[listed.last]
	switch _, continues := s.passed[listed.after]; {
	case isKnown:
	case !continues && listed.after > s.base.start:
		s.next = cmp.Or(s.next, &listed.segmentName)
		s.isAmbiguous = s.isAmbiguous || len(s.crossing) > 0 && listed.after >= s.crossing[0].last && !s.excludes(listed.last, listed.time)
	case s.excludes(listed.last, listed.time) && listed.last >= s.base.end:
		s.crossing = append(s.crossing, listed)
	default:
		s.passed[listed.last], s.farthest, s.next, s.crossing, s.isAmbiguous = listed, &listed, nil, nil, false
		return true
	}
	return false
}

// tracePath returns the segments from the start of the base to last.
func (s *pathSearch) tracePath(last listedSegment) []listedSegment {
	segments := []listedSegment{last}
	for last.after > s.base.start {
		last = s.passed[last.after]
		segments = append(segments, last)
	}
	slices.Reverse(segments)
	return segments
}

// findLastIndex returns the end of the last whole commit in content, or before it, that belongs to the state.
func (s *pathSearch) findLastIndex(content segment) uint64 {
	for _, commit := range content.commits {
		if commit.Span.IsFirst() && s.excludes(commit.Index, commit.time) && commit.Index > s.base.end {
			return min(content.completeIndex, commit.Index-1)
		}
	}
	return content.completeIndex
}

// findPath returns the path from b to the last commit that selected includes, or as far as the segments reach.
func (c instanceClient) findPath(ctx context.Context, b baseName, selected selection) (path segmentPath, _ error) {
	search, skippedCount := pathSearch{base: b, selection: selected, passed: map[uint64]listedSegment{}}, 0
	for listed, err := range c.listSegments(ctx, b.history, b.start) {
		if err != nil {
			return path, err
		}
		if skippedCount++; search.addSegment(listed) {
			skippedCount = 0
		} else if skippedCount > maxSkippedCount {
			break
		}
	}
	candidates := search.crossing
	if search.farthest != nil {
		candidates = slices.Insert(candidates, 0, *search.farthest)
	}
	for index, candidate := range candidates {
		content, err := c.getSegment(ctx, candidate.segmentName)
		isCrossing := index > 0 || search.farthest == nil
		switch lastIndex := search.findLastIndex(content); {
		case isCrossing && base.GetCode(err) == base.CodeCorrupt:
			path.nextErr = err
			continue
		case err != nil:
			return path, c.explainSegmentError(b, search.tracePath(candidate), err)
		case lastIndex >= b.end && (path.segments == nil || lastIndex > path.lastIndex):
			path.segments, path.lastIndex, path.generation = search.tracePath(candidate), lastIndex, content.generation
		}
		path.hasLaterCommit = isCrossing
	}
	if path.next, path.isAmbiguous = search.next, search.isAmbiguous; path.segments == nil {
		return path, cmp.Or(path.nextErr, error(base.Errorf(base.CodeCorrupt,
			"the archive is incomplete: the base copy of instance %s from %s lacks the commits of its period", c.instance, formatWallTime(b.time))))
	}
	return path, nil
}

// explainSegmentError names the latest state from b that does not need the last of segments, whose error is err.
func (c instanceClient) explainSegmentError(b baseName, segments []listedSegment, err error) error {
	damaged := segments[len(segments)-1]
	if base.GetCode(err) != base.CodeCorrupt || len(segments) == 1 || damaged.after < b.end || damaged.time <= b.time {
		return err
	}
	at := min(max(segments[len(segments)-2].time, b.time), damaged.time-1) // The slices of a large commit have the same time.
	return fmt.Errorf("%w. For the state of instance %s before it, pass --at %s", err, c.instance, formatWallTime(at))
}
