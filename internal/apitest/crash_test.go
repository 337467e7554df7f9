package apitest_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

var longCallDuration = flag.Duration("long-call", 2*time.Second, "duration of the call in TestLongCallSurvivesKillsOfBothSides")

// crashingRequest makes the handlers and hooks of the crashing programs kill their process.
const crashingRequest = 7

// explicitMaxAttempts lets crashes fail a call.
var explicitMaxAttempts = callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 12})

// programs holds the registrations of child processes.
var programs = map[string]registration{
	"caller": recordResults,
	"short":  handleCharge,
	"long": func(k *callkernel.Kernel) {
		handleRefund(k)
		handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) error {
			_, err := refund.RunChild(ctx, run, "child", request)
			return cmp.Or(err, run.DisableCancel(ctx))
		})(k)
	},
	"stages": handleLong(charge, workInStages),
	"blocked": handleLong(charge, func(context.Context, *callkernel.Run, int) error {
		time.Sleep(30 * time.Minute)
		return nil
	}),
	"crashing HandleTx": func(k *callkernel.Kernel) {
		refund.Handle(k, refundSlowly)
		charge.HandleTx(k, applyCrashingCharge, explicitMaxAttempts)
	},
	"crashing Handle": func(k *callkernel.Kernel) {
		refund.Handle(k, refundSlowly)
		handleLong(charge, func(_ context.Context, _ *callkernel.Run, request int) error {
			time.Sleep(10 * time.Millisecond)
			if request == crashingRequest {
				process.KillSelf()
			}
			return nil
		}, explicitMaxAttempts)(k)
	},
	"crashing by default": func(k *callkernel.Kernel) {
		handleLong(refund, func(ctx context.Context, _ *callkernel.Run, _ int) error {
			return waitForMethodStats(ctx, k, func(method callkernel.MethodStats) bool { return method.SuspendedRuns > 0 })
		})(k)
		charge.HandleTx(k, applyCrashingCharge)
	},
	"crashing CommitFunc": func(k *callkernel.Kernel) {
		refund.Handle(k, refundSlowly)
		charge.Handle(k, func(_ context.Context, _ *callkernel.Run, request int) (intCommit, error) {
			return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
				return applyCrashingCharge(ctx, tx, request)
			}, nil
		}, explicitMaxAttempts)
	},
	"crashing hook": func(k *callkernel.Kernel) {
		handleLong(refund, func(ctx context.Context, _ *callkernel.Run, _ int) error {
			return waitForMethodStats(ctx, k, func(method callkernel.MethodStats) bool { return method.FailingHooks > 0 })
		})(k)
		reminder.OnFire(k, func(ctx context.Context, tx *callkernel.Tx, _ callkernel.TimerID, payload int) error {
			_, err := applyCrashingCharge(ctx, tx, payload)
			return err
		})
	},
}

func applyCrashingCharge(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
	response, err := applyCharge(ctx, tx, request)
	if request == crashingRequest {
		process.KillSelf()
	}
	return response, err
}

func refundSlowly(_ context.Context, _ *callkernel.Run, request int) (intCommit, error) {
	time.Sleep(time.Second)
	return func(context.Context, *callkernel.Tx) (int, error) { return 2 * request, nil }, nil
}

func waitForMethodStats(ctx context.Context, k *callkernel.Kernel, matches func(callkernel.MethodStats) bool) error {
	for ; ; time.Sleep(10 * time.Millisecond) {
		stats, err := k.GetStats(ctx)
		if err != nil || slices.ContainsFunc(stats.Methods, matches) {
			return err
		}
	}
}

// workInStages takes the requested number of milliseconds. A tenth of each stage is work that a
// crash repeats, and the rest is a durable sleep.
func workInStages(ctx context.Context, run *callkernel.Run, milliseconds int) (err error) {
	const stageCount = 30
	stageDuration := time.Duration(milliseconds) * time.Millisecond / stageCount
	for stage := 0; stage < stageCount && err == nil; stage++ {
		_, err = callkernel.Do(ctx, run, fmt.Sprint("work ", stage), func(context.Context) (int, error) {
			time.Sleep(stageDuration / 10)
			return stage, nil
		})
		err = cmp.Or(err, run.ReportProgress(ctx, strconv.Itoa(stage)), run.Sleep(ctx, fmt.Sprint("sleep ", stage), stageDuration*9/10))
	}
	return err
}

