package apitest_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func waitForMissingHook(t *testing.T, node *kerneltest.Node, method intMethod) {
	t.Helper()
	kerneltest.WaitUntil(t, "the missing hook is reported", func() bool { return getMethodStats(node, method.String()).FailingHooks == 1 })
}

func TestOnResultOutlastsRollback(t *testing.T) {
	blocker := newLatch()
	_, caller, _ := startPair(t, handleLong(charge, blocker.blockAttempt))
	id := kerneltest.Call(caller, charge, 7)
	receiveValue(t, blocker.arrivals)
	caller.Stop()
	startNode(caller)
	blocker.release()
	requireDone(t, caller, charge, id, 7)
	completeCall(t, caller, charge, 8) // This release's own call needs no hook.
	waitForMissingHook(t, caller, charge)
	caller.Stop()
	startNode(caller, recordResults)
	waitForEffects(t, caller, "done", 7)
}

func TestUndoHooksOutlastCancelUnderRollback(t *testing.T) {
	t.Parallel()
	insertUndo := func(ctx context.Context, tx *callkernel.Tx) error { return insertEffect(ctx, tx, "undo", 7) }
	for name, test := range map[string]struct {
		method       intMethod
		registerHook registration
	}{
		"OnCompensate": {charge, func(k *callkernel.Kernel) {
			charge.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, _ intResult) error { return insertUndo(ctx, tx) })
		}},
		"OnAbort": {book, func(k *callkernel.Kernel) {
			book.OnAbort(k, func(context.Context, *callkernel.AbortedRun, int) (callkernel.TxFunc, error) { return insertUndo, nil })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			_, parent, callee := newPair(t)
			blocker := newLatch()
			handleBook := handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
				if _, err := charge.RunChild(ctx, run, "charge", request); err != nil {
					return err
				}
				return blocker.blockAttempt(ctx, run, request)
			})
			startNode(callee, handleCharge)
			startNode(parent, handleBook, test.registerHook)
			id := kerneltest.Call(parent, book, 7)
			receiveValue(t, blocker.arrivals)
			parent.Stop()
			startNode(parent, handleBook)
			require.Equal(t, stoppedOutcome, parent.WaitCancel(parent.Cancel(id)))
			waitForMissingHook(t, parent, test.method)
			parent.Stop()
			startNode(parent, handleBook, test.registerHook)
			waitForEffects(t, parent, "undo", 7)
		})
	}
}

// waitForLatestFormat waits until every instance that runs has record.FormatVersion.
func (s *forwardingService) waitForLatestFormat() {
	for _, node := range s.nodes {
		for _, k := range node.ListKernels() {
			s.waitUntil("the database has the latest format", func() bool {
				var version int
				require.NoError(s.t, k.Update(s.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					return tx.QueryRowContext(ctx, "SELECT version FROM callkernel_meta").Scan(&version)
				}))
				return version == record.FormatVersion
			})
		}
	}
}

func TestOnResultOfSubmitterOutlastsRollingDeploy(t *testing.T) {
	t.Parallel()
	const callCount = 12
	for name, instanceCount := range map[string]int{"submitter runs an instance": 3, "submitter has never run Setup": 1} {
		t.Run(name, func(t *testing.T) {
			s := newForwardingService(t, instanceCount)
			var results sync.Map
			upgradeNode := func(index int) {
				require.NoError(t, s.nodes[index].ShutdownForRestart(s.ctx))
				s.configs[index].ResultHooks = []callkernel.AnyMethod{charge} // The executable stays the same, as if a setting enabled the hook.
				s.startNodes([]int{index}, func(k *callkernel.Kernel) {
					charge.OnResult(k, func(_ context.Context, _ *callkernel.Tx, result intResult) error {
						results.Store(result.Request, result.State)
						return nil
					})
				})
			}
			waitForPlacement := func() (submitter int) {
				if instanceCount == 1 {
					_, submitter = s.waitForLeader()
				} else {
					s.waitForKernelCounts(3, 1, 1, 1)
				}
				return submitter
			}
			s.startNodes(allNodes)
			submitter := waitForPlacement()
			s.waitForLatestFormat()
			upgradeNode(submitter)
			waitForPlacement()
			for amount := range callCount {
				s.chargeAmount(submitter, fmt.Sprint("key-", amount), amount)
			}
			upgradeNode((submitter + 1) % 3)
			upgradeNode((submitter + 2) % 3)
			for amount := range callCount {
				s.waitUntil(fmt.Sprint("the hook has run for ", amount), func() bool {
					state, _ := results.Load(amount)
					return state == callkernel.StateDone
				})
			}
		})
	}
}

func TestSubmitRefusesUndeclaredResultHook(t *testing.T) {
	s := newForwardingService(t, 1)
	s.startNodes(allNodes)
	s.waitForLeader()
	firstID, err := charge.Submit(s.ctx, s.nodes[0], "first", 1, callkernel.WithRoutingKey("key"))
	require.NoError(t, err)
	for _, node := range s.nodes {
		require.NoError(t, node.ShutdownForRestart(s.ctx))
	}
	s.startNodes(allNodes, recordResults)
	s.waitForLeader()
	for _, node := range s.nodes {
		_, err = charge.Submit(s.ctx, node, "second", 1, callkernel.WithRoutingKey("key"))
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
		require.ErrorContains(t, err, "NodeConfig.ResultHooks")
		if node.GetStats().Takeovers == 0 { // It does not know the hook, so the leader decides.
			id, err := charge.Submit(s.ctx, node, "first", 1, callkernel.WithRoutingKey("key"))
			require.NoError(t, err)
			require.Equal(t, firstID, id)
		}
	}
}

func TestResultHooksMustMatchSetup(t *testing.T) {
	s := newNodeService(t, 1, callkernel.Service{Instances: 1, Replicas: 1})
	for _, invalid := range []callkernel.AnyMethod{nil, intMethod(nil)} {
		s.configs[0].ResultHooks = []callkernel.AnyMethod{charge, invalid}
		_, err := callkernel.OpenNode(s.ctx, s.configs[0])
		require.ErrorContains(t, err, "NodeConfig.ResultHooks[1]")
	}
	s.configs[0].ResultHooks = []callkernel.AnyMethod{charge}
	node := s.startNode(0)
	s.waitUntil("the node names the missing hook", func() bool {
		return strings.Contains(fmt.Sprintf("%+v", node.GetStats()), "Setup has registered no OnResult hook")
	})
	require.Empty(t, node.ListKernels())
}
