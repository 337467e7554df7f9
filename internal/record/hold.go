package record

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Hold keeps the handlers of the runs that it selects from starting or resuming. It needs Format8.
type Hold struct {
	ID   base.RecordID
	Name string
	// ExpiresAt is on the retention clock.
	ExpiresAt base.WallTime
	// CallIDs is not empty, and is sorted by CompareCallIDs.
	CallIDs []base.CallID
}

// CompareCallIDs orders ids by their epoch, and then by their counter.
func CompareCallIDs(a, b base.CallID) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Counter, b.Counter))
}

// Selects reports whether the hold applies to run. A run that a cancel cannot stop is never held.
func (h *Hold) Selects(run *RunRecord) bool {
	return !run.State.IsFinal() && !run.CancelDisabled && h.Contains(run.CallID)
}

// Contains reports whether CallIDs has id.
func (h *Hold) Contains(id base.CallID) bool {
	if CompareCallIDs(id, h.CallIDs[0]) < 0 || CompareCallIDs(id, h.CallIDs[len(h.CallIDs)-1]) > 0 {
		return false
	}
	_, isFound := slices.BinarySearchFunc(h.CallIDs, id, CompareCallIDs)
	return isFound
}

// HoldStorage is the part of Storage that stores holds. Snapshot.Holds has them after a restart.
type HoldStorage interface {
	SaveHold(hold *Hold)
	DeleteHold(id base.RecordID)
}
