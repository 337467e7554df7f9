package workload

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

// Outcome is what the client learned about the first call of a plan.
type Outcome struct {
	// CallID is zero if the call was not committed.
	CallID callkernel.CallID
	// State is the last state that the client saw, or 0.
	State callkernel.State
	// Callee is the instance that the call was bound to, if any.
	Callee string
	// Err says why the call was refused or could not be followed. A failed call has no Err.
	Err error
}

// client performs one plan.
type client struct {
	app     *App
	plan    Plan
	calls   []preparedCall
	cancels []callkernel.CancelID
	timerID callkernel.TimerID
}

// Perform carries out plan, and returns when its calls are final, ctx ends or the kernel stops.
// Delayed cancels can outlast it; Counters.ActiveTasks includes them.
func (a *App) Perform(ctx context.Context, plan Plan) Outcome {
	a.activeTaskCount.Add(1)
	defer a.activeTaskCount.Add(-1)
	first, err := a.newClient(plan)
	if err != nil {
		return Outcome{Err: err}
	}
	outcome := first.performPlan(ctx)
	if plan.FollowsUp && outcome.State == callkernel.StateDone {
		followUp, err := a.newClient(Plan{Call: Call{Service: plan.Service}, Token: checker.HashWords(plan.Token, followUpTokenBase)})
		if err != nil {
			return Outcome{Err: err}
		}
		followUp.calls[0].request.Owner = outcome.Callee
		followUp.calls[0].addOption(callkernel.WithSameInstanceAs(outcome.CallID))
		followUp.performPlan(ctx)
	}
	return outcome
}

func (a *App) newClient(plan Plan) (*client, error) {
	if plan.ScheduledAt.IsZero() {
		plan.ScheduledAt = a.config.Runtime.Now()
	}
	created := &client{app: a, plan: plan, calls: make([]preparedCall, plan.Copies+1)}
	for index := range created.calls {
		call, err := a.prepareCall(&plan.Call, checker.HashWords(plan.Token, copyTokenBase+uint64(index)))
		if err != nil {
			return nil, err
		}
		if plan.Resubmissions > 0 {
			call.request.Flags |= checker.FlagIdempotent
			call.addOption(callkernel.WithIdempotencyKey(strconv.FormatUint(call.request.Token, 16)))
		}
		created.calls[index] = call
	}
	return created, nil
}

func (c *client) performPlan(ctx context.Context) Outcome {
	if err := c.submitCalls(ctx); err != nil {
		return Outcome{Err: err}
	}
	c.startSideTasks(ctx)
	if c.plan.Observation == ObserveNothing {
		return Outcome{CallID: c.calls[0].id}
	}
	outcome := c.app.followCall(ctx, &c.calls[0], c.plan.Observation)
	for index := 1; index < len(c.calls); index++ {
		c.app.followCall(ctx, &c.calls[index], c.plan.Observation)
	}
	if c.plan.Cancel.Timing == CancelAfterFinish {
		c.app.startTask(func() { c.cancelRepeatedly(ctx, c.plan.Cancel.Repeats+1) })
	}
	return outcome
}

// submitCalls runs the plan's transaction until it commits, and records how each try ended.
func (c *client) submitCalls(ctx context.Context) error {
	for range c.plan.Rollbacks {
		if err := c.app.kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			return cmp.Or(c.enqueueCalls(ctx, tx), errPlanned)
		}); errors.Is(err, errPlanned) {
			c.recordForEachCall(checker.KindRolledBack, "")
		}
		for index := range c.calls {
			c.calls[index].id = callkernel.CallID{}
		}
	}
	err := c.app.kernel.Update(ctx, c.enqueueCalls)
	switch {
	case err == nil:
		c.recordForEachCall(checker.KindCommitted, "")
		c.app.recordCancels(c.cancels)
	case errors.Is(err, callkernel.ErrSyncFailed) || errors.Is(err, ctx.Err()):
		// After a failed sync, only the rows tell whether the calls exist.
	case errors.Is(err, callkernel.ErrMoved):
		// The instance's next node makes the calls again, so these must not exist.
		c.recordForEachCall(checker.KindRolledBack, "")
	default:
		c.recordForEachCall(checker.KindRefused, callkernel.GetCode(err))
	}
	return err
}

