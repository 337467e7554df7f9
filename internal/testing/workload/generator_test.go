package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const sampleCount = 20_000

func drawPlans(t *testing.T, mix Mix, seed uint64) []Plan {
	t.Helper()
	generator, err := NewGenerator(mix, []Target{{Service: "payments", Weight: 3, Keyed: true}, {Service: "docks", Weight: 1}}, seed)
	require.NoError(t, err)
	plans := make([]Plan, sampleCount)
	for index := range plans {
		plans[index] = generator.NextPlan()
	}
	return plans
}

func computeShare[T any](values []T, matches func(T) bool) float64 {
	return 1 - float64(len(slices.DeleteFunc(slices.Clone(values), matches)))/float64(len(values))
}

func TestGeneratorFollowsMixAndSeed(t *testing.T) {
	mix := Mix{Keys: 1023, KeySkew: 1, Long: 0.3, Cancel: 0.05}
	plans := drawPlans(t, mix, 1)
	assert.InDelta(t, 0.75, computeShare(plans, func(plan Plan) bool { return plan.Service == "payments" }), 0.01)
	assert.InDelta(t, 0.075, computeShare(plans, func(plan Plan) bool { return plan.RoutingKey == "key-0" }), 0.01)
	assert.InDelta(t, 0.3, computeShare(plans, func(plan Plan) bool { return plan.Method == MethodLong }), 0.01)
	assert.InDelta(t, 0.05, computeShare(plans, func(plan Plan) bool { return plan.Cancel.Timing == CancelAfterDelay }), 0.01)
	assert.Equal(t, plans, drawPlans(t, mix, 1))
	assert.NotEqual(t, plans[0].Token, drawPlans(t, mix, 2)[0].Token)
}

func TestDistributionsHaveExpectedMedianAndMaximum(t *testing.T) {
	for name, distribution := range map[string]Distribution{
		"uniform":   {Min: 0, Max: 20},
		"lognormal": {Median: 10, Sigma: 1, Max: 20},
		"mixed":     {Mix: []Distribution{{Weight: 2, Constant: 10}, {Weight: 1, Constant: 20}}},
	} {
		require.NoError(t, distribution.Validate(), name)
		random, values := rand.New(rand.NewPCG(1, 2)), make([]float64, sampleCount)
		for index := range values {
			values[index] = distribution.drawValue(random)
		}
		slices.Sort(values)
		assert.InDelta(t, 10, values[sampleCount/2], 0.3, name)
		assert.InDelta(t, 20, values[sampleCount-1], 0.01, name)
	}
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	for expected, mix := range map[string]Mix{
		"cancel: probability 5":              {Cancel: 5},
		"long: probability NaN":              {Long: Probability(math.NaN())},
		"handler_ms: min 9 exceeds max 1":    {HandlerMS: Distribution{Min: 9, Max: 1}},
		"request_bytes: set only one":        {RequestBytes: Distribution{Constant: 1, Median: 2}},
		"sleep_ms: mix element 0 has no":     {SleepMS: Distribution{Mix: []Distribution{{Constant: 1}}}},
		"fan_out: [-1] is not between 0 and": {FanOut: -1},
	} {
		require.ErrorContains(t, mix.Validate(), expected)
	}
	require.ErrorContains(t, Schedule{{Duration: time.Second, Rate: -1}}.Validate(), "phase 0: rate -1")
}

func TestArrivalsFollowRampsAndPauses(t *testing.T) {
	schedule := Schedule{{Duration: 2 * time.Second, EndRate: new(4000.0)}, {Duration: time.Second}, {Duration: time.Second, Rate: 5000}}
	offsets := slices.Collect(schedule.Arrivals(1, 2))
	assert.True(t, slices.IsSorted(offsets))
	countsPerSecond := make([]int, 4)
	for _, offset := range offsets {
		countsPerSecond[offset/time.Second]++
	}
	assert.InDeltaSlice(t, []int{2000, 6000, 0, 10_000}, countsPerSecond, 300)
}
