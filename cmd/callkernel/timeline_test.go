package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	// shipMethod charges a deposit, and then does what its request names; see handleShip. A cancel refunds the deposit.
	shipMethod = callkernel.NewMethod[string, string]("booking", "ship")
	// depositMethod and refundMethod treat their request as chargeMethod does.
	depositMethod = callkernel.NewMethod[string, string]("payments", "deposit")
	refundMethod  = callkernel.NewMethod[string, string]("payments", "refund")
	// flakyMethod always fails with its request as the error, and is retried at once.
	flakyMethod = callkernel.NewMethod[string, string]("payments", "flaky", callkernel.WithRetryPolicy(callkernel.RetryPolicy{
		InitialBackoff: 20 * time.Millisecond, MaxBackoff: 20 * time.Millisecond, MaxAttempts: 1_000_000,
	}))
	closingMethod  = callkernel.NewMethod[callkernel.Tick, string]("booking", "close")
	approvalSignal = callkernel.NewSignal[string]("approval")
)

// startShipping starts a deployment that also has the methods above. A refund has the request refundRequest.
func startShipping(t *testing.T, refundRequest string) *deployment {
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		shipMethod.Handle(k, handleShip)
		closingMethod.HandleTx(k, func(context.Context, *callkernel.Tx, callkernel.Tick) (string, error) { return "", nil })
		callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "yearly-closing", Cron: "0 0 1 1 *"}, closingMethod)
		depositMethod.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[string, string]) error {
			_, err := refundMethod.Call(ctx, tx, refundRequest)
			return err
		})
	}
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		depositMethod.Handle(k, handleCharge)
		depositMethod.OnAbort(k, func(context.Context, *callkernel.AbortedRun, string) (callkernel.TxFunc, error) {
			return func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := refundMethod.Call(ctx, tx, "ok")
				return err
			}, nil
		})
		refundMethod.Handle(k, handleRefund)
		flakyMethod.Handle(k, func(_ context.Context, _ *callkernel.Run, message string) (callkernel.CommitFunc[string], error) {
			return nil, errors.New(message)
		})
	}
	d.Start()
	return d
}

func handleRefund(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	if request == "fail" {
		return nil, errors.New("the provider is down")
	}
	if request == "protected" {
		if err := run.DisableCancel(ctx); err != nil {
			return nil, err
		}
	}
	return handleCharge(ctx, run, request)
}

func handleShip(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
	_, err := callkernel.Do(ctx, run, "quote", func(context.Context) (int, error) { return 1, nil })
	if err == nil {
		_, err = depositMethod.RunChild(ctx, run, "deposit", "ok")
	}
	switch {
	case err != nil:
	case request == "sleep":
		err = run.Sleep(ctx, "cool-off", 30*time.Minute)
	case request == "signal":
		_, err = approvalSignal.Wait(ctx, run, "approve")
	default:
		_, err = callkernel.Do(ctx, run, "print-label", func(ctx context.Context) (int, error) {
			<-ctx.Done()
			return 0, ctx.Err()
		})
	}
	return nil, err
}

// startSleepingShipment returns a call whose deposit is charged.
func (d *deployment) startSleepingShipment() callkernel.CallID {
	id := kerneltest.Call(d.web, shipMethod, "sleep")
	d.waitForOutput("cool-off", "calls", "show", id.String())
	return id
}

func (d *deployment) getTrace(id callkernel.CallID) adminapi.Trace {
	return decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String())
}

func TestShowListsFinishedRunningAndSleepingSteps(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "ok")
	const timePattern = `\d{4}-\S+Z +`
	output := d.runCLI(0, "calls", "show", d.startSleepingShipment().String()).stdout
	assert.Regexp(t, `(?s)`+timePattern+`do +quote +done .*`+timePattern+`child +deposit: payments.deposit +done .*`+
		timePattern+`sleep +cool-off +sleeping +30m0s`, output)

	id := kerneltest.Call(d.web, shipMethod, "print").String()
	assert.Regexp(t, timePattern+`do +print-label +running`, d.waitForOutput(`runs the step "print-label"`, "calls", "show", id))

	signalled := kerneltest.Call(d.web, shipMethod, "signal")
	assert.Regexp(t, `(?s)select +approve +waiting.*waits for the signal approval`, d.waitForOutput(" approve ", "calls", "show", signalled.String()))
	assert.Contains(t, d.runCLI(0, "calls", "list", "--runs").stdout, "waits for the signal approval")
}

func TestShowFollowsCompensationUntilItIsDone(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "ok")
	id := d.startSleepingShipment()
	d.stopNode(d.payments)
	d.runCLI(0, "cancel", id.String())
	output := d.waitForOutput("the compensation payments.refund", "calls", "show", id.String())
	assert.Contains(t, output, "cancelled, but not known to be undone")
	assert.NotContains(t, output, "without an effect")
	trace := d.getTrace(id)
	assert.True(t, trace.NeedsAttention)
	require.Len(t, trace.Children, 1)
	require.Len(t, trace.Children[0].Compensations, 1)
	refund := d.getTrace(trace.Children[0].Compensations[0].CallID)
	assert.Equal(t, trace.Children[0].CallID, refund.Caller.Compensates)

	d.payments.Start()
	d.waitForOutput("cancelled, and the effect of payments.deposit was undone", "calls", "show", id.String())
	assert.Equal(t, "took effect, and was undone by payments.refund", d.getTrace(trace.Children[0].CallID).Diagnosis)
}

func TestShowListsCallsOfAbortHook(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "ok")
	id := kerneltest.Call(d.web, depositMethod, "decline")
	assert.Regexp(t, `compensation +payments.refund`, d.waitForOutput("payments.refund", "calls", "show", id.String()))
}

func TestShowNamesChildThatNothingCompensates(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := kerneltest.Call(d.web, bookMethod, "decline")
	d.waitForOutput("failed, but payments.charge took effect, and no call is known to compensate that", "calls", "show", id.String())
}

func TestMethodThatKeepsFailingIsProblem(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "ok")
	id := kerneltest.Call(d.web, flakyMethod, "the provider is down")
	d.startBlockedCharge("block")
	d.waitForOutput("runs of payments.flaky that keep failing: 1", "status")
	assert.Equal(t, []callkernel.CallID{id}, d.listCallIDs("--problem", "retrying"))
	assert.Regexp(t, `retrying .*in a row: .*the provider is down`, d.waitForOutput("in a row", "calls", "show", id.String()))
	assert.Contains(t, d.runCLI(exitUsage, "calls", "list", "--problem", "slow").stderr, "suspended, retrying")
}

func TestSchedulesAreListedWithNextTick(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "ok")
	assert.Regexp(t, `booking +yearly-closing +0 0 1 1 \* +UTC +booking.close +booking-1 +true +- +- +\d{4}-01-01T`,
		d.waitForOutput("-01-01T", "schedules"))
}
