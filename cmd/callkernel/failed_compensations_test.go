package main

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestStatusReportsFailedCompensationUntilItIsCancelled(t *testing.T) {
	t.Parallel()
	d := startShipping(t, "decline")
	d.runCLI(0, "cancel", d.startSleepingShipment().String())
	d.waitForOutput("failed compensations: 1", "status")
	refunds := d.listCallIDs("--method=payments.refund", "--state=failed")
	require.Len(t, refunds, 1)
	d.waitForOutput(refunds[0].String(), "status")
	d.runCLI(0, "cancel", refunds[0].String())
	require.NotContains(t, d.runCLI(0, "status").stdout, "failed compensations")
}

// startRefunds starts a deployment in which compensate undoes the deposit of shipMethod. A refund fails until isRepaired is set,
// and expiryTimer makes one.
func startRefunds(t *testing.T, compensate callkernel.TxFunc) (_ *deployment, isRepaired *atomic.Bool) {
	d, isRepaired := newDeployment(t, "web-1", "booking-1", "payments-1"), new(atomic.Bool)
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		shipMethod.Handle(k, handleShip)
		depositMethod.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.Result[string, string]) error {
			return compensate(ctx, tx)
		})
		expiryTimer.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, _ string) error {
			return callRefund(ctx, tx)
		})
	}
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		depositMethod.Handle(k, handleCharge)
		refundMethod.HandleTx(k, func(context.Context, *callkernel.Tx, string) (string, error) {
			if isRepaired.Load() {
				return "", nil
			}
			return "", callkernel.Permanent(errors.New("the provider refuses the refund"))
		})
	}
	d.Start()
	return d, isRepaired
}

func callRefund(ctx context.Context, tx *callkernel.Tx) error {
	_, err := refundMethod.Call(ctx, tx, "")
	return err
}

func TestDiagnosisFollowsFailedRefundAndItsRedrive(t *testing.T) {
	t.Parallel()
	for name, compensate := range map[string]callkernel.TxFunc{"hook": callRefund, "timer": func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := expiryTimer.Set(ctx, tx, time.Millisecond, "")
		return err
	}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, isRepaired := startRefunds(t, compensate)
			id := d.startSleepingShipment()
			d.runCLI(0, "cancel", id.String())
			d.waitForOutput("failed compensations: 1", "status")
			d.web.WaitForState(id, callkernel.StateCancelled)
			require.Contains(t, d.getTrace(id).Diagnosis, "of payments.deposit has ended as failed")
			isRepaired.Store(true)
			d.runCLI(0, "redrive", "--method=payments.refund", "--yes")
			kerneltest.WaitUntil(t, "the refund is done", func() bool { return len(d.listCallIDs("--method=payments.refund", "--state=done")) == 1 })
			require.Contains(t, d.getTrace(id).Diagnosis, "the effect of payments.deposit was undone")
		})
	}
}

func TestStatusReportsFailedCompensationBehindManyOpenOnes(t *testing.T) {
	t.Parallel()
	d, _ := startRefunds(t, func(ctx context.Context, tx *callkernel.Tx) error {
		for range 10_000 {
			if _, err := refundMethod.Call(ctx, tx, "", callkernel.WithDelay(time.Hour)); err != nil {
				return err
			}
		}
		return callRefund(ctx, tx)
	})
	d.runCLI(0, "cancel", d.startSleepingShipment().String())
	d.waitForOutput("payments.refund", "calls", "list", "--state=failed")
	require.Contains(t, d.runCLI(exitUnhealthy, "status").stdout, "failed compensations: 1")
}

// refundTimeout passes only in restartAfterRefundTimeout.
const refundTimeout = 10 * time.Minute

type offsetClock struct {
	base.Scheduler
	offset time.Duration
}

func (c offsetClock) Now() base.Instant {
	now := c.Scheduler.Now()
	now.Wall = now.Wall.Add(c.offset)
	return now
}

// restartAfterRefundTimeout restarts node as if it had been stopped for refundTimeout. The others get that time at their next start.
func (d *deployment) restartAfterRefundTimeout(node *kerneltest.Node) {
	d.stopNode(node)
	for _, current := range d.Nodes {
		current.Environment.Scheduler = offsetClock{system.NewScheduler(), refundTimeout}
	}
	node.Start()
}

func TestRedriveByFilterSelectsExpiredRedrive(t *testing.T) {
	t.Parallel()
	d, _ := startRefunds(t, callRefund)
	failedID := kerneltest.Call(d.web, refundMethod, "", callkernel.WithTimeout(refundTimeout))
	d.web.WaitForState(failedID, callkernel.StateFailed)
	d.stopNode(d.payments)
	d.stopNode(d.web) // Ends its session with payments-1, so that the re-drive stays unbound.
	d.web.Start()
	d.flags = append(d.flags, "--instance=web-1")
	d.runCLI(0, "redrive", failedID.String())
	d.restartAfterRefundTimeout(d.web)
	expiredID := d.web.WaitForState(d.web.GetStatus(failedID).RedrivenAs, callkernel.StateCancelled).CallID
	d.runCLI(0, "redrive", "--method=payments.refund", "--yes")
	require.NotZero(t, d.web.GetStatus(expiredID).RedrivenAs)
}

