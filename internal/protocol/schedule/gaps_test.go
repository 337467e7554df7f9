package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestTicksContinueAfterTheCorrectionOfAForwardStep(t *testing.T) {
	start := base.NewWallTime(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	for step, laterGapCount := range map[time.Duration]int{50 * time.Second: 0, 24 * time.Hour: 10} {
		var current record.ScheduleRecord
		current.Through = start
		SkipTo(&current, &current.Through, start.Add(step))
		for range laterGapCount {
			SkipTo(&current, &current.Through, current.Through.Add(5*time.Second))
		}
		corrected := start.Add(3 * time.Second)
		require.Equal(t, corrected, *FindCursor(&current, corrected), step)
	}
}
