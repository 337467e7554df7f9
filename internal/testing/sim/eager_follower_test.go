package sim

import (
	"fmt"
	"testing"
	"time"
)

// A follower that has just connected has no measured delay, and Raft sends it no entries until its next heartbeat.
func TestRestartedFollowerDelaysNoCommit(t *testing.T) {
	runFleetScript(t, keyedTrucks, 3, func(f *fleet) (err error) {
		callFor := func(duration, timeout time.Duration) {
			for end := f.Elapsed() + duration; err == nil && f.Elapsed() < end; {
				err = f.callInstance(soleInstance, timeout)
			}
		}
		f.callAllInstancesFor(time.Second)
		followers := f.listOtherMachines(f.findPreferredMachine())
		for index := range 4 {
			follower := followers[index%len(followers)]
			endOutage := follower.BeginOutage()
			follower.Kill()
			callFor(time.Duration(100+60*index)*time.Millisecond, time.Second)
			endOutage()
			if callFor(time.Second, 20*time.Millisecond); err != nil {
				return fmt.Errorf("restart %d, of %s: %w", index, follower.Name, err)
			}
		}
		return nil
	})
}