func TestExpiredCompensationIsReportedAndRedriven(t *testing.T) {
	t.Parallel()
	d, isRepaired := startRefunds(t, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := refundMethod.Call(ctx, tx, "", callkernel.WithTimeout(refundTimeout))
		return err
	})
	id := d.startSleepingShipment()
	d.stopNode(d.payments)
	d.stopNode(d.booking) // Ends its session with payments-1, so that the refund stays unbound.
	d.booking.Start()
	d.runCLI(0, "cancel", id.String())
	d.waitForOutput("payments.refund", "calls", "list", "--state=open")
	d.restartAfterRefundTimeout(d.booking)
	d.waitForOutput("payments.refund", "calls", "list", "--state=cancelled")
	require.Contains(t, d.runCLI(exitUnhealthy, "status", "--instance=booking-1").stdout, "failed compensations: 1")
	isRepaired.Store(true)
	d.payments.Start()
	refundIDs := d.listCallIDs("--method=payments.refund", "--state=cancelled")
	require.Len(t, refundIDs, 1)
	d.runCLI(0, "redrive", "--method=payments.refund", "--yes")
	require.Zero(t, d.booking.GetStatus(refundIDs[0]).RedrivenAs, "its OnResult hook could have replaced it")
	d.runCLI(0, "redrive", refundIDs[0].String())
	d.waitForOutput("the effect of payments.deposit was undone", "calls", "show", id.String())
}

func TestTimelineOfRedriveShowsCompensatedChildAsRepeated(t *testing.T) {
	t.Parallel()
	d, isRepaired := newDeployment(t, "web-1", "booking-1", "payments-1"), new(atomic.Bool)
	d.Nodes[1].Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		chargeMethod.OnCompensate(k, func(context.Context, *callkernel.Tx, callkernel.Result[string, string]) error { return nil })
		shipMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
			if _, err := chargeMethod.RunChild(ctx, run, "deposit", "ok"); err != nil || !isRepaired.Load() {
				return nil, callkernel.Permanent(errors.New("the dock is closed"))
			}
			return nil, run.Sleep(ctx, "cool-off", time.Hour)
		})
	}
	d.Start()
	failedID := d.Nodes[0].WaitForState(kerneltest.Call(d.Nodes[0], shipMethod, ""), callkernel.StateFailed).CallID
	isRepaired.Store(true)
	d.runCLI(0, "redrive", failedID.String())
	output := d.waitForOutput("cool-off", "calls", "show", d.Nodes[0].GetStatus(failedID).RedrivenAs.String())
	require.Regexp(t, `deposit +repeated`, output)
	require.NotContains(t, output, "the handler returned")
}

func TestOnlyItsIDRedrivesRefundWithResultHook(t *testing.T) {
	t.Parallel()
	d, isRepaired := startRefunds(t, callRefund)
	d.stopNode(d.booking)
	registerBooking := d.booking.Register
	d.booking.Register = func(k *callkernel.Kernel) {
		registerBooking(k)
		refundMethod.OnResult(k, func(context.Context, *callkernel.Tx, callkernel.Result[string, string]) error { return nil })
	}
	d.booking.Start()
	d.runCLI(0, "cancel", d.startSleepingShipment().String())
	d.waitForOutput("failed compensations: 1", "status")
	refundIDs := d.listCallIDs("--method=payments.refund", "--state=failed")
	require.Len(t, refundIDs, 1)
	isRepaired.Store(true)

	require.Contains(t, d.runCLI(0, "redrive", "--method=payments.refund", "--yes").stderr, "were skipped: 1, such as "+refundIDs[0].String())
	require.Zero(t, d.booking.GetStatus(refundIDs[0]).RedrivenAs)
	for status, err := range d.booking.Kernel.FindCalls(t.Context(), callkernel.CallFilter{Redrivable: true}) {
		require.NoError(t, err)
		require.NotEqual(t, refundIDs[0], status.CallID)
	}
	require.ErrorContains(t, d.booking.Kernel.Drain(t.Context()), refundIDs[0].String())
	require.NoError(t, d.booking.Kernel.CancelDrain(t.Context()))
	d.runCLI(0, "redrive", refundIDs[0].String())
	d.booking.WaitForState(d.booking.GetStatus(refundIDs[0]).RedrivenAs, callkernel.StateDone)
}
