package audit

import (
	"fmt"
	"slices"
	"time"
)

// CountClosings returns the number of accounting days that were closed.
func (s *Snapshot) CountClosings() int { return len(s.closings) }

// ListClosingViolations expects one closing per period, without a gap, at least from first through last.
func (s *Snapshot) ListClosingViolations(period time.Duration, first, last time.Time) (violations []string) {
	closings := slices.SortedFunc(slices.Values(s.closings), time.Time.Compare)
	counts := map[int64]int{}
	for _, closing := range closings {
		counts[closing.Unix()]++
	}
	if first = first.Truncate(period).Add(period); len(closings) > 0 {
		first = slices.MinFunc([]time.Time{first, closings[0]}, time.Time.Compare)
		last = slices.MaxFunc([]time.Time{last, closings[len(closings)-1]}, time.Time.Compare)
	}
	for tick := first; !tick.After(last); tick = tick.Add(period) {
		if count := counts[tick.Unix()]; count != 1 {
			violations = append(violations, fmt.Sprintf("the tick at %s has %d closings", tick.UTC().Format(time.DateTime), count))
		}
	}
	return violations
}
