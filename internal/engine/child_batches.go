package engine

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// maxChildBatchSize keeps a batch of children to about the writer's usual batch duration.
const maxChildBatchSize = 128

// ChildRequest holds the arguments of Run.CallChild.
type ChildRequest struct {
	StepName string
	Call     protocol.CallRequest
}

// CallChildren is CallChild for each of requests in order, until the first error. New children share commits (journal/child-batches.md).
func (r *Run) CallChildren(ctx context.Context, requests []ChildRequest) (children []Child, err error) {
	for index := range requests {
		r.prepareChild(ctx, &requests[index].Call)
	}
	for len(children) < len(requests) {
		remaining := requests[len(children):]
		var batch []Child
		if err := r.runExclusively(ctx, func() error {
			batch = r.commitChildBatch(ctx, remaining[:r.countBatchableChildren(remaining)])
			return nil
		}); err != nil {
			return children, err
		}
		if children = append(children, batch...); len(batch) > 0 {
			continue
		}
		child, err := r.runChildStep(ctx, remaining[0].StepName, &remaining[0].Call)
		if err != nil {
			return children, err
		}
		children = append(children, child)
	}
	return children, nil
}

// countBatchableChildren returns the number of leading requests that fit one batch, and for which runChildStep would only commit a new child.
func (r *Run) countBatchableChildren(requests []ChildRequest) int {
	if len(r.listDeferredChildren()) > 0 {
		return 0
	}
	requests, payloadBytes := requests[:min(len(requests), maxChildBatchSize)], 0
	for index := range requests {
		name := requests[index].StepName
		payloadBytes += len(requests[index].Call.Payload)
		isRepeated := r.completedSteps[name] || slices.ContainsFunc(requests[:index], func(other ChildRequest) bool { return other.StepName == name })
		if payloadBytes >= largeCommitBytes || isRepeated || base.ValidateKey("step name", name) != nil ||
			!r.history.IsUnrelatedStep(record.StepKey{Kind: record.ChildStep, Name: name}) {
			return index
		}
	}
	return len(requests)
}

// commitChildBatch makes the children of requests up to the first that fails. It ignores any error, which runChildStep meets
// again, and then retries or saves.
func (r *Run) commitChildBatch(ctx context.Context, requests []ChildRequest) (children []Child) {
	if len(requests) == 0 {
		return nil
	}
	steps := make([]record.Step, len(requests))
	for index := range requests {
		key := record.StepKey{Kind: record.ChildStep, Name: requests[index].StepName}
		if r.history.BeginOperation(key) != nil {
			return nil
		}
		steps[index] = r.history.NewChildStep(key)
	}
	if r.apply(ctx, func() error {
		children = children[:0] // A rollback repeats this function.
		for index, step := range steps {
			id, err := r.makeChild(step, &requests[index].Call)
			if err != nil {
				break
			}
			children = append(children, Child{id, step.Name})
		}
		return nil
	}) != nil {
		return nil
	}
	for _, child := range children {
		r.addChild(child.stepName, childState{id: child.ID})
		r.childStepNames.Store(child.ID, child.stepName)
		r.completeStep(child.stepName)
	}
	return children
}
