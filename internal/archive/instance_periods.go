package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A mark lists only the latest instances of a service. An earlier time can have had others.

// ListRemovedInstances returns the instances that have objects, and that listed lacks.
func (r *Reader) ListRemovedInstances(ctx context.Context, listed []string) ([]string, error) {
	archived, err := r.client.listDirectories(ctx, r.servicePrefix+instancesDirectory)
	return slices.DeleteFunc(archived, func(name string) bool {
		return slices.Contains(listed, name) || base.ValidateName("instance", name) != nil
	}), err
}

// AddArchivedInstances returns listed, followed by those of directoryNames that it lacks and that have objects. The node of the latest
// mark may have had an outdated directory.
func (r *Reader) AddArchivedInstances(ctx context.Context, listed, directoryNames []string) ([]string, error) {
	unlisted, err := r.ListRemovedInstances(ctx, listed)
	return slices.Concat(listed, slices.DeleteFunc(unlisted, func(name string) bool { return !slices.Contains(directoryNames, name) })), err
}

// Beginning is the first state that the archive has of an instance.
type Beginning struct {
	// Time is zero if the instance has no base copy.
	Time time.Time
	// IsOriginal says that the retention has deleted no earlier state of its chain, and that no history has preceded it.
	IsOriginal bool
}

// FindBeginning returns the first state of instance.
func (r *Reader) FindBeginning(ctx context.Context, instance string) (Beginning, error) {
	c := r.client.selectInstance(r.servicePrefix, instance)
	bases, err := c.listBases(ctx)
	if err != nil || len(bases) == 0 {
		return Beginning{}, err
	}
	beginning := Beginning{Time: bases[0].time.Time()}
	for first, err := range c.listSegments(ctx, bases[0].history, 0) {
		if err != nil || first.history.ordinal != 1 {
			return beginning, err
		}
		content, err := c.getSegment(ctx, first.segmentName)
		if IsUnreadable(err) { // It proves nothing, and a plan that needs it reports it.
			return beginning, nil
		}
		beginning.IsOriginal = err == nil && content.origin == first.after
		return beginning, err
	}
	return beginning, nil
}

// HasEndedBefore reports whether at follows the end of the archive of instance. If its objects are damaged or need another key, their names
// and the marks decide.
func (r *Reader) HasEndedBefore(ctx context.Context, instance string, at time.Time) (bool, error) {
	if _, err := r.PlanRestore(ctx, Target{Instance: instance, At: at}); !IsUnreadable(err) {
		return errors.Is(err, ErrAfterEnd), nil // The plan of the restore reports any other error.
	}
	c, requested := r.client.selectInstance(r.servicePrefix, instance), base.NewWallTime(at)
	bases, err := c.listBases(ctx)
	if err != nil || len(bases) == 0 || slices.ContainsFunc(bases, func(b baseName) bool { return b.time >= requested }) {
		return false, err
	}
	last := bases[len(bases)-1]
	for listed, err := range c.listSegments(ctx, last.history, last.start) {
		if err != nil || listed.time >= requested {
			return false, err
		}
	}
	return r.findMark(instance, func(m mark) bool { return m.time >= requested }).time == 0, nil
}
