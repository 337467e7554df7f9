package report

import (
	"encoding/json"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
)

// Quantile is a quantile of durations, in milliseconds. Each one is an upper bound and so positive. The zero
// value is the quantile of no durations, which is null in JSON.
type Quantile float64

// GetQuantile returns the bound of the given fraction of durations.
func GetQuantile(durations *histogram.Histogram, fraction float64) Quantile {
	return Quantile(durations.QuantileMilliseconds(fraction))
}

// MarshalJSON implements json.Marshaler.
func (q Quantile) MarshalJSON() ([]byte, error) {
	if q == 0 {
		return []byte("null"), nil
	}
	return json.Marshal(float64(q))
}

// String returns the value with its unit.
func (q Quantile) String() string {
	if q == 0 {
		return "none"
	}
	return fmt.Sprintf("%.2f ms", float64(q))
}
