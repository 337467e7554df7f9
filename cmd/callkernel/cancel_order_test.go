package main

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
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

func TestCancelByFilterSkipsChildOfUndecidedParent(t *testing.T) {
	t.Parallel()
	d, _ := startTrips(t)
	tripID, chargeID := d.startTrip("protected")
	output := d.runCLI(exitFailure, "cancel", "--state=open", "--yes", "--timeout=4s")
	require.Contains(t, output.stdout, "skipped: 1")
	require.Contains(t, output.stderr, tripID.String()+" has not ended")
	require.True(t, d.web.GetStatus(tripID).CancelRequested)
	require.False(t, d.booking.GetStatus(chargeID).CancelRequested)
}

func TestCancelPlanKeepsPredecessorOfWaitingChild(t *testing.T) {
	t.Parallel()
	parent := adminapi.Record{Instance: "web-1", CallID: callkernel.CallID{Epoch: 1, Counter: 1}, Method: "booking.trip", IsRoot: true, Bound: true}
	predecessor := adminapi.Record{
		Instance: "booking-1", CallID: callkernel.CallID{Epoch: 2, Counter: 2}, Method: "payments.refund", OrderingKey: "account",
		IsRoot: true, Bound: true,
	}
	child := adminapi.Record{
		Instance: "booking-1", CallID: callkernel.CallID{Epoch: 2, Counter: 3}, Method: "payments.charge", OrderingKey: "account", Parent: parent.CallID,
	}
	calls := []*plannedCall{newPlannedCall(&child), newPlannedCall(&predecessor), newPlannedCall(&parent)}
	plan := &cancelPlan{session: &session{}, selectedCalls: calls}
	plan.findAncestors(t.Context())
	ready, awaitedIDs := plan.listReadyCalls(calls, false)
	require.Equal(t, calls[2:], ready)
	require.Equal(t, []callkernel.CallID{parent.CallID}, awaitedIDs)
	ready, _ = plan.listReadyCalls(calls, true)
	require.Equal(t, calls[1:], ready)
	calls[2].hasEnded = true
	ready, _ = plan.listReadyCalls(calls[:2], false)
	require.Equal(t, calls[:2], ready)
}

func TestCancelPlanKeepsOrderOfIDs(t *testing.T) {
	t.Parallel()
	var calls []*plannedCall
	for _, call := range []adminapi.Record{
		{CallID: callkernel.CallID{Epoch: 1, Counter: 1}, Method: "booking.trip", IsRoot: true, Bound: true},
		{CallID: callkernel.CallID{Epoch: 1, Counter: 2}, Method: "payments.charge", IsRoot: true, Bound: true},
		{CallID: callkernel.CallID{Epoch: 1, Counter: 3}, Method: "payments.charge", IsRoot: true},
		{CallID: callkernel.CallID{Epoch: 1, Counter: 4}, Method: "payments.refund", IsRoot: true, OrderingKey: "account"},
	} {
		calls = append(calls, newPlannedCall(&call))
	}
	plan := &cancelPlan{session: &session{}, selectedCalls: calls, keepsOrder: true}
	plan.findAncestors(t.Context())
	batches := plan.listBatches([]*plannedCall{calls[3], calls[2], calls[1], calls[0]})
	require.Equal(t, [][]*plannedCall{calls[3:], calls[:1], calls[2:3], calls[1:2]}, batches)
}

func TestCancelPlanCancelsWaitingCallsOfMethodFirst(t *testing.T) {
	t.Parallel()
	var calls []*plannedCall
	for index, call := range []adminapi.Record{
		{Instance: "booking-1", State: callkernel.StateRunning, Bound: true},
		{Instance: "booking-2", State: callkernel.StateRunning, Bound: true},
		{Instance: "booking-1", State: callkernel.StatePending, Bound: true},
		{Instance: "booking-2", State: callkernel.StatePending, Bound: true},
		{Instance: "booking-1", State: callkernel.StatePending},
	} {
		call.CallID, call.Method, call.IsRoot = callkernel.CallID{Epoch: 1, Counter: base.RecordID(index + 1)}, "booking.book", true
		calls = append(calls, newPlannedCall(&call))
	}
	plan := &cancelPlan{session: &session{}, selectedCalls: calls, keepsOrder: true}
	plan.findAncestors(t.Context())
	require.Equal(t, [][]*plannedCall{nil, calls[4:], calls[2:4], calls[:1], calls[1:2]}, plan.listBatches(calls))
}

