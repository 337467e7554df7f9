package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

func TestForwardedStartTimeIsKeptThroughFailoverFromWrongClock(t *testing.T) {
	const delay = 2 * time.Minute
	for _, leaderOffset := range []time.Duration{-3 * time.Minute, 3 * time.Minute} {
		runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
			endTimes := map[string]time.Duration{}
			f.registerDurations(endTimes)
			f.restartWithGracePeriod(time.Second)
			leader, submitTime := f.findRunningMachine(), f.Elapsed()
			leader.Clock.SetOffset(leaderOffset)
			err := f.runOnNode(f.listOtherMachines(leader)[0], func(ctx context.Context, node *callkernel.Node) error {
				_, err := awaitDuration.Submit(ctx, node, "start", "WithStartTime", callkernel.WithStartTime(f.getTrueTime().Add(delay)))
				return err
			})
			killNode(leader)
			if err := errors.Join(err, f.waitForFailoverFrom(leader)); err != nil {
				return err
			}
			leader.Clock.SetOffset(0)
			leader.Start()
			f.Sleep(3 * delay)
			assert.InDelta(t, delay.Seconds(), (endTimes["WithStartTime"] - submitTime).Seconds(), 2, "the start with a leader offset of %s", leaderOffset)
			return nil
		})
	}
}
