package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBacklogDrainsWithinBounds(t *testing.T) {
	if testing.Short() {
		t.Skip("each variant simulates 12,000 calls")
	}
	for seed, variant := range backlogVariants {
		t.Run(variant.name, func(t *testing.T) {
			result := backlogScenario.runOnce(uint64(seed), nil)
			require.Empty(t, result.Failure)
			require.Equal(t, variant.crashesAgain, result.Counters["backlog_calls_at_second_crash"] > 0)
		})
	}
}
