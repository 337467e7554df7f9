package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestTimerIsKeptThroughRestartAfterClockCorrection(t *testing.T) {
	const delay = 30 * time.Minute
	for name, test := range map[string]struct{ stepDuration, idleDuration time.Duration }{
		"short step": {3 * time.Second, 11 * time.Second},
		"long step":  {9 * time.Minute, 11 * time.Second},
	} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			endTimes := map[string]time.Duration{}
			f.registerDurations(endTimes)
			f.restartWithGracePeriod(time.Second)
			f.Sleep(5 * time.Minute)
			leader, expectedEnd := f.findActivation(soleInstance), f.Elapsed()+delay
			for _, clockOffset := range []time.Duration{0, -time.Hour} {
				f.findRunningMachine().Clock.SetOffset(clockOffset)
				if err := leader.kernel.Update(leader.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := durationTimer.Set(ctx, tx, delay, clockOffset.String())
					return err
				}); err != nil {
					return err
				}
			}
			f.Sleep(test.stepDuration)
			f.findRunningMachine().Clock.SetOffset(0)
			f.Sleep(test.idleDuration)
			f.restartWithGracePeriod(time.Second)
			f.Sleep(expectedEnd + 5*time.Second - f.Elapsed())
			assert.Len(t, endTimes, 2, name)
			for clockOffset, endTime := range endTimes {
				assert.InDelta(t, expectedEnd.Seconds(), endTime.Seconds(), 2, "%s: the timer set at a clock offset of %s", name, clockOffset)
			}
			return nil
		})
	}
}
