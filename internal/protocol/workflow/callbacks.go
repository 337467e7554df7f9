package workflow

import (
	"crypto/sha256"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A callback is a step whose value changes with its completion (journal/callbacks.md). Its invariants:
//
//  1. The step commits before the handler has the token, so no completion can precede it.
//  2. A completion and the decision of a Select both run on the writer. A completed callback wins against every other case, and a Select
//     that ends otherwise closes the callback in the same commit. So that wait receives a completion if and only if it was accepted.
//  3. record.CallbackStorage has the tokens of the runs that are not closed. After that, an idempotency key answers for each token.

// CallbackCase is a callback among the cases of a Select.
type CallbackCase struct {
	StepName string
	// KeepsOpen lets a later wait receive the callback if this one ends with another case.
	KeepsOpen bool
}

// ErrCallbackRunEnded refuses a completion that no wait can receive.
var ErrCallbackRunEnded = newLateCallbackError("its run has ended")

var errCallbackConflict = base.Errorf(base.CodeIdempotencyConflict, "the callback was already completed with another payload, which stands")

// SavedCallback is a CallbackStep with its decoded value.
type SavedCallback struct {
	record.Callback

	step record.Step
}

// LoadCallback returns the callback of the step stepName.
func (s Steps) LoadCallback(stepName string) (saved SavedCallback, err error) {
	step, found := s.loadStep(record.CallbackStep, stepName)
	if !found {
		return saved, base.Errorf(base.CodeInvalidArgument, "this run has not created the callback %q", stepName)
	}
	saved.step = step
	saved.Callback, err = record.DecodeCallback(step.Value)
	return saved, err
}

// saveCallback keeps the position of the step. The run must be under edit.
func (s Steps) saveCallback(saved *SavedCallback) {
	saved.step.Value = saved.Encode()
	s.saveStep(saved.step)
}

// CheckCompletion returns an error unless the callback of run accepts a completion with the declaration name and the payload digest.
// isRepeated says that it has this one.
func (c *SavedCallback) CheckCompletion(run *record.RunRecord, name string, digest PayloadDigest) (isRepeated bool, _ error) {
	switch {
	case c.Name != name:
		return false, base.ErrUnknownCallback
	case run.Abandoned:
		return false, base.Errorf(base.CodeInDoubt, "the callback was not completed, because a recovery has abandoned its run")
	case c.HasCompletion() && !digest.matchesStored(c.Digest):
		return false, errCallbackConflict
	case c.HasCompletion():
		return true, nil
	case c.State == record.CallbackClosed:
		return false, newLateCallbackError("its wait has ended with a timeout or another case")
	case run.State.IsFinal():
		return false, ErrCallbackRunEnded
	}
	return false, nil
}

// SaveCompletion stores a completion that CheckCompletion has accepted. The run must be under edit.
func (s Steps) SaveCompletion(saved *SavedCallback, payload []byte, digest [sha256.Size]byte, now base.WallTime) {
	saved.State, saved.Payload, saved.Digest, saved.CompletedAt = record.CallbackCompleted, payload, digest, now
	s.saveCallback(saved)
}

func newLateCallbackError(reason string) error {
	return base.Errorf(base.CodeCallbackClosed, "the callback was not completed, because %s", reason)
}

// formatCallbackKey returns a key that no call has. A re-drive can complete a callback that its failed run has left without a completion.
func formatCallbackKey(name, token string, hasCompletion bool) string {
	if hasCompletion {
		return "!callback/completed/" + name + "/" + token
	}
	return "!callback/closed/" + name + "/" + token
}

// CheckEndedCallback is [SavedCallback.CheckCompletion] for a token that no unclosed run has.
func CheckEndedCallback(storage Storage, name, token string, digest PayloadDigest) (isRepeated bool, _ error) {
	if first, found := storage.LoadKey(formatCallbackKey(name, token, true)); found && digest.matchesStored(first.Digest) {
		return true, nil
	} else if found {
		return false, errCallbackConflict
	}
	if _, found := storage.LoadKey(formatCallbackKey(name, token, false)); found {
		return false, ErrCallbackRunEnded
	}
	return false, base.ErrUnknownCallback
}

// CloseCallbacks replaces the tokens of a run that is being closed with idempotency keys.
func (s Steps) CloseCallbacks(now base.WallTime) {
	for _, step := range s.storage.ListSteps(s.runID) {
		if callback, isCallback := decodeCallback(&step); isCallback {
			s.storage.RemoveCallback(callback.Token)
			key := formatCallbackKey(callback.Name, callback.Token, callback.HasCompletion())
			if _, found := s.storage.LoadKey(key); !found { // The failed run of a re-drive has saved it.
				s.storage.SaveKey(key, record.KeyRecord{Digest: callback.Digest}, now)
			}
		}
	}
}

// decodeCallback returns false unless step is a valid CallbackStep.
func decodeCallback(step *record.Step) (record.Callback, bool) {
	if step.Kind != record.CallbackStep {
		return record.Callback{}, false
	}
	callback, err := record.DecodeCallback(step.Value)
	return callback, err == nil
}

// loadAwaitedCallbacks returns the callbacks of cases, in their order, or an error if an earlier wait has ended one.
func (s Steps) loadAwaitedCallbacks(cases []CallbackCase) (callbacks []SavedCallback, _ error) {
	for _, awaited := range cases {
		saved, err := s.LoadCallback(awaited.StepName)
		if err != nil {
			return nil, err
		}
		if saved.State == record.CallbackReceived || saved.State == record.CallbackClosed {
			return nil, base.Errorf(base.CodeInvalidArgument, "the callback %q has ended with the wait %q; a callback completes one wait, "+
				"and only the case ReceiveOrKeep leaves it open for a later one", awaited.StepName, saved.EndedBy)
		}
		callbacks = append(callbacks, saved)
	}
	return callbacks, nil
}

// selectCallback decides the SelectStep name for the earliest completion among callbacks, if there is one.
func (s Steps) selectCallback(name string, selection *record.Selection, callbacks []SavedCallback) {
	var first *SavedCallback
	for index := range callbacks {
		if saved := &callbacks[index]; saved.State == record.CallbackCompleted && (first == nil || saved.CompletedAt < first.CompletedAt) {
			first = saved
		}
	}
	if first != nil {
		selection.Signal, selection.Payload = record.FormatCallbackSignal(first.step.Name), first.Payload
		first.State, first.Payload, first.EndedBy = record.CallbackReceived, nil, name
		s.saveCallback(first)
	}
}

// closeAwaitedCallbacks must follow the decision of the SelectStep name.
func (s Steps) closeAwaitedCallbacks(name string, cases []CallbackCase, callbacks []SavedCallback) {
	for index := range callbacks {
		if saved := &callbacks[index]; saved.State == record.CallbackOpen && !cases[index].KeepsOpen {
			saved.State, saved.EndedBy = record.CallbackClosed, name
			s.saveCallback(saved)
		}
	}
}
