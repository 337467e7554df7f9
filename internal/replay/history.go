// Package replay matches the steps that an attempt of a long handler asks for with those that earlier
// attempts saved. It does no I/O: package engine loads and saves the steps.
package replay

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// workKinds are the kinds that share the namespace of step names.
var workKinds = []record.StepKind{record.ValueStep, record.SleepStep, record.ChildStep, record.SelectStep}

// History is one attempt's view of the saved steps of its run. It is not safe for concurrent use.
//
// Steps are matched by name, so their order does not matter. The hard case is a step that is not saved while
// others have not been replayed yet: it is either new, or one of those under another name. Only running the
// rest of the handler would tell, and that needs the step's result. So the step is refused with a mismatch
// error if it resembles a saved step that the deployed code may lack (journal/safe-deploys.md). The code is
// known to have a step if this process saved it, or if any run of the method has asked for its name.
type History struct {
	knownNames *NameSet
	steps      map[record.StepKey]*SavedStep
	// unvisited has the steps of earlier processes, other than ChangeSteps, oldest first. Visited ones
	// are removed lazily.
	unvisited []*SavedStep
	// workCount counts the saved steps of workKinds.
	workCount int
	// replayedThrough is the latest Step.SavedAt among the visited steps.
	replayedThrough base.WallTime

	formerNames                      map[string][]string
	isFormerName, isAdded, isRemoved map[string]bool
	// hasSkippedChild says that the attempt has visited or made a step with Step.HasSkippedChild.
	hasSkippedChild bool
	errorState
}

// SavedStep is a step of an earlier attempt.
type SavedStep struct {
	record.Step

	// Child is nil until the engine has described the call of a ChildStep.
	Child *Child
	// operation is the key of the step, or for an ErrorStep that of the failed operation.
	operation record.StepKey
	isVisited bool
}

// NewHistory returns the history of an attempt in the process epoch. knownNames belongs to the run's method.
func NewHistory(steps []record.Step, epoch base.Epoch, knownNames *NameSet) *History {
	h := &History{knownNames: knownNames}
	for _, step := range steps {
		saved := &SavedStep{Step: step, operation: step.StepKey}
		if step.Kind == record.ErrorStep {
			saved.operation = getFailedOperation(step.Name)
		} else if step.Kind != record.ChangeStep {
			h.workCount++
		}
		setEntry(&h.steps, step.StepKey, saved)
		if step.Kind != record.ChangeStep && step.Epoch != epoch && !saved.isRetriedError() {
			h.unvisited = append(h.unvisited, saved)
		}
	}
	slices.SortStableFunc(h.unvisited, func(a, b *SavedStep) int { return cmp.Compare(a.SavedAt, b.SavedAt) })
	return h
}

// setEntry allocates *entries on first use, since most attempts need none of the maps of a History.
func setEntry[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil {
		*entries = map[K]V{}
	}
	(*entries)[key] = value
}

// NewMismatch returns the error that suspends a run.
func NewMismatch(format string, args ...any) error {
	return base.MarkMismatch(base.Errorf(base.CodeSuspended, format, args...))
}

// DeclareRenamed makes the step newName use what was saved as oldName.
func (h *History) DeclareRenamed(oldName, newName string) {
	if oldName != newName {
		setEntry(&h.formerNames, newName, append(h.formerNames[newName], oldName))
		setEntry(&h.isFormerName, oldName, true)
	}
}

// DeclareAdded states that the step name replaces no saved step.
func (h *History) DeclareAdded(name string) { setEntry(&h.isAdded, name, true) }

// DeclareRemoved states that no step replaces the saved step name.
func (h *History) DeclareRemoved(name string) { setEntry(&h.isRemoved, name, true) }

// listNames returns name and its former names, latest first.
func (h *History) listNames(name string) []string {
	names := []string{name}
	for index := 0; index < len(names); index++ {
		for _, former := range h.formerNames[names[index]] {
			if !slices.Contains(names, former) {
				names = append(names, former)
			}
		}
	}
	return names
}

