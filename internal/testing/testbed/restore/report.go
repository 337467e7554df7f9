package restore

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const (
	maxViolationExamples = 10
	// maxLagSeconds bounds both the lag of the archive and what the restore may miss.
	maxLagSeconds = 5
)

// Report is the outcome of a run. Its unit "call" is an order, with its receipt. CommitsLost and CallsInDoubt result from the loss of every disk.
type Report struct {
	report.Calls

	Kills     int64 `json:"kills"`
	Pauses    int64 `json:"pauses"`
	Failovers int64 `json:"failovers"`
	// ArchiveLagMaxSeconds is the longest time from a commit until it can be restored, sampled from the archive every 0.2 s, except while the
	// service is lost. More than 5 s fails the run.
	ArchiveLagMaxSeconds float64 `json:"archive_lag_max_seconds"`

	// These describe the mistaken DELETE and its repair. The report's other lost commits and calls in doubt result from the loss of the disks.
	RowsDeleted        int64   `json:"rows_deleted"`
	RowsRepaired       int64   `json:"rows_repaired"`
	RepairCallsInDoubt int64   `json:"repair_calls_in_doubt"`
	RepairSeconds      float64 `json:"repair_seconds"`

	// RestoreLostSeconds is the age, at the loss, of the oldest confirmed commit that the restore lacks. It may be 5 s.
	RestoreLostSeconds float64 `json:"restore_lost_seconds"`
	// RestoreCallsReported counts the entries of the restore's report, which must name each loss that a peer has seen.
	RestoreCallsReported int64 `json:"restore_calls_reported"`
	// RestoreSeconds is the length of the outage.
	RestoreSeconds float64 `json:"restore_seconds"`

	ViolationExamples []string `json:"violation_examples,omitempty"`
}

func roundSeconds(duration time.Duration) float64 { return duration.Round(time.Millisecond).Seconds() }

// check counts a violation unless isValid.
func (r *Report) check(isValid bool, format string, args ...any) {
	if isValid {
		return
	}
	if r.Violations++; len(r.ViolationExamples) < maxViolationExamples {
		r.ViolationExamples = append(r.ViolationExamples, fmt.Sprintf(format, args...))
	}
}

// completeReport runs once the processes have exited.
func (r *run) completeReport(elapsed time.Duration) {
	result, totals := &r.report, r.fleet.sumCounters()
	result.Replicas, result.Failovers, result.ArchiveLagMaxSeconds = nodesPerService, totals.Failovers, roundSeconds(r.lagMonitor.maxLag)
	result.CallsOffered, result.CallsCommitted = int64(len(r.clients.orders)), int64(len(r.clients.orders))
	var overhead histogram.Histogram
	for _, placed := range r.clients.orders {
		overhead.Record(placed.finishedAt.Sub(r.startTime) - placed.startOffset)
		switch placed.State {
		case callkernel.StateDone:
			result.CallsDone++
		case callkernel.StateCancelled:
			result.CallsCancelled++
		default:
			result.CallsFailed++
		}
	}
	result.SetRates(report.Measurements{
		Elapsed: elapsed, Usage: r.fleet.group.GetUsage(), Syncs: totals.Syncs, Deliveries: totals.Deliveries, Overhead: &overhead,
	})
}

// Err returns the error with which the command exits after a violation, or if the archive was too late.
func (r *Report) Err() error {
	if max(r.ArchiveLagMaxSeconds, r.RestoreLostSeconds) > maxLagSeconds {
		return errors.Join(r.Calls.Err(), fmt.Errorf("the lag of the archive has reached %.1f s, and the restore has missed %.1f s; the limit is %d s",
			r.ArchiveLagMaxSeconds, r.RestoreLostSeconds, maxLagSeconds))
	}
	return r.Calls.Err()
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	r.Calls.WriteText(output)
	fmt.Fprintf(output, "faults      %d kills, %d pauses, %d failovers\n", r.Kills, r.Pauses, r.Failovers)
	fmt.Fprintf(output, "archive     lag at most %.2f s\n", r.ArchiveLagMaxSeconds)
	fmt.Fprintf(output, "repair      %d of %d deleted rows returned in %.2f s, %d calls in doubt\n",
		r.RowsRepaired, r.RowsDeleted, r.RepairSeconds, r.RepairCallsInDoubt)
	fmt.Fprintf(output, "restore     %.2f s; %d confirmed commits of the last %.2f s lost, %d calls in doubt, %d calls in its report\n",
		r.RestoreSeconds, r.CommitsLost, r.RestoreLostSeconds, r.CallsInDoubt, r.RestoreCallsReported)
	fmt.Fprintf(output, "audit       %d violations\n", r.Violations)
	for _, violation := range r.ViolationExamples {
		fmt.Fprintln(output, "           ", violation)
	}
}
