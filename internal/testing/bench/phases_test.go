package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestPhasesSeparateEarlierCommitsFromDelays(t *testing.T) {
	call := tracedCall{
		caller: commitSpans{{Start: 90, End: 103}, {Start: 111, End: 120}, {Start: 148, End: 152}, {Start: 160, End: 166}, {Start: 170, End: 180}},
		callee: commitSpans{{Start: 123, End: 127}, {Start: 134, End: 145}},
	}
	call.times = [...]base.WallTime{100, 110, 122, 133, 150, 167}
	assert.Equal(t, phaseDurations{3, 7, 10, 2, 4, 7, 12, 5, 2, 8, 6, 1}, call.splitIntoPhases())

	call.times[eventWaitReturned] = 153
	assert.Equal(t, phaseDurations{3, 7, 10, 2, 4, 7, 12, 5, 0, 0, 0, 3}, call.splitIntoPhases(), "Wait returns before the final commit")
}

func TestRunTracesPhases(t *testing.T) {
	result, err := Run(t.Context(), Options{
		Name: "sparse", Duration: time.Second, Warmup: time.Nanosecond, InstanceCount: 2, TracesPhases: true, SkipFloor: true,
		DataDirectory: t.TempDir(), Progress: t.Output(),
	})
	require.NoError(t, err)
	require.Len(t, result.Phases, len(phaseNames))
	for _, phase := range result.Phases {
		if strings.HasSuffix(phase.Name, ": commit") && !strings.HasPrefix(phase.Name, "final") {
			assert.Positive(t, phase.TypicalMs, phase.Name)
		}
	}
}
