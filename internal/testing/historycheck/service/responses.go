package main

import (
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

// failureCodes are the codes with which a wait reports a failed call. Any other error is one of the wait itself.
var failureCodes = []callkernel.Code{
	history.DeclinedCode, callkernel.CodeHandlerFailed, callkernel.CodePanic, callkernel.CodeProcessCrashed, callkernel.CodeRedriveRefused,
	callkernel.CodeDeadlock, callkernel.CodeUnknownMethod, callkernel.CodePermissionDenied, callkernel.CodeInvalidPayload,
}

func (e *exchange) appendStatus(status history.Status) {
	status.ReturnedAt = history.Now()
	e.response.Statuses = append(e.response.Statuses, status)
}

func (e *exchange) addStatus(status callkernel.Status, err error) error {
	if err == nil {
		e.appendStatus(history.Status{
			State: history.State(status.State.String()), Revision: status.Revision, Attempt: status.Attempt, Progress: status.Progress,
			CancelRequested: status.CancelRequested, ErrorCode: string(callkernel.GetCode(status.Err)),
		})
	}
	return err
}

func (e *exchange) addResult(call result, err error) error {
	if err == nil {
		e.response.Receipt = call.Response
		e.appendStatus(history.Status{State: history.State(call.State.String()), ErrorCode: string(callkernel.GetCode(call.Err))})
	}
	return err
}

// addOutcome adds the state that the results of a wait imply.
func (e *exchange) addOutcome(receipt history.Receipt, err error) error {
	call := result{Response: receipt, Err: err}
	switch {
	case err == nil:
		call.State = callkernel.StateDone
	case errors.Is(err, callkernel.ErrCancelled):
		call.State = callkernel.StateCancelled
	case errors.Is(err, callkernel.ErrInDoubt):
		call.State = callkernel.StateInDoubt
	case slices.Contains(failureCodes, callkernel.GetCode(err)):
		call.State = callkernel.StateFailed
	default:
		return err
	}
	return e.addResult(call, nil)
}

func (e *exchange) addCancelOutcome(outcome callkernel.CancelOutcome, err error) error {
	if err == nil {
		e.response.Stopped = outcome.Stopped
		e.appendStatus(history.Status{State: history.State(outcome.State.String())})
	}
	return err
}

func (e *exchange) setCancelID(id callkernel.CancelID, err error) error {
	if err == nil {
		e.response.CancelID = history.CancelID{CallID: id.CallID.String(), Number: id.Number, Token: id.Token}
	}
	return err
}
