package workload

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// maxDistributionValue keeps a drawn number of milliseconds within a time.Duration.
const maxDistributionValue = 1e12

// Distribution is a constant, a uniform (Min, Max), a lognormal (Median, Sigma, optionally capped at
// Max) or a mixed distribution. The zero value is the constant 0.
type Distribution struct {
	Constant float64        `json:"constant,omitzero" yaml:"constant"`
	Min      float64        `json:"min,omitzero"      yaml:"min"`
	Max      float64        `json:"max,omitzero"      yaml:"max"`
	Median   float64        `json:"median,omitzero"   yaml:"median"`
	Sigma    float64        `json:"sigma,omitzero"    yaml:"sigma"`
	Mix      []Distribution `json:"mix,omitzero"      yaml:"mix"`
	// Weight is the relative frequency of an element of Mix.
	Weight float64 `json:"weight,omitzero" yaml:"weight"`
}

// Validate checks that the fields describe exactly one kind of distribution.
func (d *Distribution) Validate() error {
	kindCount := 0
	for _, isKind := range []bool{d.Constant > 0, d.Median > 0, d.Min > 0 || d.Max > 0 && d.Median == 0, len(d.Mix) > 0} {
		if isKind {
			kindCount++
		}
	}
	switch {
	case !areInRange(maxDistributionValue, d.Constant, d.Min, d.Max, d.Median, d.Sigma, d.Weight):
		return fmt.Errorf("every value must be between 0 and %g", maxDistributionValue)
	case kindCount > 1 || d.Sigma > 0 && d.Median == 0:
		return errors.New("set only one of: constant; min and max; median, sigma and max; mix")
	case d.Min > d.Max:
		return fmt.Errorf("min %v exceeds max %v", d.Min, d.Max)
	}
	for index, element := range d.Mix {
		if element.Weight == 0 {
			return fmt.Errorf("mix element %d has no weight", index)
		}
		if err := element.Validate(); err != nil {
			return fmt.Errorf("mix element %d: %w", index, err)
		}
	}
	return nil
}

// areInRange reports whether every value is a number between 0 and limit, inclusive.
func areInRange(limit float64, values ...float64) bool {
	for _, value := range values {
		if math.IsNaN(value) || value < 0 || value > limit {
			return false
		}
	}
	return true
}

func (d *Distribution) drawValue(random *rand.Rand) float64 {
	switch {
	case len(d.Mix) > 0:
		return d.Mix[drawIndex(random, len(d.Mix), func(index int) float64 { return d.Mix[index].Weight })].drawValue(random)
	case d.Median > 0:
		value := min(d.Median*math.Exp(d.Sigma*random.NormFloat64()), maxDistributionValue)
		if d.Max > 0 {
			value = min(value, d.Max)
		}
		return value
	case d.Max > 0:
		return d.Min + (d.Max-d.Min)*random.Float64()
	}
	return d.Constant
}

func (d *Distribution) drawDuration(random *rand.Rand) time.Duration {
	return convertMilliseconds(d.drawValue(random))
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// drawIndex returns an index below count, with a probability proportional to its weight.
func drawIndex(random *rand.Rand, count int, getWeight func(index int) float64) int {
	var total float64
	for index := range count {
		total += getWeight(index)
	}
	remaining := total * random.Float64()
	for index := range count - 1 {
		remaining -= getWeight(index)
		if remaining < 0 {
			return index
		}
	}
	return count - 1
}

// drawZipfRank returns a rank below count whose frequency falls like rank^-skew. It inverts the
// continuous power law, because rand.Zipf does not accept the usual skews of at most 1.
func drawZipfRank(random *rand.Rand, count int, skew float64) int {
	end, exponent := float64(count+1), 1-skew
	if exponent == 0 {
		return min(int(math.Pow(end, random.Float64())), count) - 1
	}
	return min(int(math.Pow(1+random.Float64()*(math.Pow(end, exponent)-1), 1/exponent)), count) - 1
}
