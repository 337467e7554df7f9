package main

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func listChildIDs(trace adminapi.Trace) (ids []callkernel.CallID) {
	for _, child := range trace.Children {
		ids = append(ids, child.CallID)
	}
	return ids
}

func TestRedriveLeavesChildrenAndWarningOfFailedCall(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	web := d.Nodes[0]
	var isRepaired atomic.Bool
	d.Nodes[1].Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		settleMethod.Handle(k, handleSettle)
	}
	d.Nodes[2].Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		payMethod.Handle(k, func(_ context.Context, _ *callkernel.Run, request string) (callkernel.CommitFunc[string], error) {
			if request == "balance b-1" && !isRepaired.Load() {
				return nil, callkernel.Permanent(errors.New("the bank is down"))
			}
			return nil, nil
		})
		payMethod.OnAbort(k, func(context.Context, *callkernel.AbortedRun, string) (callkernel.TxFunc, error) {
			if !isRepaired.Load() {
				return nil, errors.New("the charge cannot be voided")
			}
			return nil, nil
		})
	}
	d.Start()
	showCall := func(id callkernel.CallID) adminapi.Trace {
		return decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String())
	}
	failedID := kerneltest.Call(web, settleMethod, "b-1")
	web.WaitForState(failedID, callkernel.StateFailed)
	before := showCall(failedID)
	require.Len(t, before.Children, 2)
	require.Contains(t, before.Diagnosis, "not known to be undone")

	newID := decodeOutput[[]adminapi.RedriveResult](d, 0, "redrive", failedID.String())[0].NewCallID
	kerneltest.WaitUntil(t, "the re-drive has repeated the failed child", func() bool { return len(showCall(newID).Children) == 3 })
	after := showCall(failedID)
	assert.Equal(t, listChildIDs(before), listChildIDs(after))
	assert.Contains(t, after.Diagnosis, "not known to be undone")
	assert.True(t, after.NeedsAttention)

	isRepaired.Store(true)
	web.WaitForState(newID, callkernel.StateDone)
	assert.Equal(t, listChildIDs(before), listChildIDs(showCall(failedID)))
	assert.Subset(t, listChildIDs(showCall(newID)), listChildIDs(before), "the finished re-drive keeps the children that it took over")
}

func TestFailedCallWhoseRunHasExpiredIsNotDeclaredWithoutEffect(t *testing.T) {
	t.Parallel()
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	web, booking := d.Nodes[0], d.Nodes[1]
	booking.Config.Retention, booking.Config.FailureRetention = 50*time.Millisecond, 50*time.Millisecond
	booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		settleMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
			child, err := chargeMethod.CallChild(ctx, run, "charge", "ok")
			if err == nil {
				_, err = child.Wait(ctx)
			}
			return nil, cmp.Or(err, callkernel.Permanent(errors.New("no truck is free")))
		})
	}
	d.Start()
	id := kerneltest.Call(web, settleMethod, "b-1")
	web.WaitForState(id, callkernel.StateFailed)
	var trace adminapi.Trace
	kerneltest.WaitUntil(t, "the run has expired", func() bool {
		trace = decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String())
		return trace.Callee == nil
	})
	assert.Contains(t, trace.Diagnosis, "any children of booking.settle are unknown")
}
