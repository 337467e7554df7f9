package schedule

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStepInAWrappingWeekdayRangeCountsSundayOnce(t *testing.T) {
	for weekdays, equivalent := range map[string]string{
		"FRI-MON/2": "FRI,SUN", "sat-fri/2": "SAT,MON,WED,FRI", "7-6/2": "SUN,TUE,THU,SAT", "WED,THU-TUE/3": "WED,THU,SUN", "SAT-SUN/2": "SAT",
		"FRI-MON": "FRI,SAT,SUN,MON", "1-7/2": "MON,WED,FRI,SUN", "*/2": "*/2",
	} {
		actual, err := ParseTicks("0 9 * * "+weekdays, nil)
		require.NoError(t, err)
		expected, err := ParseTicks("0 9 * * "+equivalent, nil)
		require.NoError(t, err)
		assert.Equal(t, expected.spec.Dow, actual.spec.Dow, weekdays)
	}
}
