package bench

import (
	"fmt"
	"io"
	"math"
	"time"
)

const (
	nodesPerCore   = 6
	maxCapacityP99 = 50 * time.Millisecond

	// The search changes the rate by searchStep until it has a rate that holds and one that does not, and then narrows them to finalStep.
	searchStep, finalStep        = 1.5, 1.06
	minRateFactor, maxRateFactor = 1.0 / 16, 1000
	// agreeingRoundCount rounds with the same outcome decide a rate, so a single stall or lucky round changes no result.
	agreeingRoundCount = 2
	// laterWarmupDivisor shortens the warm-up after the first round, which has opened the connections.
	laterWarmupDivisor = 4
)

func (m *measurement) holdsCapacityP99() bool {
	return m.FinishedCount > 0 && m.Latency.QuantileMilliseconds(0.99) <= float64(maxCapacityP99.Milliseconds())
}

// searchCapacity returns a round at the highest rate that holds maxCapacityP99 in two of three rounds. If there is no such
// rate, it returns a round that exceeds maxCapacityP99.
func searchCapacity(first round, measureRound func(round) (*measurement, error), progress io.Writer) (*measurement, error) {
	next := first
	measureRate := func(rateFactor float64) (*measurement, error) {
		outcomeCounts := map[bool]int{}
		for {
			next.RateFactor = rateFactor
			measured, err := measureRound(next)
			if err != nil {
				return nil, err
			}
			next.Warmup = first.Warmup / laterWarmupDivisor
			fmt.Fprintf(progress, "  %6.0f calls/s for %v: p99 %.1f ms\n",
				float64(measured.FinishedCount)/next.Duration.Seconds(), next.Duration, measured.Latency.QuantileMilliseconds(0.99))
			holds := measured.holdsCapacityP99()
			if outcomeCounts[holds]++; outcomeCounts[holds] == agreeingRoundCount {
				return measured, nil
			}
		}
	}
	var result *measurement
	held, missed := 0.0, math.Inf(1)
	for rateFactor := 1.0; missed > held*finalStep && rateFactor >= minRateFactor && rateFactor <= maxRateFactor; {
		measured, err := measureRate(rateFactor)
		if err != nil {
			return nil, err
		}
		if measured.holdsCapacityP99() {
			held, result = rateFactor, measured
		} else {
			missed = rateFactor
		}
		switch {
		case held == 0:
			rateFactor, result = missed/searchStep, measured
		case math.IsInf(missed, 1):
			rateFactor = held * searchStep
		default:
			rateFactor = math.Sqrt(held * missed)
		}
	}
	return result, nil
}
