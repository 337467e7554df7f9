package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// searchModel searches a system that holds the p99 up to shortLimit in short rounds, and up to fullLimit in full ones.
func searchModel(t *testing.T, shortLimit, fullLimit float64) (rateFactor float64, holds bool) {
	full := round{Duration: 8 * time.Second}
	measured, err := searchCapacity(full, func(tried round) (*measurement, error) {
		result, latency := &measurement{FinishedCount: int64(1000 * tried.RateFactor)}, time.Millisecond
		if tried.RateFactor > shortLimit || tried.Duration == full.Duration && tried.RateFactor > fullLimit {
			latency = time.Second
		}
		result.Latency.Record(latency)
		return result, nil
	}, io.Discard)
	require.NoError(t, err)
	return float64(measured.FinishedCount) / 1000, measured.holdsCapacityP99()
}

func TestSearchFindsHighestRateThatHoldsForFullRound(t *testing.T) {
	for _, limits := range [][2]float64{{0.3, 0.3}, {1, 1}, {7, 7}, {7, 6}} {
		rateFactor, holds := searchModel(t, limits[0], limits[1])
		require.True(t, holds)
		require.LessOrEqual(t, rateFactor, limits[1])
		require.Greater(t, rateFactor, limits[1]*0.85)
	}
	for _, shortLimit := range []float64{0, 2} {
		_, holds := searchModel(t, shortLimit, 0)
		require.False(t, holds)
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
