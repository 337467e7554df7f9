package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxUnreachableCount bounds the segments beyond a break that a search lists. Only those of a deposed leader can precede the continuation.
const maxUnreachableCount = listPageSize

// ErrAfterEnd is in the error for a time that follows the end of the archive, which can still grow.
var ErrAfterEnd = errors.New("it follows the end of the archive")

// Target selects a state of an instance.
type Target struct {
	Instance string
	// At selects the latest commit that does not follow it. The zero time selects the end of the archive.
	At time.Time
	// AllowsEarlier accepts the latest earlier state if the archive lacks the selected one.
	AllowsEarlier bool
}

// Plan names the objects that make up a state.
type Plan struct {
	// Bytes is the work of Restore, in the unit of its progress.
	Bytes int64
	// CompleteUntil is the time until which the state has every commit.
	CompleteUntil time.Time
	// Warning says why the state is earlier than the selected one, or is empty.
	Warning string

	target   Target
	client   instanceClient
	base     baseName
	manifest manifest
	// segments has at least one element. The first one includes the start of base, and the last one its end.
	segments []listedSegment
}

// segmentPath is the result of findPath.
type segmentPath struct {
	segments []listedSegment
	// hasLaterCommit says that the last of segments ends after the requested time.
	hasLaterCommit bool
	// next is the first segment beyond a break after segments, or nil.
	next *segmentName
}

// PlanRestore finds the state of target. It fails with CodeExpired if the archive does not cover the time, and with CodeCorrupt if it has
// lost objects.
func (r *Reader) PlanRestore(ctx context.Context, target Target) (*Plan, error) {
	c := r.client.selectInstance(r.servicePrefix, target.Instance)
	bases, err := c.listBases(ctx)
	if err != nil {
		return nil, err
	}
	if len(bases) == 0 {
		return nil, base.Errorf(base.CodeCorrupt, "the archive is incomplete: it has no base copy of instance %s", target.Instance)
	}
	at := base.NewWallTime(target.At)
	candidates := slices.DeleteFunc(slices.Clone(bases), func(b baseName) bool { return at != 0 && b.time > at })
	if len(candidates) == 0 {
		return nil, base.Errorf(base.CodeExpired, "the archive of instance %s does not have %s: it begins at %s",
			target.Instance, FormatTime(target.At), formatWallTime(bases[0].time))
	}
	latest := candidates[len(candidates)-1]
	plan, path, err := c.planFromBase(ctx, target, latest)
	if base.GetCode(err) == base.CodeCorrupt {
		plan, path, err = c.planFromEarlierBase(ctx, target, latest, err)
	}
	if err != nil {
		return nil, err
	}
	err = r.checkCoverage(ctx, plan, path, bases)
	if code := base.GetCode(err); code == base.CodeCorrupt || code == base.CodeExpired {
		if !target.AllowsEarlier {
			return nil, base.Errorf(code, "%w. To restore the state of %s instead, pass --allow-earlier",
				errors.Unwrap(err), FormatTime(plan.CompleteUntil))
		}
		plan.Warning, err = errors.Unwrap(err).Error(), nil
	}
	return plan, err
}

// planFromBase fails with CodeCorrupt if the manifest of b is damaged, or the segments of its period are missing.
func (c instanceClient) planFromBase(ctx context.Context, target Target, b baseName) (*Plan, segmentPath, error) {
	loaded, err := c.getManifest(ctx, b)
	if err != nil {
		return nil, segmentPath{}, err
	}
	path, err := c.findPath(ctx, b, base.NewWallTime(target.At))
	if err != nil {
		return nil, path, err
	}
	if len(path.segments) == 0 || path.getEnd().last < b.end {
		return nil, path, base.Errorf(base.CodeCorrupt, "the archive is incomplete: the base copy of instance %s from %s lacks the commits of its period",
			c.instance, formatWallTime(b.time))
	}
	plan := &Plan{Bytes: loaded.size, target: target, client: c, base: b, manifest: loaded, segments: path.segments}
	for _, listed := range path.segments {
		plan.Bytes += listed.size
	}
	return plan, path, nil
}