func TestCancelPlanCancelsWaitingCallsFirstAmongAlternatingMethods(t *testing.T) {
	t.Parallel()
	var calls []*plannedCall
	for index, call := range []adminapi.Record{
		{Method: "booking.book", State: callkernel.StateRunning, Bound: true},
		{Method: "booking.book", State: callkernel.StatePending, WakeAt: time.Unix(1, 0)},
		{Method: "booking.remind", State: callkernel.StatePending},
		{Method: "booking.book", State: callkernel.StatePending, Bound: true},
	} {
		call.CallID, call.IsRoot = callkernel.CallID{Epoch: 1, Counter: base.RecordID(index + 1)}, true
		calls = append(calls, newPlannedCall(&call))
	}
	plan := &cancelPlan{session: &session{}, selectedCalls: calls, keepsOrder: true}
	plan.findAncestors(t.Context())
	require.Equal(t, [][]*plannedCall{nil, calls[3:], calls[:1], calls[1:2], calls[2:3]}, plan.listBatches(calls))
}

func TestCancelPlanOrdersSubmittedCalls(t *testing.T) {
	t.Parallel()
	newID := func(counter base.RecordID) callkernel.CallID { return callkernel.CallID{Epoch: 1, Counter: counter} }
	var calls []*plannedCall
	for index, call := range []adminapi.Record{
		{Method: "booking.trip", State: callkernel.StateFailed, Bound: true, RedrivenAs: newID(2)},
		{Method: "booking.trip", State: callkernel.StateRunning, Bound: true, OrderingKey: "customer"},
		{Method: "booking.book", State: callkernel.StatePending, Submitter: newID(2), OrderingKey: "customer"}, // The end of 2 would bind it.
		{Method: "payments.charge", State: callkernel.StateRunning, Bound: true},                               // Its end would start 5.
		{Method: "payments.charge", State: callkernel.StatePending, Bound: true, Submitter: newID(1)},
	} {
		call.CallID, call.IsRoot = newID(base.RecordID(index+1)), true
		calls = append(calls, newPlannedCall(&call))
	}
	plan := &cancelPlan{session: &session{}, selectedCalls: calls}
	plan.findAncestors(t.Context())
	ready, awaitedIDs := plan.listReadyCalls(calls, false)
	require.Equal(t, calls[:3], ready)
	require.Equal(t, []callkernel.CallID{newID(2)}, awaitedIDs)
	calls[1].hasEnded = true
	ready, _ = plan.listReadyCalls(calls[3:], false)
	require.Equal(t, calls[3:], ready)
}

// runListInspector answers each listing with runs.
type runListInspector struct {
	adminapi.Inspector

	runs []adminapi.Record
}

func (i runListInspector) ListRecords(context.Context, adminapi.Filter) (adminapi.Page, error) {
	return adminapi.Page{Records: i.runs}, nil
}

// newSessionWithAwaitedCalls returns a session in which a handler of booking-1 waits for ids.
func newSessionWithAwaitedCalls(ids ...callkernel.CallID) *session {
	inspector := runListInspector{runs: []adminapi.Record{{AwaitedCalls: ids}}}
	return &session{known: adminapi.Fleet{{Name: "booking-1", Service: "booking", Inspector: inspector}}}
}

// newPlannedCalls gives calls the counters from 1 upwards, and returns them oldest first.
func newPlannedCalls(calls ...adminapi.Record) (plannedCalls []*plannedCall) {
	for index, call := range calls {
		call.CallID, call.IsRoot = callkernel.CallID{Epoch: 1, Counter: base.RecordID(index + 1)}, call.Parent.IsZero()
		plannedCalls = append(plannedCalls, newPlannedCall(&call))
	}
	return plannedCalls
}

