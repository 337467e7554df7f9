// Package report defines the figures that the testbed's commands print. Scripts depend on the JSON
// field names.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// The keys of callkernel.Stats.Events that reports use.
const (
	EventCallReceived     = "call_received"
	EventDuplicateRefused = "duplicate_refused"
	EventProbeSent        = "probe_sent"
	EventDialStarted      = "dial_started"
	// EventSuffixResent ends the name of each event that counts repeated messages.
	EventSuffixResent = "_resent"
)

// Calls holds the fields that scenarios and benchmarks share. Embed it to add others.
type Calls struct {
	// On one host, Violations also counts each time that the library, a successful Shutdown or a ready probe lets an instance's files fall
	// below a majority.
	Violations int64 `json:"violations"`
	// Replicas is the highest replica count of any service.
	Replicas int `json:"replicas"`
	// CommitsLost counts the commits that were confirmed to a client or a peer, and are missing from the file of the instance's last node, or
	// if a fault has changed that disk, of its best replica. It includes those that the loss of a single copy explains. For a replicated
	// instance, each is a violation.
	CommitsLost int64 `json:"commits_lost"`
	// CallsInDoubt counts the calls that were in doubt at any time.
	CallsInDoubt int64 `json:"calls_in_doubt"`

	// These count the calls that were submitted and saved, the saved ones by their state after the drain, and those refused with a code. Child
	// calls are included.
	CallsOffered    int64 `json:"calls_offered"`
	CallsCommitted  int64 `json:"calls_committed"`
	CallsDone       int64 `json:"calls_done"`
	CallsFailed     int64 `json:"calls_failed"`
	CallsCancelled  int64 `json:"calls_cancelled"`
	CallsRefused    int64 `json:"calls_refused"`
	CallsUnfinished int64 `json:"calls_unfinished"`

	// CallsPerSecond counts the calls that finished within the duration, without the warm-up and the drain.
	CallsPerSecond float64 `json:"calls_per_second"`
	// CPUMicrosecondsPerCall covers all processes, with load generation and recording, but without the final check.
	CPUMicrosecondsPerCall float64 `json:"cpu_us_per_call"`
	// These count disk syncs, and the call messages that callees received.
	SyncsPerCall      float64 `json:"syncs_per_call"`
	DeliveriesPerCall float64 `json:"deliveries_per_call"`
	// These are the overhead of the untouched calls.
	OverheadP50Ms Quantile `json:"overhead_p50_ms"`
	OverheadP99Ms Quantile `json:"overhead_p99_ms"`
	// PeakRSSMiB is that of the largest node process.
	PeakRSSMiB float64 `json:"peak_rss_mib"`
}

// Measurements are the totals from which [Calls.SetRates] derives rates.
type Measurements struct {
	Elapsed time.Duration
	// Usage covers all processes.
	Usage process.Usage
	Syncs int64
	// Deliveries counts the call messages that callees received, duplicates included.
	Deliveries int64
	Overhead   *histogram.Histogram
}

// SetCounts copies the totals of a checked history.
func (c *Calls) SetCounts(check *checker.Report) {
	c.Violations, c.CommitsLost, c.CallsInDoubt = check.ViolationCount, check.LostCommits+check.LostCalls+check.LostEffects, check.InDoubt
	c.CallsOffered, c.CallsCommitted, c.CallsRefused = check.Offered, check.Committed, check.Refused
	c.CallsDone, c.CallsFailed, c.CallsCancelled, c.CallsUnfinished = check.Done, check.Failed, check.Cancelled, check.Unfinished
}

// CountFinished returns the number of calls that reached a final state.
func (c *Calls) CountFinished() int64 { return c.CallsDone + c.CallsFailed + c.CallsCancelled }

// SetRates fills the derived fields. The call counts must be set first.
func (c *Calls) SetRates(measured Measurements) {
	finished := float64(c.CountFinished())
	c.CallsPerSecond = Divide(finished, measured.Elapsed.Seconds())
	c.CPUMicrosecondsPerCall = Divide(float64(measured.Usage.CPU.Microseconds()), finished)
	c.SyncsPerCall = Divide(float64(measured.Syncs), finished)
	c.DeliveriesPerCall = Divide(float64(measured.Deliveries), finished)
	c.OverheadP50Ms = GetQuantile(measured.Overhead, 0.5)
	c.OverheadP99Ms = GetQuantile(measured.Overhead, 0.99)
	c.PeakRSSMiB = Divide(float64(measured.Usage.PeakRSSBytes), 1<<20)
}

// Divide returns the quotient rounded to three decimals, or 0 if divisor is 0: JSON has no NaN.
func Divide(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}

// Err returns the error with which a command exits after a violation or an unfinished call.
func (c *Calls) Err() error {
	if c.Violations > 0 || c.CallsUnfinished > 0 {
		return fmt.Errorf("%d violations, %d unfinished calls", c.Violations, c.CallsUnfinished)
	}
	return nil
}

// WriteText prints the fields for a terminal.
func (c *Calls) WriteText(output io.Writer) {
	fmt.Fprintf(output, "calls       %d offered, %d committed: %d done, %d failed, %d cancelled, %d unfinished; %d refused\n",
		c.CallsOffered, c.CallsCommitted, c.CallsDone, c.CallsFailed, c.CallsCancelled, c.CallsUnfinished, c.CallsRefused)
	fmt.Fprintf(output, "throughput  %.0f calls/s; per call %.0f µs of CPU, %.3g syncs, %.3g deliveries; peak RSS %.0f MiB\n",
		c.CallsPerSecond, c.CPUMicrosecondsPerCall, c.SyncsPerCall, c.DeliveriesPerCall, c.PeakRSSMiB)
	fmt.Fprintf(output, "overhead    p50 %s, p99 %s\n", c.OverheadP50Ms, c.OverheadP99Ms)
}

// WriteJSON prints value as one indented JSON object.
func WriteJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
