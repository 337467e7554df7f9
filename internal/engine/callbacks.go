package engine

import (
	"cmp"
	"context"
	"crypto/rand"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
)

// CreateCallback returns the token of the step stepName, which it first creates for the declaration name if there is none. storedName
// differs from stepName after a declared rename.
func (r *Run) CreateCallback(ctx context.Context, stepName, name string) (token, storedName string, _ error) {
	err := r.runStep(ctx, record.CallbackStep, stepName, func(key record.StepKey, saved *replay.SavedStep) (err error) {
		if storedName = key.Name; saved != nil {
			callback, err := record.DecodeCallback(saved.Value)
			if saved.Value, token = nil, callback.Token; err == nil && callback.Name != name {
				return replay.NewMismatch("step %q was saved for the callback %s, and is now one for %s", key.Name, callback.Name, name)
			}
			return err
		}
		if err := r.history.CheckNewWait(key, func(other *replay.SavedStep) bool {
			callback, err := record.DecodeCallback(other.Value)
			return err != nil || callback.Name == name
		}); err != nil {
			return err
		}
		if err := r.saveKeptChildren(); err != nil {
			return err
		}
		secret := r.engine.drawCallbackSecret()
		return r.apply(context.WithoutCancel(ctx), func() (err error) {
			token, err = r.engine.machine.CreateCallback(r.attempt, key.Name, name, secret)
			return err
		})
	})
	return token, storedName, err
}

func (e *Engine) drawCallbackSecret() (secret base.CallbackSecret) {
	read := e.options.Environment.ReadSecret
	if read == nil {
		read = func(buffer []byte) { _, _ = rand.Read(buffer) } // It never fails.
	}
	read(secret[:])
	return secret
}

// CompleteCallback commits request. An answer that needs no commit waits for the confirmation that this engine still leads.
func (e *Engine) CompleteCallback(ctx context.Context, request *protocol.CallbackRequest) (isRepeated bool, _ error) {
	var wasRepeated bool // A detached operation can still write it.
	op := &operation{class: classClient, source: GetMethodSource(base.MethodName{Name: request.Name}), mayDetach: true, mayMove: true}
	op.change = func() (err error) {
		wasRepeated, err = e.machine.CompleteCallback(request)
		return err
	}
	err := e.execute(ctx, op)
	if base.GetCode(err) == base.CodeCommitUnknown || op.owner.Load() != ownerWriter {
		return false, err
	}
	if !op.isConfirmed {
		err = cmp.Or(e.confirmLeadership(ctx), err)
	}
	return err == nil && wasRepeated, err
}
