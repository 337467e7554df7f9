package bench

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// searchModel measures a system whose round holds the p99 if holdsP99 says so. The calls of a round are 1e9 times its rate factor.
func searchModel(t *testing.T, holdsP99 func(rateFactor float64, roundIndex int) bool) (result *capacityResult, roundCount int) {
	first := round{Duration: 2 * time.Second}
	result, err := measureCapacity(first, kernelSearchEffort, func(tried round) (*measurement, error) {
		require.Equal(t, first.Duration, tried.Duration)
		measured, latency := &measurement{FinishedCount: int64(1e9 * tried.RateFactor)}, time.Second
		if holdsP99(tried.RateFactor, roundCount) {
			latency = time.Millisecond
		}
		roundCount++
		measured.Latency.Record(latency)
		return measured, nil
	}, io.Discard)
	require.NoError(t, err)
	return result, roundCount
}

func getRateFactor(measured *measurement) float64 { return float64(measured.FinishedCount) / 1e9 }

func TestSearchFindsHighestRateThatHolds(t *testing.T) {
	for _, limit := range []float64{0.3, 1, 6, 7, 40} {
		result, _ := searchModel(t, func(rateFactor float64, _ int) bool { return rateFactor <= limit })
		require.True(t, result.atCapacity.holdsCapacityP99())
		require.LessOrEqual(t, getRateFactor(result.atCapacity), limit)
		require.Greater(t, getRateFactor(result.atCapacity), 0.999*limit/minSearchStep)
	}
	result, _ := searchModel(t, func(float64, int) bool { return false })
	require.False(t, result.atCapacity.holdsCapacityP99())
}

func TestSingleRoundChangesResultOfSearchByAtMostOneStep(t *testing.T) {
	for _, limit := range []float64{0.3, 7, 20} {
		_, roundCount := searchModel(t, func(rateFactor float64, _ int) bool { return rateFactor <= limit })
		for invertedIndex := range roundCount {
			result, _ := searchModel(t, func(rateFactor float64, roundIndex int) bool {
				return (rateFactor <= limit) != (roundIndex == invertedIndex)
			})
			require.LessOrEqual(t, getRateFactor(result.atCapacity), limit, "round %d", invertedIndex)
			require.Greater(t, getRateFactor(result.atCapacity), limit/minSearchStep/minSearchStep, "round %d", invertedIndex)
			for index, rateFactor := range fixedRateFactors {
				require.InDelta(t, rateFactor, getRateFactor(result.atFixedRates[index]), 0)
				require.Equal(t, rateFactor <= limit, result.atFixedRates[index].holdsCapacityP99())
			}
		}
	}
}

func TestSingleRoundThatHoldsIsNoCapacity(t *testing.T) {
	_, roundCount := searchModel(t, func(float64, int) bool { return false })
	for holdingIndex := range roundCount {
		result, _ := searchModel(t, func(_ float64, roundIndex int) bool { return roundIndex == holdingIndex })
		require.False(t, result.atCapacity.holdsCapacityP99(), "round %d", holdingIndex)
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
