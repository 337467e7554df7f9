package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// This file translates the times of a request that another node has made.

// HasAbsoluteTime reports whether the start or the deadline is a wall time.
func (r *CallRequest) HasAbsoluteTime() bool {
	return r.Start.absolute != 0 || r.Deadline.absolute != 0
}

// ShiftAbsoluteTimes converts the wall times of r to a clock that is ahead of the submitter's by clockDifference. Up to clockTolerance
// they stay exact, since the measurement of that difference includes a round trip.
func (r *CallRequest) ShiftAbsoluteTimes(clockDifference time.Duration) {
	for _, spec := range []*TimeSpec{&r.Start, &r.Deadline} {
		if spec.absolute != 0 && clockDifference.Abs() > clockTolerance {
			spec.absolute, spec.isShifted = max(spec.absolute.Add(clockDifference), 1), true
		}
	}
}

// IncludeDelayInTimeout prepares r, which was submitted at submitTime, for release b445def9. That counts a timeout from the submission.
func (r *CallRequest) IncludeDelayInTimeout(submitTime base.WallTime) {
	if start := r.Start.resolve(submitTime); r.GetTimeout() > 0 && start > submitTime {
		r.Deadline.offset = time.Duration(start.Add(r.GetTimeout()) - submitTime)
	}
}