func (c *client) newEvent(call *preparedCall) checker.Event {
	event := call.request.newEvent(call.id)
	event.ScheduledAt = base.NewWallTime(c.plan.ScheduledAt)
	return event
}

func (c *client) recordForEachCall(kind checker.Kind, code callkernel.Code) {
	for index := range c.calls {
		event := c.newEvent(&c.calls[index])
		event.Code = code
		c.app.recordEvent(kind, event)
	}
}

func (c *client) enqueueCalls(ctx context.Context, tx *callkernel.Tx) (err error) {
	for index := range c.calls {
		call := &c.calls[index]
		if call.id, err = call.method.Call(ctx, tx, call.request, call.options...); err != nil {
			return err
		}
		row := c.newEvent(call)
		row.Number = c.plan.Stream
		if err := c.app.insertRow(ctx, tx, checker.KindCallRow, row); err != nil {
			return err
		}
	}
	if c.plan.Timer.Delay > 0 {
		if c.timerID, err = tokenTimer.Set(ctx, tx, c.plan.Timer.Delay, c.plan.Token); err != nil {
			return err
		}
		if err := c.app.insertRow(ctx, tx, checker.KindTimerSetRow, checker.Event{CallID: c.timerID}); err != nil {
			return err
		}
	}
	if c.plan.Cancel.Timing == CancelInTransaction {
		c.cancels, err = c.app.enqueueCancels(ctx, tx, c.listCallIDs())
	}
	return err
}

func (c *client) listCallIDs() []callkernel.CallID {
	ids := make([]callkernel.CallID, len(c.calls))
	for index := range c.calls {
		ids[index] = c.calls[index].id
	}
	return ids
}

// startSideTasks starts the parts of the plan that race with its calls.
func (c *client) startSideTasks(ctx context.Context) {
	startAfter := func(delay time.Duration, task func()) {
		c.app.startTask(func() {
			if c.app.config.Runtime.Sleep(ctx, delay) == nil {
				task()
			}
		})
	}
	if c.plan.Cancel.Timing == CancelInTransaction {
		startAfter(0, func() { c.cancelRepeatedly(ctx, c.plan.Cancel.Repeats) })
	}
	if c.plan.Cancel.Timing == CancelAfterDelay {
		startAfter(c.plan.Cancel.Delay, func() { c.cancelRepeatedly(ctx, c.plan.Cancel.Repeats+1) })
	}
	if c.plan.Timer.Delay > 0 && c.plan.Timer.CancelDelay > 0 {
		startAfter(c.plan.Timer.CancelDelay, func() { c.app.recordLookupError(ctx, c.timerID, c.app.kernel.Update(ctx, c.cancelTimer)) })
	}
	for index := range c.plan.Resubmissions {
		startAfter(time.Duration(index)*(c.plan.Behavior.Duration+resubmissionInterval), func() {
			c.app.recordLookupError(ctx, c.calls[0].id, c.app.kernel.Update(ctx, c.resubmitCall))
		})
	}
}

// resubmissionInterval usually lets a later resubmission find its call finished.
const resubmissionInterval = 50 * time.Millisecond

// resubmitCall writes a second call row only if the idempotency key fails to find the first call.
func (c *client) resubmitCall(ctx context.Context, tx *callkernel.Tx) (err error) {
	call := c.calls[0]
	// A key lasts at least as long as the record of its call, whatever the clock does.
	if _, err := tx.GetStatus(ctx, call.id); err != nil {
		return err
	}
	if call.id, err = call.method.Call(ctx, tx, call.request, call.options...); err != nil || call.id == c.calls[0].id {
		return err
	}
	return c.app.insertRow(ctx, tx, checker.KindCallRow, c.newEvent(&call))
}

func (c *client) cancelTimer(ctx context.Context, tx *callkernel.Tx) error {
	isStopped, err := tokenTimer.Cancel(ctx, tx, c.timerID)
	if !isStopped {
		return err
	}
	return c.app.insertRow(ctx, tx, checker.KindTimerStoppedRow, checker.Event{CallID: c.timerID})
}
