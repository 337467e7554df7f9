package schedule

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const daysPerWeek = 7

var steppedRangePattern = regexp.MustCompile(`([^,/-]+)-([^,/-]+)/([^,]+)`)

// expandWrappingWeekdays replaces each weekday range of a valid expression that wraps and has a step, such as FRI-MON/2, by a list.
// The cron library steps through 7 and 0, which are both Sunday.
func expandWrappingWeekdays(expression string) string {
	start := strings.LastIndexByte(expression, ' ') + 1
	return expression[:start] + steppedRangePattern.ReplaceAllStringFunc(expression[start:], func(text string) string {
		match := steppedRangePattern.FindStringSubmatch(text)
		first, last := parseWeekday(match[1]), parseWeekday(match[2])
		step, _ := strconv.Atoi(match[3]) // The library has checked it.
		if first <= last {
			return text
		}
		var days []string
		for day := first; day <= last+daysPerWeek; day += min(step, daysPerWeek) {
			days = append(days, strconv.Itoa(day%daysPerWeek))
		}
		return strings.Join(days, ",")
	})
}

func parseWeekday(text string) int {
	if day, err := strconv.Atoi(text); err == nil {
		return day
	}
	return slices.Index([]string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}, strings.ToLower(text))
}
