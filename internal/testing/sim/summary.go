package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// CoverageSeedCount is the highest number of seeds from which a run of any scenario must reach every required counter.
const CoverageSeedCount = 2000

// Hash is a trace hash. It is encoded as text, because JSON numbers cannot hold 64 bits.
type Hash uint64

func (h Hash) String() string { return fmt.Sprintf("%016x", uint64(h)) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// Summary holds the totals of the seeds of one scenario. It does not depend on their order.
type Summary struct {
	Scenario  string `json:"scenario"`
	SeedCount int    `json:"seeds"`
	// ViolationCount is the number of seeds that failed a safety or liveness check.
	ViolationCount int      `json:"violations"`
	FailedSeeds    []uint64 `json:"failed_seeds,omitzero"`
	// TraceHash is the sum of the seeds' hashes.
	TraceHash        Hash              `json:"trace_hash"`
	SimulatedSeconds float64           `json:"simulated_seconds"`
	CallCount        int64             `json:"calls_committed"`
	Counters         map[string]uint64 `json:"counters"`

	simulatedMilliseconds int64
	requiredCounters      []string
	coverageSeedCount     int
}

// NewSummary returns the summary of no seeds.
func (s *Scenario) NewSummary() *Summary {
	return &Summary{
		Scenario: s.Name, Counters: map[string]uint64{}, requiredCounters: s.requiredCounters,
		coverageSeedCount: cmp.Or(s.coverageSeedCount, CoverageSeedCount),
	}
}

// AddResult adds one seed.
func (s *Summary) AddResult(result Result) {
	s.SeedCount++
	s.TraceHash += Hash(result.TraceHash)
	s.CallCount += result.CallCount
	s.simulatedMilliseconds += result.Elapsed.Milliseconds()
	s.SimulatedSeconds = float64(s.simulatedMilliseconds) / 1000
	for name, count := range result.Counters {
		s.Counters[name] += count
	}
	if result.Failure != "" {
		s.ViolationCount++
		s.FailedSeeds = append(s.FailedSeeds, result.Seed)
		slices.Sort(s.FailedSeeds)
	}
}

// Err returns an error if a seed failed, or if a full run missed a fault or a rare path.
func (s *Summary) Err() error {
	if s.ViolationCount > 0 {
		return fmt.Errorf("%d of %d seeds failed; the lowest is %d", s.ViolationCount, s.SeedCount, s.FailedSeeds[0])
	}
	unreached := slices.DeleteFunc(slices.Clone(s.requiredCounters), func(name string) bool { return s.Counters[name] > 0 })
	if s.SeedCount >= s.coverageSeedCount && len(unreached) > 0 {
		return fmt.Errorf("%d seeds never reached %s", s.SeedCount, strings.Join(unreached, ", "))
	}
	return nil
}
