package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"time"
)

const maxRate = 1e8

// Phase is a period with a constant or linearly changing arrival rate. A burst is a short phase.
type Phase struct {
	Duration time.Duration `json:"duration" yaml:"duration"`
	// Rate is in arrivals per second.
	Rate float64 `json:"rate" yaml:"rate"`
	// EndRate, if set, makes the phase a ramp from Rate.
	EndRate *float64 `json:"end_rate,omitzero" yaml:"end_rate"`
}

func (p Phase) getEndRate() float64 {
	if p.EndRate == nil {
		return p.Rate
	}
	return *p.EndRate
}

// Schedule is a sequence of phases.
type Schedule []Phase

// Validate checks every duration and rate.
func (s Schedule) Validate() error {
	for index, phase := range s {
		if phase.Duration <= 0 {
			return fmt.Errorf("phase %d: duration %v is not positive", index, phase.Duration)
		}
		if !areInRange(maxRate, phase.Rate, phase.getEndRate()) {
			return fmt.Errorf("phase %d: rate %v and end_rate %v must be between 0 and %g", index, phase.Rate, phase.getEndRate(), maxRate)
		}
	}
	return nil
}

// GetPeakRate returns the highest rate of any phase.
func (s Schedule) GetPeakRate() (rate float64) {
	for _, phase := range s {
		rate = max(rate, phase.Rate, phase.getEndRate())
	}
	return rate
}

// Arrivals yields the offsets of a Poisson process with the schedule's rates times scale. They do
// not depend on how fast the calls complete, so the load is an open loop.
func (s Schedule) Arrivals(seed uint64, scale float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		random := rand.New(rand.NewPCG(seed, 0))
		var phaseStart time.Duration
		for _, phase := range s {
			// A ramp keeps each arrival of a process at its peak rate with probability rate/peakRate.
			peakRate, length := max(phase.Rate, phase.getEndRate()), phase.Duration.Seconds()
			drawGap := func() float64 { return random.ExpFloat64() / (peakRate * scale) }
			for seconds := drawGap(); seconds < length; seconds += drawGap() {
				rate := phase.Rate + (phase.getEndRate()-phase.Rate)*seconds/length
				if random.Float64()*peakRate < rate && !yield(phaseStart+time.Duration(seconds*float64(time.Second))) {
					return
				}
			}
			phaseStart += phase.Duration
		}
	}
}
