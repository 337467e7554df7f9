package bench

import (
	"fmt"
	"io"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

// FloorSummaryFile is the name under which a host saves its [FloorSummary].
const FloorSummaryFile = "floor.json"

// FloorSummary is one host's result of [RunScenarioFloor].
type FloorSummary struct {
	RunID                string
	HostIndex, HostCount int
	Window               time.Duration
	Measured             *measurement
}

// FloorReport is the result of [RunScenarioFloor] on one host or on all.
type FloorReport struct {
	floorRates

	Hosts           int   `json:"hosts"`
	CallsUnfinished int64 `json:"calls_unfinished"`
}

// BuildReport returns the figures of the calls that this host made, with the CPU time of its nodes.
func (s *FloorSummary) BuildReport() *FloorReport { return buildFloorReport(s.Measured, s.Window, 1) }

func buildFloorReport(measured *measurement, window time.Duration, hostCount int) *FloorReport {
	result := &FloorReport{Hosts: hostCount, CallsUnfinished: measured.UnfinishedCount}
	result.setFloorRates(measured, window)
	return result
}

// MergeFloorSummaries requires exactly one summary of each host of one run.
func MergeFloorSummaries(summaries []FloorSummary) (*FloorReport, error) {
	var total measurement
	first, isMerged := summaries[0], make(map[int]bool)
	for _, summary := range summaries {
		if summary.Measured == nil || summary.RunID != first.RunID || isMerged[summary.HostIndex] {
			return nil, fmt.Errorf("the summary of host %d is empty, repeated or from another run", summary.HostIndex)
		}
		isMerged[summary.HostIndex] = true
		total.add(summary.Measured)
		total.Cores.Busy += summary.Measured.Cores.Busy
		total.Cores.Total += summary.Measured.Cores.Total
	}
	for index := range first.HostCount {
		if !isMerged[index] {
			return nil, fmt.Errorf("the summary of host %d is missing", index)
		}
	}
	return buildFloorReport(&total, first.Window, len(summaries)), nil
}

// Err returns the error with which a command exits after an unfinished call.
func (r *FloorReport) Err() error { return (&report.Calls{CallsUnfinished: r.CallsUnfinished}).Err() }

// WriteText prints the report for a terminal.
func (r *FloorReport) WriteText(output io.Writer) {
	r.writeFloorText(output)
	fmt.Fprintf(output, "cores       %.0f µs per call with kernel threads, %.0f%% busy\n", r.FloorCoreMicrosecondsPerCall, 100*r.FloorCoreBusyShare)
	fmt.Fprintf(output, "hosts       %d, with %d unfinished calls\n", r.Hosts, r.CallsUnfinished)
}

// floorRates holds the floor's fields of a report. Each is defined like the kernel's field without the prefix, and leaves out the warm-up. The
// two for cores count all cores of each host, so they need a machine per host.
type floorRates struct {
	FloorCoreMicrosecondsPerCall float64         `json:"floor_core_us_per_call,omitempty"`
	FloorCoreBusyShare           float64         `json:"floor_core_busy_share,omitempty"`
	FloorCallsPerSecond          float64         `json:"floor_calls_per_second,omitempty"`
	FloorCPUMicrosecondsPerCall  float64         `json:"floor_cpu_us_per_call,omitempty"`
	FloorSyncsPerCall            float64         `json:"floor_syncs_per_call,omitempty"`
	FloorP50Ms                   report.Quantile `json:"floor_p50_ms"`
	FloorP99Ms                   report.Quantile `json:"floor_p99_ms"`
}

func (r *floorRates) setFloorRates(measured *measurement, window time.Duration) {
	rates := computeRates(measured, window)
	r.FloorCallsPerSecond, r.FloorCPUMicrosecondsPerCall, r.FloorSyncsPerCall = rates.CallsPerSecond, rates.CPUMicrosecondsPerCall, rates.SyncsPerCall
	r.FloorCoreMicrosecondsPerCall, r.FloorCoreBusyShare = computeCoreRates(measured)
	r.FloorP50Ms, r.FloorP99Ms = rates.OverheadP50Ms, rates.OverheadP99Ms
}

func (r *floorRates) writeFloorText(output io.Writer) {
	fmt.Fprintf(output, "floor       %.0f calls/s; per call %.0f µs of CPU, %.3g syncs; p50 %s, p99 %s\n",
		r.FloorCallsPerSecond, r.FloorCPUMicrosecondsPerCall, r.FloorSyncsPerCall, r.FloorP50Ms, r.FloorP99Ms)
}
