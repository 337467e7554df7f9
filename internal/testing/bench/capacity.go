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
	// searchRoundDivisor shortens the rounds of the search. Only a round of full length gives the result.
	searchRoundDivisor = 4
)

func (m *measurement) holdsCapacityP99() bool {
	return m.FinishedCount > 0 && m.Latency.QuantileMilliseconds(0.99) <= float64(maxCapacityP99.Milliseconds())
}

// searchCapacity returns the round of full length with the highest rate that holds maxCapacityP99, or the last one that it tried.
func searchCapacity(full round, measureRound func(round) (*measurement, error), progress io.Writer) (measured *measurement, err error) {
	tryRate := func(tried round, rateFactor float64) (holds bool) {
		tried.RateFactor = rateFactor
		if measured, err = measureRound(tried); err != nil {
			return false
		}
		fmt.Fprintf(progress, "  %6.0f calls/s for %v: p99 %.1f ms\n",
			float64(measured.FinishedCount)/tried.Duration.Seconds(), tried.Duration, measured.Latency.QuantileMilliseconds(0.99))
		return measured.holdsCapacityP99()
	}
	short := round{Warmup: full.Warmup, Duration: full.Duration / searchRoundDivisor}
	held, missed := 0.0, math.Inf(1)
	for next := 1.0; missed > held*finalStep && next >= minRateFactor && next <= maxRateFactor && err == nil; {
		if tryRate(short, next) {
			held = next
		} else {
			missed = next
		}
		short.Warmup = full.Warmup / searchRoundDivisor // The connections are open now.
		switch {
		case held == 0:
			next = missed / searchStep
		case math.IsInf(missed, 1):
			next = held * searchStep
		default:
			next = math.Sqrt(held * missed)
		}
	}
	full.Warmup = short.Warmup
	for step := finalStep; held >= minRateFactor && err == nil && !tryRate(full, held); step *= finalStep {
		held /= step
	}
	return measured, err
}
