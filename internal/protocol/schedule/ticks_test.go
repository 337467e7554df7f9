package schedule

import (
	"testing"
	"time"
	_ "time/tzdata" // for machines without a time zone database

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const localFormat = "2006-01-02 15:04 -0700"

func parseTime(t *testing.T, text string) base.WallTime {
	parsed, err := time.Parse(localFormat, text)
	require.NoError(t, err)
	return base.NewWallTime(parsed)
}

func parseTicksIn(t *testing.T, expression, zone string) *Ticks {
	location, err := time.LoadLocation(zone)
	require.NoError(t, err)
	ticks, err := ParseTicks(expression, location)
	require.NoError(t, err)
	return ticks
}

func TestTicksFollowLocalTime(t *testing.T) {
	for _, test := range []struct {
		expression, zone string
		// times has the start, and then the ticks.
		times []string
	}{
		{"30 2 * * *", "Europe/Oslo", []string{"2027-03-27 00:00 +0100", "2027-03-27 02:30 +0100", "2027-03-28 03:00 +0200", "2027-03-29 02:30 +0200"}},
		{"30 2,3 * * *", "Europe/Oslo", []string{"2027-03-27 03:30 +0100", "2027-03-28 03:00 +0200", "2027-03-28 03:30 +0200"}},
		{"30 2 * * *", "Europe/Oslo", []string{"2027-10-30 02:30 +0200", "2027-10-31 02:30 +0200", "2027-11-01 02:30 +0100"}},
		{"30 1 * * *", "America/New_York", []string{"2027-11-06 01:30 -0400", "2027-11-07 01:30 -0400", "2027-11-08 01:30 -0500"}},
		{"30 * * * *", "Europe/Oslo", []string{"2027-10-31 01:30 +0200", "2027-10-31 02:30 +0200", "2027-10-31 02:30 +0100", "2027-10-31 03:30 +0100"}},
		{"@daily", "America/Santiago", []string{"2027-09-04 00:00 -0400", "2027-09-05 01:00 -0300", "2027-09-06 00:00 -0300"}},
		{"0 9 * * *", "Asia/Kolkata", []string{"2027-01-01 05:10 +0530", "2027-01-01 09:00 +0530"}},
		{" CRON_TZ=Asia/Tokyo  0 9\t* * mon-fri\n", "UTC", []string{"2027-01-08 10:00 +0900", "2027-01-11 09:00 +0900"}},
		{"0 0 13 * 7", "UTC", []string{"2027-01-09 00:00 +0000", "2027-01-10 00:00 +0000", "2027-01-13 00:00 +0000"}},
		{"0 2 1 1 *", "Europe/Oslo", []string{"2040-06-01 00:00 +0200", "2041-01-01 02:00 +0100"}},
		{"0 0 L * *", "UTC", []string{"2027-02-01 00:00 +0000", "2027-02-28 00:00 +0000"}},
		{"0 0 29 2 *", "UTC", []string{"2096-03-01 00:00 +0000", "2104-02-29 00:00 +0000"}},
	} {
		ticks := parseTicksIn(t, test.expression, test.zone)
		tick := parseTime(t, test.times[0])
		for _, expected := range test.times[1:] {
			tick = ticks.GetNext(tick)
			require.Equal(t, expected, tick.Time().In(ticks.GetLocation()).Format(localFormat), "%q in %s", test.expression, test.zone)
		}
	}
}

// An error in the handling of daylight saving time shows as a day with another number of ticks.
func TestDailyTickFiresOnceOnEachDay(t *testing.T) {
	for _, zone := range []string{"Europe/Oslo", "America/New_York", "America/Santiago", "America/Havana", "Australia/Lord_Howe", "Africa/Cairo"} {
		for _, expression := range []string{"0 0 * * *", "30 0 * * *", "45 1 * * *", "0 2 * * *", "15 2 * * *", "0 3 * * *", "30 23 * * *"} {
			ticks := parseTicksIn(t, expression, zone)
			tick := ticks.GetNext(parseTime(t, "2027-01-01 12:00 +0000"))
			for range 366 {
				next := ticks.GetNext(tick)
				require.InDelta(t, 24, time.Duration(next-tick).Hours(), 1, "%q after %s", expression, tick.Time().In(ticks.GetLocation()))
				tick = next
			}
		}
	}
}

func TestInvalidExpressionsAreRefused(t *testing.T) {
	for _, expression := range []string{
		"", "* * *", "0 24 * * *", "0 0 30 2 *", "@every 5m", "@reboot", "@triggered", "TZ=Mars/Base 0 0 * * *", "TZ=UTC",
	} {
		_, err := ParseTicks(expression, nil)
		require.Equal(t, base.CodeInvalidArgument, base.GetCode(err), expression)
	}
}

func TestTextThatItsFieldDoesNotAllowIsRefused(t *testing.T) {
	for expression, expectedField := range map[string]string{
		"0 12 * * ? *": "month", "0/15 * * * ? *": "month", "0 12 ? * MON-FRI *": "", "? * * * *": "minute", "? 0 0 * * *": "second",
		"0 12 ? * * *": "hour", "TZ=UTC 0 ? * * *": "hour", "0 0 ?/2 * *": "day of month", "0 0 * * ?,MON": "day of week",
		"0 0 ?-5 * *": "day of month", "*-30 * * * *": "minute", "0 1,*-6/2 * * *": "hour", "0 0 * * *-FRI": "day of week",
		"0,,30 * * * *": "minute", "0 0 1, * *": "day of month",
	} {
		_, err := ParseTicks(expression, nil)
		require.Equal(t, base.CodeInvalidArgument, base.GetCode(err), expression)
		if expectedField != "" { // Otherwise the library refuses it.
			require.ErrorContains(t, err, "the "+expectedField+" field", expression)
		}
	}
	for _, expression := range []string{"0 12 * * ?", "0 0 12 ? * MON", "CRON_TZ=UTC 0 0 12 * * ?", "TZ=UTC @daily", "*/5 1-3,7 L-2 * *"} {
		_, err := ParseTicks(expression, nil)
		require.NoError(t, err, expression)
	}
}

func TestLatestTickEqualsThatOfLinearSearch(t *testing.T) {
	start := parseTime(t, "2027-03-20 00:00 +0000")
	for _, expression := range []string{"*/7 * * * *", "30 2 * * *", "* * 9 * * MON", "0 0 1 * *"} {
		ticks := parseTicksIn(t, expression, "Europe/Oslo")
		first := ticks.GetNext(start)
		for now, expected := first, first; now < start.Add(20*24*time.Hour); now = now.Add(47 * time.Minute) {
			for ticks.GetNext(expected) <= now {
				expected = ticks.GetNext(expected)
			}
			require.Equal(t, expected, ticks.GetLatest(first, now), "%q at %s", expression, now.Time())
		}
	}
}
