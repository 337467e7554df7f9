package engine

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replay"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Child identifies a child call and its step.
type Child struct {
	ID       base.CallID
	stepName string
}

// CallChild returns the child call of the step name, which it makes unless an earlier attempt has.
func (r *Run) CallChild(ctx context.Context, name string, request *protocol.CallRequest) (child Child, err error) {
	r.engine.interceptCall(ctx, request)
	request.IsCompensation = r.root.isCompensation
	err = r.runStep(ctx, record.ChildStep, name, func(key record.StepKey, saved *replay.SavedStep) (err error) {
		if child.stepName = key.Name; saved == nil {
			child.ID, err = r.callNewChild(ctx, key, request)
			return err
		}
		if err := r.describeChildren(saved); err != nil {
			return err
		}
		if saved.Child.Method != request.Method { // Its response would be decoded as the wrong type.
			return replay.NewMismatch("step %q called %s in an earlier attempt, and now calls %s", key.Name, saved.Child.Method, request.Method)
		}
		child.ID, err = base.ParseCallID(string(saved.Value))
		return err
	})
	return child, err
}

func (r *Run) callNewChild(ctx context.Context, key record.StepKey, request *protocol.CallRequest) (id base.CallID, err error) {
	step := record.Step{StepKey: key, Build: GetBuild(&r.engine.options.Environment)}
	if unmatched := r.history.ListUnmatched(record.ChildStep); len(unmatched) > 0 {
		if err := r.describeChildren(unmatched...); err != nil {
			return id, err
		}
		child := replay.Child{Method: request.Method, Shard: wire.NoShard, RequestDigest: computeRequestDigest(request.Payload)}
		if request.RoutingKey != "" {
			child.Shard = wire.Shard(directory.GetShard(request.RoutingKey))
		}
		if step, err = r.history.CheckNewChild(key, child, step.Build); err != nil {
			return id, err
		}
	}
	err = r.apply(ctx, func() (err error) {
		r.engine.batchBytes += len(request.Payload)
		id, err = r.engine.machine.CallChild(r.attempt, step, request)
		return err
	})
	if err == nil {
		r.history.NoteSavedStep(step)
	}
	return id, err
}

// computeRequestDigest is the same for the forms that database formats 4 and 5 store.
func computeRequestDigest(payload []byte) [sha256.Size]byte {
	return sha256.Sum256(envelope.Open(payload).MoveTrailer().Body)
}

// describeChildren sets the Child of each ChildStep among steps.
func (r *Run) describeChildren(steps ...*replay.SavedStep) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(saved *replay.SavedStep) bool { return saved.Kind != record.ChildStep || saved.Child != nil })
	for _, saved := range steps {
		id, err := base.ParseCallID(string(saved.Value))
		if err != nil {
			return err
		}
		var call Call
		if err := r.apply(r.ctx, func() error {
			stored, err := r.engine.machine.ReadCall(&protocol.Draft{}, id)
			if err != nil {
				return err
			}
			return r.engine.fillCall(&call, &stored, 1<<record.RequestSlot)
		}); err != nil {
			return err
		}
		saved.Child = &replay.Child{
			Method: call.Method, Shard: call.Shard, RequestDigest: computeRequestDigest(call.Request.Data),
			HasNoEffect: call.State == base.StateFailed || call.State == base.StateCancelled,
		}
	}
	return nil
}

func (r *Run) checkSkippedChildren() error {
	if !r.history.HasSkippedChild() {
		return nil
	}
	if err := r.describeChildren(r.history.ListUnmatched(record.ChildStep)...); err != nil {
		return err
	}
	return r.history.CheckFinished()
}

// WaitForChild waits until child has finished, and returns the result of read.
func (r *Run) WaitForChild(ctx context.Context, child Child, read func(*Call) error) error {
	return r.runExclusively(func() error {
		var call Call
		fillCall := func(stored record.CallRecord, err error) error {
			if err != nil {
				return err
			}
			return r.engine.fillCall(&call, &stored, ResponsePayload)
		}
		if err := r.runOperation(ctx, record.StepKey{Kind: replay.ChildWait, Name: child.stepName}, func() (err error) {
			for err == nil && !call.State.IsFinal() {
				err = r.applyAndPark(ctx,
					func() error { return fillCall(r.engine.machine.AwaitChild(r.attempt, child.ID)) },
					func() error { return fillCall(r.engine.machine.ReadCall(&protocol.Draft{}, child.ID)) })
			}
			return err
		}); err != nil {
			return err
		}
		return read(&call)
	})
}
