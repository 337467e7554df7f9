package deadlineclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestProcessWithoutReadingNeverContinuesBeforeReachedTime(t *testing.T) {
	const day, reached, restart = 24 * time.Hour, time.Hour, time.Hour + time.Minute
	for name, test := range map[string]struct{ offset, settledOffset, wallError, expected time.Duration }{
		"correct clock":           {0, 0, 0, restart},
		"corrected recent step":   {-day + time.Hour, time.Hour, -time.Hour, restart},
		"corrected settled step":  {-day, -day, 0, restart},
		"reset hardware clock":    {0, 0, -10000 * day, reached},
		"distant earlier offsets": {-day, day, day - 2*time.Minute, reached},
	} {
		stored := record.DeadlineClock{Offset: test.offset, SettledOffset: test.settledOffset, ReachedTime: startTime.Add(reached)}
		now := newInstant(restart, test.wallError)
		c := continueClock(stored, 2, 0, now)
		require.Equal(t, test.expected, time.Duration(now.Wall.Add(c.Offset)-startTime), name)
	}
}
