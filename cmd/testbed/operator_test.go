package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOperatorReplacesEveryNodeAndLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("the nodes need time to copy their replicas")
	}
	t.Parallel()
	run := startTestbed(t, "run", "testdata/operator.yaml", "--json")
	result := run.requireReport(t)
	requireNothingLost(t, &result)
	require.Len(t, result.Faults, 5)
	require.GreaterOrEqual(t, result.SnapshotsSent, 12, "each of the 4 instances gets 3 new copies")
	require.Contains(t, run.stderr.String(), "replace of booking-3")
}

func TestOverloadIsComparedWithTheGivenCapacity(t *testing.T) {
	t.Parallel()
	result := startTestbed(t, "run", "testdata/overload.yaml", "--json", "--capacity", "10").requireReport(t)
	require.Equal(t, new(10.0), result.CapacityPerSecond)
	require.InDelta(t, 5, result.OverloadSeconds, 0)
	require.NotNil(t, result.GoodputRatio)
}