// VisitStep returns the key under which the requested step is stored, and the step if it was saved.
func (h *History) VisitStep(requested record.StepKey) (record.StepKey, *SavedStep, error) {
	if h.isFormerName[requested.Name] {
		return requested, nil, NewMismatch("step name %q is used, although the handler declares it as renamed", requested.Name)
	}
	h.knownNames.Add(requested.Name)
	for _, name := range h.listNames(requested.Name) {
		key := record.StepKey{Kind: requested.Kind, Name: name}
		if saved := h.steps[key]; saved != nil {
			saved.isVisited, h.hasSkippedChild = true, h.hasSkippedChild || saved.HasSkippedChild
			h.replayedThrough = max(h.replayedThrough, saved.SavedAt)
			return key, saved, nil
		}
		for _, kind := range workKinds {
			if h.steps[record.StepKey{Kind: kind, Name: name}] != nil {
				return key, nil, NewMismatch("step %q was saved as a %s step, and is now a %s step", name, kind, requested.Kind)
			}
		}
		if h.steps[record.GetErrorKey(key)] != nil {
			return key, nil, nil
		}
	}
	return requested, nil, nil
}

// NoteSavedStep must follow the commit of a new step of workKinds.
func (h *History) NoteSavedStep(step record.Step) {
	h.workCount++
	h.hasSkippedChild = h.hasSkippedChild || step.HasSkippedChild
}

// hasEffect reports whether a step of kind does outside work. A deploy can turn one such kind into the other.
func hasEffect(kind record.StepKind) bool {
	return kind == record.ValueStep || kind == record.ChildStep
}

// isAhead reports whether the attempt has replayed no step that was saved after saved. A new step then has its position.
func (h *History) isAhead(saved *SavedStep) bool { return saved.SavedAt >= h.replayedThrough }

// ListUnmatched returns the saved steps and errors that a step of kind can replace, that this attempt has not
// replayed, and that the deployed code is not known to have.
func (h *History) ListUnmatched(kind record.StepKind) (unmatched []*SavedStep) {
	for _, saved := range h.listUnvisited() {
		name := saved.operation.Name
		isReplaceable := saved.operation.Kind == kind || hasEffect(kind) && hasEffect(saved.operation.Kind) && h.isAhead(saved)
		if isReplaceable && !h.isRemoved[name] && !h.isFormerName[name] && !h.knownNames.Contains(name) {
			unmatched = append(unmatched, saved)
		}
	}
	return unmatched
}

func (h *History) listUnvisited() []*SavedStep {
	h.unvisited = slices.DeleteFunc(h.unvisited, func(saved *SavedStep) bool { return saved.isVisited })
	return h.unvisited
}

// CheckNewStep returns a mismatch error if the step key, which is not saved, may be a renamed one. isSimilar
// compares it with a step of ListUnmatched. A saved error counts as similar, since it says nothing of its step.
func (h *History) CheckNewStep(key record.StepKey, isSimilar func(*SavedStep) bool) error {
	if h.isAdded[key.Name] || h.steps[record.GetErrorKey(key)] != nil { // An earlier attempt has tried the step.
		return nil
	}
	for _, saved := range h.ListUnmatched(key.Kind) {
		if name := saved.operation.Name; saved.Kind == record.ErrorStep || isSimilar(saved) {
			return NewMismatch("the new %s step %q may repeat the saved step %q, which the handler has not reached; "+
				"roll back, or declare the change with Run.DeclareRenamedStep, DeclareAddedStep or DeclareRemovedStep", key.Kind, key.Name, name)
		}
	}
	return nil
}

// GetChange returns the answer to Run.Predates for the change name, and whether it is saved.
func (h *History) GetChange(name string) (predates, isSaved bool) {
	if saved := h.steps[record.StepKey{Kind: record.ChangeStep, Name: name}]; saved != nil {
		return len(saved.Value) > 0, true
	}
	// An earlier process got beyond this point without asking.
	return len(h.listUnvisited()) > 0, false
}

// NewChangeStep returns the step that saves an answer of GetChange.
func NewChangeStep(name string, predates bool) record.Step {
	step := record.Step{StepKey: record.StepKey{Kind: record.ChangeStep, Name: name}}
	if predates {
		step.Value = []byte{1}
	}
	return step
}

// NoteChange must follow the commit of step, which comes from NewChangeStep.
func (h *History) NoteChange(step record.Step) {
	setEntry(&h.steps, step.StepKey, &SavedStep{Step: step})
}
