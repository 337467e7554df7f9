package engine

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// listChildNames returns the sorted step names of the children ids.
func (r *Run) listChildNames(ids []base.CallID) (names []string) {
	if len(ids) == 0 {
		return nil
	}
	isListed := make(map[base.CallID]bool, len(ids))
	for _, id := range ids {
		isListed[id] = true
	}
	for name, child := range r.children {
		if isListed[child.id] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// abandonChildren must follow a wait, new or replayed, that has ended without the child steps names.
func (r *Run) abandonChildren(ctx context.Context, names []string) error {
	names = slices.DeleteFunc(names, func(name string) bool {
		child, found := r.children[name]
		return !found || child.isAbandoned
	})
	if len(names) == 0 {
		return nil
	}
	if err := r.apply(context.WithoutCancel(ctx), func() error {
		for _, name := range names {
			r.engine.machine.NoteAbandonedChild(r.attempt, name)
		}
		return nil
	}); err != nil {
		return err
	}
	for _, name := range names {
		r.setAbandoned(name, true)
	}
	return nil
}

func (r *Run) setAbandoned(name string, isAbandoned bool) {
	child := r.children[name]
	child.isAbandoned = isAbandoned
	r.children[name] = child
}

// isUnfinished reports whether child may have an effect, although it has failed, the end of the run cancels it, or the handler
// stopped waiting for it.
func (r *Run) isUnfinished(child childState) bool {
	stored, err := r.engine.machine.ReadCall(&protocol.Draft{}, child.id)
	if err != nil {
		return true
	}
	mayComplete := stored.State == base.StateDone || !stored.State.IsFinal() && stored.GetOptions().Detached
	return stored.MayHaveEffect() && (!mayComplete || child.isAbandoned && !child.isAwaited)
}
