package workload

import (
	"context"
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
)

const (
	// resumedRowCount bounds how far back a new process looks for open calls. The OnResult hook
	// records the end of older ones.
	resumedRowCount = 8192
	// recheckedRowCount bounds how far back it looks up finished calls again.
	recheckedRowCount = 256
)

// unavailableCodes say that the kernel could not answer, rather than that it lost a call.
var unavailableCodes = []callkernel.Code{
	callkernel.CodeStopped, callkernel.CodeSyncFailed, callkernel.CodeStorageFailed, callkernel.CodeFenced,
	callkernel.CodeDiskFull, callkernel.CodeInDoubt, callkernel.CodeMoved, callkernel.CodeCommitUnknown,
}

// recordLookupError records err unless it is nil or says nothing about the call id.
func (a *App) recordLookupError(ctx context.Context, id callkernel.CallID, err error) {
	code := callkernel.GetCode(err)
	mayBeDamaged := code == callkernel.CodeCorrupt && (a.config.IsDiskIntact == nil || !a.config.IsDiskIntact())
	if err != nil && !errors.Is(err, ctx.Err()) && !slices.Contains(unavailableCodes, code) && !mayBeDamaged {
		a.recordEvent(checker.KindLookupFailed, checker.Event{CallID: id, Code: code})
	}
}

// followCall records the call's states until it is final. A call has one observer at a time, so the
// order of its events is the order of the observations.
func (a *App) followCall(ctx context.Context, call *preparedCall, observation Observation) Outcome {
	var outcome Outcome
	if observation == ObserveRevisions || !a.readResponse(ctx, call, &outcome) {
		// The status tells the error of a call from an error of the lookup.
		outcome = a.watchCall(ctx, call.id)
		if outcome.State == callkernel.StateDone {
			a.readResponse(ctx, call, &outcome)
		}
	}
	a.stateCounts[outcome.State].Add(1)
	return outcome
}

// readResponse waits for the call, and sets outcome and returns true if it is done.
func (a *App) readResponse(ctx context.Context, call *preparedCall, outcome *Outcome) bool {
	result, err := call.method.Wait(ctx, a.kernel, call.id)
	if err != nil {
		return false
	}
	event := checker.Event{CallID: call.id, State: callkernel.StateDone, Peer: result.Instance}
	call.request.addResponse(&event, &result)
	a.recordEvent(checker.KindStatus, event)
	*outcome = Outcome{CallID: call.id, State: callkernel.StateDone, Callee: result.Instance}
	return true
}

func (a *App) watchCall(ctx context.Context, id callkernel.CallID) Outcome {
	outcome := Outcome{CallID: id}
	for status, err := range a.kernel.WatchStatus(ctx, id) {
		outcome.Err = err
		if err != nil {
			a.recordLookupError(ctx, id, err)
			break
		}
		outcome.State, outcome.Callee = status.State, status.Instance
		a.recordEvent(checker.KindStatus, checker.Event{
			CallID: id, State: status.State, Revision: status.Revision, Peer: status.Instance, Code: callkernel.GetCode(status.Err),
		})
	}
	return outcome
}

// Resume starts to observe the recent calls and cancels of earlier processes, which shows whether a
// restart lost a call, a revision or a cancel outcome. It does not block.
func (a *App) Resume(ctx context.Context) {
	a.startTask(func() {
		var inherited inheritedCalls
		skippedCount := max(0, a.inheritedRowCount-resumedRowCount)
		if err := a.kernel.View(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			inherited = inheritedCalls{rowLimit: a.inheritedRowCount - skippedCount, callsByID: map[callkernel.CallID]*inheritedCall{}}
			return readRowsAfter(ctx, tx, skippedCount, 0, &inherited)
		}); err != nil {
			return // The kernel has stopped, and the next process resumes instead.
		}
		for _, call := range inherited.listRecentCalls() {
			a.startTask(func() {
				if outcome := a.watchCall(ctx, call.id); !call.isFinal {
					a.stateCounts[outcome.State].Add(1)
				}
				a.waitForCancels(ctx, call.cancels)
			})
		}
	})
}

type inheritedCall struct {
	id           callkernel.CallID
	cancels      []callkernel.CancelID
	isFinal      bool
	lastRowIndex int64
}

// inheritedCalls is a checker.Recorder that collects the calls of its first rowLimit rows.
type inheritedCalls struct {
	rowLimit, rowCount int64
	calls              []*inheritedCall
	callsByID          map[callkernel.CallID]*inheritedCall
}

func (c *inheritedCalls) Record(row checker.Event) {
	if c.rowCount == c.rowLimit {
		return
	}
	c.rowCount++
	call := c.callsByID[row.CallID]
	switch {
	case row.Kind == checker.KindCallRow:
		call = &inheritedCall{id: row.CallID}
		c.calls, c.callsByID[row.CallID] = append(c.calls, call), call
	case call == nil:
		return
	case row.Kind == checker.KindCancelRow:
		call.cancels = append(call.cancels, callkernel.CancelID{CallID: row.CallID, Number: row.Number})
	case row.Kind == checker.KindResultRow:
		call.isFinal = true
	}
	call.lastRowIndex = c.rowCount - 1
}

// listRecentCalls returns the calls that are open or changed shortly before the restart.
func (c *inheritedCalls) listRecentCalls() []*inheritedCall {
	return slices.DeleteFunc(c.calls, func(call *inheritedCall) bool {
		return call.isFinal && call.lastRowIndex < c.rowCount-recheckedRowCount
	})
}
