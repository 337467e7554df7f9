package protocol

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A callback is a step whose value changes with its completion (journal/callbacks.md). Its invariants:
//
//  1. The step commits before the handler has the token, so no completion can precede it.
//  2. A completion and the decision of a Select both run on the writer. A completed callback wins against every other case, and a Select
//     that ends otherwise closes the callback in the same commit. So that wait receives a completion if and only if it was accepted.
//  3. record.CallbackStorage has the tokens of the runs that are not closed. After that, an idempotency key answers for each token.

// CallbackRequest completes a callback.
type CallbackRequest struct {
	// Name is that of the declaration.
	Name, Token string
	Payload     []byte
	// TrailerBytes is as in CallRequest.
	TrailerBytes int
}

// CallbackCase is a callback among the cases of a Select.
type CallbackCase struct {
	StepName string
	// KeepsOpen lets a later wait receive the callback if this one ends with another case.
	KeepsOpen bool
}

var errCallbackConflict = base.Errorf(base.CodeIdempotencyConflict, "the callback was already completed with another payload, which stands")

// CreateCallback saves the new step stepName of the run of a, and returns its token.
func (m *Machine) CreateCallback(a *Attempt, stepName, name string, secret base.CallbackSecret) (token string, _ error) {
	if err := m.checkFormat8("create a callback"); err != nil { // The step is retried until the gate has opened.
		return "", base.Errorf(base.CodeUnsupportedVersion, "%s", convertError(err).Message)
	}
	callback := record.Callback{Name: name, Token: base.FormatCallbackToken(m.self.Name, secret)}
	m.SaveNewStep(a, record.Step{StepKey: record.StepKey{Kind: record.CallbackStep, Name: stepName}, Value: callback.Encode()})
	a.run.HasCallbacks = true
	m.storage.AddCallback(callback.Token, a.run.ID, stepName)
	return callback.Token, nil
}

// savedCallback is a CallbackStep with its decoded value.
type savedCallback struct {
	record.Callback

	step record.Step
}

func (m *Machine) loadCallback(runID base.RecordID, stepName string) (saved savedCallback, err error) {
	step, found := m.storage.LoadStep(runID, record.StepKey{Kind: record.CallbackStep, Name: stepName})
	if !found {
		return saved, base.Errorf(base.CodeInvalidArgument, "this run has not created the callback %q", stepName)
	}
	saved.step = step
	saved.Callback, err = record.DecodeCallback(step.Value)
	return saved, err
}

// saveCallback keeps the position of the step. The run must be under edit.
func (m *Machine) saveCallback(r *run, saved *savedCallback) {
	saved.step.Value = saved.Encode()
	m.storage.SaveStep(r.ID, saved.step)
}

