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
	maxSearchYears     = 9
	maxExpressionBytes = 1024
	allHours           = 1<<24 - 1
)

// Ticks is the immutable sequence of the times that a cron expression selects in a time zone.
type Ticks struct {
	// Expression has single spaces between its fields.
	Expression string
	location   *time.Location
	// spec works in UTC, on local times. The library's own conversion skips a day whose midnight does not exist.
	spec *cron.SpecSchedule
}

// ParseTicks parses a crontab expression, with an optional field for seconds. location applies unless that names its own.
func ParseTicks(expression string, location *time.Location) (*Ticks, error) {
	const fields = cron.SecondOptional | cron.Minute | cron.Hour | cron.Dom | cron.Month | cron.Dow
	if len(expression) > maxExpressionBytes {
		return nil, base.Errorf(base.CodeInvalidArgument, "the cron expression has %d bytes; the limit is %d", len(expression), maxExpressionBytes)
	}
	expression = strings.Join(strings.Fields(expression), " ")
	parser := cron.MustNewParser(fields | cron.Descriptor | cron.Extended | cron.DowOrDom).WithMaxSearchYears(maxSearchYears)
	parsed, err := parser.Parse(expression)
	if err == nil {
		err = checkFields(expression)
	}
	if err == nil {
		parsed, err = parser.Parse(expandWrappingWeekdays(expression))
	}
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "cron expression %q: %w", expression, err)
	}
	spec, hasFixedTimes := parsed.(*cron.SpecSchedule)
	if !hasFixedTimes {
		return nil, base.Errorf(base.CodeInvalidArgument, `cron expression %q has no fixed times; write an interval like "*/5 * * * *"`, expression)
	}
	if strings.Contains(expression, "TZ=") {
		location = spec.Location
	}
	spec.Location = time.UTC
	ticks := &Ticks{Expression: expression, location: cmp.Or(location, time.UTC), spec: spec}
	if ticks.GetNext(base.NewWallTime(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))) == 0 {
		return nil, base.Errorf(base.CodeInvalidArgument, "cron expression %q selects no date", expression)
	}
	return ticks, nil
}

// GetLocation returns the time zone.
func (t *Ticks) GetLocation() *time.Location { return t.location }

// GetFingerprint returns a hash of the expression and the time zone. It is stored, so it never changes.
func (t *Ticks) GetFingerprint() uint64 {
	return xxhash.Sum64String(t.Expression + "\x00" + t.location.String())
}

// GetNext returns the first tick that is later than after, or 0. Unless the expression selects every hour, a local time
// that occurs twice is one tick, and one that the clocks skip is a tick at that moment.
func (t *Ticks) GetNext(after base.WallTime) base.WallTime {
	isHourly := t.spec.Hour&allHours == allHours
	// Each iteration searches from cursor with the offset that applies at zoneTime.
	for cursor, zoneTime := after.Time(), after.Time().In(t.location); ; {
		offset := getOffset(zoneTime)
		local := t.spec.Next(cursor.UTC().Add(offset))
		next, zoneEnd := local.Add(-offset), getZoneEnd(zoneTime)
		switch isInZone := zoneEnd.IsZero() || next.Before(zoneEnd); {
		case local.IsZero():
			return 0
		case isInZone && !isHourly && isRepeatedLocalTime(next.In(t.location)):
			cursor = next
		case isInZone:
			return base.NewWallTime(next)
		case !isHourly && local.Before(zoneEnd.Add(getOffset(zoneEnd))):
			return base.NewWallTime(zoneEnd)
		default:
			cursor, zoneTime = zoneEnd.Add(-time.Second), zoneEnd
		}
	}
}

func getOffset(at time.Time) time.Duration {
	_, seconds := at.Zone()
	return time.Duration(seconds) * time.Second
}

// getZoneEnd returns a later time before which the offset of at does not change, or zero if it never does.
func getZoneEnd(at time.Time) time.Time {
	_, end := at.ZoneBounds()
	if !end.IsZero() && !end.After(at) { // For a zone's recurring rule, ZoneBounds ends a leap year one day early.
		return at.Add(time.Hour)
	}
	return end
}

// isRepeatedLocalTime reports whether the clocks showed the same time before they were last set back.
func isRepeatedLocalTime(at time.Time) bool {
	start, _ := at.ZoneBounds()
	return !start.IsZero() && at.Sub(start) < getOffset(start.Add(-time.Second))-getOffset(at)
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
