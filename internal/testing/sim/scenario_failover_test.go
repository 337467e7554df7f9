package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailoverSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(12)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		result := failoverScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, failoverScenario.RunSeed(seed, nil))
	}
}
