package freight

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/audit"
	"github.com/gulmarfreight/callkernel/examples/freight/booking"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const maxViolationExamples = 10

// Report is the outcome of a run. Its unit "call" is the call of a booking, so the costs per call
// include the children and compensations. Overhead covers every booking, with its faults and HTTP
// retries, less the dock's approval delay.
type Report struct {
	report.Calls

	Bookings          int64 `json:"bookings"`
	BookingsConfirmed int64 `json:"bookings_confirmed"`
	// ShellBookings counts the stored bookings whose customer used the shell client.
	ShellBookings int64 `json:"shell_bookings"`
	// CustomsApprovals and CustomsRefusals count the signals that have decided a booking, and Closings the ticks of the schedule.
	CustomsApprovals int64 `json:"customs_approvals"`
	CustomsRefusals  int64 `json:"customs_refusals"`
	Closings         int64 `json:"closings"`

	Kills            int64 `json:"kills"`
	GracefulRestarts int64 `json:"graceful_restarts"`
	Pauses           int64 `json:"pauses"`
	// Takeovers counts every time that a node began to run an instance, but the first.
	Takeovers                int64   `json:"takeovers"`
	MessagesDropped          int64   `json:"messages_dropped"`
	DuplicatesRefusedAfterGC int64   `json:"duplicates_refused_after_gc"`
	RecoverySeconds          float64 `json:"recovery_seconds"`

	CancelsPerSecond       float64 `json:"cancels_per_second"`
	CancelsStopped         int64   `json:"cancels_stopped"`
	CancelsAlreadyFinished int64   `json:"cancels_already_finished"`
	// CancelsByStage counts cancels by what the customer had last seen.
	CancelsByStage map[string]int64 `json:"cancels_by_stage"`

	ViolationExamples []string `json:"violation_examples,omitempty"`
}

func (r *run) buildReport(ctx context.Context, start time.Time, elapsed time.Duration) (*Report, error) {
	snapshot, err := r.fleet.readDatabases(ctx)
	if err != nil {
		return nil, err
	}
	totals := r.fleet.sumCounters()
	result := &Report{
		Calls:                    report.Calls{Replicas: r.Replicas, CallsOffered: int64(len(r.customers)), CallsCommitted: int64(len(snapshot.Bookings))},
		Bookings:                 int64(len(snapshot.Bookings)),
		Kills:                    r.killCount.Load(),
		GracefulRestarts:         r.restartCount.Load(),
		Pauses:                   r.pauseCount.Load(),
		Takeovers:                totals.Takeovers - int64(len(r.fleet.listNodes())),
		MessagesDropped:          totals.Dropped,
		DuplicatesRefusedAfterGC: totals.DuplicatesRefused,
		RecoverySeconds:          r.fleet.slowestStart.Round(time.Millisecond).Seconds(),
		CancelsByStage:           map[string]int64{},
	}
	var orders []audit.Order
	var violations []string
	var overhead histogram.Histogram
	for _, c := range r.customers {
		stored := snapshot.Bookings[c.Request.ID]
		orders = append(orders, c.Order)
		if result.countBooking(c, stored); c.usesShell && stored.State != "" {
			result.ShellBookings++
		}
		if stored.Confirmation != nil || c.cancelledAt == stageFinishing {
			c.duration -= c.Request.GetApprovalDelay()
		}
		overhead.Record(c.duration)
		if c.status.State != "" && stored.State == "" {
			result.CommitsLost++
		}
		if c.isFinished() && c.status != stored.Status {
			violations = append(violations, fmt.Sprintf("booking %s is stored as %+v, but its customer last saw %+v", c.Request.ID, stored.Status, c.status))
		}
	}
	violations = append(violations, snapshot.ListViolations(orders)...)
	// The ticks at both ends of the load can race with the first start and with the shutdown.
	const margin = 2 * closingPeriod
	violations = append(violations, snapshot.ListClosingViolations(closingPeriod, start.Add(margin), start.Add(elapsed-margin))...)
	result.Closings = int64(snapshot.CountClosings())
	result.Violations, result.ViolationExamples = int64(len(violations)), violations[:min(len(violations), maxViolationExamples)]
	result.CancelsPerSecond = report.Divide(float64(result.CancelsStopped+result.CancelsAlreadyFinished), elapsed.Seconds())
	result.SetRates(report.Measurements{
		Elapsed: elapsed, Usage: r.fleet.group.GetUsage(), Syncs: totals.Syncs, Deliveries: totals.Deliveries, Overhead: &overhead,
	})
	return result, nil
}

// readDatabases reads the files of the stopped processes with the ordinary SQLite driver.
func (f *fleet) readDatabases(ctx context.Context) (*audit.Snapshot, error) {
	snapshot := audit.NewSnapshot()
	for _, m := range f.members {
		path := f.databasePaths[m.spec.Name]
		if m.service == providerName {
			path = m.spec.Layout.DatabaseFile(providerName)
		}
		database, err := sql.Open("sqlite", path)
		if err == nil {
			err = errors.Join(snapshot.ReadDatabase(ctx, m.service, database), database.Close())
		}
		if err != nil {
			return nil, fmt.Errorf("read the database of %s: %w", m.spec.Name, err)
		}
	}
	return snapshot, nil
}

func (r *Report) countBooking(c *customer, stored booking.Booking) {
	cancelCount := &r.CancelsAlreadyFinished
	switch {
	case !stored.State.IsFinished():
		r.CallsUnfinished++
		return
	case stored.Confirmation != nil:
		r.CallsDone++
	case stored.State == booking.StateFailed:
		r.CallsFailed++
	default:
		r.CallsCancelled++
		cancelCount = &r.CancelsStopped
	}
	if stored.State == booking.StateConfirmed {
		r.BookingsConfirmed++
	}
	if stored.Confirmation != nil && stored.Confirmation.Officer != "" {
		r.CustomsApprovals++
	} else if stored.Error == callkernel.GetCode(booking.ErrCustomsRefused) {
		r.CustomsRefusals++
	}
	if c.IsCancelled {
		*cancelCount++
		r.CancelsByStage[c.cancelledAt]++
	}
}

// WriteText prints the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "bookings    %d, of which %d confirmed; below, a call is a booking with all of its children\n", r.Bookings, r.BookingsConfirmed)
	r.Calls.WriteText(output)
	fmt.Fprintf(output, "faults      %d kills, %d graceful restarts, %d pauses, %d takeovers, %d messages dropped; slowest start %.2f s\n",
		r.Kills, r.GracefulRestarts, r.Pauses, r.Takeovers, r.MessagesDropped, r.RecoverySeconds)
	fmt.Fprintf(output, "cancels     %d stopped, %d already finished\n", r.CancelsStopped, r.CancelsAlreadyFinished)
	for _, stage := range slices.Sorted(maps.Keys(r.CancelsByStage)) {
		fmt.Fprintf(output, "            %6d when %s\n", r.CancelsByStage[stage], stage)
	}
	fmt.Fprintf(output, "shell       %d bookings through freight.sh\n", r.ShellBookings)
	fmt.Fprintf(output, "signals     %d approvals, %d refusals; %d ticks of the schedule\n", r.CustomsApprovals, r.CustomsRefusals, r.Closings)
	fmt.Fprintf(output, "audit       %d violations in holds, truck capacity, deposits, provider charges, dock slots, approvals and closings\n",
		r.Violations)
	for _, violation := range r.ViolationExamples {
		fmt.Fprintln(output, "           ", violation)
	}
}
