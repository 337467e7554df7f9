package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/workload"
)

func TestQueuedCallsThatKillTheProcessLateAllFailInTime(t *testing.T) {
	const fatalCount, healthyCount = 24, 6
	runScript(t, func(s *script) {
		s.appConfig.ConcurrencyLimit = 3
		s.callee.Restart()
		for index := range fatalCount + healthyCount {
			behavior := workload.Behavior{Duration: time.Duration(index%7+1) * 200 * time.Millisecond, Failure: workload.FailureExit}
			if index%5 == 0 {
				behavior = workload.Behavior{Duration: 20 * time.Second}
			}
			s.startPlan(newLongPlan(behavior))
		}
		s.Sleep(livenessTimeout)
		assert.LessOrEqual(t, s.GetCounter("fault_handler_exit"), uint64(12*fatalCount))
		assert.EqualValues(t, fatalCount, s.caller.app.GetCounters().Failed)
		assert.EqualValues(t, healthyCount, s.caller.app.GetCounters().Done)
	})
}
