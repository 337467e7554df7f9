package sim

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// TestKnownIssue calls a listed, keyed service of which one instance has been down since "init", which needs every node, returned the lock.
// The control kills that instance 10 s later.
func TestKnownIssue(t *testing.T) {
	const siblingCount, callCount = 4, 20
	scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
		s.addService(workload.Target{Service: "payments", Weight: 1})
		caller, victim := s.addNode("booking"), s.addNode("payments")
		for range siblingCount {
			s.addNode("payments")
		}
		s.Start()
		for s.GetLock("payments") == nil {
			s.Sleep(time.Microsecond * 100)
		}
		if os.Getenv("CONTROL") == "1" {
			s.Sleep(10 * time.Second)
		}
		victim.Kill()
		victim.BeginOutage()
		s.Sleep(10 * time.Second)
		if err := s.WaitUntil(time.Minute, caller.CheckServing); err != nil {
			return err
		}
		doneCount := 0
		for index := range callCount {
			plan := workload.Plan{Call: workload.Call{Service: "payments", RoutingKey: fmt.Sprint("key-", index)}, Token: s.Random().Uint64()}
			caller.startPlan(plan, func(outcome workload.Outcome) {
				if outcome.State == callkernel.StateDone {
					doneCount++
				}
			})
		}
		if s.Sleep(time.Minute); doneCount == 0 {
			return fmt.Errorf("BUG: 0 of %d calls are done, expected those for the shards of the %d running instances", callCount, siblingCount)
		}
		return nil
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}
