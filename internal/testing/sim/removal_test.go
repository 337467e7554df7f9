package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// newParentPlan returns a call to service whose run has a done child at childService, and then sleeps.
func newParentPlan(service, childService string, sleep time.Duration) workload.Plan {
	plan := newLongPlan(workload.Behavior{Children: []workload.Call{{Service: childService}}, Sleep: sleep})
	plan.Service = service
	return plan
}

func TestDrainWaitsForOpenParentThroughCrashes(t *testing.T) {
	runScript(t, func(s *script) {
		id := s.commitCall(newParentPlan("booking", "payments", 10*time.Minute))
		s.Sleep(time.Second)
		for _, crashed := range s.nodes {
			require.ErrorContains(t, s.callee.drainKernel(), "peer booking-1 may still need the instance")
			crashed.Kill()
			crashed.Disk.LosePower()
			s.waitUntilServing()
		}
		s.startCancel(id)
		require.NoError(t, s.callee.drainKernel())
		assert.EqualValues(t, 1, s.GetCounter("compensation_queued"))
		require.NoError(t, s.callee.Process.Kernel.CancelDrain(s.callee.Process.Context()))
	})
}

func TestNewInstanceWaitsForNoOtherService(t *testing.T) {
	runScript(t, func(s *script) {
		added, entries := s.addNode("payments"), s.Directory()
		for index := range 300 {
			entries = append(entries, callkernel.Instance{Name: fmt.Sprint("worker-", index), Service: "worker", Address: fmt.Sprint("worker-", index, ":1")})
		}
		s.rollOutDirectory(append(entries, added.Entry), time.Millisecond)
		added.Start()
		s.Sleep(10 * time.Second)
		stats, err := added.GetStats()
		require.NoError(t, err)
		assert.Equal(t, callkernel.ModeActive, stats.Mode)
		s.rollOutDirectory(append(entries[:2], added.Entry), time.Millisecond)
	})
}

func TestParentOfRestoredCoordinatorIsNotSentAgain(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		id := s.commitCall(newParentPlan("payments", "booking", time.Hour))
		s.Sleep(time.Minute)
		source := s.takeBackup(o, s.callee)
		s.requireStateAfter(time.Minute, s.commitCall(shortPlan), callkernel.StateDone)
		require.NoError(t, o.restoreAsCopy(source))
		require.NoError(t, o.finishRecoveries())
		err := s.caller.Process.Kernel.ResolveCall(s.caller.Process.Context(), id, callkernel.Resolution{State: callkernel.StatePending})
		assert.ErrorContains(t, err, "has made child calls")
		require.NoError(t, s.caller.Process.Kernel.ResolveCall(s.caller.Process.Context(), id, callkernel.Resolution{State: callkernel.StateFailed}))
	})
}

func TestResultOfKeyedCallOutlastsRetentionAndPowerLoss(t *testing.T) {
	runScript(t, func(s *script) {
		plan := newShortPlan(workload.Behavior{ResponseBytes: 4 << 10})
		plan.Resubmissions = 1
		id := s.commitCall(plan)
		s.Sleep(12 * time.Hour)
		s.caller.Kill()
		s.caller.Disk.LosePower()
		s.requireStateAfter(11*time.Hour, id, callkernel.StateDone)
		s.Sleep(2 * time.Hour)
		require.ErrorIs(t, s.caller.Process.Kernel.View(s.caller.Process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.GetStatus(ctx, id)
			return err
		}), callkernel.ErrExpired)
	})
}
