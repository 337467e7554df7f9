package main

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRunThatOutlastsItsChildrenShowsThemAsUnknown(t *testing.T) {
	t.Parallel()
	checkCollectedChildIsUnknown(t, false)
}

func TestRunThatOutlastsOneOfItsChildrenShowsThemAsIncomplete(t *testing.T) {
	t.Parallel()
	checkCollectedChildIsUnknown(t, true)
}

// checkCollectedChildIsUnknown inspects a cancelled run whose finished child GC has deleted. hasOpenChild adds a child that stays stored.
func checkCollectedChildIsUnknown(t *testing.T, hasOpenChild bool) {
	d := newDeployment(t, "web-1", "booking-1", "payments-1")
	web, booking, childIDs := d.Nodes[0], d.Nodes[1], make(chan callkernel.CallID, 1)
	booking.Config.Retention = 50 * time.Millisecond
	booking.Register = func(k *callkernel.Kernel) {
		d.registerHandlers(k)
		settleMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, _ string) (callkernel.CommitFunc[string], error) {
			child, err := chargeMethod.CallChild(ctx, run, "charge", "ok")
			if err == nil {
				_, err = child.Wait(ctx)
			}
			if err == nil && hasOpenChild {
				_, err = chargeMethod.CallChild(ctx, run, "delayed", "ok", callkernel.WithDetached(), callkernel.WithDelay(time.Hour))
			}
			assert.NoError(t, err)
			childIDs <- child.ID()
			return nil, run.Sleep(ctx, "pickup", time.Hour)
		})
		settleMethod.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ string) (callkernel.TxFunc, error) {
			if k.Config().Retention < time.Hour {
				<-ctx.Done() // This keeps the run stored.
			}
			return nil, ctx.Err()
		})
	}
	d.Start()
	id := kerneltest.Call(web, settleMethod, "b-1")
	childID := <-childIDs
	web.WaitCancel(web.Cancel(id))
	kerneltest.WaitUntil(t, "the child has expired", func() bool {
		_, err := booking.Kernel.GetStatus(t.Context(), childID)
		return err != nil
	})
	d.stopNode(booking)
	booking.Config.Retention = time.Hour
	booking.Start()
	var trace adminapi.Trace
	kerneltest.WaitUntil(t, "the hook has committed", func() bool {
		trace = decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String())
		require.NotNil(t, trace.Callee, trace.Note)
		return trace.Callee.Hook == nil
	})
	assert.NotContains(t, trace.Diagnosis, "without an effect")
	require.Equal(t, hasOpenChild, len(trace.Children) == 1)
	assert.True(t, trace.Callee.ChildrenTruncated)
}
