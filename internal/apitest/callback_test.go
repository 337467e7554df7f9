package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var settlement = callkernel.NewCallback[int]("settlement")

type pendingSettlement = *callkernel.PendingCallback[int]

// handleWithCallback makes charge create a callback, and send its token in a Do. The effect is the result of wait.
func handleWithCallback(tokens chan<- string, wait func(context.Context, *callkernel.Run, pendingSettlement) (int, error)) registration {
	return func(k *callkernel.Kernel) {
		charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			pending, err := settlement.Create(ctx, run, "token")
			if err != nil {
				return nil, err
			}
			if _, err := callkernel.Do(ctx, run, "send", func(context.Context) (bool, error) {
				tokens <- pending.Token()
				return true, nil
			}); err != nil {
				return nil, err
			}
			payload, err := wait(ctx, run, pending)
			return commitCharge(payload), err
		})
	}
}

func waitForSettlement(ctx context.Context, _ *callkernel.Run, pending pendingSettlement) (int, error) {
	return pending.Wait(ctx, "settled")
}

func requireCompletion(t *testing.T, node *kerneltest.Node, token string, payload int, isRepetitionExpected bool) {
	t.Helper()
	isRepeated, err := settlement.Complete(t.Context(), node.Kernel, token, payload)
	require.NoError(t, err)
	require.Equal(t, isRepetitionExpected, isRepeated)
}

func requireRefusal(t *testing.T, node *kerneltest.Node, token string, payload int, expected error) {
	t.Helper()
	_, err := settlement.Complete(t.Context(), node.Kernel, token, payload)
	require.ErrorIs(t, err, expected)
	require.NotContains(t, err.Error(), token+" ")
}

func TestCallbackCompletesEvictedRunOnceAfterRestart(t *testing.T) {
	tokens, node := make(chan string, 2), newEvictingNode(t)
	startNode(node, handleWithCallback(tokens, waitForSettlement))
	id := kerneltest.Call(node, charge, 0)
	token := receiveValue(t, tokens)
	require.Regexp(t, `^payments-1\.[a-z2-7]{32}$`, token)
	kerneltest.WaitUntil(t, "the run is evicted", func() bool {
		return node.QueryInt("SELECT coalesce(sum(runs), 0) FROM callkernel_evicted_counts") == 1
	})
	node.Restart()
	for _, wrong := range []string{"x", token[:len(token)-1], token[:len(token)-1] + "0", "booking-1" + token[len("payments-1"):], token + "a"} {
		requireRefusal(t, node, wrong, 7, callkernel.ErrUnknownCallback)
	}
	_, err := callkernel.NewCallback[int]("other").Complete(t.Context(), node.Kernel, token, 7)
	require.ErrorIs(t, err, callkernel.ErrUnknownCallback)
	_, err = callkernel.NewCallback[string]("settlement").Complete(t.Context(), node.Kernel, token, strings.Repeat("x", 1<<16))
	require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge)

	requireCompletion(t, node, token, 7, false)
	for range 2 { // The second pass follows the end of the run.
		requireCompletion(t, node, token, 7, true)
		requireRefusal(t, node, token, 8, callkernel.ErrIdempotencyConflict)
		requireDone(t, node, charge, id, 7)
	}
	require.Empty(t, tokens)
	require.Zero(t, node.QueryInt("SELECT count(*) FROM callkernel_callbacks"))
}

func TestCallbackThatPrecedesItsWaitWinsAgainstTheTimeout(t *testing.T) {
	tokens, blocker := make(chan string, 1), newLatch()
	_, node := startSingleNode(t, handleWithCallback(tokens, func(ctx context.Context, run *callkernel.Run, pending pendingSettlement) (int, error) {
		payload, err := -1, blocker.blockAttempt(ctx, run, 0)
		if err == nil {
			_, err = run.Select(ctx, "settled", callkernel.After(0), pending.Receive(&payload))
		}
		return payload, err
	}))
	id := kerneltest.Call(node, charge, 0)
	requireCompletion(t, node, receiveValue(t, tokens), 7, false)
	blocker.release()
	requireDone(t, node, charge, id, 7)
}

