package main

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The stopped instance can be both the caller and the callee of a handler that waits for the charge.
func TestCancelByFilterSparesCallWhileInstanceOfItsServiceCannotBeListed(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "web-2", "payments-1")
	d.web, d.payments = d.Nodes[0], d.Nodes[2]
	d.Start()
	chargeID := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithDelay(time.Hour))
	d.stopNode(d.Nodes[1])
	require.Regexp(t, `(?s)nothing was cancelled.*web-2.*--force`, d.runCLI(exitUnreachable, "cancel", "--method=*", "--yes").stderr)
	require.False(t, d.web.GetStatus(chargeID).CancelRequested)
	d.runCLI(exitUnreachable, "cancel", "--method=payments.*", "--yes")
	require.Equal(t, callkernel.StateCancelled, d.web.GetStatus(chargeID).State, "no handler of web can match this filter")
}

func TestMayMatchService(t *testing.T) {
	for methodFilter, expected := range map[string]bool{
		"": true, "*": true, "we*": true, "web*": true, "web.*": true, "web.book": true, "web.b*": true, "webs.*": false, "we.book": false,
	} {
		require.Equal(t, expected, mayMatchService(methodFilter, "web"), methodFilter)
	}
}

func TestPurgeSparesCallUntilItsSubmitterHasFinished(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	approval := callkernel.NewSignal[string]("approval")
	d.payments.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		verifyMethod.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, email string) (string, error) { return email, nil })
		onboardMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, email string) (callkernel.CommitFunc[string], error) {
			_, err := verifyMethod.CallAndWait(ctx, k, email, callkernel.WithIdempotencyKey(run.IdempotencyKey()), callkernel.WithLabel("customer", email))
			if err == nil {
				err = run.ReportProgress(ctx, "verified")
			}
			if err == nil {
				_, err = approval.Wait(ctx, run, "approval")
			}
			return nil, err
		})
	}
	d.Start()
	id := kerneltest.Call(d.web, onboardMethod, "ada")
	d.web.WaitForStatus(id, func(status callkernel.Status) bool { return status.Progress != "" })
	require.Contains(t, d.runCLI(exitUnhealthy, "purge", "--label=customer=ada", "--yes").stdout, "0 calls and 0 runs are purged")
	d.payments.Restart()
	d.web.Update(func(ctx context.Context, tx *callkernel.Tx) error { return approval.Send(ctx, tx, id, "yes") })
	d.web.WaitForState(id, callkernel.StateDone)
	require.Equal(t, "1 calls and 1 runs are purged.\n", d.runCLI(0, "purge", "--label=customer=ada", "--yes").stdout)
}

func TestFindServiceAllowsDotsInNames(t *testing.T) {
	known := adminapi.Fleet{{Service: "eu"}, {Service: "eu.payments"}}
	for method, expected := range map[string]string{"eu.payments.charge": "eu.payments", "eu.book.v2": "eu", "other.book": "other"} {
		require.Equal(t, expected, findService(known, method))
	}
}

func TestTerminateOfFailedCallNamesItsOpenRedrive(t *testing.T) {
	t.Parallel()
	d, id := startStuckPayout(t)
	d.runCLI(0, "terminate", id.String(), "--yes")
	d.web.WaitForState(id, callkernel.StateFailed)
	d.runCLI(0, "pause", "payments")
	kerneltest.WaitUntil(t, "the call is re-driven", func() bool { // That is refused until its OnResult hook has committed.
		_, err := d.web.Kernel.RedriveCalls(t.Context(), []callkernel.CallID{id}, callkernel.RedriveOptions{})
		return err == nil && !d.web.GetStatus(id).RedrivenAs.IsZero()
	})
	require.Contains(t, d.runCLI(exitFailure, "terminate", id.String(), "--yes").stderr, "open re-drive "+d.web.GetStatus(id).RedrivenAs.String())
}
