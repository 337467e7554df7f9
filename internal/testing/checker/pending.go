package checker

import "github.com/gulmarfreight/callkernel/internal/base"

// PendingWork is what the kernels' own records still list as unfinished after a run. It tells work that the
// run stopped too early to see from work that a kernel has lost.
type PendingWork struct {
	// Callees maps each call or timer that is open, or whose OnResult hook is pending, to the instance that
	// it is bound to, or to "".
	Callees map[base.CallID]string
	Hooks   map[PendingHook]bool
}

// PendingHook is a hook that has yet to commit its row of kind RowKind.
type PendingHook struct {
	CallID  base.CallID
	RowKind Kind
}

// NewPendingWork returns a PendingWork that lists nothing.
func NewPendingWork() *PendingWork {
	return &PendingWork{Callees: map[base.CallID]string{}, Hooks: map[PendingHook]bool{}}
}

func (e *evaluator) isHookPending(hook PendingHook) bool {
	return e.options.Pending != nil && e.options.Pending.Hooks[hook]
}

// reportMissingHook counts hook as pending if its kernel still has to run it, and otherwise as a violation.
func (e *evaluator) reportMissingHook(hook PendingHook, format string, args ...any) {
	switch {
	case e.options.InProgress:
	case e.isHookPending(hook):
		e.summary.PendingHooks++
		e.summary.addUnfinishedExample(func() Violation {
			return e.describeGroup(Hooks, "the hook that writes the "+hook.RowKind.String()+" was still pending when the run stopped")
		})
	default:
		e.reportViolation(Hooks, format, args...)
	}
}

// countUnfinished counts a committed call without a final state.
func (e *evaluator) countUnfinished() {
	e.summary.Unfinished++
	e.summary.UnfinishedIDs = appendUpTo(maxUnfinishedIDCount, e.summary.UnfinishedIDs, e.subject.id)
	e.summary.addUnfinishedExample(func() Violation { return e.describeGroup(G2, "the call had no final state when the run stopped") })
	if e.options.Pending == nil {
		return
	}
	callee, isPending := e.options.Pending.Callees[e.subject.id]
	if !isPending && !e.isAffectedByLoss {
		e.reportViolation(G1, "the call was lost: it has no final state, and its caller has no open record of it")
	}
	if !e.isLocal(callee) {
		e.summary.Links.markUnfinished(e.options.Hosts.Planned[callee])
	}
}
