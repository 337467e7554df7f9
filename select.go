package callkernel

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const maxSelectCases = 1024

// Case is one thing for which [Run.Select] waits: the result of [Signal.Receive], [PendingCallback.Receive] or [After], or a [*Child].
type Case interface {
	addToCases(cases *workflow.WaitCases) error
	isSelected(selection *record.Selection) bool
}

// Select waits, as the step name, for the first of up to 1,024 cases, and returns its index. The choice is saved, so every
// later attempt gets the same. If several have happened, it is the earliest by the clock of this instance.
//
// The other cases are left as they are: a signal stays for a later step, and a child continues. A selected child has
// finished, so [Child.Wait] returns its result at once.
//
// The run holds no concurrency slot meanwhile. If it waits for a signal for 5 seconds, or as described at [Run.Sleep],
// Select ends the handler's goroutine and the run waits on disk. A new attempt starts when the wait is over.
// A wait whose ctx has a deadline keeps its goroutine instead, so prefer [After].
//
// At most one case is an [After]. After a deploy that changes the cases, a run that waits on disk for a signal starts a new
// attempt, at up to 640 runs per second. Any other run sees the new cases once its present wait ends.
func (r *Run) Select(ctx context.Context, name string, cases ...Case) (index int, err error) {
	waitCases, err := collectCases(cases)
	if err != nil {
		return -1, Permanent(err)
	}
	if err := r.unwrap().Select(ctx, name, waitCases, func(selection *record.Selection) error {
		index = slices.IndexFunc(cases, func(candidate Case) bool { return candidate.isSelected(selection) })
		if signal, isSignal := cases[index].(signalCase); isSignal {
			return signal.decode(selection.Payload)
		}
		return nil
	}); err != nil {
		return -1, err
	}
	return index, nil
}

func collectCases(cases []Case) (*workflow.WaitCases, error) {
	if len(cases) == 0 || len(cases) > maxSelectCases {
		return nil, base.Errorf(CodeInvalidArgument, "Select has %d cases; it needs 1 to %d", len(cases), maxSelectCases)
	}
	waitCases := new(workflow.WaitCases)
	for index, selectable := range cases {
		if selectable == nil {
			return nil, base.Errorf(CodeInvalidArgument, "case %d of Select is nil", index)
		}
		if err := selectable.addToCases(waitCases); err != nil {
			return nil, err
		}
	}
	return waitCases, nil
}

// After returns the case of [Run.Select] that happens once timeout has passed since the first attempt that reached the
// step. With a timeout of 0, Select does not wait.
func After(timeout time.Duration) Case { return timeoutCase(timeout) }

type timeoutCase time.Duration

func (c timeoutCase) addToCases(cases *workflow.WaitCases) error {
	if cases.HasTimeout {
		return base.Errorf(CodeInvalidArgument, "Select has more than one case of After")
	}
	cases.HasTimeout, cases.Timeout = true, time.Duration(c)
	return nil
}

func (timeoutCase) isSelected(selection *record.Selection) bool { return selection.IsTimeout }

// signalCase receives a signal, or the callback that is not nil.
type signalCase struct {
	name     string
	callback *workflow.CallbackCase
	err      error
	decode   func(payload []byte) error
}

func (c signalCase) addToCases(cases *workflow.WaitCases) error {
	if cases.Signals = append(cases.Signals, c.name); c.callback != nil {
		cases.Callbacks = append(cases.Callbacks, *c.callback)
	}
	return c.err
}

// newCaseDecoder returns the decode of a signalCase. target may be nil.
func newCaseDecoder[T any](codec Codec, subject string, target *T) func(payload []byte) error {
	return func(payload []byte) (err error) {
		if target != nil {
			*target, err = decodePayload[T](codec, subject, payload)
		}
		return err
	}
}

func (c signalCase) isSelected(selection *record.Selection) bool { return selection.Signal == c.name }

func (c *Child[Resp]) addToCases(cases *workflow.WaitCases) error {
	if c == nil {
		return base.Errorf(CodeInvalidArgument, "a child among the cases of Select is nil")
	}
	cases.Children = append(cases.Children, c.call.ID)
	return nil
}

func (c *Child[Resp]) isSelected(selection *record.Selection) bool {
	return selection.Child == c.call.ID
}