// planFromEarlierBase replaces the base damaged, whose error is cause, with the one before it. It returns cause unless the segments lead from
// that one past damaged, or target allows an earlier state.
func (c instanceClient) planFromEarlierBase(ctx context.Context, target Target, damaged baseName, cause error) (*Plan, segmentPath, error) {
	bases, err := c.listBases(ctx)
	if err != nil {
		return nil, segmentPath{}, err
	}
	index := slices.Index(bases, damaged)
	if index < 1 {
		return nil, segmentPath{}, cause
	}
	plan, path, err := c.planFromBase(ctx, target, bases[index-1])
	if err != nil || !target.AllowsEarlier && (plan.base.history != damaged.history || path.getEnd().last < damaged.end) {
		return nil, path, cause
	}
	return plan, path, nil
}

func (p segmentPath) getEnd() segmentName { return p.segments[len(p.segments)-1].segmentName }

// findPath returns adjacent segments from the start of b on. They reach as far as possible, or past both the end of b and at, unless that is 0.
func (c instanceClient) findPath(ctx context.Context, b baseName, at base.WallTime) (path segmentPath, _ error) {
	reachedByLast := map[uint64]listedSegment{}
	var end uint64
	unreachableCount := 0
	for listed, err := range c.listSegments(ctx, b.history, b.start) {
		if err != nil {
			return path, err
		}
		if _, isReached := reachedByLast[listed.last]; isReached {
			continue
		}
		if _, continues := reachedByLast[listed.after]; !continues && listed.after > b.start {
			if unreachableCount++; unreachableCount == 1 {
				path.next = &listed.segmentName
			} else if unreachableCount > maxUnreachableCount {
				break
			}
			continue
		}
		reachedByLast[listed.last], end, path.next, unreachableCount = listed, listed.last, nil, 0
		if path.hasLaterCommit = at != 0 && listed.time > at && end >= b.end; path.hasLaterCommit {
			break
		}
	}
	for listed, isFound := reachedByLast[end]; isFound; listed, isFound = reachedByLast[listed.after] {
		if path.segments = append(path.segments, listed); listed.after <= b.start {
			break
		}
	}
	slices.Reverse(path.segments)
	return path, nil
}

// checkCoverage sets plan.CompleteUntil, and fails unless path leads to the state that the plan's target selects.
func (r *Reader) checkCoverage(ctx context.Context, plan *Plan, path segmentPath, bases []baseName) error {
	instance, at, end := plan.target.Instance, base.NewWallTime(plan.target.At), path.getEnd()
	idleMark := r.findMark(instance, func(m mark) bool { return m.history == end.history && m.index <= end.last })
	completeUntil := max(end.time, plan.base.time, idleMark.time)
	if plan.CompleteUntil = completeUntil.Time(); path.hasLaterCommit || at != 0 && at <= completeUntil {
		plan.CompleteUntil = plan.target.At
		return nil
	}
	lossErr := base.Errorf(base.CodeCorrupt, "the archive is incomplete: objects of instance %s after index %d are missing", instance, end.last)
	if path.next != nil {
		next, err := plan.client.getSegment(ctx, *path.next)
		if err != nil {
			return err
		}
		if next.origin <= end.last {
			return lossErr
		}
	}
	isLater := func(h history, index uint64) bool {
		return h.compare(end.history) > 0 || h == end.history && index > end.last
	}
	laterIndex := slices.IndexFunc(bases, func(b baseName) bool { return isLater(b.history, b.end) })
	switch laterMark := r.findMark(instance, func(m mark) bool { return isLater(m.history, m.index) }); {
	case at != 0 && laterIndex >= 0 && bases[laterIndex].time > at:
		return base.Errorf(base.CodeExpired, "the archive of instance %s does not have %s: it has a gap from %s until %s",
			instance, formatWallTime(at), formatWallTime(completeUntil), formatWallTime(bases[laterIndex].time))
	case laterIndex >= 0 || laterMark.time != 0:
		return lossErr
	case at != 0:
		return base.Errorf(base.CodeExpired, "the archive of instance %s does not have %s: %w", instance, formatWallTime(at), ErrAfterEnd)
	case path.next != nil:
		plan.Warning = fmt.Sprintf("the archive of instance %s has a gap after %s, and no base copy follows it", instance, formatWallTime(completeUntil))
	}
	return nil
}
