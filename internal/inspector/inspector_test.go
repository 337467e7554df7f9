package inspector

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	localMethod   = callkernel.NewMethod[string, string]("web", "work")
	chargeMethod  = callkernel.NewMethod[string, string]("payments", "charge")
	refundMethod  = callkernel.NewMethod[string, string]("payments", "refund")
	reminderTimer = callkernel.NewTimer[string]("reminder")
)

// startInspectedNode starts web-1. The instance payments-1 is in the directory and never starts.
func startInspectedNode(t *testing.T, register func(*callkernel.Kernel)) (*kerneltest.Node, *Inspector) {
	cluster := kerneltest.NewCluster(t, "web-1")
	node := cluster.Nodes[0]
	node.Register = register
	cluster.Start()
	cluster.AddNode("payments-1")
	inspector, err := Open(Options{Path: node.Config.Path, GetStats: node.Kernel.GetStats})
	require.NoError(t, err)
	t.Cleanup(inspector.Close)
	return node, inspector
}

// addUnboundCalls commits calls in each unbound phase, and cancels all but a share of openRatio.
func addUnboundCalls(t *testing.T, node *kerneltest.Node, callCount int, openRatio float64) (open, cancelled []base.CallID) {
	random := rand.New(rand.NewPCG(uint64(callCount), 0))
	node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		creators := []func() (base.CallID, error){
			func() (base.CallID, error) { return chargeMethod.Call(ctx, tx, "") },
			func() (base.CallID, error) { return refundMethod.Call(ctx, tx, "", callkernel.WithTimeout(time.Hour)) },
			func() (base.CallID, error) { return chargeMethod.Call(ctx, tx, "", callkernel.WithOrderingKey("key")) },
			func() (base.CallID, error) { return chargeMethod.Call(ctx, tx, "", callkernel.WithDelay(time.Hour)) },
			func() (base.CallID, error) {
				return reminderTimer.Set(ctx, tx, time.Hour*time.Duration(1+random.IntN(9)), "")
			},
		}
		for range callCount {
			id, err := creators[random.IntN(len(creators))]()
			if random.Float64() < openRatio {
				open = append(open, id)
			} else if cancelled = append(cancelled, id); err == nil {
				_, err = tx.Cancel(ctx, id)
			}
			assert.NoError(t, err)
		}
		return nil
	})
	return open, cancelled
}

func TestPagesListEachMatchingRecordOnce(t *testing.T) {
	t.Parallel()
	node, inspector := startInspectedNode(t, nil)
	expected := map[base.State][]base.CallID{}
	for index, openRatio := range []float64{0.002, 1, 0, 0.1, 0.002} {
		open, cancelled := addUnboundCalls(t, node, store.ScanBatchSize+300*index, openRatio)
		expected[base.StatePending] = append(expected[base.StatePending], open...)
		expected[base.StateCancelled] = append(expected[base.StateCancelled], cancelled...)
	}
	assertListings(t, inspector, expected)
}

func TestListingFindsMatchesBetweenLongRangesOfMismatches(t *testing.T) {
	t.Parallel()
	node, inspector := startInspectedNode(t, func(k *callkernel.Kernel) {
		reminderTimer.OnFire(k, func(context.Context, *callkernel.Tx, callkernel.TimerID, string) error { return nil })
	})
	var fired []base.CallID
	for _, skippedIDCount := range []int{0, 15_000, 40_000, 0} {
		addUnboundCalls(t, node, store.ScanBatchSize*3/2, 0)
		// A transaction that is rolled back uses up ids faster than one that stores records.
		require.Error(t, node.Kernel.Update(t.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			for range skippedIDCount {
				_, _ = reminderTimer.Set(ctx, tx, 0, "")
			}
			return errors.New("injected failure")
		}))
		node.Update(func(ctx context.Context, tx *callkernel.Tx) error {
			id, err := reminderTimer.Set(ctx, tx, 0, "")
			fired = append(fired, id)
			return err
		})
	}
	node.WaitForState(fired[len(fired)-1], base.StateDone)
	assertListings(t, inspector, map[base.State][]base.CallID{base.StateDone: fired, base.StateFailed: nil})
}