func TestCancelPlanStartsNoSubmittedSuccessor(t *testing.T) {
	t.Parallel()
	bookingID, holdID := callkernel.CallID{Epoch: 1, Counter: 1}, callkernel.CallID{Epoch: 1, Counter: 2}
	chargeID := callkernel.CallID{Epoch: 1, Counter: 3}
	for name, test := range map[string]struct {
		holdParent      callkernel.CallID
		awaitedIDs      []callkernel.CallID
		isLastPass      bool
		expectedIndexes []int
	}{
		"unawaited":                {expectedIndexes: []int{0}},
		"unawaited, last pass":     {isLastPass: true, expectedIndexes: []int{2, 1, 0}},
		"awaited":                  {awaitedIDs: []callkernel.CallID{chargeID}, expectedIndexes: []int{0}},
		"awaited, follows a child": {holdParent: bookingID, awaitedIDs: []callkernel.CallID{chargeID}, expectedIndexes: []int{2, 0}},
	} {
		for _, orderingKey := range []string{"customer", ""} { // Without a key, the call waits for a slot.
			calls := newPlannedCalls(
				adminapi.Record{Method: "booking.trip", State: callkernel.StateRunning, Bound: true},
				adminapi.Record{Method: "payments.charge", State: callkernel.StateRunning, Bound: true, OrderingKey: orderingKey, Parent: test.holdParent},
				adminapi.Record{Method: "payments.charge", State: callkernel.StatePending, OrderingKey: orderingKey, Submitter: bookingID},
				adminapi.Record{Method: "payments.audit", State: callkernel.StateRunning, Bound: true, Parent: holdID},
			)
			plan := &cancelPlan{session: newSessionWithAwaitedCalls(test.awaitedIDs...), selectedCalls: calls}
			plan.findAncestors(t.Context())
			plan.unlinkSuccessors(t.Context(), calls, test.isLastPass)
			ready, _ := plan.listReadyCalls([]*plannedCall{calls[3], calls[2], calls[1], calls[0]}, test.isLastPass)
			var indexes []int
			for _, call := range slices.Concat(plan.listBatches(ready)...) {
				indexes = append(indexes, call.selectionIndex)
			}
			require.Equal(t, test.expectedIndexes, indexes, "%s, orderingKey=%q", name, orderingKey)
		}
	}
}

func TestCancelPlanKeepsHandlersBeforeUnlinkedCalls(t *testing.T) {
	t.Parallel()
	calls := newPlannedCalls(
		adminapi.Record{Instance: "booking-1", Method: "booking.trip", State: callkernel.StateRunning, Bound: true},
		adminapi.Record{Instance: "booking-1", Method: "payments.charge", State: callkernel.StateRunning, Bound: true},
		adminapi.Record{Instance: "booking-1", Method: "booking.trip", State: callkernel.StateRunning, Bound: true},
		adminapi.Record{Instance: "booking-1", Method: "payments.charge", State: callkernel.StatePending, Bound: true},
	)
	plan := &cancelPlan{session: newSessionWithAwaitedCalls(), selectedCalls: calls, keepsOrder: true}
	plan.findAncestors(t.Context())
	require.Equal(t, []*plannedCall{calls[0], calls[2], calls[3], calls[1]}, slices.Concat(plan.listBatches(calls)...))
	plan.keepsOrder = false
	require.Equal(t, []*plannedCall{calls[0], calls[2], calls[3], calls[1]}, slices.Concat(plan.listBatches(calls)...))
}

func TestCancelPlanDelaysOnlyAwaitedCallOfSameMethod(t *testing.T) {
	t.Parallel()
	handler := adminapi.Record{
		CallID: callkernel.CallID{Epoch: 1, Counter: 1}, Method: "booking.trip", State: callkernel.StateRunning, IsRoot: true, Bound: true,
	}
	awaited := adminapi.Record{CallID: callkernel.CallID{Epoch: 1, Counter: 2}, Method: handler.Method, Submitter: handler.CallID, IsRoot: true}
	other := adminapi.Record{CallID: callkernel.CallID{Epoch: 1, Counter: 3}, Method: handler.Method, Submitter: handler.CallID, IsRoot: true}
	calls := []*plannedCall{newPlannedCall(&other), newPlannedCall(&handler), newPlannedCall(&awaited)}
	plan := &cancelPlan{session: newSessionWithAwaitedCalls(awaited.CallID), selectedCalls: calls}
	plan.findAncestors(t.Context())
	ready, _ := plan.listReadyCalls(calls, false)
	require.Equal(t, calls[:2], ready)
	require.Equal(t, [][]*plannedCall{calls[:1], calls[1:2], nil}, plan.listBatches(ready))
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
