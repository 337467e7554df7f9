package main

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestOnlyItsIDCancelsCompensation(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "block")
	id := d.startSleepingShipment()
	d.runCLI(0, "cancel", "--state=open", "--yes")
	d.web.WaitForState(id, callkernel.StateCancelled)
	d.waitForOutput("payments.refund", "calls", "list")
	refunds := d.listCallIDs("--method=payments.refund")
	require.Len(t, refunds, 1)

	assert.Contains(t, d.runCLI(0, "cancel", "--state=open", "--yes").stderr, "were skipped: 1")
	require.False(t, d.booking.GetStatus(refunds[0]).CancelRequested)
	d.runCLI(0, "cancel", refunds[0].String())
	d.booking.WaitForState(refunds[0], callkernel.StateCancelled)
}

func TestCancelByFilterSkipsCallFromResultHookOfCancelledCall(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	d.web = d.Nodes[0]
	d.web.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		bookMethod.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[string, string]) error {
			_, err := refundMethod.Call(ctx, tx, "", callkernel.WithDelay(time.Hour))
			return err
		})
	}
	d.Start()
	d.web.WaitForState(kerneltest.Call(d.web, bookMethod, "block", callkernel.WithTimeout(time.Millisecond)), callkernel.StateCancelled)
	fallbackIDs := d.listCallIDs("--method=payments.refund")
	require.Len(t, fallbackIDs, 1)
	id := kerneltest.Call(d.web, bookMethod, "block", callkernel.WithDelay(time.Hour))
	d.runCLI(0, "cancel", "--state=open", "--yes")
	d.web.WaitForState(id, callkernel.StateCancelled)
	d.web.WaitForState(fallbackIDs[0], callkernel.StateCancelled)
	refundIDs := d.listCallIDs("--method=payments.refund", "--state=open")
	require.Len(t, refundIDs, 1)

	assert.Contains(t, d.runCLI(0, "cancel", "--state=open", "--yes").stderr, "were skipped: 1")
	require.False(t, d.web.GetStatus(refundIDs[0]).CancelRequested)
	d.runCLI(0, "cancel", refundIDs[0].String())
	d.web.WaitForState(refundIDs[0], callkernel.StateCancelled)
}

func TestCancelByFilterSkipsRepeatOfFailedRefund(t *testing.T) {
	t.Parallel()
	d, creditMethod := newDeployment(t, "web-1", "booking-1", "payments-1"), callkernel.NewMethod[string, string]("payments", "credit")
	d.web, d.payments = d.Nodes[0], d.Nodes[2]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		creditMethod.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request string) (string, error) {
			if request == "fail" {
				return "", callkernel.Permanent(callkernel.NewError("provider_down", "the provider is down"))
			}
			return "", nil
		})
	}
	d.web.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		bookMethod.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[string, string]) error {
			_, err := creditMethod.Call(ctx, tx, result.Request)
			return err
		})
		creditMethod.OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result callkernel.Result[string, string]) error {
			if result.Request == "repeat" {
				return nil
			}
			_, err := creditMethod.Call(ctx, tx, "repeat", callkernel.WithDelay(time.Hour), callkernel.WithRoutingKey(result.Request))
			return err
		})
	}
	d.Start()
	for request, isCancelExpected := range map[string]bool{"fail": false, "succeed": true} {
		d.runCLI(0, "cancel", kerneltest.Call(d.web, bookMethod, request, callkernel.WithDelay(time.Hour)).String())
		var repeatIDs []callkernel.CallID
		kerneltest.WaitUntil(t, "the repeat is stored", func() bool {
			repeatIDs = d.listCallIDs("--routing-key=" + request)
			return len(repeatIDs) > 0
		})
		d.runCLI(0, "cancel", "--state=open", "--yes")
		require.Equal(t, isCancelExpected, d.web.GetStatus(repeatIDs[0]).CancelRequested, request)
	}
}

func TestCancelOfFailedCallStopsItsRedrive(t *testing.T) {
	t.Parallel()
	d, creditMethod := newDeployment(t, "web-1", "payments-1"), callkernel.NewMethod[string, string]("payments", "credit")
	var hasFailed atomic.Bool
	d.web, d.Nodes[1].Register = d.Nodes[0], func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		creditMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
			if hasFailed.Swap(true) {
				return handleCharge(ctx, run, "block")
			}
			return handleCharge(ctx, run, "decline")
		})
	}
	d.Start()
	id := d.web.WaitForState(kerneltest.Call(d.web, creditMethod, ""), callkernel.StateFailed).CallID
	d.runCLI(0, "redrive", id.String())
	redriveID := d.web.WaitForState(d.web.GetStatus(id).RedrivenAs, callkernel.StateRunning).CallID
	require.Regexp(t, id.String()+" re-driven as "+redriveID.String()+" .* cancelled +stopped", d.runCLI(0, "cancel", id.String()).stdout)
	require.Equal(t, callkernel.StateCancelled, d.web.GetStatus(redriveID).State)
}
