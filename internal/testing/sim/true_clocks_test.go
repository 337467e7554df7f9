package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// With clock errors, selectNext accepts any early timeout of a Select that another process has started. This test checks those timeouts.
func TestSelectTimeoutSurvivesRestartWithTrueClocks(t *testing.T) {
	scenario, seedCount := signalsScenario, uint64(100)
	scenario.needsTrueClocks = true
	if testing.Short() {
		seedCount = 3
	}
	for seed := uint64(1); seed <= seedCount; seed++ {
		require.Empty(t, scenario.RunSeed(seed, nil).Failure, "seed %d", seed)
	}
}
