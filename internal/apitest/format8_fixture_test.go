package apitest_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The records that format 8 has added to the fixture. The instance booking-1 makes and handles their calls.
var (
	pausedMethod   = callkernel.NewMethod[int, int]("booking", "paused", callkernel.WithOptionalRoutingKey())
	limitedMethod  = callkernel.NewMethod[int, int]("booking", "limited", callkernel.WithOptionalRoutingKey())
	callbackMethod = callkernel.NewMethod[int, int]("booking", "callback", callkernel.WithOptionalRoutingKey())
)

const purgedRequest, callbackPayload = 1, 7

// handleFormat8Methods sends the token of a new callback to tokens.
func handleFormat8Methods(tokens chan<- string) registration {
	commitEffect := func(kind string, value int) intCommit {
		return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
			return 2 * value, insertEffect(ctx, tx, kind, value)
		}
	}
	return func(k *callkernel.Kernel) {
		pausedMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			return commitEffect("paused", request)(ctx, tx)
		})
		limitedMethod.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			return commitEffect("limited", request)(ctx, tx)
		}, callkernel.WithRateLimit(10, time.Second))
		callbackMethod.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			pending, err := settlement.Create(ctx, run, "token")
			if err != nil {
				return nil, err
			}
			select {
			case tokens <- pending.Token():
			default:
			}
			payload, err := pending.Wait(ctx, "settled")
			return commitEffect("callback", payload), err
		})
	}
}

func callPurgedRequest(node *kerneltest.Node) callkernel.CallID {
	return kerneltest.Call(node, limitedMethod, purgedRequest, adaLabel, callkernel.WithIdempotencyKey("purged"))
}

func writeFormat8Records(t *testing.T, node *kerneltest.Node, tokens <-chan string) {
	requireDone(t, node, limitedMethod, callPurgedRequest(node), purgedRequest)
	require.Len(t, purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, node).Runs, 1)

	kerneltest.Call(node, callbackMethod, 0)
	node.Exec("CREATE TABLE tokens AS SELECT ? AS token", receiveValue(t, tokens))

	_, err := node.Kernel.Pause(t.Context(), callkernel.PauseRequest{Method: pausedMethod.String(), Reason: "fixture"})
	require.NoError(t, err)
	kerneltest.Call(node, pausedMethod, 1, callkernel.WithFairnessKey("tenant"))
	kerneltest.Call(node, pausedMethod, 2, callkernel.WithFairnessKey("other"), callkernel.WithPriority(1))
}

func finishFormat8Records(t *testing.T, node *kerneltest.Node) {
	_, err := limitedMethod.Wait(t.Context(), node.Kernel, callPurgedRequest(node))
	require.ErrorContains(t, err, "its response was purged")
	completeCall(t, node, limitedMethod, 2)
	waitForEffects(t, node, "limited", purgedRequest, 2)

	var token string
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, "SELECT token FROM tokens").Scan(&token)
	})
	requireCompletion(t, node, token, callbackPayload, false)
	waitForEffects(t, node, "callback", callbackPayload)

	require.Empty(t, listEffects(t, node, "paused"))
	wasPaused, err := node.Kernel.Resume(t.Context(), pausedMethod.String())
	require.NoError(t, err)
	require.True(t, wasPaused)
	waitForEffects(t, node, "paused", 1, 2)
}
