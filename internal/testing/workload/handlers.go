package workload

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

var errPlanned = callkernel.NewError("planned", "the request asks for this error")

func (a *App) handleShortCall(ctx context.Context, tx *callkernel.Tx, input request) (response, error) {
	info, _ := callkernel.GetCallInfo(ctx)
	return a.commitEffect(ctx, tx, &info, &input, 0)
}

func (b *Behavior) getFailure(attempt int) Failure {
	if b.FailedAttempts > 0 && attempt > b.FailedAttempts {
		return FailureNone
	}
	return b.Failure
}

// commitEffect writes the effect row, and then fails if the request says so.
func (a *App) commitEffect(
	ctx context.Context, tx *callkernel.Tx, info *callkernel.CallInfo, input *request, elapsed time.Duration,
) (response, error) {
	if value := info.Metadata[metadataKey]; value != input.Metadata {
		return response{}, callkernel.Permanent(fmt.Errorf("metadata is %q, expected %q", value, input.Metadata))
	}
	output := response{
		Instance: a.config.Instance, Time: a.config.Runtime.Now().UnixNano(), HandlerDuration: elapsed,
		Padding: buildPadding(^input.Token, input.Behavior.ResponseBytes-responseFieldBytes),
	}
	effect := checker.Event{CallID: info.CallID, Peer: info.Caller, Owner: input.Owner, OrderingKey: input.OrderingKey, Number: uint64(info.Attempt)}
	input.addResponse(&effect, &output)
	if err := a.insertRow(ctx, tx, checker.KindEffectRow, effect); err != nil {
		return output, err
	}
	var err error
	switch input.Behavior.getFailure(info.Attempt) {
	case FailurePermanent:
		err = callkernel.Permanent(errPlanned)
	case FailureTransient:
		err = errPlanned
	case FailurePanic:
		panic(errPlanned)
	case FailureAbort:
		_, err = tx.ExecContext(ctx, abortStatement)
	case FailureExit:
		a.config.Runtime.Exit()
		err = errPlanned
	case FailureNone, FailureTimeout: // Neither fails the transaction.
	}
	return output, err
}

// attempt is one execution of a long handler.
type attempt struct {
	app   *App
	run   *callkernel.Run
	info  callkernel.CallInfo
	input request
}

func (a *App) handleLongCall(ctx context.Context, run *callkernel.Run, input request) (callkernel.CommitFunc[response], error) {
	current := &attempt{app: a, run: run, info: run.Info(), input: input}
	start := a.config.Runtime.Now()
	current.recordEvent(checker.KindAttemptStarted, checker.Event{Number: uint64(current.info.Attempt)})
	if input.Behavior.IgnoresContext {
		ctx = context.WithoutCancel(ctx)
	}
	for _, runPhase := range a.config.Release.listPhases() {
		if err := runPhase(current, ctx); err != nil {
			return nil, err
		}
	}
	// An attempt that resumes a durable sleep sees only the rest of it.
	elapsed := max(a.config.Runtime.Now().Sub(start), input.Behavior.Sleep+input.Behavior.Duration)
	return func(ctx context.Context, tx *callkernel.Tx) (response, error) {
		return a.commitEffect(ctx, tx, &current.info, &current.input, elapsed)
	}, nil
}

func (t *attempt) recordEvent(kind checker.Kind, event checker.Event) {
	event.CallID, event.Peer = t.info.CallID, t.info.Caller
	t.app.recordEvent(kind, event)
}

func (t *attempt) runSteps(ctx context.Context) error {
	for index := range t.input.Behavior.Steps {
		result, err := t.runStep(ctx, index)
		if err != nil {
			return err
		}
		t.recordEvent(checker.KindStepSaved, checker.Event{Number: uint64(index), Digest: result})
	}
	return nil
}

func (t *attempt) disableCancel(ctx context.Context) error {
	if !t.input.Behavior.DisablesCancel {
		return nil
	}
	err := t.run.DisableCancel(ctx)
	if err == nil {
		t.recordEvent(checker.KindCancelDisabled, checker.Event{})
	}
	return err
}

func (t *attempt) runChildren(ctx context.Context) error {
	var waits []func() error
	for index, call := range t.input.Behavior.Children {
		prepared, err := t.app.prepareCall(&call, checker.HashWords(t.input.Token, childTokenBase+uint64(index)))
		if err != nil {
			return callkernel.Permanent(err)
		}
		prepared.request.Parent = t.info.CallID
		if call.OrderingKey != "" { // The child can overtake an ancestor, or fail with ErrDeadlock.
			prepared.request.OrderingKey, prepared.request.Flags = 0, prepared.request.Flags|checker.FlagMayDeadlock
		}
		scheduledAt := base.NewWallTime(t.app.config.Runtime.Now())
		id, wait, err := t.callChild(ctx, t.getStepName("child-"+strconv.Itoa(index)), &call, &prepared)
		if err != nil {
			return err
		}
		event := prepared.request.newEvent(id)
		event.ScheduledAt = scheduledAt
		t.app.recordEvent(checker.KindCommitted, event)
		if !call.Detached {
			waits = append(waits, wait)
		}
	}
	for _, wait := range waits {
		if err := wait(); err != nil {
			return err
		}
	}
	return nil
}

func (t *attempt) sleepDurably(ctx context.Context) error {
	if t.input.Behavior.Sleep == 0 {
		return nil
	}
	return t.run.Sleep(ctx, t.getStepName("sleep"), t.input.Behavior.Sleep)
}

func (t *attempt) simulateWork(ctx context.Context) error {
	reportCount := t.input.Behavior.ProgressReports
	interval := t.input.Behavior.Duration / time.Duration(reportCount+1)
	for index := range reportCount {
		if err := t.app.config.Runtime.Sleep(ctx, interval); err != nil {
			return err
		}
		if err := t.run.ReportProgress(ctx, fmt.Sprintf("%d of %d", index+1, reportCount+1)); err != nil {
			return err
		}
	}
	return t.app.config.Runtime.Sleep(ctx, interval)
}

// injectFailure causes the failures that happen outside the effect's transaction.
func (t *attempt) injectFailure(ctx context.Context) error {
	failure := t.input.Behavior.getFailure(t.info.Attempt)
	if failure == FailureExit {
		t.app.config.Runtime.Exit()
	}
	// A fixed sleep could end before the kernel of a paused process has noticed the timeout.
	for ctx := context.WithoutCancel(ctx); failure == FailureTimeout; {
		if err := t.app.config.Runtime.Sleep(ctx, t.app.config.AttemptTimeout); err != nil {
			return err
		}
		if err := t.run.ReportProgress(ctx, "overdue"); err != nil && callkernel.GetCode(err) != callkernel.CodeDiskFull {
			break
		}
	}
	return nil
}
