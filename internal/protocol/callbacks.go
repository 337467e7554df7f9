package protocol

import (
	"cmp"
	"crypto/sha256"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// CallbackRequest completes a callback.
type CallbackRequest struct {
	// Name is that of the declaration.
	Name, Token string
	Payload     []byte
	// TrailerBytes and Fingerprints are as in CallRequest.
	TrailerBytes int
	Fingerprints []uint64
}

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

// CompleteCallback stores the payload of request, unless its callback has a completion or is closed. isRepeated says that it has this one.
func (m *Machine) CompleteCallback(request *CallbackRequest) (isRepeated bool, _ error) {
	if err := cmp.Or(m.CheckActive(), record.CheckSize("callback payload", len(request.Payload), base.MaxSignalBytes)); err != nil {
		return false, err
	}
	digest := workflow.PayloadDigest{Sum: sha256.Sum256(getComparedBytes(request.Payload, request.TrailerBytes)), Fingerprints: request.Fingerprints}
	runID, stepName := m.storage.FindCallback(request.Token)
	if runID == 0 {
		return workflow.CheckEndedCallback(m.storage, request.Name, request.Token, digest)
	}
	steps := workflow.NewSteps(m.storage, runID)
	saved, err := steps.LoadCallback(stepName)
	stored := m.readRun(runID)
	if err != nil {
		return false, base.Errorf(base.CodeStorageFailed, "the step of a callback cannot be read: %w", err)
	}
	if isRepeated, err := saved.CheckCompletion(&stored, request.Name, digest); isRepeated || err != nil {
		return isRepeated, err
	}
	r := m.runs[runID]
	if r == nil || r.IsEvicted {
		if r = m.restoreRun(runID); r == nil {
			return false, base.Errorf(base.CodeStorageFailed, "the run of a callback cannot be read")
		}
	}
	if m.isExpiryDue(r) && !m.awaitsExpiryConfirmation(r) { // Its timer cancels the run before any wait could receive the payload.
		return false, workflow.ErrCallbackRunEnded
	}
	m.editRun(r)
	if steps.SaveCompletion(&saved, request.Payload, digest.GetStored(m.hasFormat(record.Format9)), m.now.Wall); r.awaitsSignal() {
		m.endRunWait(r)
	}
	return false, nil
}

// closeCallbacks is part of closeRun.
func (m *Machine) closeCallbacks(r *run) {
	if r.HasCallbacks {
		r.HasCallbacks = false
		m.getSteps(r).CloseCallbacks(m.now.Wall)
	}
}