func TestOnlyReceiveOrKeepLeavesCallbackOpen(t *testing.T) {
	t.Parallel()
	for _, keepsOpen := range []bool{false, true} {
		t.Run(fmt.Sprint(keepsOpen), func(t *testing.T) {
			tokens, blocker := make(chan string, 1), newLatch()
			_, node := startSingleNode(t, handleWithCallback(tokens, func(ctx context.Context, run *callkernel.Run, pending pendingSettlement) (int, error) {
				firstCase := pending.Receive(nil)
				if keepsOpen {
					firstCase = pending.ReceiveOrKeep(nil)
				}
				if _, err := run.Select(ctx, "poll", firstCase, callkernel.After(0)); err != nil {
					return 0, err
				}
				if err := blocker.blockAttempt(ctx, run, 0); err != nil {
					return 0, err
				}
				return waitForSettlement(ctx, run, pending)
			}))
			id := kerneltest.Call(node, charge, 0)
			token := receiveValue(t, tokens)
			if receiveValue(t, blocker.arrivals); keepsOpen {
				requireCompletion(t, node, token, 7, false)
				blocker.release()
				requireDone(t, node, charge, id, 7)
				return
			}
			requireRefusal(t, node, token, 7, callkernel.ErrCallbackClosed)
			blocker.release()
			require.ErrorContains(t, node.WaitForState(id, callkernel.StateFailed).Err, `has ended with the wait "poll"`)
			requireRefusal(t, node, token, 7, callkernel.ErrCallbackClosed)
		})
	}
}

func TestTokenOfCancelledRunIsClosedUntilItsKeyExpires(t *testing.T) {
	tokens := make(chan string, 1)
	_, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	startNode(node, handleWithCallback(tokens, waitForSettlement))
	id := kerneltest.Call(node, charge, 0)
	token := receiveValue(t, tokens)
	require.Equal(t, stoppedOutcome, node.WaitCancel(node.Cancel(id)))
	requireRefusal(t, node, token, 7, callkernel.ErrCallbackClosed)

	node.Environment.AdjustLimits = func(limits *base.Limits) { limits.IdempotencyKeyRetention = time.Millisecond }
	node.Config.Path += ".short"
	node.Restart()
	id = kerneltest.Call(node, charge, 0)
	token = receiveValue(t, tokens)
	node.Cancel(id)
	kerneltest.WaitUntil(t, "the token has expired", func() bool {
		_, err := settlement.Complete(t.Context(), node.Kernel, token, 7)
		return errors.Is(err, callkernel.ErrUnknownCallback)
	})
}

func TestCallbackIsCompletedAtAnotherInstanceOfItsServiceOnly(t *testing.T) {
	tokens := make(chan string, 1)
	_, nodes := newCluster(t, "booking-1", "payments-1", "payments-2")
	for _, node := range nodes {
		startNode(node, func(k *callkernel.Kernel) {
			if k.Instance().Service == "payments" {
				handleWithCallback(tokens, waitForSettlement)(k)
			}
		})
	}
	id := kerneltest.Call(nodes[0], charge, 0, callkernel.WithInstance("payments-1"))
	token := receiveValue(t, tokens)
	requireRefusal(t, nodes[0], token, 7, callkernel.ErrUnknownCallback)
	requireCompletion(t, nodes[2], token, 7, false)
	requireCompletion(t, nodes[2], token, 7, true)
	requireDone(t, nodes[0], charge, id, 7)
}

func TestCallbackWaitsForTheFormatGate(t *testing.T) {
	tokens := make(chan string, 1)
	_, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	node.Config.KeepOldFormats = true
	startNode(node, handleWithCallback(tokens, waitForSettlement))
	id := kerneltest.Call(node, charge, 0)
	require.ErrorContains(t, node.WaitForStatus(id, hasError).Err, "cannot create a callback until its service has database format 8")
	node.Config.KeepOldFormats = false
	node.Restart()
	requireCompletion(t, node, receiveValue(t, tokens), 7, false)
	requireDone(t, node, charge, id, 7)
}

func redriveOnce(t *testing.T, node *kerneltest.Node, id callkernel.CallID) callkernel.CallID {
	t.Helper()
	node.WaitForState(id, callkernel.StateFailed)
	results, err := node.Kernel.RedriveCalls(t.Context(), []callkernel.CallID{id}, callkernel.RedriveOptions{})
	require.NoError(t, errors.Join(err, results[0].Err))
	return results[0].NewCallID
}

