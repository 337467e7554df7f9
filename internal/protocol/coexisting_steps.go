package protocol

import (
	"bytes"
	"maps"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A takeover by release 0579392 sets no takeover rank. The superseded run keeps its steps, so it still shows which of them existed
// when the takeover replaced one by an ErrorStep.

// setCoexistingSteps sets Step.CoexistingSteps in steps, which belong to the re-drive id. failedRunKey is that of its earlier runs.
func setCoexistingSteps(storage record.Storage, failedRunKey string, id base.RecordID, steps []record.Step) {
	retriesByOperation := map[record.StepKey]*record.Step{}
	for index := range steps {
		if step := &steps[index]; step.Kind == record.ErrorStep && step.Sequence == 0 && step.HasEffectKind() {
			retriesByOperation[step.GetOperation()] = step
		}
	}
	for index := range steps {
		delete(retriesByOperation, steps[index].StepKey)
	}
	for len(retriesByOperation) > 0 {
		if id = storage.FindLastSupersededRun(failedRunKey, id); id == 0 {
			return
		}
		earlierSteps := map[record.StepKey]record.Step{}
		for _, step := range storage.ListSteps(id) {
			earlierSteps[step.StepKey] = step
		}
		unchangedSteps := findUnchangedSteps(steps, earlierSteps)
		maps.DeleteFunc(retriesByOperation, func(operation record.StepKey, retry *record.Step) bool {
			_, hasOperation := earlierSteps[operation]
			if hasOperation {
				retry.CoexistingSteps = unchangedSteps
			}
			return hasOperation
		})
	}
}

// findUnchangedSteps returns the keys of the steps that no attempt has saved again since earlierSteps.
func findUnchangedSteps(steps []record.Step, earlierSteps map[record.StepKey]record.Step) map[record.StepKey]bool {
	isUnchanged := map[record.StepKey]bool{}
	for index := range steps {
		step := &steps[index]
		earlier, found := earlierSteps[step.StepKey]
		isUnchanged[step.StepKey] = found && earlier.Epoch == step.Epoch && earlier.SavedAt == step.SavedAt && bytes.Equal(earlier.Value, step.Value)
	}
	return isUnchanged
}