// CompleteCallback stores the payload of request, unless its callback has a completion or is closed. isRepeated says that it has this one.
func (m *Machine) CompleteCallback(request *CallbackRequest) (isRepeated bool, _ error) {
	if err := cmp.Or(m.CheckActive(), record.CheckSize("callback payload", len(request.Payload), base.MaxSignalBytes)); err != nil {
		return false, err
	}
	digest := sha256.Sum256(getComparedBytes(request.Payload, request.TrailerBytes))
	runID, stepName := m.storage.FindCallback(request.Token)
	if runID == 0 {
		return m.answerEndedCallback(request, digest)
	}
	saved, err := m.loadCallback(runID, stepName)
	switch stored := m.readRun(runID); {
	case err != nil:
		return false, base.Errorf(base.CodeStorageFailed, "the step of a callback cannot be read: %w", err)
	case saved.Name != request.Name:
		return false, base.ErrUnknownCallback
	case stored.Abandoned:
		return false, base.Errorf(base.CodeInDoubt, "the callback was not completed, because a recovery has abandoned its run")
	case saved.HasCompletion() && saved.Digest != digest:
		return false, errCallbackConflict
	case saved.HasCompletion():
		return true, nil
	case saved.State == record.CallbackClosed:
		return false, newLateCallbackError("its wait has ended with a timeout or another case")
	case stored.State.IsFinal():
		return false, newLateCallbackError("its run has ended")
	}
	r := m.runs[runID]
	if r == nil || r.IsEvicted {
		if r = m.restoreRun(runID); r == nil {
			return false, base.Errorf(base.CodeStorageFailed, "the run of a callback cannot be read")
		}
	}
	if m.isExpiryDue(r) && !m.awaitsExpiryConfirmation(r) { // Its timer cancels the run before any wait could receive the payload.
		return false, newLateCallbackError("its run has ended")
	}
	m.editRun(r)
	saved.State, saved.Payload, saved.Digest, saved.CompletedAt = record.CallbackCompleted, request.Payload, digest, m.now.Wall
	if m.saveCallback(r, &saved); r.awaitsSignal() {
		m.endRunWait(r)
	}
	return false, nil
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

// answerEndedCallback is CompleteCallback for a token that no unclosed run has.
func (m *Machine) answerEndedCallback(request *CallbackRequest, digest [sha256.Size]byte) (isRepeated bool, _ error) {
	if first, found := m.storage.LoadKey(formatCallbackKey(request.Name, request.Token, true)); found && first.HasDigest(digest) {
		return true, nil
	} else if found {
		return false, errCallbackConflict
	}
	if _, found := m.storage.LoadKey(formatCallbackKey(request.Name, request.Token, false)); found {
		return false, newLateCallbackError("its run has ended")
	}
	return false, base.ErrUnknownCallback
}

// closeCallbacks is part of closeRun.
func (m *Machine) closeCallbacks(r *run) {
	if !r.HasCallbacks {
		return
	}
	r.HasCallbacks = false
	for _, step := range m.storage.ListSteps(r.ID) {
		if callback, isCallback := decodeCallback(&step); isCallback {
			m.storage.RemoveCallback(callback.Token)
			key := formatCallbackKey(callback.Name, callback.Token, callback.HasCompletion())
			if _, found := m.storage.LoadKey(key); !found { // The failed run of a re-drive has saved it.
				m.storage.SaveKey(key, record.KeyRecord{Digest: callback.Digest}, m.now.Wall)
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
func (m *Machine) loadAwaitedCallbacks(r *run, cases []CallbackCase) (callbacks []savedCallback, _ error) {
	for _, awaited := range cases {
		saved, err := m.loadCallback(r.ID, awaited.StepName)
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
func (m *Machine) selectCallback(r *run, name string, selection *record.Selection, callbacks []savedCallback) {
	var first *savedCallback
	for index := range callbacks {
		if saved := &callbacks[index]; saved.State == record.CallbackCompleted && (first == nil || saved.CompletedAt < first.CompletedAt) {
			first = saved
		}
	}
	if first != nil {
		selection.Signal, selection.Payload = record.FormatCallbackSignal(first.step.Name), first.Payload
		first.State, first.Payload, first.EndedBy = record.CallbackReceived, nil, name
		m.saveCallback(r, first)
	}
}

// closeAwaitedCallbacks must follow the decision of the SelectStep name.
func (m *Machine) closeAwaitedCallbacks(r *run, name string, cases []CallbackCase, callbacks []savedCallback) {
	for index := range callbacks {
		if saved := &callbacks[index]; saved.State == record.CallbackOpen && !cases[index].KeepsOpen {
			saved.State, saved.EndedBy = record.CallbackClosed, name
			m.saveCallback(r, saved)
		}
	}
}

// A re-drive keeps a callback, unless a hook has undone the work that gave its token away. That work lies between the creation of the
// callback and the wait that received it. A new token then keeps the answer to the undone work from completing the repeated one.

// findRenewedCallbacks returns the names of the callback steps that run again, or a refusal if it is not known who has a token.
func (t *takeover) findRenewedCallbacks() (isRenewed map[string]bool, _ error) {
	for index := range t.steps {
		callback, isCallback := decodeCallback(&t.steps[index])
		if !isCallback {
			continue
		}
		later := t.steps[index+1:]
		if end := slices.IndexFunc(later, func(step record.Step) bool {
			return callback.State == record.CallbackReceived && step.StepKey == record.StepKey{Kind: record.SelectStep, Name: callback.EndedBy}
		}); end >= 0 {
			later = later[:end]
		}
		undoneIndex := slices.IndexFunc(later, func(step record.Step) bool { return t.isUndone(&step) })
		standingIndex := slices.IndexFunc(later, func(step record.Step) bool { return t.mayHaveEffect(&step) })
		switch name := t.steps[index].Name; {
		case undoneIndex >= 0 && standingIndex >= 0:
			return nil, refuseRedrive("the token of the callback %q may belong to the undone step %q, or to step %q, whose effect stands",
				name, later[undoneIndex].Name, later[standingIndex].GetOperation().Name)
		case undoneIndex >= 0 || t.failed.IsAborted && standingIndex < 0: // The hook has also undone work outside steps.
			if isRenewed == nil {
				isRenewed = map[string]bool{}
			}
			isRenewed[name] = true
		}
	}
	return isRenewed, nil
}

// receivesRenewedCallback reports whether selection has the payload of a callback that runs again.
func (t *takeover) receivesRenewedCallback(selection *record.Selection) bool {
	stepName, isCallback := record.ParseCallbackSignal(selection.Signal)
	return isCallback && t.isCallbackRenewed[stepName]
}

// inheritCallbacks gives r the tokens of its inherited steps. A callback is open again if the wait that closed it runs again.
func (m *Machine) inheritCallbacks(r *run, steps []record.Step) {
	for _, step := range steps {
		callback, isCallback := decodeCallback(&step)
		if !isCallback {
			continue
		}
		r.HasCallbacks = true
		m.storage.AddCallback(callback.Token, r.ID, step.Name)
		if callback.State != record.CallbackClosed {
			continue
		}
		if _, isReplayed := m.storage.LoadStep(r.ID, record.StepKey{Kind: record.SelectStep, Name: callback.EndedBy}); !isReplayed {
			callback.State, callback.EndedBy = record.CallbackOpen, ""
			m.saveCallback(r, &savedCallback{callback, step})
		}
	}
}
