package bench

import (
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

// saturatedShare is the busy share of the cores from which calls wait for each other.
const saturatedShare = 0.8

// Report is the result of a benchmark. Call counts cover the whole run, which the checker has seen.
// Rates and latencies cover the window after the warm-up.
type Report struct {
	Benchmark string  `json:"benchmark"`
	Instances int     `json:"instances"`
	Seconds   float64 `json:"seconds"`

	report.Calls
	floorRates

	// CallsPerSecondPerCore and its floor's are set by the benchmark "capacity". They are 0 if no rate holds the p99.
	CallsPerSecondPerCore      *float64 `json:"calls_per_second_per_core,omitempty"`
	FloorCallsPerSecondPerCore *float64 `json:"floor_calls_per_second_per_core,omitempty"`
	// FixedRates and FloorFixedRates are measured before the searches. They vary less between runs than the capacity does.
	FixedRates      []FixedRate `json:"fixed_rates,omitempty"`
	FloorFixedRates []FixedRate `json:"floor_fixed_rates,omitempty"`

	// These are the quantiles of the time until the caller has committed the outcome. The overhead ends when Wait returns it.
	FinalCommitP50Ms float64 `json:"final_commit_p50_ms"`
	FinalCommitP99Ms float64 `json:"final_commit_p99_ms"`

	Phases []Phase `json:"phases,omitempty"`

	// LargeCalls is the number of large calls in the window. The other latencies and rates are those of the small calls.
	LargeCalls int64   `json:"large_calls,omitempty"`
	LargeP50Ms float64 `json:"large_p50_ms,omitempty"`
	LargeP99Ms float64 `json:"large_p99_ms,omitempty"`

	// CollectedBytesPerCall is what GC deleted. It is 0 if the retention outlasts the run.
	CollectedBytesPerCall float64 `json:"collected_bytes_per_call"`
	// ArchiveLagMaxSeconds is the longest time from a commit until the archive had it, up to the end of the window.
	ArchiveLagMaxSeconds float64 `json:"archive_lag_max_seconds,omitempty"`
	// Takeovers counts the moves of instances within the window. The other counters lack what a kernel had counted when it moved.
	Takeovers int64 `json:"takeovers"`
	// CoreMicrosecondsPerCall is the busy time of the cores that the benchmark may use, with kernel threads and interrupts, and
	// CoreBusyShare its share of their time. Near 1, calls queue and share their syncs, so costs per call look lower.
	CoreMicrosecondsPerCall float64 `json:"core_us_per_call,omitempty"`
	CoreBusyShare           float64 `json:"core_busy_share,omitempty"`
}

// FixedRate holds the figures of the benchmark "capacity" at one rate.
type FixedRate struct {
	// CallsPerSecondPerCore is the rate of finished calls.
	CallsPerSecondPerCore  float64         `json:"calls_per_second_per_core"`
	CPUMicrosecondsPerCall float64         `json:"cpu_us_per_call"`
	SyncsPerCall           float64         `json:"syncs_per_call"`
	CoreBusyShare          float64         `json:"core_busy_share"`
	P50Ms                  report.Quantile `json:"p50_ms"`
	P99Ms                  report.Quantile `json:"p99_ms"`
}

func computeRates(measured *measurement, window time.Duration) report.Calls {
	rates := report.Calls{CallsDone: measured.FinishedCount}
	rates.SetRates(report.Measurements{
		Elapsed:    window,
		Usage:      measured.Usage,
		Syncs:      measured.Counters.Syncs,
		Deliveries: measured.Counters.Deliveries,
		Overhead:   &measured.Latency,
	})
	return rates
}

func computeCoreRates(measured *measurement) (microsecondsPerCall, busyShare float64) {
	cores := measured.Cores
	return report.Divide(float64(cores.Busy.Microseconds()), float64(measured.FinishedCount)), report.Divide(cores.Busy.Seconds(), cores.Total.Seconds())
}

func (r *Report) setKernelRates(measured *measurement, window time.Duration) {
	r.Calls, r.Takeovers = computeRates(measured, window), measured.Counters.Takeovers
	r.CoreMicrosecondsPerCall, r.CoreBusyShare = computeCoreRates(measured)
	r.ArchiveLagMaxSeconds = measured.Counters.MaxArchiveLag.Seconds()
	r.FinalCommitP50Ms = measured.FinalCommitLatency.QuantileMilliseconds(0.5)
	r.FinalCommitP99Ms = measured.FinalCommitLatency.QuantileMilliseconds(0.99)
	if large := &measured.LargeLatency; large.Count() > 0 {
		r.LargeCalls, r.LargeP50Ms, r.LargeP99Ms = large.Count(), large.QuantileMilliseconds(0.5), large.QuantileMilliseconds(0.99)
	}
	r.CollectedBytesPerCall = report.Divide(float64(measured.Counters.CollectedBytes), float64(measured.FinishedCount))
}

// setCapacity takes the results of the searches. floor may be nil.
func (r *Report) setCapacity(kernel, floor *capacityResult, window time.Duration) {
	if r.CallsPerSecondPerCore, r.FixedRates = computeCapacity(kernel, window); floor != nil {
		r.FloorCallsPerSecondPerCore, r.FloorFixedRates = computeCapacity(floor, window)
	}
}

func computeCapacity(result *capacityResult, window time.Duration) (callsPerSecondPerCore *float64, fixedRates []FixedRate) {
	coreCount := float64(runtime.GOMAXPROCS(0))
	for _, measured := range result.atFixedRates {
		rates := computeRates(measured, window)
		_, busyShare := computeCoreRates(measured)
		fixedRates = append(fixedRates, FixedRate{
			CallsPerSecondPerCore: rates.CallsPerSecond / coreCount, CPUMicrosecondsPerCall: rates.CPUMicrosecondsPerCall,
			SyncsPerCall: rates.SyncsPerCall, CoreBusyShare: busyShare, P50Ms: rates.OverheadP50Ms, P99Ms: rates.OverheadP99Ms,
		})
	}
	if !result.atCapacity.holdsCapacityP99() {
		return new(0.0), fixedRates
	}
	return new(computeRates(result.atCapacity, window).CallsPerSecond / coreCount), fixedRates
}

func writeFixedRates(output io.Writer, label string, rates []FixedRate) {
	for _, rate := range rates {
		fmt.Fprintf(output, "%-11s %4.0f calls/s per core; per call %4.0f µs of CPU, %.2f syncs; %3.0f%% busy; p50 %s, p99 %s\n",
			label, rate.CallsPerSecondPerCore, rate.CPUMicrosecondsPerCall, rate.SyncsPerCall, 100*rate.CoreBusyShare, rate.P50Ms, rate.P99Ms)
	}
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	r.Calls.WriteText(output)
	fmt.Fprintf(output, "committed   p50 %.2f ms, p99 %.2f ms until the caller's final commit\n", r.FinalCommitP50Ms, r.FinalCommitP99Ms)
	fmt.Fprintf(output, "GC          %.0f bytes of records deleted per call\n", r.CollectedBytesPerCall)
	if r.ArchiveLagMaxSeconds > 0 {
		fmt.Fprintf(output, "archive     a lag of at most %.2f s\n", r.ArchiveLagMaxSeconds)
	}
	if r.LargeCalls > 0 {
		fmt.Fprintf(output, "large calls %d, p50 %.0f ms, p99 %.0f ms\n", r.LargeCalls, r.LargeP50Ms, r.LargeP99Ms)
	}
	if r.FloorCallsPerSecond > 0 {
		r.writeFloorText(output)
		fmt.Fprintf(output, "ratio       %.2f times the floor's CPU per call, %.2f times its p50\n",
			report.Divide(r.CPUMicrosecondsPerCall, r.FloorCPUMicrosecondsPerCall), report.Divide(float64(r.OverheadP50Ms), float64(r.FloorP50Ms)))
	}
	if r.CoreBusyShare > 0 {
		fmt.Fprintf(output, "cores       %.0f µs per call with kernel threads, %.0f%% busy; the floor %.0f µs, %.0f%%\n",
			r.CoreMicrosecondsPerCall, 100*r.CoreBusyShare, r.FloorCoreMicrosecondsPerCall, 100*r.FloorCoreBusyShare)
	}
	if max(r.CoreBusyShare, r.FloorCoreBusyShare) > saturatedShare && r.Benchmark == "sparse" {
		fmt.Fprintln(output, "warning     the cores are saturated, which hides the cost of a sparse call; allow more cores or lower --instances")
	}
	writePhases(output, r.Phases)
	writeFixedRates(output, "fixed rate", r.FixedRates)
	writeFixedRates(output, "its floor", r.FloorFixedRates)
	if r.CallsPerSecondPerCore != nil {
		fmt.Fprintf(output, "capacity    %.0f calls/s per core at a p99 of at most %v\n", *r.CallsPerSecondPerCore, maxCapacityP99)
	}
	if r.FloorCallsPerSecondPerCore != nil {
		fmt.Fprintf(output, "its floor   %.0f calls/s per core\n", *r.FloorCallsPerSecondPerCore)
	}
	fmt.Fprintf(output, "violations  %d\n", r.Violations)
}
