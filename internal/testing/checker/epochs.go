package checker

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// EpochTotals describes the calls that clients committed in each epoch, which is one kernel's time on one node.
//
// When an instance has moved, the confirmations that its clients got are on one host and its rows on another. The
// rows also include calls whose confirmation a crash cut off, so the two cannot cancel in a digest. Instead the rows of
// an epoch must be at least as many as its confirmations, and reach its last confirmed call.
type EpochTotals map[base.Epoch]epochTotal

// epochTotal holds the number of calls and their highest counter.
type epochTotal [2]int64

// AddCall counts the call with id.
func (t EpochTotals) AddCall(id base.CallID) {
	total := t[id.Epoch]
	t[id.Epoch] = epochTotal{total[0] + 1, max(total[1], int64(id.Counter))}
}

// RaiseTo takes each total of other that is higher than that of t.
func (t EpochTotals) RaiseTo(other EpochTotals) {
	for epoch, total := range other {
		t[epoch] = epochTotal{max(t[epoch][0], total[0]), max(t[epoch][1], total[1])}
	}
}

// ConfirmsCall reports whether e says that a client was told that its call is saved.
func (e *Event) ConfirmsCall() bool { return e.Kind == KindCommitted && e.Parent.IsZero() }

// RecorderFunc adapts a function to Recorder.
type RecorderFunc func(Event)

// Record calls f.
func (f RecorderFunc) Record(event Event) { f(event) }

// CountStoredCalls returns a Recorder that passes every event to next, and adds the call rows to t.
func (t EpochTotals) CountStoredCalls(next Recorder) Recorder {
	return RecorderFunc(func(event Event) {
		if event.Kind == KindCallRow {
			t.AddCall(event.CallID)
		}
		next.Record(event)
	})
}

// CountConfirmedCalls returns a Recorder for the observations of an instance whose rows are on another host. It adds
// the confirmed calls to t, and passes to next the events that need no row to be checked.
func (t EpochTotals) CountConfirmedCalls(next Recorder) Recorder {
	return RecorderFunc(func(event Event) {
		switch {
		case event.ConfirmsCall():
			t.AddCall(event.CallID)
		case event.Kind == KindRefused || event.Kind == KindLookupFailed || event.State == base.StateInDoubt:
			next.Record(event)
		}
	})
}

func (s *Summary) checkConfirmedCalls(summaries []Summary) {
	confirmed, stored := make(EpochTotals), make(EpochTotals)
	for index := range summaries {
		confirmed.RaiseTo(summaries[index].ConfirmedCalls)
		stored.RaiseTo(summaries[index].StoredCalls)
	}
	for _, epoch := range slices.Sorted(maps.Keys(confirmed)) {
		expected, found := confirmed[epoch], stored[epoch]
		s.Checks[G7] += expected[0]
		if found[0] >= expected[0] && found[1] >= expected[1] {
			continue
		}
		s.LostCommits += max(expected[0]-found[0], 1)
		s.addViolation(G7, func() Violation {
			return Violation{Property: G7, CallID: base.CallID{Epoch: epoch, Counter: base.RecordID(expected[1])}, Message: fmt.Sprintf(
				"a node confirmed %d calls up to this one, but its successor has %d, up to counter %d", expected[0], found[0], found[1])}
		})
	}
}
