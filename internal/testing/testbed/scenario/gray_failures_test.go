package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The scenario names its targets, whose roles follow from the placement. The second placed node takes over from the first.
func TestGrayFailuresHitEachLeaderAndThenALastFollower(t *testing.T) {
	plan := buildBuiltInPlan(t, "gray-failures")
	require.NotEmpty(t, plan.Events)
	for _, event := range plan.Events {
		node, _ := plan.GetNode(event.Nodes[0])
		expectedIndex := 0
		if event.Start >= time.Minute {
			expectedIndex = 2
		}
		placed := plan.ListPlacedNodes(plan.GetService(node.Service))[node.Service+".0"]
		require.Equal(t, placed[expectedIndex], node.Name, "%s at %s", event.Kind, event.Start)
	}
}
