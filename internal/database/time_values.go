package database

import (
	"database/sql/driver"
	"strings"
	"time"
)

// timeLayouts and shortLayouts are the formats that SQLite's date functions accept, and that of time.Time.String,
// which modernc.org/sqlite writes. Arguments use the first, in UTC, so that text order is time order.
var timeLayouts = []string{
	"2006-01-02 15:04:05.999999999-07:00",
	"2006-01-02 15:04:05.999999999Z07:00",
	time.RFC3339Nano,
	"2006-01-02T15:04:05.999999999",
	"2006-01-02T15:04",
	"2006-01-02 15:04:05.999999999 -0700 MST",
}

// shortLayouts are the prefixes of timeLayouts[0], shortest first. CURRENT_DATE and CURRENT_TIMESTAMP store two of them.
// A time that is scanned from one has its location, which equals UTC, so that formatTime can return the same text.
var shortLayouts = []struct {
	layout   string
	location *time.Location
}{
	{time.DateOnly, time.FixedZone("UTC", 0)},
	{"2006-01-02 15:04", time.FixedZone("UTC", 0)},
	{"2006-01-02 15:04:05.999999999", time.FixedZone("UTC", 0)},
}

// formatTime returns the text of an argument. Of the texts for one time, a lowerBound gets the least and an upperBound the
// greatest, so a range is right for stored values of any of shortLayouts too.
func formatTime(value time.Time, bound rangeBound) string {
	for _, short := range shortLayouts {
		if bound == lowerBound || bound == noBound && value.Location() == short.location {
			text := value.UTC().Format(short.layout)
			if parsed, err := time.Parse(short.layout, text); err == nil && parsed.Equal(value) {
				return text
			}
		}
	}
	return value.UTC().Format(timeLayouts[0])
}

// isTimeType reports whether text in a column of the upper-case declaredType scans as a time.Time.
func isTimeType(declaredType string) bool {
	return declaredType == "DATE" || declaredType == "DATETIME" || declaredType == "TIMESTAMP"
}

// parseTime returns text as a time.Time, or unchanged if it has none of timeLayouts.
func parseTime(text string) driver.Value {
	for _, short := range shortLayouts {
		if parsed, err := time.ParseInLocation(short.layout, text, short.location); err == nil {
			return parsed
		}
	}
	withoutMonotonic, _, _ := strings.Cut(text, " m=")
	for _, layout := range timeLayouts {
		if parsed, err := time.ParseInLocation(layout, withoutMonotonic, time.UTC); err == nil {
			return parsed
		}
	}
	return text
}
