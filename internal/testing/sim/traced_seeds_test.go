package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

func TestKeyOfOpenCallIsNotRenewedAtEachShortRetention(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		s.limits.Retention, s.limits.IdempotencyKeyRetention = 10*time.Millisecond, 10*time.Millisecond
		s.caller.Restart()
		s.Sleep(time.Minute)
		plan := newLongPlan(workload.Behavior{Duration: 20 * time.Second})
		plan.Resubmissions = 1
		s.requireStateAfter(5*time.Second, s.commitCall(plan), callkernel.StateRunning)
		pointCount := 0
		s.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
			if instance == s.caller.Instance && point == "after_commit" {
				pointCount++
			}
		}
		s.Sleep(10 * time.Second)
		s.ReachPoint = nil
		assert.Positive(t, pointCount)
		assert.Less(t, pointCount, 100, "commits of the caller in 10 seconds")
	})
}
