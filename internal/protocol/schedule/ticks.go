package schedule

import (
	"cmp"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	cron "github.com/netresearch/go-cron"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxSearchYears covers the longest gap between two leap days.
	maxSearchYears = 9
	allHours       = 1<<24 - 1
)

// Ticks is the immutable sequence of the times that a cron expression selects in a time zone.
type Ticks struct {
	// Expression has single spaces between its fields.
	Expression string
	spec       *cron.SpecSchedule
}

// ParseTicks parses a crontab expression, with an optional field for seconds. location applies unless that names its own.
func ParseTicks(expression string, location *time.Location) (*Ticks, error) {
	const fields = cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow
	expression = strings.Join(strings.Fields(expression), " ")
	parsed, err := cron.NewParser(fields | cron.Descriptor | cron.Extended | cron.DowOrDom).WithMaxSearchYears(maxSearchYears).Parse(expression)
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "cron expression %q: %w", expression, err)
	}
	spec, hasFixedTimes := parsed.(*cron.SpecSchedule)
	if !hasFixedTimes {
		return nil, base.Errorf(base.CodeInvalidArgument, `cron expression %q has no fixed times; write an interval like "*/5 * * * *"`, expression)
	}
	if !strings.Contains(expression, "TZ=") {
		spec.Location = cmp.Or(location, time.UTC)
	}
	ticks := &Ticks{Expression: expression, spec: spec}
	if ticks.GetNext(base.NewWallTime(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))) == 0 {
		return nil, base.Errorf(base.CodeInvalidArgument, "cron expression %q selects no date", expression)
	}
	return ticks, nil
}

// GetLocation returns the time zone.
func (t *Ticks) GetLocation() *time.Location { return t.spec.Location }

// GetFingerprint returns a hash of the expression and the time zone. It is stored, so it never changes.
func (t *Ticks) GetFingerprint() uint64 {
	return xxhash.Sum64String(t.Expression + "\x00" + t.spec.Location.String())
}

// GetNext returns the first tick that is later than after, or 0. A local time that occurs twice is one tick, unless the
// expression selects every hour.
func (t *Ticks) GetNext(after base.WallTime) base.WallTime {
	next := t.spec.Next(after.Time())
	for !next.IsZero() && t.spec.Hour&allHours != allHours && isRepeatedLocalTime(next.In(t.spec.Location)) {
		next = t.spec.Next(next)
	}
	return base.NewWallTime(next)
}

// isRepeatedLocalTime reports whether the clocks showed the same time before they were last set back.
func isRepeatedLocalTime(at time.Time) bool {
	start, _ := at.ZoneBounds()
	if start.IsZero() {
		return false
	}
	_, offset := at.Zone()
	_, previousOffset := start.Add(-time.Second).Zone()
	return at.Sub(start) < time.Duration(previousOffset-offset)*time.Second
}

// GetLatest returns the last tick that is not later than now, given one such tick. Its cost is logarithmic in their distance.
func (t *Ticks) GetLatest(tick, now base.WallTime) base.WallTime {
	for step := (now - tick) / 2; step >= base.WallTime(time.Second); step /= 2 {
		if later := t.GetNext(tick + step); later != 0 && later <= now {
			tick = later
		}
	}
	for later := t.GetNext(tick); later != 0 && later <= now; later = t.GetNext(tick) {
		tick = later
	}
	return tick
}
