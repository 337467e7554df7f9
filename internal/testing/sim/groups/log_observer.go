package groups

import (
	"context"
	"log/slog"
)

// logObserver counts events that a killed process would not report, and checks invariant 8.
type logObserver struct {
	slog.Handler
	process *process
}

func (logObserver) Enabled(context.Context, slog.Level) bool { return true }

func (o logObserver) Handle(ctx context.Context, record slog.Record) error {
	switch r := o.process.host.run; record.Message {
	case "snapshot is being sent":
		r.counters["snapshots_started"]++
	case "a member knows a later start of this replica":
		r.counters["later_starts_found"]++
	case "another process acts as this replica":
		if r.counters["clone_warnings"]++; r.hostCount == len(r.hosts) && !r.hasLostData && !r.mayNeedOperator {
			o.process.failf("a clone is reported, but every node has had one disk only")
		}
		// A partition has hidden the clone until now. The replica starts again without a proof, which is the double fault.
		if h := o.process.host; h.wasCloned && r.hostWithoutLog != nil && r.hostWithoutLog != h {
			r.mayNeedOperator = true
			r.counters["fault_double_after_clone"]++
		}
	}
	return o.Handler.Handle(ctx, record)
}
