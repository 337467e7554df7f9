package flowcontrol

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/burstqueue"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// A method may have 1/cancelWindowDivisor of Limits.Window in unanswered cancels, for each cancelRoundTrip of its
	// shortest round trip, up to the budget.
	cancelWindowDivisor = 4
	cancelRoundTrip     = 5 * time.Millisecond
)

// GetCancelLimit returns how many cancels may be unanswered on a connection with minRoundTrip.
func (l Limits) GetCancelLimit(minRoundTrip time.Duration) int {
	return clamp(l.Window.Calls/cancelWindowDivisor*max(int(minRoundTrip/cancelRoundTrip), 1), 1, l.getBudget().Calls)
}

// CancelWindow bounds the unanswered cancels of one method on one connection, so that other messages do not wait behind a mass of
// them. Neither does a later cancel. The zero value is empty.
//
// Invariant: a cancel waits only while another is in flight, whose Remove admits the next.
type CancelWindow struct {
	// cancels has an entry for each cancel, which is nil while it is in flight.
	cancels map[wire.Sequence]*burstqueue.Item[wire.Sequence]
	waiting burstqueue.Queue[wire.Sequence]
}

// Admit reports whether the cancel of the call sequence may be sent. If not, a later Remove admits it.
func (w *CancelWindow) Admit(sequence wire.Sequence, limit int) bool {
	if item, isKnown := w.cancels[sequence]; isKnown {
		return item == nil
	}
	if w.cancels == nil {
		w.cancels = map[wire.Sequence]*burstqueue.Item[wire.Sequence]{}
	}
	if w.countInFlight() >= limit {
		w.cancels[sequence] = w.waiting.Push(uint64(sequence), sequence)
		return false
	}
	w.cancels[sequence] = nil
	return true
}

func (w *CancelWindow) countInFlight() int { return len(w.cancels) - w.waiting.Len() }

// Remove ends a cancel that Admit has seen, and passes those that it admits instead to notify.
func (w *CancelWindow) Remove(sequence wire.Sequence, limit int, notify func(wire.Sequence)) {
	if item := w.cancels[sequence]; item != nil {
		w.waiting.Remove(item)
	}
	delete(w.cancels, sequence)
	for w.countInFlight() < limit && w.waiting.Len() > 0 {
		next := w.waiting.Pop()
		w.cancels[next] = nil
		notify(next)
	}
	if len(w.cancels) == 0 {
		*w = CancelWindow{} // A map keeps the memory of its largest size.
	}
}

// CheckInvariants takes the number of calls whose cancel Admit has seen and Remove has not.
func (w *CancelWindow) CheckInvariants(cancelCount int) error {
	if len(w.cancels) != cancelCount || cancelCount > 0 && w.countInFlight() == 0 {
		return fmt.Errorf("%d cancels are open, but their window has %d, of which %d are in flight", cancelCount, len(w.cancels), w.countInFlight())
	}
	return nil
}