func TestRedriveKeepsTokenAndReopensItsWait(t *testing.T) {
	var isFixed atomic.Bool
	tokens, blocker := make(chan string, 2), newLatch()
	_, node := startSingleNode(t, handleWithCallback(tokens, func(ctx context.Context, run *callkernel.Run, pending pendingSettlement) (int, error) {
		if isFixed.Load() {
			blocker.arrivals <- 0
			return waitForSettlement(ctx, run, pending)
		}
		_, err := run.Select(ctx, "settled", pending.Receive(nil), callkernel.After(0))
		return 0, errors.Join(err, callkernel.Permanent(errTransient))
	}))
	id := kerneltest.Call(node, charge, 0)
	token := receiveValue(t, tokens)
	node.WaitForState(id, callkernel.StateFailed)
	requireRefusal(t, node, token, 7, callkernel.ErrCallbackClosed)
	isFixed.Store(true)
	id = redriveOnce(t, node, id)
	receiveValue(t, blocker.arrivals)
	requireCompletion(t, node, token, 7, false)
	requireDone(t, node, charge, id, 7)
	requireCompletion(t, node, token, 7, true)
	require.Empty(t, tokens)
}

func TestRedriveReplaysPayloadUnlessItsWorkWasUndone(t *testing.T) {
	t.Parallel()
	for _, hasAbortHook := range []bool{false, true} {
		t.Run(fmt.Sprint(hasAbortHook), func(t *testing.T) {
			var isFixed atomic.Bool
			tokens := make(chan string, 2)
			_, node := startSingleNode(t, func(k *callkernel.Kernel) {
				if hasAbortHook {
					recordAborts(k)
				}
			}, handleWithCallback(tokens, func(ctx context.Context, run *callkernel.Run, pending pendingSettlement) (int, error) {
				payload, err := waitForSettlement(ctx, run, pending)
				if err == nil && !isFixed.Load() {
					err = callkernel.Permanent(errTransient)
				}
				return payload, err
			}))
			id, expectedPayload := kerneltest.Call(node, charge, 0), 7
			token := receiveValue(t, tokens)
			requireCompletion(t, node, token, 7, false)
			node.WaitForState(id, callkernel.StateFailed)
			isFixed.Store(true)
			if id = redriveOnce(t, node, id); hasAbortHook {
				renewed := receiveValue(t, tokens)
				require.NotEqual(t, token, renewed)
				requireCompletion(t, node, token, 7, true)
				expectedPayload = 8
				requireCompletion(t, node, renewed, expectedPayload, false)
			}
			requireDone(t, node, charge, id, expectedPayload)
			require.Empty(t, tokens)
		})
	}
}

func TestRedriveIsRefusedIfEitherStepMayHaveTheToken(t *testing.T) {
	_, node := startSingleNode(t, handleRefund, func(k *callkernel.Kernel) {
		refund.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
	}, handleWithCallback(make(chan string, 1), func(ctx context.Context, run *callkernel.Run, _ pendingSettlement) (int, error) {
		_, err := refund.RunChild(ctx, run, "child", 1)
		return 0, errors.Join(err, callkernel.Permanent(errTransient))
	}))
	status := node.WaitForState(redriveOnce(t, node, kerneltest.Call(node, charge, 0)), callkernel.StateFailed)
	require.ErrorIs(t, status.Err, callkernel.ErrRedriveRefused)
	require.ErrorContains(t, status.Err, `may belong to the undone step "child", or to step "send"`)
}

func TestRenamedCallbackStepSuspendsUntilItIsDeclared(t *testing.T) {
	tokens := make(chan string, 1)
	_, nodes := newCluster(t, "payments-1")
	node := nodes[0]
	deploy := func(build uint64, stepName string, isDeclared bool) {
		node.Environment.Build = build
		startNode(node, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
			if isDeclared {
				run.DeclareRenamedStep("old", stepName)
			}
			pending, err := settlement.Create(ctx, run, stepName)
			if err == nil {
				tokens <- pending.Token()
				_, err = pending.Wait(ctx, "settled")
			}
			return err
		}))
	}
	deploy(1, "old", false)
	id := kerneltest.Call(node, charge, 1)
	token := receiveValue(t, tokens)
	node.Stop()
	deploy(2, "new", false)
	node.WaitForStatus(id, isSuspended)
	node.Stop()
	deploy(3, "new", true)
	require.Equal(t, token, receiveValue(t, tokens))
	requireCompletion(t, node, token, 7, false)
	requireDone(t, node, charge, id, 1)
}
