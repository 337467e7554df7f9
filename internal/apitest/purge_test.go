package apitest_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	echoName  = callkernel.NewMethod[string, string]("payments", "echo", callkernel.WithOptionalRoutingKey())
	adaLabel  = callkernel.WithLabel("customer", "ada@example.com")
	adaLabels = map[string]string{"customer": "ada@example.com"}
)

func handleEchoName(k *callkernel.Kernel) {
	echoName.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, name string) (string, error) {
		return name, insertEffect(ctx, tx, "echo", len(name))
	})
}

// purgeLevels passes the calls of each level to all nodes, and starts again while a record is busy.
func purgeLevels(tb testing.TB, request callkernel.PurgeRequest, nodes ...*kerneltest.Node) (total callkernel.PurgeReport) {
	tb.Helper()
	kerneltest.WaitUntil(tb, "no record is busy", func() bool {
		total = callkernel.PurgeReport{}
		for level := request; level.Validate() == nil; {
			callCount := len(total.Calls)
			for _, node := range nodes {
				report, err := node.Kernel.Purge(tb.Context(), level)
				require.NoError(tb, err)
				total.Append(&report)
			}
			level = callkernel.PurgeRequest{Calls: total.Calls[callCount:], DryRun: request.DryRun}
		}
		return len(total.BusyCalls) == 0
	})
	return total
}

func enableSecureDelete(nodes ...*kerneltest.Node) {
	for _, node := range nodes {
		node.Config.SecureDelete = true
	}
}

// hasAddressOfAda searches the files of node, apart from the log. It stops node, since a process must not open its own database.
func hasAddressOfAda(t *testing.T, node *kerneltest.Node) (isFound bool) {
	node.Stop()
	defer node.Start()
	require.NoError(t, filepath.WalkDir(filepath.Dir(node.Config.Path), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), "log-") {
			var content []byte
			content, err = os.ReadFile(path)
			isFound = isFound || bytes.Contains(content, []byte("ada@"))
		}
		return err
	}))
	return isFound
}

func TestPurgeErasesPackedCallsAndKeepsTheirNeighbors(t *testing.T) {
	ctx, caller, callee := newPair(t)
	enableSecureDelete(caller, callee)
	startNode(callee, handleEchoName)
	startNode(caller)
	ids := make([]callkernel.CallID, 1500)
	formatName := func(index int) string { return fmt.Sprint([]string{"ada", "bob"}[index%2], "@example.com ", index) }
	for start := 0; start < len(ids); start += 30 { // Only calls that are bound at once are packed.
		caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
			for index := start; index < start+30 && err == nil; index++ {
				label, _, _ := strings.Cut(formatName(index), " ")
				ids[index], err = echoName.Call(ctx, tx, formatName(index), callkernel.WithLabel("customer", label))
			}
			return err
		})
		for _, id := range ids[start : start+30] {
			caller.WaitForState(id, callkernel.StateDone)
		}
	}
	require.Positive(t, caller.QueryInt("SELECT count(*) FROM callkernel_open_packs"))
	require.Len(t, purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels, DryRun: true}, caller, callee).Runs, len(ids)/2)
	require.True(t, hasAddressOfAda(t, caller) && hasAddressOfAda(t, callee))

	for range 2 {
		report := purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, caller, callee)
		require.Equal(t, []int{len(ids) / 2, len(ids) / 2, 0}, []int{len(report.Calls), len(report.Runs), len(report.OpenCalls)})
	}
	require.False(t, hasAddressOfAda(t, caller) || hasAddressOfAda(t, callee))
	for index, id := range ids {
		if response, err := echoName.Wait(ctx, caller.Kernel, id); index%2 == 0 {
			require.ErrorIs(t, err, callkernel.ErrExpired)
		} else {
			require.Equal(t, formatName(index), response)
		}
	}
}

