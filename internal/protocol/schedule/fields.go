package schedule

import (
	"fmt"
	"strings"
)

const (
	dayOfMonthField = "day of month"
	dayOfWeekField  = "day of week"
)

var fieldNames = []string{"second", "minute", "hour", dayOfMonthField, "month", dayOfWeekField}

// checkFields refuses text that the cron library misreads in an expression that it has accepted: it reads "?" as "*" in every
// field, ignores the end of a range that starts with either, and skips empty list items.
func checkFields(expression string) error {
	fields := strings.Fields(expression)
	if strings.Contains(fields[0], "TZ=") {
		fields = fields[1:]
	}
	for index, field := range fields {
		name := fieldNames[len(fieldNames)-len(fields)+index]
		if isDay := name == dayOfMonthField || name == dayOfWeekField; strings.Contains(field, "?") && (field != "?" || !isDay) {
			return fmt.Errorf(`the %s field is %q, but "?" is allowed only as a whole day field; `+
				"the first of six fields is the second, and there is no field for the year", name, field)
		}
		for item := range strings.SplitSeq(field, ",") {
			if item == "" {
				return fmt.Errorf("the %s field %q has an empty list item", name, field)
			}
			if strings.HasPrefix(item, "*-") {
				return fmt.Errorf(`the %s field %q has a range that starts with "*"; write its first value`, name, field)
			}
		}
	}
	return nil
}
