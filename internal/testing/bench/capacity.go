package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

const (
	nodesPerCore   = 6
	maxCapacityP99 = 50 * time.Millisecond

	// The search multiplies or divides the rate by a step between these two.
	maxSearchStep, minSearchStep = 1.5, 1.06
	minRateFactor, maxRateFactor = 1.0 / 16, 1000
	// After growingStepRoundCount rounds with the same outcome, the threshold is distant, and the step grows again.
	growingStepRoundCount = 3
	minHoldingRoundCount  = 2
	// minSearchRoundCount applies if the rounds are too long for the time of a searchEffort.
	minSearchRoundCount = 12
	// laterWarmupDivisor shortens the warm-up after the first round, which has opened the connections.
	laterWarmupDivisor = 6
)

// fixedRateFactors give 336 calls a second and core, which is the rate of the scenario "fleet", 1,008 and 3,024.
var fixedRateFactors = []float64{1, 3, 9}

// searchEffort divides the time of the benchmark.
type searchEffort struct {
	// fixedRateRoundCount is the number of rounds at each of fixedRateFactors. It is odd.
	fixedRateRoundCount int
	// searchDuration is the sum of the search's windows.
	searchDuration time.Duration
}

var (
	kernelSearchEffort = searchEffort{fixedRateRoundCount: 3, searchDuration: 44 * time.Second}
	floorSearchEffort  = searchEffort{fixedRateRoundCount: 1}
)

// capacityResult holds the rounds that represent a run of the benchmark "capacity".
type capacityResult struct {
	// atFixedRates has the round with the median p99 for each of fixedRateFactors.
	atFixedRates []*measurement
	// atCapacity holds maxCapacityP99, unless no rate does.
	atCapacity *measurement
}

func (m *measurement) getP99() time.Duration { return m.Latency.Quantile(0.99) }

func (m *measurement) holdsCapacityP99() bool {
	return m.FinishedCount > 0 && m.getP99() <= maxCapacityP99
}

// measureCapacity runs rounds like first, at the fixed rates and then in search of the capacity.
func measureCapacity(first round, effort searchEffort, measureRound func(round) (*measurement, error), progress io.Writer) (*capacityResult, error) {
	next := first
	measureRate := func(rateFactor float64) (*measurement, error) {
		next.RateFactor = rateFactor
		measured, err := measureRound(next)
		if err != nil {
			return nil, err
		}
		next.Warmup = first.Warmup / laterWarmupDivisor
		fmt.Fprintf(progress, "  %6.0f calls/s for %v: p99 %.1f ms\n",
			float64(measured.FinishedCount)/next.Duration.Seconds(), next.Duration, measured.Latency.QuantileMilliseconds(0.99))
		return measured, nil
	}
	atFixedRates, err := measureFixedRates(effort.fixedRateRoundCount, measureRate)
	if err != nil {
		return nil, err
	}
	startFactor := fixedRateFactors[0] / maxSearchStep
	for index, measured := range atFixedRates {
		if measured.holdsCapacityP99() {
			startFactor = fixedRateFactors[index] * maxSearchStep
		}
	}
	atCapacity, err := searchCapacity(startFactor, max(int(effort.searchDuration/first.Duration), minSearchRoundCount), measureRate)
	return &capacityResult{atFixedRates: atFixedRates, atCapacity: atCapacity}, err
}

// measureFixedRates interleaves the rates, so that a slow period of the machine affects only one round of each.
func measureFixedRates(roundCount int, measureRate func(float64) (*measurement, error)) (medians []*measurement, err error) {
	roundsByRate := make([][]*measurement, len(fixedRateFactors))
	for range roundCount {
		for index, rateFactor := range fixedRateFactors {
			measured, err := measureRate(rateFactor)
			if err != nil {
				return nil, err
			}
			roundsByRate[index] = append(roundsByRate[index], measured)
		}
	}
	for _, rounds := range roundsByRate {
		medians = append(medians, selectMedian(rounds, (*measurement).getP99))
	}
	return medians, nil
}

// searchCapacity finds the highest rate at which most rounds hold maxCapacityP99.
//
// It is an up-and-down search: the rate rises after a round that holds, and falls after one that does not, so it oscillates around
// the threshold. Unlike a bisection, it recovers from any round. The result is the round with the median rate among those that
// hold from the first reversal on. With fewer than minHoldingRoundCount of them, it is a round that does not hold.
func searchCapacity(rateFactor float64, roundCount int, measureRate func(float64) (*measurement, error)) (*measurement, error) {
	var previous, lastMiss *measurement
	var holdingRounds []*measurement
	step, sameOutcomeCount, hasReversed := maxSearchStep, 0, false
	for range roundCount {
		measured, err := measureRate(rateFactor)
		if err != nil {
			return nil, err
		}
		holds := measured.holdsCapacityP99()
		if previous != nil && previous.holdsCapacityP99() != holds {
			step, sameOutcomeCount, hasReversed = max(math.Sqrt(step), minSearchStep), 0, true
		}
		if sameOutcomeCount++; sameOutcomeCount >= growingStepRoundCount {
			step = min(step*step, maxSearchStep)
		}
		if !holds {
			rateFactor, lastMiss = max(rateFactor/step, minRateFactor), measured
		} else if rateFactor = min(rateFactor*step, maxRateFactor); hasReversed {
			holdingRounds = append(holdingRounds, measured)
		} else {
			holdingRounds = []*measurement{measured}
		}
		previous = measured
	}
	if len(holdingRounds) < minHoldingRoundCount && lastMiss != nil {
		return lastMiss, nil
	}
	return selectMedian(holdingRounds, func(m *measurement) int64 { return m.FinishedCount }), nil
}

// selectMedian sorts rounds by getKey, and returns the median, or the lower of two.
func selectMedian[Key cmp.Ordered](rounds []*measurement, getKey func(*measurement) Key) *measurement {
	slices.SortFunc(rounds, func(a, b *measurement) int { return cmp.Compare(getKey(a), getKey(b)) })
	return rounds[(len(rounds)-1)/2]
}