func TestPurgedCallKeepsItsIdempotencyKey(t *testing.T) {
	t.Parallel()
	for name, retention := range map[string]time.Duration{"record": time.Hour, "summary": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			ctx, caller, callee := newPair(t)
			enableSecureDelete(caller, callee)
			caller.Config.Retention = retention
			startNode(callee, handleEchoName)
			startNode(caller)
			request := strings.Repeat("ada@example.com", 1000)
			options := []callkernel.CallOption{adaLabel, callkernel.WithIdempotencyKey("ada@1"), callkernel.WithRoutingKey("ada@2")}
			id := kerneltest.Call(caller, echoName, request, options...)
			_, err := echoName.Wait(ctx, caller.Kernel, id)
			require.NoError(t, err)
			kerneltest.WaitUntil(t, "the "+name, func() bool {
				return name == "record" || caller.QueryInt("SELECT count(*) FROM callkernel_summaries") == 1
			})
			require.Equal(t, []callkernel.CallID{id}, purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, caller, callee).Runs)

			_, err = echoName.Wait(ctx, caller.Kernel, id)
			require.ErrorContains(t, err, "is done, but its response was purged")
			require.Equal(t, id, kerneltest.Call(caller, echoName, request, options...))
			_, err = kerneltest.TryCall(caller, echoName, "other", options...)
			require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
			require.Equal(t, alreadyDoneOutcome, caller.WaitCancel(caller.Cancel(id)))
			require.Len(t, listEffects(t, callee, "echo"), 1)
			require.False(t, hasAddressOfAda(t, caller) || hasAddressOfAda(t, callee))
		})
	}
}

// The hashes of single fields would reveal their values, so a purged call cannot tell another request from one whose type has lost a field.
func TestPurgedCallIsIncomparableWithAnotherStructRequest(t *testing.T) {
	type customer struct{ Name string }
	method := callkernel.NewMethod[customer, string]("payments", "greet", callkernel.WithOptionalRoutingKey())
	_, caller, callee := newPair(t)
	startNode(callee, func(k *callkernel.Kernel) {
		method.HandleTx(k, func(context.Context, *callkernel.Tx, customer) (string, error) { return "", nil })
	})
	startNode(caller)
	key := callkernel.WithIdempotencyKey("key")
	id := kerneltest.Call(caller, method, customer{"ada"}, adaLabel, key)
	caller.WaitForState(id, callkernel.StateDone)
	require.Len(t, purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, caller, callee).Calls, 1)

	require.Equal(t, id, kerneltest.Call(caller, method, customer{"ada"}, key))
	_, err := kerneltest.TryCall(caller, method, customer{"bob"}, key)
	require.ErrorIs(t, err, callkernel.ErrCommitUnknown)
	require.ErrorContains(t, err, "a purge")
}

// failAfterChild makes charge fail after a child with options.
func failAfterChild(gate *latch, options ...callkernel.CallOption) registration {
	return handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
		if _, err := echoName.RunChild(ctx, run, "echo", "ada@example.com", options...); err != nil {
			return err
		}
		return cmp.Or(gate.blockAttempt(ctx, run, request), callkernel.Permanent(errors.New("ada@example.com is blocked")))
	})
}

func redriveAt(node *kerneltest.Node, id callkernel.CallID) (newID callkernel.CallID, err error) {
	err = node.Kernel.Update(node.Cluster.Context, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		newID, err = tx.Redrive(ctx, id, callkernel.RedriveOptions{})
		return err
	})
	return newID, err
}

func TestPurgeFindsStepsAndChildrenOfAnExpiredRun(t *testing.T) {
	_, caller, callee := newPair(t)
	gate := newLatch()
	enableSecureDelete(caller, callee)
	callee.Config.Retention = 50 * time.Millisecond
	for _, node := range []*kerneltest.Node{caller, callee} {
		node.Environment.AdjustLimits = func(limits *base.Limits) {
			limits.AckDelay, limits.WitnessInterval = time.Millisecond, 100*time.Millisecond
		}
	}
	startNode(callee, handleEchoName, handleRefund, failAfterChild(gate))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1, adaLabel)
	caller.WaitForState(id, callkernel.StateRunning)
	require.Equal(t, []callkernel.CallID{id}, purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, caller, callee).OpenCalls)
	gate.release()
	caller.WaitForState(id, callkernel.StateFailed)
	kerneltest.WaitUntil(t, "the runs have expired", func() bool {
		return callee.QueryInt("SELECT count(*) FROM callkernel_records WHERE kind = 2") == 0
	})

	report := purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, caller, callee)
	require.Len(t, report.Calls, 2)
	require.Equal(t, []callkernel.CallID{id}, report.RedrivableCalls)
	require.EqualError(t, caller.GetStatus(id).Err, "handler_failed: (purged)")
	_, err := redriveAt(caller, id)
	require.ErrorContains(t, err, "its request was purged")
	require.False(t, hasAddressOfAda(t, caller) || hasAddressOfAda(t, callee))
}

