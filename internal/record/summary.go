package record

import "github.com/gulmarfreight/callkernel/internal/base"

// CallSummary holds the fields of a CallRecord that decide whether a wait for the call has ended.
type CallSummary struct {
	ID       base.CallID
	Method   base.MethodName
	State    base.State
	Revision uint64
	// IsUnconfirmed says that a Wait may have returned an outcome which the record lacks. Summarize does not set it.
	IsUnconfirmed bool

	cancelCount  uint64
	cancelRanges []CancelRange
}

// Summarize returns the summary of the call.
func (c *CallRecord) Summarize() CallSummary {
	return CallSummary{ID: c.ID, Method: c.Method, State: c.State, Revision: c.Revision, cancelCount: c.CancelCount, cancelRanges: c.CancelRanges}
}

// BuildRecord returns a record that has only the fields of the summary.
func (c CallSummary) BuildRecord() CallRecord {
	return CallRecord{ID: c.ID, Method: c.Method, State: c.State, Revision: c.Revision, CancelCount: c.cancelCount, CancelRanges: c.cancelRanges}
}
