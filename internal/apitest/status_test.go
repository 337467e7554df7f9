package apitest_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestWatchStatusYieldsIncreasingRevisionsUntilFinalState(t *testing.T) {
	stageSeen := make(chan struct{}, 2)
	ctx, caller, _ := startPair(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		for _, stage := range []string{"loading", "driving"} {
			assert.NoError(t, run.ReportProgress(ctx, stage))
			<-stageSeen
		}
		return nil
	}))
	start := time.Now()
	id := kerneltest.Call(caller, charge, 1)

	var latest callkernel.Status
	var stages []string
	for status, err := range caller.Kernel.WatchStatus(ctx, id) {
		require.NoError(t, err)
		require.Greater(t, status.Revision, latest.Revision)
		if status.Progress != latest.Progress {
			stages = append(stages, status.Progress)
			stageSeen <- struct{}{}
		}
		latest = status
	}
	require.Equal(t, []string{"loading", "driving"}, stages)
	require.Equal(t, callkernel.Status{
		CallID: id, Method: "payments.charge", State: callkernel.StateDone, Instance: "payments-1", Attempt: 1, Progress: "driving",
		Revision: latest.Revision, CreatedAt: latest.CreatedAt, FinishedAt: latest.FinishedAt,
	}, latest)
	require.WithinRange(t, latest.FinishedAt, start, time.Now())
	require.Less(t, latest.CreatedAt, latest.FinishedAt)

	caller.Restart()
	require.Equal(t, latest, caller.GetStatus(id))
}

func TestLookupOfForeignIDReturnsUnknownCall(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	ownID := completeCall(t, callee, charge, 1)
	for _, id := range []callkernel.CallID{{}, completeCall(t, caller, charge, 2), {Epoch: ownID.Epoch, Counter: ownID.Counter + 1e6}} {
		_, statusErr := callee.Kernel.GetStatus(ctx, id)
		_, waitErr := charge.Wait(ctx, callee.Kernel, id)
		lookupErrors := []error{statusErr, waitErr, callee.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := tx.Cancel(ctx, id)
			return err
		})}
		for _, err := range callee.Kernel.WatchStatus(ctx, id) {
			lookupErrors = append(lookupErrors, err)
		}
		require.Len(t, lookupErrors, 4)
		for _, err := range lookupErrors {
			require.ErrorIs(t, err, callkernel.ErrUnknownCall, "id %q", id)
		}
	}
}

func TestRetentionEndsLookupOfCallWithoutIdempotencyKey(t *testing.T) {
	_, caller, callee := newPair(t)
	clock := installClock(caller)
	startNode(callee, handleLong(charge, sleepForHours))
	startNode(caller)
	key := callkernel.WithIdempotencyKey("order-1")
	openID := kerneltest.Call(caller, charge, 1)
	id, keyedID := completeCall(t, caller, charge, 0), completeCall(t, caller, charge, 0, key)

	clock.elapsed.Add(int64(50 * time.Minute))
	caller.Restart()
	requireDone(t, caller, charge, id, 0)
	waitForExpiry(t, caller, id, clock.elapseFiveMinutes)
	require.Less(t, time.Duration(clock.elapsed.Load()), 3*time.Hour)
	require.False(t, caller.GetStatus(openID).State.IsFinal())
	require.Equal(t, keyedID, completeCall(t, caller, charge, 0, key))

	clock.restartAfter(25 * time.Hour)
	require.Equal(t, keyedID, completeCall(t, caller, charge, 0, key), "downtime cannot be told from a wrong clock")
	clock.elapsed.Add(int64(25 * time.Hour))
	kerneltest.WaitUntil(t, "expiry of the key", func() bool { return kerneltest.Call(caller, charge, 0, key) != keyedID })
	_, err := caller.Kernel.GetStatus(t.Context(), keyedID)
	require.ErrorIs(t, err, callkernel.ErrExpired)
}

func TestRetentionBytesEndsRetentionEarly(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	node.Config.RetentionBytes = 100_000
	startNode(node, handleEcho(1), handleCharge)
	id := completeCall(t, node, charge, 1)
	waitForExpiry(t, node, id, func() {
		_, err := kerneltest.CallAndWait(node, echo, make([]byte, 20_000))
		require.NoError(t, err)
	})
	require.Less(t, len(listEffects(t, node, "echo")), 10)
}

func TestIDsRoundTripAsTextAndSQL(t *testing.T) {
	type storedIDs struct {
		Call, Zero callkernel.CallID
		Cancel     callkernel.CancelID
	}
	_, node := startSingleNode(t, handleCharge)
	id := completeCall(t, node, charge, 1)
	expected := storedIDs{Call: id, Cancel: node.Cancel(id)}

	var fromJSON, fromSQL storedIDs
	encoded, err := json.Marshal(expected)
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &fromJSON)))
	require.Equal(t, expected, fromJSON)
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT ?, ?, ?", expected.Call, expected.Zero, expected.Cancel).Scan(&fromSQL.Call, &fromSQL.Zero, &fromSQL.Cancel)
	})
	require.Equal(t, expected, fromSQL)
	require.Equal(t, alreadyDoneOutcome, node.WaitCancel(fromSQL.Cancel))

	_, err = callkernel.ParseCallID("order-1")
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
}

// waitForExpiry calls advance, which adds time or data, until GC has deleted a call.
func waitForExpiry(t *testing.T, node *kerneltest.Node, id callkernel.CallID, advance func()) {
	t.Helper()
	var err error
	kerneltest.WaitUntil(t, "end of retention", func() bool {
		advance()
		_, err = node.Kernel.GetStatus(t.Context(), id)
		return err != nil
	})
	require.ErrorIs(t, err, callkernel.ErrExpired)
}