// startCallerOfProcess returns a running caller, and a stopped callee whose database is confirmed.
func startCallerOfProcess(t *testing.T) (caller, callee *kerneltest.Node) {
	ctx, caller, callee := startPair(t)
	require.NoError(t, errors.Join(caller.Kernel.WaitActive(ctx), callee.Kernel.WaitActive(ctx)))
	callee.Stop()
	return caller, callee
}

func areFinal(caller *kerneltest.Node, ids ...callkernel.CallID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(ids, func(id callkernel.CallID) bool { return !caller.GetStatus(id).State.IsFinal() })
	}
}

func TestOpenRejectsDatabaseThatAnotherProcessHolds(t *testing.T) {
	caller, callee := startCallerOfProcess(t)
	holder := startProcess(t, callee, processSpec{Program: "short"}, nil)
	completeCall(t, caller, charge, 1)
	require.ErrorIs(t, callee.Open(), callkernel.ErrDatabaseLocked)
	completeCall(t, caller, charge, 2)

	holder.kill()
	require.NoError(t, callee.Open())
	require.ErrorIs(t, callee.Open(), callkernel.ErrDatabaseLocked, "second kernel in one process")
	require.Equal(t, []int{1, 2}, listEffects(t, callee, "charge"))
}

func TestKillAtEachCommitPointLeavesOneEffect(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"short", "long"} {
		for _, point := range []base.CommitPoint{base.BeforeCommit, base.AfterCommit, base.AfterSend} {
			t.Run(fmt.Sprint(program, " ", point), func(t *testing.T) {
				caller, callee := startCallerOfProcess(t)
				// Each call crashes one commit later than the last, until a call ends before its crash.
				var ids []callkernel.CallID
				for exitCount := 1; exitCount > 0; {
					ids = append(ids, kerneltest.Call(caller, charge, len(ids)))
					exitCount = superviseUntil(t, callee, processSpec{Program: program, CrashPoint: point, CrashAt: int32(len(ids))}, areFinal(caller, ids...))
				}
				if point != base.AfterSend {
					require.Greater(t, len(ids), 1, "the process never reached its crash point")
				}
				requireAllDone(t, caller, charge, ids)
				require.NoError(t, callee.Open())
				require.Equal(t, makeRange(len(ids)), listEffects(t, callee, "charge"))
				if program == "long" {
					require.Equal(t, makeRange(len(ids)), listEffects(t, callee, "refund"))
				}
			})
		}
	}
}

func TestHandlerThatKillsItsProcessFailsAlone(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"crashing HandleTx", "crashing Handle", "crashing CommitFunc"} {
		t.Run(program, func(t *testing.T) {
			caller, callee := startCallerOfProcess(t)
			refundIDs, chargeIDs := callRange(caller, refund, 2), callRange(caller, charge, 10)
			superviseUntil(t, callee, processSpec{Program: program}, areFinal(caller, slices.Concat(refundIDs, chargeIDs)...))

			require.ErrorIs(t, caller.WaitForState(chargeIDs[crashingRequest], callkernel.StateFailed).Err, callkernel.ErrProcessCrashed)
			requireAllDone(t, caller, refund, refundIDs)
			expected := slices.Delete(makeRange(10), crashingRequest, crashingRequest+1)
			require.ElementsMatch(t, expected, listEffects(t, caller, "done"))
			require.NoError(t, callee.Open())
			require.ElementsMatch(t, expected, listEffects(t, callee, "charge"))
		})
	}
}

func TestHandlerThatKillsItsProcessIsSuspendedByDefault(t *testing.T) {
	caller, callee := startCallerOfProcess(t)
	chargeID, observerID := kerneltest.Call(caller, charge, crashingRequest), kerneltest.Call(caller, refund, 1)
	require.Positive(t, superviseUntil(t, callee, processSpec{Program: "crashing by default"}, areFinal(caller, observerID)))
	requireDone(t, caller, refund, observerID, 1)
	require.False(t, caller.GetStatus(chargeID).State.IsFinal())

	startNode(callee, handleCharge)
	requireDone(t, caller, charge, chargeID, crashingRequest)
}

