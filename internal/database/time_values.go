package database

import (
	"database/sql/driver"
	"strings"
	"time"
)

// timeLayouts are the formats that SQLite's date functions accept, and that of time.Time.String,
// which modernc.org/sqlite writes. Arguments use the first, in UTC, so that text order is time order.
var timeLayouts = []string{
	"2006-01-02 15:04:05.999999999-07:00",
	"2006-01-02 15:04:05.999999999",
	"2006-01-02 15:04:05.999999999Z07:00",
	time.RFC3339Nano,
	"2006-01-02T15:04:05.999999999",
	"2006-01-02 15:04",
	"2006-01-02T15:04",
	time.DateOnly,
	"2006-01-02 15:04:05.999999999 -0700 MST",
}

// shortLayouts are prefixes of timeLayouts[0], shortest first. CURRENT_DATE and CURRENT_TIMESTAMP store two of them.
var shortLayouts = []string{time.DateOnly, "2006-01-02 15:04", "2006-01-02 15:04:05.999999999"}

// formatTime returns the text of an argument. timeLayouts[0] gives the greatest of the texts for one time. A lower bound gets
// the least, so a range is right for stored values of any of shortLayouts too.
func formatTime(value time.Time, isLowerBound bool) string {
	if isLowerBound {
		for _, layout := range shortLayouts {
			text := value.UTC().Format(layout)
			if parsed, err := time.Parse(layout, text); err == nil && parsed.Equal(value) {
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
	withoutMonotonic, _, _ := strings.Cut(text, " m=")
	for _, layout := range timeLayouts {
		if parsed, err := time.ParseInLocation(layout, withoutMonotonic, time.UTC); err == nil {
			return parsed
		}
	}
	return text
}
