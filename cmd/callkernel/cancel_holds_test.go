package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// interceptedController passes each cancel request of a command to intercept.
type interceptedController struct {
	adminapi.Controller

	intercept func(adminapi.CancelRequest) error
}

func (c interceptedController) CancelCalls(ctx context.Context, request adminapi.CancelRequest) ([]adminapi.CancelResult, error) {
	if err := c.intercept(request); err != nil {
		return nil, err
	}
	return c.Controller.CancelCalls(ctx, request)
}

// runInterceptedCancel is "cancel ID..." with a function that precedes each cancel request, and can replace it by an error.
func (d *deployment) runInterceptedCancel(ids []callkernel.CallID, intercept func(adminapi.CancelRequest) error) (stderr string, _ error) {
	var notices strings.Builder
	s := &session{cli: &cli{stdout: io.Discard, stderr: &notices}}
	require.NoError(d.tb, newRootCommand(s.cli).PersistentFlags().Parse(d.flags))
	defer s.closeTargets()
	require.NoError(d.tb, s.openTargets(d.tb.Context()))
	for index := range s.selected {
		s.selected[index].Controller = interceptedController{s.selected[index].Controller, intercept}
	}
	err := new(cancelFlags).cancelByID(d.tb.Context(), s, strings.Fields(strings.Trim(fmt.Sprint(ids), "[]")))
	return notices.String(), err
}

// watchMethod waits for the call whose id is its request, and to which no record links it. It then commits a fallback.
var watchMethod = callkernel.NewMethod[callkernel.CallID, string]("payments", "watch")

// watchNodes is a replicated service with watchMethod and captureMethod.
type watchNodes struct {
	*nodeDeployment

	fallbackCount atomic.Int64
}

func startWatchNodes(ctx context.Context, t *testing.T) *watchNodes {
	d := &watchNodes{nodeDeployment: &nodeDeployment{}}
	d.register = func(k *callkernel.Kernel) {
		captureMethod.Handle(k, handleCapture)
		watchMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, id callkernel.CallID) (callkernel.CommitFunc[string], error) {
			if err := run.ReportProgress(ctx, "waiting"); err != nil {
				return nil, err
			}
			if _, _ = chargeMethod.Wait(ctx, k, id); ctx.Err() != nil { // The fallback follows any outcome.
				return nil, ctx.Err()
			}
			return func(context.Context, *callkernel.Tx) (string, error) {
				d.fallbackCount.Add(1)
				return "invoice", nil
			}, nil
		})
	}
	d.startListedNodes(ctx, t)
	d.waitForOutput("3/3", "status")
	return d
}

// startWatcher returns a delayed charge, and the running call that waits for it.
func (d *watchNodes) startWatcher() []callkernel.CallID {
	ctx := d.tb.Context()
	chargeID, err := chargeMethod.Submit(ctx, d.nodes[0], "charge", "ok", callkernel.WithDelay(time.Hour))
	require.NoError(d.tb, err)
	watcherID, err := watchMethod.Submit(ctx, d.nodes[0], "watcher", chargeID)
	require.NoError(d.tb, err)
	d.waitForOutput("waiting", "calls", "list", "--method=payments.watch", "--json")
	return []callkernel.CallID{chargeID, watcherID}
}

// interruptCancel runs a cancel that fails between the requests for the two calls of startWatcher.
func (d *watchNodes) interruptCancel(ids []callkernel.CallID) {
	stderr, err := d.runInterceptedCancel(ids, func(request adminapi.CancelRequest) error {
		if request.CallIDs[0] == ids[1] {
			return errors.New("the command has died")
		}
		return nil
	})
	require.Error(d.tb, err)
	require.Contains(d.tb, stderr, "stay held for 24h")
	require.Equal(d.tb, callkernel.StateCancelled, d.getTrace(ids[0]).State)
}