// assertListings lists each state in both directions, with the shortest pages and the longest.
func assertListings(t *testing.T, inspector *Inspector, expected map[base.State][]base.CallID) {
	for _, inspector.scanTimeout = range []time.Duration{0, time.Hour} {
		for state, expectedIDs := range expected {
			filter := adminapi.Filter{States: []base.State{state}}
			assert.Equal(t, expectedIDs, listCallIDs(t, inspector, filter))
			filter.NewestFirst = true
			ids := listCallIDs(t, inspector, filter)
			slices.Reverse(ids)
			assert.Equal(t, expectedIDs, ids)
		}
	}
}

func listCallIDs(t *testing.T, inspector *Inspector, filter adminapi.Filter) (ids []base.CallID) {
	for records, err := range (adminapi.Target{Inspector: inspector}).ScanPages(t.Context(), filter) {
		require.NoError(t, err)
		for _, record := range records {
			ids = append(ids, record.CallID)
		}
	}
	return ids
}

func handleWork(ctx context.Context, run *callkernel.Run, request string) (_ callkernel.CommitFunc[string], err error) {
	switch request {
	case "sleep":
		return nil, run.Sleep(ctx, "pause", time.Hour)
	case "fail":
		return nil, errors.New("provider timeout")
	case "disable cancel":
		err = run.DisableCancel(ctx)
	}
	<-ctx.Done()
	return nil, errors.Join(err, ctx.Err())
}

func TestRecordsSayWhatTheyWaitFor(t *testing.T) {
	t.Parallel()
	node, inspector := startInspectedNode(t, func(k *callkernel.Kernel) {
		localMethod.Handle(k, handleWork, callkernel.WithConcurrencyLimit(1), callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Hour}))
		localMethod.OnAbort(k, func(context.Context, *callkernel.AbortedRun, string) (callkernel.TxFunc, error) {
			return nil, errors.New("void refused")
		})
	})
	fleet := adminapi.Fleet{{Name: "web-1", Inspector: inspector}}
	waitForDiagnosis := func(expected string, id base.CallID) base.CallID {
		t.Helper()
		kerneltest.WaitUntil(t, expected, func() bool {
			trace, err := fleet.TraceCall(t.Context(), fleet, id, false)
			require.NoError(t, err)
			return strings.Contains(trace.Diagnosis, expected)
		})
		return id
	}
	ordered := []callkernel.CallOption{callkernel.WithOrderingKey("customer-7")}
	waitForDiagnosis("backlog of web-1 for an instance of payments", kerneltest.Call(node, chargeMethod, "", ordered...))
	waitForDiagnosis(`earlier call with the ordering key "customer-7"`, kerneltest.Call(node, chargeMethod, "", ordered...))
	waitForDiagnosis("is delayed and starts in", kerneltest.Call(node, chargeMethod, "", callkernel.WithDelay(time.Hour)))
	node.Cancel(waitForDiagnosis("has no handler", kerneltest.Call(node, callkernel.NewMethod[string, string]("web", "missing"), "")))
	waitForDiagnosis("after failure 1: handler_failed: provider timeout", kerneltest.Call(node, localMethod, "fail"))

	sleeping := waitForDiagnosis("sleeps and resumes in", kerneltest.Call(node, localMethod, "sleep"))
	waitForDiagnosis("hook OnAbort on web-1 is retried in", node.Cancel(sleeping).CallID)

	blocked := kerneltest.Call(node, localMethod, "disable cancel")
	kerneltest.WaitUntil(t, "the run has disabled cancels", func() bool {
		run, _ := inspector.FindRecord(t.Context(), adminapi.Lookup{CallID: blocked, Run: true})
		return run.CancelDisabled
	})
	waitForDiagnosis("the cancel came after DisableCancel", node.Cancel(blocked).CallID)
	waitForDiagnosis("concurrency slot", kerneltest.Call(node, localMethod, "queued"))
}

func TestExternalPayloadIsReturnedOnRequest(t *testing.T) {
	t.Parallel()
	node, inspector := startInspectedNode(t, nil)
	request := strings.Repeat("x", 100_000)
	record, err := inspector.FindRecord(t.Context(), adminapi.Lookup{CallID: kerneltest.Call(node, chargeMethod, request), WithPayloads: true})
	require.NoError(t, err)
	assert.Equal(t, `"`+request+`"`, record.Request.Text)
}

func TestOpenRejectsOtherFiles(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "other.db")
	_, err := Open(Options{Path: path})
	require.ErrorIs(t, err, os.ErrNotExist)
	for _, content := range []string{"", strings.Repeat("not a database\n", 100)} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err = Open(Options{Path: path})
		assert.ErrorContains(t, err, "other.db")
	}
}