func TestHookThatKillsItsProcessIsSuspended(t *testing.T) {
	caller, callee := startCallerOfProcess(t)
	require.NoError(t, callee.Open())
	setReminder(callee, 0, crashingRequest)
	callee.Stop()
	id := kerneltest.Call(caller, refund, 1)
	require.Positive(t, superviseUntil(t, callee, processSpec{Program: "crashing hook"}, areFinal(caller, id)))
	requireDone(t, caller, refund, id, 1)

	startNode(callee, recordReminders)
	require.Equal(t, 1, getMethodStats(callee, "timer:reminder").FailingHooks)
	require.NoError(t, callee.Kernel.RetryHooks(t.Context()))
	waitForEffects(t, callee, "reminder", crashingRequest)
}

func TestRunResumesPromptlyAfterEachKill(t *testing.T) {
	caller, callee := startCallerOfProcess(t)
	id := kerneltest.Call(caller, charge, 1)
	for attempt := 1; attempt <= 3; attempt++ {
		current := startProcess(t, callee, processSpec{Program: "blocked"}, nil)
		caller.WaitForStatus(id, func(status callkernel.Status) bool { return status.Attempt == attempt })
		current.kill()
	}
}

func TestHealthyAttemptIsNeverRestarted(t *testing.T) {
	_, caller, callee := newPair(t)
	callerClock, calleeClock := installClock(caller), installClock(callee)
	blocker := newLatch()
	startNode(callee, handleRefund, handleLong(charge, blocker.blockAttempt))
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	receiveValue(t, blocker.arrivals)

	calleeClock.offset.Store(int64(30 * time.Minute))
	callerClock.restartAfter(30 * time.Minute)
	completeCall(t, caller, refund, 1)
	blocker.release()
	require.Equal(t, 1, caller.WaitForState(id, callkernel.StateDone).Attempt)
}

func TestLongCallSurvivesKillsOfBothSides(t *testing.T) {
	caller, callee := startCallerOfProcess(t)
	caller.Cluster.Context = t.Context() // The call can outlast kerneltest.Timeout.
	request := int(longCallDuration.Milliseconds())
	id := kerneltest.Call(caller, charge, request)
	caller.Stop()
	history, err := os.Create(filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	defer history.Close()

	nodes, specs := caller.Cluster.Nodes, []processSpec{{Program: "caller", WatchedCall: id}, {Program: "stages"}}
	processes := []*childProcess{startProcess(t, caller, specs[0], history), startProcess(t, callee, specs[1], history)}
	deadline := time.Now().Add(*longCallDuration*3/2 + kerneltest.Timeout)
	var lines []byte
	killCount := 0
	for ; !regexp.MustCompile("done|failed|cancelled").Match(lines); killCount++ {
		require.Less(t, time.Now(), deadline, "the call is unfinished")
		time.Sleep(max(*longCallDuration/200, time.Duration(killCount)*20*time.Millisecond) + rand.N(*longCallDuration/100))
		index := killCount % 2
		processes[index].kill()
		processes[index] = startProcess(t, nodes[index], specs[index], history)
		lines, err = os.ReadFile(history.Name())
		require.NoError(t, err)
	}

	var revisions []int
	for line := range strings.Lines(string(lines)) {
		revision, err := strconv.Atoi(strings.Fields(line)[0])
		require.NoError(t, err)
		revisions = append(revisions, revision)
	}
	require.IsNonDecreasing(t, revisions)
	for index, node := range nodes {
		processes[index].kill()
		require.NoError(t, node.Open())
	}
	requireDone(t, caller, charge, id, request)
	require.Equal(t, []int{request}, listEffects(t, callee, "charge"))
	require.Equal(t, []int{request}, listEffects(t, caller, "done"))
	status := caller.GetStatus(id)
	require.Greater(t, status.Attempt, 1)
	t.Logf("done after %v, %d kills, %d attempts and %d revisions", status.FinishedAt.Sub(status.CreatedAt), killCount, status.Attempt, status.Revision)
}