func TestPurgedChildRefusesTheRedriveOfItsParent(t *testing.T) {
	gate := newLatch()
	_, node := startSingleNode(t, handleEchoName, failAfterChild(gate, adaLabel))
	id := kerneltest.Call(node, charge, 1)
	kerneltest.WaitUntil(t, "the child is done", func() bool { return len(listEffects(t, node, "echo")) == 1 })
	require.Len(t, purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, node).OpenCalls, 1)
	gate.release()
	node.WaitForState(id, callkernel.StateFailed)
	kerneltest.WaitUntil(t, "the purge", func() bool { return len(purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, node).Runs) == 1 })
	newID, err := redriveAt(node, id)
	require.NoError(t, err)
	require.Regexp(t, "^redrive_refused: .* was purged", node.WaitForState(newID, callkernel.StateFailed).Err.Error())
}

func TestRestoredCallerGetsNoEmptyResponseFromAPurgedRun(t *testing.T) {
	gate := newLatch()
	_, caller, callee := startPair(t, handleLong(charge, gate.blockAttempt))
	id := kerneltest.Call(caller, charge, 1, adaLabel)
	caller.WaitForState(id, callkernel.StateRunning)
	restore := backUpDatabase(t, caller)
	gate.release()
	kerneltest.WaitUntil(t, "the purge", func() bool {
		return len(purgeLevels(t, callkernel.PurgeRequest{Labels: adaLabels}, caller, callee).Runs) == 1
	})
	restore()
	recoverNode(t, caller)
	caller.Start()
	caller.WaitForState(id, callkernel.StateInDoubt)
	require.Len(t, listEffects(t, callee, "charge"), 1)
}

func TestPurgeNeedsASelectionAndTheFormatGate(t *testing.T) {
	ctx, nodes := newCluster(t, "payments-1")
	nodes[0].Config.KeepOldFormats = true
	startNode(nodes[0])
	_, err := nodes[0].Kernel.Purge(ctx, callkernel.PurgeRequest{})
	require.ErrorContains(t, err, "needs a label or a call")
	_, err = nodes[0].Kernel.Purge(ctx, callkernel.PurgeRequest{Labels: adaLabels})
	require.ErrorContains(t, err, fmt.Sprint("cannot purge calls until its service has database format ", record.Format8))
}

// runEchoCalls completes count calls, 1,000 at a time.
func runEchoCalls(b *testing.B, node *kerneltest.Node, count int) {
	for range count / 1000 {
		var ids [1000]callkernel.CallID
		node.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
			for index := 0; index < len(ids) && err == nil; index++ {
				ids[index], err = echoName.Call(ctx, tx, strings.Repeat("x", 256), callkernel.WithLabel("customer", fmt.Sprint(index)))
			}
			return err
		})
		for _, id := range ids {
			_, err := echoName.Wait(b.Context(), node.Kernel, id)
			require.NoError(b, err)
		}
	}
}

// BenchmarkPurge purges 100 of 100,000 calls, and their runs.
func BenchmarkPurge(b *testing.B) {
	node := kerneltest.NewCluster(b, "payments-1").Nodes[0]
	startNode(node, handleEchoName)
	runEchoCalls(b, node, 100_000)
	for index := 0; b.Loop(); index++ {
		require.Len(b, purgeLevels(b, callkernel.PurgeRequest{Labels: map[string]string{"customer": fmt.Sprint(index % 1000)}}, node).Runs, 100)
	}
}

// BenchmarkSecureDelete completes 10,000 calls while GC deletes earlier ones.
func BenchmarkSecureDelete(b *testing.B) {
	for _, isSet := range []bool{false, true} {
		b.Run(fmt.Sprint(isSet), func(b *testing.B) {
			node := kerneltest.NewCluster(b, "payments-1").Nodes[0]
			node.Config.SecureDelete, node.Config.Retention = isSet, time.Second
			startNode(node, handleEchoName)
			for b.Loop() {
				runEchoCalls(b, node, 10_000)
			}
		})
	}
}
