package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const tokenLabel = "token"

var (
	errNotLocal   = callkernel.NewError(history.NotLocal, "the node does not run the instance")
	errRolledBack = callkernel.NewError(history.RolledBack, "the request has RollsBack")
	errNotFound   = callkernel.NewError(history.NotFound, "FindCalls has omitted the call")
)

// exchange is one request, with its parsed arguments and the response so far.
type exchange struct {
	request  history.Request
	response history.Response
	method   *method
	callID   callkernel.CallID
	cancelID callkernel.CancelID
}

func (p *program) performRequest(ctx context.Context, request history.Request) history.Response {
	e := &exchange{request: request, method: getMethod(request.Order.Callee, request.Order.Method)}
	var err error
	if request.CallID != "" {
		e.callID, err = callkernel.ParseCallID(request.CallID)
		e.cancelID = callkernel.CancelID{CallID: e.callID, Number: request.CancelID.Number, Token: request.CancelID.Token}
	}
	if err == nil {
		err = e.performAtNode(ctx, p.node)
	}
	if err != nil {
		e.response.ErrorCode, e.response.ErrorText = string(callkernel.GetCode(err)), err.Error()
		e.response.IsCommitUnknown = errors.Is(err, callkernel.ErrSyncFailed)
		if e.response.ErrorCode == "" && ctx.Err() != nil {
			e.response.ErrorCode = history.ContextEnded
		} else if e.response.ErrorCode == "" {
			e.response.ErrorCode = history.Uncoded
		}
	}
	return e.response
}

func (e *exchange) performAtNode(ctx context.Context, node *callkernel.Node) (err error) {
	order := e.request.Order
	switch e.request.Kind {
	case history.Submit:
		id, err := e.method.Submit(ctx, node, order.Token, order, e.listCallOptions()...)
		if err == nil {
			e.response.CallID = id.String()
		}
		return err
	case history.SubmitAndWait:
		return e.addOutcome(e.method.SubmitAndWait(ctx, node, order.Token, order, e.listCallOptions()...))
	case history.WaitAt:
		return e.addOutcome(e.method.WaitAt(ctx, node, e.callID))
	case history.GetStatus:
		return e.addStatus(node.GetStatus(ctx, e.callID))
	case history.WatchStatus:
		for status, err := range node.WatchStatus(ctx, e.callID) {
			if err := e.addStatus(status, err); err != nil {
				return err
			}
		}
		return nil
	case history.Cancel:
		return e.setCancelID(node.Cancel(ctx, e.callID))
	case history.WaitCancel:
		return e.addCancelOutcome(node.WaitCancel(ctx, e.cancelID))
	case history.SubmitSignal:
		return approvalSignal.Submit(ctx, node, e.callID, strconv.Itoa(e.request.SignalIndex), e.request.SignalIndex)
	case history.Query:
		e.response.Receipt, err = getAccountQuery(order.Callee).RunAt(ctx, node, order.Account, order.Account)
		return err
	case history.CheckReady:
		return node.CheckReady()
	}
	kernels := slices.DeleteFunc(slices.Clone(node.ListKernels()), func(k *callkernel.Kernel) bool {
		return e.request.Instance != "" && k.Instance().Name != e.request.Instance
	})
	if len(kernels) == 0 {
		return errNotLocal
	}
	k := kernels[rand.IntN(len(kernels))]
	e.response.Instance = k.Instance().Name
	return e.performAtKernel(ctx, k)
}

func (e *exchange) performAtKernel(ctx context.Context, k *callkernel.Kernel) error {
	switch e.request.Kind {
	case history.Call:
		return k.Update(ctx, e.makeCall)
	case history.LocalCancel:
		return k.Update(ctx, e.cancelCall)
	case history.Redrive:
		return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			id, err := tx.Redrive(ctx, e.callID, callkernel.RedriveOptions{})
			e.response.CallID = id.String()
			return err
		})
	case history.LocalWait:
		return e.addOutcome(e.method.Wait(ctx, k, e.callID))
	case history.LocalWaitCancel:
		return e.addCancelOutcome(k.WaitCancel(ctx, e.cancelID))
	case history.LocalGetStatus:
		return e.addStatus(k.GetStatus(ctx, e.callID))
	case history.ViewStatus:
		return e.addStatus(runTransaction(ctx, k.View, e.getStatus))
	case history.UpdateStatus:
		return e.addStatus(runTransaction(ctx, k.Update, e.getStatus))
	case history.ViewResult:
		return e.addResult(runTransaction(ctx, k.View, func(ctx context.Context, tx *callkernel.Tx) (result, error) {
			return e.method.GetResult(ctx, tx, e.callID)
		}))
	case history.FindCalls:
		for status, err := range k.FindCalls(ctx, callkernel.CallFilter{Labels: map[string]string{tokenLabel: e.request.Order.Token}}) {
			if err != nil || status.CallID == e.callID {
				return e.addStatus(status, err)
			}
		}
		return errNotFound
	case history.SendSignal:
		err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error { return probeSignal.Send(ctx, tx, e.callID, 0) })
		if err == nil {
			e.appendStatus(history.Status{State: history.Open})
		}
		return err
	case history.ListRows:
		return k.View(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			e.response.Rows, err = listRows(ctx, tx, e.response.Instance)
			return err
		})
	}
	return fmt.Errorf("unknown request kind %q", e.request.Kind)
}

// runTransaction returns the value of the last execution of read.
func runTransaction[T any](
	ctx context.Context, run func(context.Context, callkernel.TxFunc) error, read func(context.Context, *callkernel.Tx) (T, error),
) (value T, err error) {
	err = run(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		value, err = read(ctx, tx)
		return err
	})
	return value, err
}

func (e *exchange) getStatus(ctx context.Context, tx *callkernel.Tx) (callkernel.Status, error) {
	return tx.GetStatus(ctx, e.callID)
}

func (e *exchange) listCallOptions() []callkernel.CallOption {
	order := e.request.Order
	options := []callkernel.CallOption{callkernel.WithRoutingKey(order.Account), callkernel.WithLabel(tokenLabel, order.Token)}
	if e.request.CallTimeout > 0 {
		options = append(options, callkernel.WithTimeout(e.request.CallTimeout))
	}
	if e.request.IsOrdered {
		options = append(options, callkernel.WithOrderingKey(order.Account))
	}
	return options
}

func (e *exchange) makeCall(ctx context.Context, tx *callkernel.Tx) error {
	id, err := e.method.Call(ctx, tx, e.request.Order, e.listCallOptions()...)
	if err != nil {
		return err
	}
	e.response.CallID = id.String()
	if e.request.SetsTimer {
		if _, err := orderTimer.Set(ctx, tx, rand.N(time.Second), e.request.Order); err != nil {
			return err
		}
	}
	return e.finishTransaction(ctx, tx, history.CallRow, id)
}

func (e *exchange) cancelCall(ctx context.Context, tx *callkernel.Tx) error {
	if err := e.setCancelID(tx.Cancel(ctx, e.callID)); err != nil {
		return err
	}
	return e.finishTransaction(ctx, tx, history.CancelRow, e.callID)
}

func (e *exchange) finishTransaction(ctx context.Context, tx *callkernel.Tx, kind history.RowKind, id callkernel.CallID) error {
	if err := insertRow(ctx, tx, history.Row{Kind: kind, Order: e.request.Order, CallID: id.String()}); err != nil || !e.request.RollsBack {
		return err
	}
	return errRolledBack
}
