package replay

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// IsUnrelatedStep reports whether nothing that is saved or declared concerns the step key. VisitStep, BeginOperation and
// CheckNewEffect then find nothing for it, in whichever order the attempt asks for such steps.
func (h *History) IsUnrelatedStep(key record.StepKey) bool {
	isSaved := h.steps[record.GetErrorKey(key)] != nil || h.steps[record.GetStartedKey(key.Name)] != nil ||
		slices.ContainsFunc(workKinds, func(kind record.StepKind) bool { return h.steps[record.StepKey{Kind: kind, Name: key.Name}] != nil })
	return !isSaved && !h.isFormerName[key.Name] && len(h.formerNames[key.Name]) == 0 && len(h.listUnvisited()) == 0
}
