package main

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// tripMethod runs a child that blocks, and counts a fallback if that ends with an error. See startTrips for its requests.
var tripMethod = callkernel.NewMethod[string, string]("booking", "trip")

// startTrips starts a deployment with tripMethod. For the request "nested" the child is another trip, for "detached" it is detached,
// and for "protected" the handler disables its cancel.
func startTrips(t *testing.T) (_ *deployment, fallbackCount *atomic.Int64) {
	d, fallbackCount := newDeployment(t, "web-1", "booking-1", "payments-1"), new(atomic.Int64)
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		tripMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (_ callkernel.CommitFunc[string], err error) {
			method, options := chargeMethod, []callkernel.CallOption{callkernel.WithRoutingKey("selected")}
			switch request {
			case "nested":
				method, options = tripMethod, nil
			case "detached":
				options = append(options, callkernel.WithDetached())
			case "protected":
				err = run.DisableCancel(ctx)
			}
			if err == nil {
				_, err = method.RunChild(ctx, run, "card", "block", options...)
			}
			if err == nil || ctx.Err() != nil {
				return nil, err
			}
			return func(context.Context, *callkernel.Tx) (string, error) {
				fallbackCount.Add(1)
				return "invoice", nil
			}, nil
		})
	}
	d.Start()
	return d, fallbackCount
}

// startTrip returns a call of web-1 and the running charge below it. Both have the routing key "selected".
func (d *deployment) startTrip(request string) (tripID, chargeID callkernel.CallID) {
	tripID = kerneltest.Call(d.web, tripMethod, request, callkernel.WithRoutingKey("selected"))
	kerneltest.WaitUntil(d.tb, "the charge runs", func() bool {
		trace := new(d.getTrace(tripID))
		for len(trace.Children) > 0 {
			trace = trace.Children[0]
		}
		chargeID = trace.CallID
		return trace.Caller.Progress == "block"
	})
	return tripID, chargeID
}

func TestCancelOfSeveralIDsStartsNoFallback(t *testing.T) {
	t.Parallel()
	d, fallbackCount := startTrips(t)
	for _, request := range []string{"plain", "nested", "detached"} {
		tripID, chargeID := d.startTrip(request)
		results := decodeOutput[[]adminapi.CancelResult](d, 0, "cancel", chargeID.String(), tripID.String())
		require.Len(t, results, 2)
		require.Equal(t, callkernel.StateCancelled, results[0].State, request)
		require.Equal(t, adminapi.CancelStopped, results[1].Outcome, request)
	}
	require.Zero(t, fallbackCount.Load())
}

func TestCancelByFilterEndsParentsAndDetachedChildren(t *testing.T) {
	t.Parallel()
	d, fallbackCount := startTrips(t)
	for _, request := range []string{"plain", "nested", "detached"} {
		d.startTrip(request)
	}
	require.Len(t, decodeOutput[[]adminapi.CancelResult](d, 0, "cancel", "--routing-key=selected", "--yes"), 6)
	kerneltest.WaitUntil(t, "no call is open", func() bool { return len(d.listCallIDs()) == 0 })
	require.Len(t, d.listCallIDs("--state=cancelled"), 7)
	require.Zero(t, fallbackCount.Load())
}

func TestCancelByFilterIsRefusedWhileParentIsPastDisableCancel(t *testing.T) {
	t.Parallel()
	d, _ := startTrips(t)
	tripID, chargeID := d.startTrip("protected")
	output := d.runCLI(exitFailure, "cancel", "--state=open", "--yes", "--timeout=4s")
	require.Regexp(t, "nothing was cancelled.*"+tripID.String(), output.stderr)
	require.False(t, d.web.GetStatus(tripID).CancelRequested)
	require.False(t, d.booking.GetStatus(chargeID).CancelRequested)
	require.Zero(t, d.payments.GetStats().HeldRuns)
	require.Equal(t, "attempt 1 on payments-1 has not returned", d.getTrace(chargeID).Diagnosis)

	d.runCLI(0, "cancel", "--state=open", "--yes", "--force")
	d.booking.WaitForState(chargeID, callkernel.StateCancelled)
}

// startSubmitters starts a deployment in which a trip makes a call that is no child, and reports its id as progress. For the request
// "charge", that is a charge, and otherwise a trip. The handler waits for it, unless the request is "continue".
// unexpectedCount counts the fallbacks and the starts of those trips.
func startSubmitters(t *testing.T) (_ *deployment, unexpectedCount *atomic.Int64) {
	d, unexpectedCount := newDeployment(t, "web-1", "booking-1", "payments-1"), new(atomic.Int64)
	d.web, d.booking, d.payments = d.Nodes[0], d.Nodes[1], d.Nodes[2]
	d.booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		tripMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, request string) (_ callkernel.CommitFunc[string], err error) {
			method, payload := tripMethod, "unexpected"
			switch request {
			case "unexpected":
				unexpectedCount.Add(1)
				return nil, nil
			case "charge":
				method, payload = chargeMethod, "block"
			}
			var id callkernel.CallID
			err = k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				id, err = method.Call(ctx, tx, payload)
				return err
			})
			if err = errors.Join(err, run.ReportProgress(ctx, id.String())); err != nil {
				return nil, err
			}
			if request == "continue" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			_, _ = method.Wait(ctx, k, id) // The fallback follows any outcome.
			return func(context.Context, *callkernel.Tx) (string, error) {
				unexpectedCount.Add(1)
				return "invoice", nil
			}, nil
		}, callkernel.WithConcurrencyLimit(1))
	}
	d.Start()
	return d, unexpectedCount
}

func TestCancelOfHandlerAndSubmittedCallStartsNoWork(t *testing.T) {
	t.Parallel()
	for _, request := range []string{"charge", "continue"} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			d, unexpectedCount := startSubmitters(t)
			tripID := kerneltest.Call(d.web, tripMethod, request)
			status := d.web.WaitForStatus(tripID, func(status callkernel.Status) bool { return status.Progress != "" })
			submittedID, err := callkernel.ParseCallID(status.Progress)
			require.NoError(t, err)
			kerneltest.WaitUntil(t, "the handler waits", func() bool {
				run := d.getTrace(tripID).Callee
				return request == "continue" || run != nil && slices.Contains(run.AwaitedCalls, submittedID)
			})
			ids := []string{submittedID.String(), tripID.String()}
			if request == "continue" {
				slices.Reverse(ids)
			}
			results := decodeOutput[[]adminapi.CancelResult](d, 0, "cancel", "--timeout=2m", ids[0], ids[1])
			require.Len(t, results, 2)
			d.web.WaitForState(tripID, callkernel.StateCancelled)
			d.booking.WaitForState(submittedID, callkernel.StateCancelled)
			require.Zero(t, unexpectedCount.Load())
		})
	}
}
