package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func (f *fleet) countTakeovers() (takeoverCount uint64) {
	for _, m := range f.machines {
		takeoverCount += m.Process.Node.GetStats().Takeovers
	}
	return takeoverCount
}

func (f *fleet) startCallsFor(duration time.Duration) {
	for end := f.Elapsed() + duration; f.Elapsed() < end; f.Sleep(50 * time.Millisecond) {
		f.startPlan(f.newPlan(soleInstance))
	}
}

// Either follower can win the election, and the paused node resumes just after it.
func TestInstanceStaysWithTheNodeThatReplacedItsUnresponsiveLeader(t *testing.T) {
	runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
		preferred := f.findPreferredMachine()
		for round := range 8 {
			f.startCallsFor(15*time.Second + time.Duration(round)*50*time.Millisecond)
			startCount := f.countTakeovers()
			preferred.Process.Pause()
			f.startCallsFor(2 * time.Second)
			preferred.Process.Resume()
			f.startCallsFor(2 * time.Second)
			if count := f.countTakeovers() - startCount; count != 1 {
				return fmt.Errorf("round %d had %d takeovers", round, count)
			}
		}
		return f.waitUntilRunningOn(preferred, 5*time.Second)
	})
}

// The congestion varies around the level from which moves wait and changes of reports are delayed.
func TestCongestedNodesHandOverOnceAndCountNoFailover(t *testing.T) {
	for _, typical := range []time.Duration{6 * time.Millisecond, 30 * time.Millisecond} {
		t.Run(typical.String(), func(t *testing.T) {
			runFleetScript(t, listedTrucks, 3, func(f *fleet) error {
				preferred, latency := f.findPreferredMachine(), f.Network.Latency
				for round := range 8 {
					startCount := f.countTakeovers() - preferred.Process.Node.GetStats().Takeovers
					endOutage := preferred.BeginOutage()
					preferred.Kill()
					f.startCallsFor(time.Second)
					f.Network.Latency = world.Latency{Typical: typical, Tail: 200 * time.Millisecond}
					f.startCallsFor(3 * time.Second)
					endOutage()
					f.startCallsFor(35 * time.Second)
					f.Network.Latency = latency
					stats := preferred.Process.Node.GetStats()
					if count := f.countTakeovers() - startCount; count != 2 || stats.Takeovers != 1 || stats.Failovers > 0 {
						return fmt.Errorf("round %d had %d takeovers, and %d of the %d on the preferred node count as failovers",
							round, count, stats.Failovers, stats.Takeovers)
					}
				}
				return nil
			})
		})
	}
}
