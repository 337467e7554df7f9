package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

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
	selected selection
	client   instanceClient
	base     baseName
	manifest manifest
	segmentPath
}

// PlanRestore finds the state of target. It fails with CodeExpired if the archive does not cover the time, and with CodeCorrupt if it has
// lost objects.
func (r *Reader) PlanRestore(ctx context.Context, target Target) (*Plan, error) {
	c := r.client.selectInstance(r.servicePrefix, target.Instance)
	discontinuities, err := c.listDiscontinuities(ctx)
	for err == nil {
		// A discontinuity is stored before its segment, so a later listing has all those of the segments in the plan.
		plan, planErr := r.planWithDiscontinuities(ctx, c, target, discontinuities)
		previous := discontinuities
		if discontinuities, err = c.listDiscontinuities(ctx); err == nil && maps.EqualFunc(previous, discontinuities, slices.Equal) {
			return plan, planErr
		}
	}
	return nil, err
}

func (r *Reader) planWithDiscontinuities(
	ctx context.Context, c instanceClient, target Target, discontinuities map[history][]discontinuity,
) (*Plan, error) {
	bases, err := c.listRetainedBases(ctx)
	if err != nil {
		return nil, err
	}
	if len(bases) == 0 {
		return nil, base.Errorf(base.CodeCorrupt, "the archive is incomplete: it has no base copy of instance %s", target.Instance)
	}
	selected, latest, timeErr := selectState(target, bases, discontinuities)
	if latest == nil {
		return nil, timeErr
	}
	plan, err := c.planFromBase(ctx, target, selected, *latest)
	if base.GetCode(err) == base.CodeCorrupt {
		plan, err = c.planFromEarlierBase(ctx, target, selected, *latest, err)
	}
	if err != nil {
		return nil, err
	}
	err = r.checkCoverage(ctx, plan, bases)
	if code := base.GetCode(err); err == nil || code == base.CodeExpired {
		err = cmp.Or(timeErr, err)
	}
	if code := base.GetCode(err); code == base.CodeCorrupt || code == base.CodeExpired {
		if !target.AllowsEarlier {
			return nil, base.Errorf(code, "%w. To restore the state of %s instead, pass --allow-earlier", errors.Unwrap(err), FormatTime(plan.CompleteUntil))
		}
		plan.Warning, err = errors.Unwrap(err).Error(), nil
	}
	return plan, err
}

// listRetainedBases omits the leading bases whose pages and first segment the retention has deleted. A write that was delayed can
// bring the manifest of such a base back, until the next pruning.
func (c instanceClient) listRetainedBases(ctx context.Context) ([]baseName, error) {
	bases, err := c.listBases(ctx)
	for ; err == nil && len(bases) > 1; bases = bases[1:] {
		var parts []Object
		if parts, err = c.listPage(ctx, c.formatCopyPrefix(bases[0]), "", 1); len(parts) > 0 {
			break
		}
		for first, listErr := range c.listSegments(ctx, bases[0].history, bases[0].start) {
			if listErr != nil || first.after <= bases[0].start {
				return bases, listErr
			}
			break
		}
	}
	return bases, err
}

// planFromBase fails with CodeCorrupt if the manifest of b is damaged, or the segments of its period are missing.
func (c instanceClient) planFromBase(ctx context.Context, target Target, selected selection, b baseName) (*Plan, error) {
	loaded, err := c.getManifest(ctx, b)
	if err != nil {
		return nil, err
	}
	path, err := c.findPath(ctx, b, selected)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Bytes: loaded.size, target: target, selected: selected, client: c, base: b, manifest: loaded, segmentPath: path}
	for _, listed := range path.segments {
		plan.Bytes += int64(listed.changeBytes)
	}
	return plan, nil
}

// planFromEarlierBase replaces the base damaged, whose error is cause, with the one before it. It returns cause unless the segments lead from
// that one past damaged, or target allows an earlier state.
func (c instanceClient) planFromEarlierBase(ctx context.Context, target Target, selected selection, damaged baseName, cause error) (*Plan, error) {
	bases, err := c.listBases(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.Index(bases, damaged)
	if index < 1 {
		return nil, cause
	}
	if bases[index-1].history != damaged.history {
		selected.span = timeSpan{end: math.MaxUint64}
	}
	plan, err := c.planFromBase(ctx, target, selected, bases[index-1])
	if err != nil || !target.AllowsEarlier && (plan.base.history != damaged.history || plan.lastIndex < damaged.end) {
		return nil, cause
	}
	return plan, nil
}

// checkCoverage sets plan.CompleteUntil, and fails unless the plan leads to the state that its target selects.
func (r *Reader) checkCoverage(ctx context.Context, plan *Plan, bases []baseName) error {
	instance, at, span, end := plan.target.Instance, plan.selected.at, plan.selected.span, plan.getEnd()
	completeUntil := r.findEndTime(instance, end, plan.base)
	plan.CompleteUntil = completeUntil.Time()
	// A time from before the span is that of another clock, and proves nothing.
	if at != 0 && (plan.hasLaterCommit || plan.lastIndex >= span.end || plan.lastIndex > span.start && at <= completeUntil) {
		if plan.CompleteUntil = at.Time(); plan.isAmbiguous {
			return newAmbiguousTimeError(instance, at)
		}
		return nil
	}
	if at != 0 && plan.lastIndex <= span.start {
		plan.CompleteUntil = min(max(end.time, plan.base.time), at).Time()
	}
	if plan.nextErr != nil {
		return plan.nextErr
	}
	lossErr := base.Errorf(base.CodeCorrupt, "the archive is incomplete: objects of instance %s after index %d are missing", instance, end.last)
	if plan.next != nil {
		next, err := plan.client.getSegment(ctx, *plan.next)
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
	case plan.next != nil:
		plan.Warning = fmt.Sprintf("the archive of instance %s has a gap after %s, and no base copy follows it", instance, formatWallTime(completeUntil))
	}
	return nil
}

// findEndTime returns the time until which the state at the end of last, which continues b, was the latest one. The mark of an earlier
// index does not count, since its node may have had another clock.
func (r *Reader) findEndTime(instance string, last segmentName, b baseName) base.WallTime {
	idleMark := r.findMark(instance, func(m mark) bool { return m.history == last.history && m.index == last.last })
	if b.end < last.last {
		return max(last.time, idleMark.time)
	}
	return max(last.time, b.time, idleMark.time)
}