func TestHoldOfInterruptedCancelOutlastsFailover(t *testing.T) {
	t.Parallel()
	d := startWatchNodes(t.Context(), t)
	ids := d.startWatcher()
	d.interruptCancel(ids)
	leader := d.findNode(d.waitForStatus(exitUnhealthy, hasCopies(3))[0].Replica.Leader)
	d.stopAtOnce(leader)
	d.waitForStatus(exitUnhealthy, hasCopies(2))
	_, err := chargeMethod.SubmitAndWait(t.Context(), d.nodes[(leader+1)%3], "later", "ok")
	require.NoError(t, err)
	require.Contains(t, d.runCLI(exitUnhealthy, "status").stdout, "held runs: 1")
	require.Contains(t, d.getTrace(ids[1]).Diagnosis, "is held on payments.0")

	require.Regexp(t, `(?s)cancelled +already_finished.*cancelled +stopped`, d.runCLI(0, "cancel", ids[0].String(), ids[1].String()).stdout)
	require.Zero(t, d.fallbackCount.Load())
	require.NotContains(t, d.runCLI(exitUnhealthy, "status").stdout, "held runs")
}

func TestReleasedHandlerOfInterruptedCancelContinues(t *testing.T) {
	t.Parallel()
	d := startWatchNodes(t.Context(), t)
	ids := d.startWatcher()
	d.interruptCancel(ids)
	d.runCLI(exitUsage, "cancel", "--release-holds", ids[1].String())
	require.Contains(t, d.runCLI(0, "cancel", "--release-holds").stdout, "Released runs: 1")
	response, err := watchMethod.WaitAt(t.Context(), d.nodes[0], ids[1])
	require.NoError(t, err)
	require.Equal(t, "invoice", response)
}

func TestCancelOfSeveralCallsNeedsForceBeforeFormatGate(t *testing.T) {
	t.Parallel()
	d := startWatchNodes(base.WithEnvironment(t.Context(), base.Environment{ReportedDatabaseFormat: record.Format8 - 1}), t)
	d.startWatcher()
	require.Regexp(t, `(?s)nothing was cancelled.*database format 8.*--force`, d.runCLI(exitFailure, "cancel", "--method=*", "--yes").stderr)
	require.Len(t, d.listCallIDs(), 2)
	require.Len(t, decodeOutput[[]adminapi.CancelResult](d.deployment, 0, "cancel", "--method=*", "--yes", "--force"), 2)
}

func TestCancelOfSeveralCallsNeedsForceWhileInstanceIsUnresponsive(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	first, second := d.startBlockedCharge("block"), d.startBlockedCharge("block")
	d.stopNode(d.payments)
	require.Regexp(t, `(?s)nothing was cancelled.*payments-1 cannot hold.*--force`, d.runCLI(exitUnreachable, "cancel", "--method=*", "--yes").stderr)
	require.Contains(t, d.runCLI(exitFailure, "cancel", first.String(), second.String(), "--address", d.getAdminAddress(d.web)).stderr, "--directory")
	require.False(t, d.web.GetStatus(first).CancelRequested)

	require.Contains(t, d.runCLI(0, "cancel", "--method=payments.charge", "--yes", "--service=web", "--force").stdout, "requested: 2")
	require.True(t, d.web.GetStatus(second).CancelRequested)
}

func TestCancelByFilterSparesChildWhoseParentCannotBeListed(t *testing.T) {
	t.Parallel()
	d, _ := startTrips(t)
	_, chargeID := d.startTrip("plain")
	rootID := kerneltest.Call(d.booking, chargeMethod, "ok", callkernel.WithDelay(time.Hour), callkernel.WithRoutingKey("other"))
	d.stopNode(d.web)
	require.Contains(t, d.runCLI(exitUnreachable, "cancel", "--routing-key=selected", "--yes").stderr, "nothing was cancelled")
	require.False(t, d.booking.GetStatus(chargeID).CancelRequested)
	d.runCLI(exitUnreachable, "cancel", "--routing-key=other", "--method=payments.charge", "--yes")
	require.Equal(t, callkernel.StateCancelled, d.booking.GetStatus(rootID).State)
}

