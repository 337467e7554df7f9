package record

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The cancel requests of a call are numbered densely, so the number of one that is rolled back or
// lost goes to the next. A random token in the CancelID tells the two apart (journal/cancel-ids.md).
//
// Consecutive requests share a token until one of them is not committed. A call that is cancelled
// any number of times therefore stores one token per rollback or restart, not one per request.

// CancelRange gives the token of the cancel requests from FirstNumber up to the next range.
type CancelRange struct {
	FirstNumber uint64
	Token       uint64
}

// NoCancelToken is the token of a request that a deadline, a parent or format version 1 made.
const NoCancelToken = 0

// HasCancel reports whether id is one of the call's requests. An id without a token matches by number.
func (c CallSummary) HasCancel(id base.CancelID) bool {
	return id.Number > 0 && id.Number <= c.cancelCount && (id.Token == NoCancelToken || id.Token == getCancelToken(c.cancelRanges, id.Number))
}

func getCancelToken(ranges []CancelRange, number uint64) uint64 {
	for _, cancels := range slices.Backward(ranges) {
		if cancels.FirstNumber <= number {
			return cancels.Token
		}
	}
	return NoCancelToken
}

// AppendCancels adds count requests that have token.
func (c *CallRecord) AppendCancels(count, token uint64) {
	if token != getCancelToken(c.CancelRanges, c.CancelCount) {
		c.CancelRanges = append(slices.Clip(c.CancelRanges), CancelRange{FirstNumber: c.CancelCount + 1, Token: token})
	}
	c.CancelCount += count
}
