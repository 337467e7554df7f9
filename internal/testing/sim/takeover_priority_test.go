package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// A surviving instance runs transactions of 20 ms without a break.
func TestInstanceOfCongestedNodeYieldsToTakeover(t *testing.T) {
	for _, test := range []struct {
		tickDelay          time.Duration
		minCount, maxCount int
	}{{0, 80, 100}, {20 * time.Millisecond, 3, 15}} {
		runFleetScript(t, callkernel.Service{Name: "trucks", Instances: 3, Keyed: true}, 3, func(f *fleet) error {
			for _, m := range f.machines {
				m.TickDelay = test.tickDelay
			}
			f.callAllInstancesFor(15 * time.Second)
			survivor, victim, count, isStopped := f.findActivation("trucks.0"), f.findActivation("trucks.1").process.Instance, 0, false
			survivor.process.Go(func() {
				for err := error(nil); err == nil && !isStopped; count++ {
					err = survivor.kernel.Update(survivor.ctx, func(context.Context, *callkernel.Tx) error {
						return f.SleepContext(survivor.process.Context(), 20*time.Millisecond)
					})
				}
			})
			countTransactions := func() int {
				count = 0
				f.Sleep(2 * time.Second)
				return count
			}
			defer victim.BeginOutage()()
			victim.Kill()
			during, _, after := countTransactions(), countTransactions(), countTransactions()
			if isStopped = true; during < test.minCount || during > test.maxCount || after < 80 {
				return fmt.Errorf("%d transactions ran during the takeover and %d after it, expected %+v and at least 80", during, after, test)
			}
			return nil
		})
	}
}
