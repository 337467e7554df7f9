package servicewide

import (
	"context"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

// SelectInstancesOfTime replaces r.Instances, which must be the latest instances of the service, with those of the time r.At. It returns
// a notice for each instance that it omits although that may have existed then. It must precede Plan.
func (r *FileRestore) SelectInstancesOfTime(ctx context.Context) (notices []string, _ error) {
	if r.At.IsZero() {
		return nil, nil
	}
	removed, err := r.Reader.ListRemovedInstances(ctx, r.Instances)
	if err != nil {
		return nil, err
	}
	candidates := slices.Concat(r.Instances, removed)
	beginnings := make([]archive.Beginning, len(candidates))
	if err := archive.RunForEach(ctx, system.NewScheduler(), len(candidates), planTaskCount, func(ctx context.Context, index int) (err error) {
		beginnings[index], err = r.Reader.FindBeginning(ctx, candidates[index])
		return err
	}); err != nil {
		return nil, err
	}
	var selected, added []string
	for index, instance := range candidates {
		beginning, isRemoved := beginnings[index], index >= len(r.Instances)
		if isRemoved && beginning.Time.IsZero() {
			continue // The retention is deleting its objects.
		}
		if beginning.IsOriginal && beginning.Time.After(r.At) {
			if !isRemoved {
				added = append(added, instance)
			}
			notices = append(notices, fmt.Sprintf("instance %s is omitted: its archive begins at %s", instance, archive.FormatTime(beginning.Time)))
			continue
		}
		if isRemoved {
			if hasEnded, err := r.Reader.HasEndedBefore(ctx, instance, r.At); err != nil {
				return nil, err
			} else if hasEnded {
				notices = append(notices, fmt.Sprintf("instance %s is omitted: it has been removed, and its archive ends before %s",
					instance, archive.FormatTime(r.At)))
				continue
			}
		}
		selected = append(selected, instance)
	}
	switch {
	case len(selected) == 0: // The time precedes the archive, which Plan reports.
		return nil, nil
	case len(added) > 0 && !r.AllowsEarlier: // An instance can have had commits before its first base copy.
		return nil, base.Errorf(base.CodeExpired, "the archive of these instances begins after %s: %s. If they were added later, "+
			"pass --allow-earlier, which omits them, or select the others with --instance", archive.FormatTime(r.At), formatInstanceNames(added))
	}
	r.Instances = selected
	return notices, nil
}
