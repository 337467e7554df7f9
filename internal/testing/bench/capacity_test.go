package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// searchModel searches a system that holds the p99 up to limit, except that the round with invertedIndex has the opposite outcome.
func searchModel(t *testing.T, limit float64, invertedIndex int) (rateFactor float64, holds bool, roundCount int) {
	first := round{Duration: 8 * time.Second}
	measured, err := searchCapacity(first, func(tried round) (*measurement, error) {
		require.Equal(t, first.Duration, tried.Duration)
		result, latency := &measurement{FinishedCount: int64(1000 * tried.RateFactor)}, time.Millisecond
		if (tried.RateFactor > limit) != (roundCount == invertedIndex) {
			latency = time.Second
		}
		roundCount++
		result.Latency.Record(latency)
		return result, nil
	}, io.Discard)
	require.NoError(t, err)
	return float64(measured.FinishedCount) / 1000, measured.holdsCapacityP99(), roundCount
}

func TestSearchFindsHighestRateThatHolds(t *testing.T) {
	for _, limit := range []float64{0.3, 1, 6, 7} {
		rateFactor, holds, _ := searchModel(t, limit, -1)
		require.True(t, holds)
		require.LessOrEqual(t, rateFactor, limit)
		require.Greater(t, rateFactor, limit/finalStep)
	}
	_, holds, _ := searchModel(t, 0, -1)
	require.False(t, holds)
}

func TestNoSingleRoundChangesResultOfSearch(t *testing.T) {
	for _, limit := range []float64{0, 0.3, 7} {
		expectedFactor, expectedHolds, roundCount := searchModel(t, limit, -1)
		for invertedIndex := range roundCount {
			rateFactor, holds, _ := searchModel(t, limit, invertedIndex)
			require.Equal(t, expectedFactor, rateFactor, "limit %v, round %d", limit, invertedIndex)
			require.Equal(t, expectedHolds, holds)
		}
	}
}

func TestCapacityNeedsNoFurtherNodes(t *testing.T) {
	for _, coreCount := range []int{1, 2, 8, 32} {
		selected := benchmarks["capacity"]
		selected.instanceCount = nodesPerCore * coreCount
		instances, _ := selected.buildTopology()
		counts := map[string]int{}
		for _, instance := range instances {
			counts[instance.Service]++
		}
		require.Greater(t, len(counts), 1)
		for service, count := range counts {
			require.GreaterOrEqual(t, count, 3, service)
		}
	}
}