func TestCancelOfParentsStartsNoWaitingChild(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		tripMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
			_, err := depositMethod.RunChild(ctx, run, "deposit", request)
			return nil, err
		})
	}
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		depositMethod.Handle(k, handleCharge, callkernel.WithConcurrencyLimit(1))
	}
	d.Start()
	var ids []callkernel.CallID
	for _, trip := range [][2]string{{"block", "attempt 1 on payments-1"}, {"ok", "queued on payments-1"}} {
		ids = append(ids, kerneltest.Call(d.web, tripMethod, trip[0]))
		d.waitForOutput(trip[1], "calls", "show", ids[len(ids)-1].String())
	}
	_, err := d.runInterceptedCancel(ids, func(adminapi.CancelRequest) error {
		d.web.WaitCancel(d.web.Cancel(ids[0]))
		_, err := kerneltest.CallAndWait(d.web, depositMethod, "ok") // It gets the slot that the waiting child would take.
		return err
	})
	require.NoError(t, err)
	kerneltest.WaitUntil(t, "no call is open", func() bool { return len(d.listCallIDs()) == 0 })
	require.Len(t, d.listCallIDs("--state=cancelled"), 4)
}

func TestCancelWaitsForHandlerPastDisableCancel(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "payments-1")
	d.web, d.payments = d.Nodes[0], d.Nodes[1]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		refundMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
			err := errors.Join(run.DisableCancel(ctx), run.ReportProgress(ctx, "protected"))
			for stats := (callkernel.Stats{}); err == nil && stats.HeldRuns == 0; time.Sleep(time.Millisecond) {
				stats, err = k.GetStats(ctx)
			}
			return func(context.Context, *callkernel.Tx) (string, error) { return "", nil }, err
		})
	}
	d.Start()
	protectedID, blockedID := kerneltest.Call(d.web, refundMethod, ""), d.startBlockedCharge("block")
	d.web.WaitForStatus(protectedID, func(status callkernel.Status) bool { return status.Progress != "" })
	require.Regexp(t, `(?s)done +already_finished.*cancelled +stopped`, d.runCLI(0, "cancel", protectedID.String(), blockedID.String()).stdout)
}

func TestCancelledRunOfEarlierFormatHasUnknownSteps(t *testing.T) {
	t.Parallel()
	d := startWatchNodes(base.WithEnvironment(t.Context(), base.Environment{ReportedDatabaseFormat: record.Format8 - 1}), t)
	id, err := captureMethod.Submit(t.Context(), d.nodes[0], "key", "")
	require.NoError(t, err)
	d.waitForOutput(`runs the step "send-receipt"`, "calls", "show", id.String())
	d.runCLI(0, "cancel", id.String())
	require.Contains(t, d.getTrace(id).Diagnosis, "the outside work of payments.capture is unknown")
}

func TestCancelByFilterSparesCallOfUnlinkedHandlerThatCannotBeListed(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		watchMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, id callkernel.CallID) (callkernel.CommitFunc[string], error) {
			err := run.ReportProgress(ctx, "waiting")
			_, _ = chargeMethod.Wait(ctx, k, id)
			return func(context.Context, *callkernel.Tx) (string, error) { return "invoice", nil }, err
		})
	}
	d.Start()
	chargeID := kerneltest.Call(d.payments, chargeMethod, "ok", callkernel.WithDelay(time.Hour))
	d.web.WaitForStatus(kerneltest.Call(d.web, watchMethod, chargeID), func(status callkernel.Status) bool { return status.Progress != "" })
	d.stopNode(d.web)
	require.Regexp(t, `(?s)nothing was cancelled.*web-1.*--force`, d.runCLI(exitUnreachable, "cancel", "--method=*", "--yes").stderr)
	require.False(t, d.payments.GetStatus(chargeID).CancelRequested)
	d.runCLI(exitUnreachable, "cancel", "--method=payments.charge", "--yes")
	require.Equal(t, callkernel.StateCancelled, d.payments.GetStatus(chargeID).State, "the handler cannot match this filter")
}
