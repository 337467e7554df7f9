package database

import (
	"database/sql/driver"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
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

// formatTime returns the text of an argument. Without four digits in the year, it could be neither scanned nor ordered.
func formatTime(value time.Time) (string, error) {
	if year := value.UTC().Year(); year < 0 || year > 9999 {
		return "", base.Errorf(base.CodeInvalidArgument, "a time argument has the year %d in UTC; SQLite supports 0 to 9999", year)
	}
	return value.UTC().Format(timeLayouts[0]), nil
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
