package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestTicksIgnoreForwardStepUntilItHasLasted(t *testing.T) {
	for _, missed := range []callkernel.MissedPolicy{callkernel.FireAllMissed, callkernel.FireLatestMissed} {
		runScheduleScript(t, 1, callkernel.Schedule{Cron: "*/10 * * * *", Missed: missed, Overlap: callkernel.AllowOverlap}, func(s *scheduleScript) {
			s.Start()
			s.Sleep(5 * time.Minute)
			s.instance.Clock.SetOffset(time.Hour)
			s.Sleep(6 * time.Minute)
			s.restartWithClock(time.Hour, 2*time.Minute) // The step is stored with the tick.
			s.instance.Clock.SetOffset(0)
			s.Sleep(12 * time.Minute)
			assert.Equal(t, "01 00:10, 01 00:20", s.listTicks())

			s.instance.Clock.SetOffset(30 * time.Minute)
			s.Sleep(9 * time.Minute)
			assert.Equal(t, "01 00:10, 01 00:20, 01 00:30", s.listTicks())
			s.Sleep(4 * time.Minute)
			expected := map[callkernel.MissedPolicy]string{callkernel.FireAllMissed: "01 00:40, 01 00:50, 01 01:00", callkernel.FireLatestMissed: "01 01:00"}
			assert.Equal(t, "01 00:10, 01 00:20, 01 00:30, "+expected[missed], s.listTicks())
		})
	}
}
