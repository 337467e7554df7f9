package apitest_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func startBenchmarkPair(b *testing.B, register registration) (caller, callee *kerneltest.Node) {
	cluster := kerneltest.NewCluster(b, "booking-1", "payments-1")
	cluster.Context, cluster.Nodes[1].Register = b.Context(), register
	cluster.Start()
	return cluster.Nodes[0], cluster.Nodes[1]
}

func handleWithoutEffect(k *callkernel.Kernel) {
	charge.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request int) (int, error) { return request, nil })
}

// addCharges makes count calls in one transaction.
func addCharges(caller *kerneltest.Node, count int) []callkernel.CallID {
	ids := make([]callkernel.CallID, count)
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < count && err == nil; index++ {
			ids[index], err = charge.Call(ctx, tx, index)
		}
		return err
	})
	return ids
}

func waitForCharges(b *testing.B, caller *kerneltest.Node, ids []callkernel.CallID) {
	for _, id := range ids {
		_, err := charge.Wait(b.Context(), caller.Kernel, id)
		require.NoError(b, err)
	}
}

// BenchmarkCallsBesidePauses times 1,000 calls of a method that is not paused.
func BenchmarkCallsBesidePauses(b *testing.B) {
	for _, pauseCount := range []int{0, 10} {
		b.Run(fmt.Sprint(pauseCount), func(b *testing.B) {
			caller, callee := startBenchmarkPair(b, handleWithoutEffect)
			for index := range pauseCount {
				_, err := callee.Kernel.Pause(b.Context(), callkernel.PauseRequest{Method: fmt.Sprint("payments.other", index), Force: true})
				require.NoError(b, err)
			}
			for b.Loop() {
				waitForCharges(b, caller, addCharges(caller, 1000))
			}
		})
	}
}

// BenchmarkCallsBesideOtherFeatures times calls without options, one at a time and 1,000 at once, while another method uses a feature.
func BenchmarkCallsBesideOtherFeatures(b *testing.B) {
	awaitCallback := handleLong(refund, func(ctx context.Context, run *callkernel.Run, _ int) error {
		pending, err := settlement.Create(ctx, run, "token")
		if err == nil {
			_, err = pending.Wait(ctx, "wait")
		}
		return err
	})
	limitRate := handleLong(refund, func(context.Context, *callkernel.Run, int) error { return nil }, callkernel.WithRateLimit(1, time.Hour))
	for _, feature := range []struct {
		name     string
		register registration
		start    func(b *testing.B, caller, callee *kerneltest.Node)
	}{
		{"none", handleRefund, func(*testing.B, *kerneltest.Node, *kerneltest.Node) {}},
		{"idle_limit", limitRate, func(*testing.B, *kerneltest.Node, *kerneltest.Node) {}},
		{"paused_backlog", handleRefund, func(b *testing.B, caller, callee *kerneltest.Node) {
			_, err := callee.Kernel.Pause(b.Context(), callkernel.PauseRequest{Method: refund.String()})
			require.NoError(b, err)
			callRange(caller, refund, 20_000)
		}},
		{"limited_tenants", limitRate, func(_ *testing.B, caller, _ *kerneltest.Node) {
			for tenant := range 20 {
				callRange(caller, refund, 1000, callkernel.WithFairnessKey(fmt.Sprint(tenant)), callkernel.WithPriority(tenant%3))
			}
		}},
		{"open_callbacks", awaitCallback, func(b *testing.B, caller, callee *kerneltest.Node) {
			for _, id := range callRange(caller, refund, 1000) {
				caller.WaitForState(id, callkernel.StateRunning)
			}
			kerneltest.WaitUntil(b, "each run has a callback", func() bool { return callee.QueryInt("SELECT count(*) FROM callkernel_callbacks") == 1000 })
		}},
	} {
		for _, callCount := range []int{1, 1000} {
			b.Run(fmt.Sprintf("calls=%d/%s", callCount, feature.name), func(b *testing.B) {
				caller, callee := startBenchmarkPair(b, func(k *callkernel.Kernel) {
					handleWithoutEffect(k)
					feature.register(k)
				})
				feature.start(b, caller, callee)
				waitForCharges(b, caller, addCharges(caller, 1000))
				for b.ReportAllocs(); b.Loop(); {
					waitForCharges(b, caller, addCharges(caller, callCount))
				}
			})
		}
	}
}

// BenchmarkControlOfWaitingRuns times a pause, a resume and a termination at a callee with 20,000 runs that sleep.
func BenchmarkControlOfWaitingRuns(b *testing.B) {
	caller, callee := startBenchmarkPair(b, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		return run.Sleep(ctx, "sleep", time.Hour)
	}))
	ids := addCharges(caller, 20_000)
	for _, id := range ids {
		caller.WaitForState(id, callkernel.StateRunning)
	}
	b.Run("pause and resume", func(b *testing.B) {
		for b.Loop() {
			_, err := callee.Kernel.Pause(b.Context(), callkernel.PauseRequest{})
			require.NoError(b, err)
			_, err = callee.Kernel.Resume(b.Context(), "")
			require.NoError(b, err)
		}
	})
	b.Run("terminate", func(b *testing.B) {
		for ; b.Loop(); ids = ids[:len(ids)-1] {
			require.NoError(b, callee.Kernel.TerminateRun(b.Context(), callkernel.TerminateRequest{CallID: ids[len(ids)-1]}))
		}
	})
}
