package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(6)
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		result := archiveScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, archiveScenario.RunSeed(seed, nil))
	}
}
