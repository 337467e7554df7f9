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
	// ExpiresAt is on the retention clock. It is Never for a pause.
	ExpiresAt base.WallTime
	// Either CallIDs, which is sorted by CompareCallIDs, or Pause is set.
	CallIDs []base.CallID
	Pause   *Pause
}

// Pause selects the runs of a method.
type Pause struct {
	// Method has no Name in a pause of every method.
	Method           base.MethodName
	Reason, Operator string
	PausedAt         base.WallTime
}

// Covers reports whether the pause applies to name.
func (p *Pause) Covers(name base.MethodName) bool {
	return p.Method == name || p.Method == base.MethodName{Service: name.Service}
}

// Describe returns the public form of the pause, without its attempts.
func (p *Pause) Describe() base.Pause {
	description := base.Pause{Reason: p.Reason, Operator: p.Operator, PausedAt: p.PausedAt.Time()}
	if p.Method.Name != "" {
		description.Method = p.Method.String()
	}
	return description
}

// CompareCallIDs orders ids by their epoch, and then by their counter.
func CompareCallIDs(a, b base.CallID) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Counter, b.Counter))
}

// Selects reports whether CallIDs holds run. A run that a cancel cannot stop is never held for one.
func (h *Hold) Selects(run *RunRecord) bool {
	return !run.State.IsFinal() && !run.CancelDisabled && h.Contains(run.CallID)
}

// Contains reports whether CallIDs has id.
func (h *Hold) Contains(id base.CallID) bool {
	if len(h.CallIDs) == 0 || CompareCallIDs(id, h.CallIDs[0]) < 0 || CompareCallIDs(id, h.CallIDs[len(h.CallIDs)-1]) > 0 {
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
