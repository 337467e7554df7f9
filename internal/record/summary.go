package record

import "github.com/gulmarfreight/callkernel/internal/base"

// CallSummary holds the fields of a CallRecord that decide whether a wait for the call has ended.
type CallSummary struct {
	ID       base.CallID
	Method   base.MethodName
	State    base.State
	Revision uint64

	cancelCount  uint64
	cancelRanges []CancelRange
}

// Summarize returns the summary of the call.
func (c *CallRecord) Summarize() CallSummary {
	return CallSummary{ID: c.ID, Method: c.Method, State: c.State, Revision: c.Revision, cancelCount: c.CancelCount, cancelRanges: c.CancelRanges}
}
