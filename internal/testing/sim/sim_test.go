package sim

import (
	"cmp"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestSeedsPassAndTracingDoesNotChangeThem(t *testing.T) {
	seedCount := uint64(10)
	if testing.Short() {
		seedCount = 3
	}
	hashes := map[uint64]bool{}
	for seed := range seedCount {
		result := faultsScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, faultsScenario.RunSeed(seed, func(world.TraceEntry) {}))
		hashes[result.TraceHash] = true
	}
	assert.Len(t, hashes, int(seedCount))
}

func TestFailureHasTimelineOfItsCallAndCommand(t *testing.T) {
	var callID base.CallID
	scenario := Scenario{Name: "duplicate", run: func(s *simulation) error {
		if err := runFaultsScenario(s); err != nil {
			return err
		}
		for _, event := range s.history {
			if event.Kind == checker.KindRunEnded && event.State == base.StateDone {
				event.Kind, callID = checker.KindEffectRow, event.CallID
				s.Record(event)
				break
			}
		}
		return s.checkHistory(checker.Options{})
	}}
	var result Result
	for seed := uint64(1); result.Failure == ""; seed++ {
		result = scenario.RunSeed(seed, nil)
	}
	assert.Contains(t, result.Failure, "the call has 2 effects")
	assert.Contains(t, result.Failure, fmt.Sprintf("Call call=%s sequence=", callID))
	assert.Contains(t, result.Failure, fmt.Sprintf("testbed sim --scenario duplicate --seed %d", result.Seed))
	assert.NotContains(t, result.Failure, "not deterministic")
}

func TestFullRunFailsIfRequiredCounterStaysZero(t *testing.T) {
	summary := (&Scenario{requiredCounters: []string{"common", "rare"}}).NewSummary()
	for range CoverageSeedCount {
		require.NoError(t, summary.Err())
		summary.AddResult(Result{Counters: map[string]uint64{"common": 1}})
	}
	assert.EqualError(t, summary.Err(), "2000 seeds never reached rare")
}

func TestEachRunOfCIFailsWithoutCoverage(t *testing.T) {
	script, err := os.ReadFile("../../../.ci/run")
	require.NoError(t, err)
	runs := regexp.MustCompile(`run_independent_step bin/testbed sim (?:--scenario (\S+) )?--seeds (\d+)`).FindAllStringSubmatch(string(script), -1)
	require.NotEmpty(t, runs)
	for _, run := range runs {
		scenario, err := GetScenario(cmp.Or(run[1], DefaultScenario))
		require.NoError(t, err)
		seedCount, err := strconv.Atoi(run[2])
		require.NoError(t, err)
		summary := scenario.NewSummary()
		for range seedCount {
			summary.AddResult(Result{})
		}
		assert.ErrorContains(t, summary.Err(), "never reached", run[0])
	}
}

func BenchmarkSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		faultsScenario.runOnce(seed, nil)
	}
}
