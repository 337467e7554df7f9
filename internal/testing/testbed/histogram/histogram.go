// Package histogram counts durations in a form that is small, exact to merge and easy to serialize.
package histogram

import (
	"math"
	"math/bits"
	"time"
)

// precisionBits gives 64 buckets per power of two, so a quantile is overstated by at most 1.6%.
const precisionBits = 6

// Histogram counts durations at a resolution of one microsecond. The zero value is empty. It is not
// safe for concurrent use.
type Histogram struct {
	Counts Counts `json:"counts,omitempty"`
}

// Record adds duration. A negative duration counts as zero.
func (h *Histogram) Record(duration time.Duration) {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	h.Counts.Increment(shift<<precisionBits + int(microseconds>>shift))
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other *Histogram) { h.Counts.Merge(other.Counts) }

// Count returns the number of durations.
func (h *Histogram) Count() (total int64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// Quantile returns an upper bound of the given fraction of the durations, or 0 if there are none.
func (h *Histogram) Quantile(fraction float64) time.Duration {
	remaining := max(int64(math.Ceil(fraction*float64(h.Count()))), 1)
	for index, count := range h.Counts {
		remaining -= count
		if remaining <= 0 {
			shift := max(index>>precisionBits-1, 0)
			return time.Duration(index-shift<<precisionBits+1) << shift * time.Microsecond
		}
	}
	return 0
}

// QuantileMilliseconds is [Histogram.Quantile] in the unit of reports.
func (h *Histogram) QuantileMilliseconds(fraction float64) float64 {
	return float64(h.Quantile(fraction)) / float64(time.Millisecond)
}
