package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostDiskSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(25)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		result := lostDisksScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, lostDisksScenario.RunSeed(seed, nil))
	}
}
