package flowcontrol

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/deque"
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
// them. The waiting cancels are served from both ends, so a single later one does not either. The zero value is empty.
//
// Invariant: a cancel waits only while another is in flight, whose Remove admits the next.
type CancelWindow struct {
	// isInFlight has an entry for each cancel, which is false while it waits.
	isInFlight    map[wire.Sequence]bool
	inFlightCount int
	// waiting can hold cancels that were removed since.
	waiting deque.Deque[wire.Sequence]
}

// Admit reports whether the cancel of the call sequence may be sent. If not, a later Remove admits it.
func (w *CancelWindow) Admit(sequence wire.Sequence, limit int) bool {
	if isInFlight, isKnown := w.isInFlight[sequence]; isKnown {
		return isInFlight
	}
	if w.isInFlight == nil {
		w.isInFlight = map[wire.Sequence]bool{}
	}
	if w.isInFlight[sequence] = w.inFlightCount < limit; !w.isInFlight[sequence] {
		w.waiting.PushBack(sequence)
		return false
	}
	w.inFlightCount++
	return true
}

// Remove ends a cancel that Admit has seen, and passes those that it admits instead to notify.
func (w *CancelWindow) Remove(sequence wire.Sequence, limit int, notify func(wire.Sequence)) {
	if w.isInFlight[sequence] {
		w.inFlightCount--
	}
	delete(w.isInFlight, sequence)
	for w.inFlightCount < limit && w.waiting.Len() > 0 {
		next := w.waiting.PopAlternating()
		if isInFlight, isKnown := w.isInFlight[next]; isKnown && !isInFlight {
			w.isInFlight[next], w.inFlightCount = true, w.inFlightCount+1
			notify(next)
		}
	}
	if len(w.isInFlight) == 0 {
		*w = CancelWindow{} // A map keeps the memory of its largest size.
	}
}

// CheckInvariants takes the number of calls whose cancel Admit has seen and Remove has not.
func (w *CancelWindow) CheckInvariants(cancelCount int) error {
	if len(w.isInFlight) != cancelCount || cancelCount > 0 && w.inFlightCount == 0 {
		return fmt.Errorf("%d cancels are open, but their window has %d, of which %d are in flight", cancelCount, len(w.isInFlight), w.inFlightCount)
	}
	return nil
}
