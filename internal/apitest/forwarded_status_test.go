package apitest_test

import (
	"context"
	"reflect"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestForwardedStatusCarriesEveryField(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes, handleLong(reserve, func(ctx context.Context, run *callkernel.Run, request int) error {
		if request == 1 {
			return callkernel.Permanent(errDeclined)
		}
		if err := run.ReportProgress(ctx, "waiting"); err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	}))
	leader, follower := s.waitForLeader()
	node, kernel := s.nodes[leader], s.nodes[leader].ListKernels()[0]

	failedID, err := reserve.Submit(s.ctx, node, "failed", 1, callkernel.WithLabel(record.ClientLabel, "alice"))
	require.NoError(t, err)
	_, err = reserve.WaitAt(s.ctx, node, failedID)
	require.ErrorIs(t, err, errDeclined)
	var redriveID callkernel.CallID
	require.NoError(t, kernel.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		redriveID, err = tx.Redrive(ctx, failedID, callkernel.RedriveOptions{Force: true})
		return err
	}))
	_, err = reserve.WaitAt(s.ctx, node, redriveID)
	require.ErrorIs(t, err, errDeclined)

	cancelledID, err := reserve.Submit(s.ctx, node, "cancelled", 2)
	require.NoError(t, err)
	requireForwardedStatus := func(id callkernel.CallID) callkernel.Status {
		expected, err := kernel.GetStatus(s.ctx, id)
		require.NoError(t, err)
		actual, err := s.nodes[follower].GetStatus(s.ctx, id)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		return actual
	}
	s.waitUntil("the handler has reported its progress", func() bool {
		status, err := kernel.GetStatus(s.ctx, cancelledID)
		return err == nil && status.Progress != ""
	})
	samples := []callkernel.Status{requireForwardedStatus(cancelledID)}
	_, err = node.Cancel(s.ctx, cancelledID)
	require.NoError(t, err)
	_, err = reserve.WaitAt(s.ctx, node, cancelledID)
	require.ErrorIs(t, err, callkernel.ErrCancelled)
	samples = append(samples, requireForwardedStatus(cancelledID), requireForwardedStatus(failedID), requireForwardedStatus(redriveID))

	for field := range reflect.TypeFor[callkernel.Status]().Fields() {
		isSet := false
		for _, sample := range samples {
			isSet = isSet || !reflect.ValueOf(sample).FieldByIndex(field.Index).IsZero()
		}
		assert.True(t, isSet, "a sample must set field %s", field.Name)
	}
}
