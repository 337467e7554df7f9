package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildBuiltInPlan(t *testing.T, name string) *Plan {
	t.Helper()
	definition, err := Read(name)
	require.NoError(t, err)
	plan, err := NewPlan(definition, 1)
	require.NoError(t, err)
	return plan
}

// A fault whose targets are all taken by earlier ones is left out of a plan without an error.
func TestOperatorAndUpgradeScenariosKeepEveryFault(t *testing.T) {
	for _, name := range []string{"operator", "upgrade-replicated"} {
		plan := buildBuiltInPlan(t, name)
		plannedCounts := make(map[Kind]map[time.Duration]int)
		for _, event := range plan.Events {
			if plannedCounts[event.Kind] == nil {
				plannedCounts[event.Kind] = make(map[time.Duration]int)
			}
			plannedCounts[event.Kind][event.At] += len(event.Nodes)
		}
		for _, fault := range plan.Faults {
			require.GreaterOrEqual(t, plannedCounts[fault.Kind][fault.At], max(fault.Count, len(fault.Targets)), "%s: %s at %s", name, fault.Kind, fault.At)
		}
	}
}

func TestDiscoveryDropsADeadNodeForGoodAndAStoppedOneUntilItReturns(t *testing.T) {
	plan := buildBuiltInPlan(t, "operator")
	require.NotContains(t, plan.ListUnlistedNodes(7*time.Second), "payments-3")
	require.Subset(t, plan.ListUnlistedNodes(25*time.Second), []string{"payments-3", "labels-4"})
	require.NotContains(t, plan.ListUnlistedNodes(35*time.Second), "labels-4")
	require.Subset(t, plan.ListUnlistedNodes(60*time.Second), []string{"payments-3", "trucks-1", "trucks-2", "trucks-3"})
}

func TestCrashLoopDrawsItsIntervalsAndLengths(t *testing.T) {
	plan := buildBuiltInPlan(t, "crash-loop")
	lengths := make(map[time.Duration]bool)
	for index, event := range plan.Events[1:] {
		require.InDelta(t, 3.5, (event.Start - plan.Events[index].Start).Seconds(), 1.5)
		require.InDelta(t, 8, event.For.Seconds(), 7)
		lengths[event.For] = true
	}
	require.Greater(t, len(lengths), 30)
}
