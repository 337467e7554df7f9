package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// runLossScript runs steps, which lose a disk, and then the recoveries and resolutions of lost-disks.
func runLossScript(t *testing.T, steps func(s *script, o *operator)) {
	runScript(t, func(s *script) {
		o := &operator{simulation: s.simulation}
		steps(s, o)
		require.NoError(t, o.finishRecoveries())
		require.NoError(t, o.resolveCalls())
	})
}

func (s *script) takeBackup(o *operator, target *node) *backup {
	source, err := o.takeBackup(target)
	require.NoError(s.t, err)
	return &source
}

func TestRecoveryScanEndsWhilePeerKeepsCommitting(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		s.limits.BatchSize, s.Network.Latency.Typical = 1, 20*time.Millisecond
		s.callee.Restart()
		s.Sleep(10 * time.Second)
		require.NoError(t, o.emptyDisk(&backup{target: s.caller}))
		for range 750 {
			plan := shortPlan
			plan.Token = s.Random().Uint64()
			s.callee.startPlan(plan, nil)
			s.Sleep(40 * time.Millisecond)
			if len(o.openLosses) == 0 {
				break
			}
		}
		assert.Empty(t, o.openLosses)
	})
}

func TestRecoveryReportIsCompleteIfQueryArrivesWithHello(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		source := s.takeBackup(o, s.callee)
		id := s.commitCall(newLongPlan(workload.Behavior{Duration: 10 * time.Second}))
		s.requireStateAfter(9*time.Second, id, callkernel.StateRunning)
		s.callee.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Outbound, true)
		s.Sleep(2 * time.Second)
		require.NoError(t, o.restoreAsCopy(source))
		s.callee.MessageFaults.SetPartitioned(netfault.AllPeers, netfault.Outbound, false)
		hasNewIncarnation := false
		s.Network.ObserveFrame = func(_, _ string, encoded []byte) {
			frame, _ := wire.DecodeFrame(encoded)
			hello, ok := frame.Messages[0].(*wire.Hello)
			hasNewIncarnation = hasNewIncarnation || ok && len(hello.Predecessors) > 0
			// The caller reads the next Hello and any query behind it in one transaction.
			if ok && hasNewIncarnation && hello.From == s.caller.Name {
				s.Network.ObserveFrame = nil
				s.caller.Process.Pause()
				s.Controller().AfterFunc(500*time.Millisecond, s.caller.Process.Resume)
			}
		}
		s.requireStateAfter(time.Minute, id, callkernel.StateInDoubt) // checkLostEffects judges the report.
	})
}

func TestAckInRolledBackTransactionStillFencesRestoredCaller(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		s.Sleep(10 * time.Second) // A pending witness report would repeat the position.
		id := s.commitCall(shortPlan)
		source := s.takeBackup(o, s.caller)
		s.requireStateAfter(100*time.Millisecond, id, callkernel.StateDone)
		s.callee.Disk.FreeBytes = disk.NoOverwrites
		s.commitCall(shortPlan) // Its frame carries the ack, and the full disk rolls that transaction back.
		s.Sleep(5 * time.Millisecond)
		require.NoError(t, o.restoreAsCopy(source))
		s.callee.Disk.FreeBytes = disk.Unlimited
		s.Sleep(time.Minute)
		assert.EqualValues(t, 1, s.Counters["loss_fenced"])
		assert.Zero(t, s.Counters["loss_undetected"])
	})
}

func TestFenceStoresNoRunOfItsRolledBackTransaction(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		s.limits.Retention = 8 * time.Second // The fence's commit ends a segment, which stores the resident records.
		informed := s.caller
		source := s.takeBackup(o, s.callee)
		s.requireStateAfter(time.Second, s.commitCall(shortPlan), callkernel.StateDone)
		informed.Process.Pause()
		require.NoError(t, o.restoreInPlace(source))
		o.clearObjectors()
		informed.Host.RemoveAddress(informed.Address) // Init would wait for a paused node that it can dial.
		s.caller = s.addPeer("gateway")
		informed.Host.AddAddress(informed.Address)
		s.callee.forceConfirmation()
		s.requireStateAfter(20*time.Millisecond, s.commitCall(shortPlan), callkernel.StateDone)

		// The callee reads a call and then the proof of its loss in one transaction.
		s.callee.Process.Pause()
		s.commitCall(shortPlan)
		s.Sleep(10 * time.Millisecond)
		informed.Process.Resume()
		s.Sleep(3 * time.Second)
		s.callee.Process.Resume()
		s.Sleep(time.Minute)
		assert.EqualValues(t, 1, s.Counters["loss_fenced"]) // checkGarbageCollected finds a leftover row.
	})
}

func TestHelloFencesBusyInstanceAfterItsHandshakeTimedOut(t *testing.T) {
	// The timeout waits for a Hello that arrives before it is due, and overtakes a later one.
	for _, helloDelay := range []time.Duration{10 * time.Millisecond, 5 * time.Second} {
		runLossScript(t, func(s *script, o *operator) {
			source := s.takeBackup(o, s.caller)
			s.requireStateAfter(time.Second, s.commitCall(shortPlan), callkernel.StateDone)
			s.callee.Process.Pause()
			s.limits.BatchSize = 1
			require.NoError(t, o.restoreInPlace(source))
			s.waitUntilServing()

			// The Hello waits behind these transactions for longer than PeerTimeout.
			s.caller.Disk.SyncLatency.Typical = s.limits.PeerTimeout / 4
			for range 20 {
				s.startPlan(shortPlan)
			}
			s.Sleep(helloDelay)
			s.callee.Process.Resume()
			s.Sleep(10 * s.limits.PeerTimeout)
			s.caller.Disk.SyncLatency.Typical = time.Millisecond
			assert.Positive(t, s.Counters["objection_after_open"]) // checkFenceAfterHello finds a later commit.
		})
	}
}

func TestRevisionsIncreaseAlthoughNoPeerKnowsTheEarlierRecovery(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		id := s.commitCall(newLongPlan(workload.Behavior{Duration: time.Second}))
		source := s.takeBackup(o, s.caller)
		s.requireStateAfter(5*time.Second, id, callkernel.StateDone)
		require.NoError(t, o.restoreAsCopy(source))
		require.NoError(t, o.finishRecoveries())
		recovered := s.requireStateAfter(time.Second, id, callkernel.StateDone)

		require.NoError(t, o.restoreAsCopy(source))
		require.NoError(t, o.emptyDisk(&backup{target: s.callee}))
		require.NoError(t, o.finishRecoveries())
		assert.Greater(t, s.requireStateAfter(time.Second, id, callkernel.StateInDoubt).Revision, recovered.Revision)
	})
}

// createSuccessor gives a retired instance, whose node is starting on an empty disk, a new database.
func (s *script) createSuccessor(retired *node, incarnation string) {
	s.Sleep(5 * time.Second)
	_, err := retired.Process.Kernel.CreateSuccessor(retired.Process.Context(), retired.Name,
		callkernel.SuccessorOptions{Incarnations: []string{incarnation}})
	require.NoError(s.t, err)
}

func TestRunReleasedByRetirementIsNotResentToSuccessor(t *testing.T) {
	// The workload's long methods have an abort hook, which keeps a run until its attempt returns.
	method := callkernel.NewMethod[int, int]("payments", "slow", callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1}))
	runScript(t, func(s *script) {
		s.callee.onAvailable = func() {
			process := s.callee.Process
			method.Handle(process.Kernel, func(ctx context.Context, _ *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
				return nil, workload.NewRuntime(process, nil).Sleep(context.WithoutCancel(ctx), time.Minute)
			}, callkernel.WithAttemptTimeout(5*time.Second))
		}
		s.callee.Restart()
		s.Sleep(10 * time.Second)
		require.NoError(t, s.caller.Process.Kernel.Update(s.caller.Process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := method.Call(ctx, tx, 1)
			return err
		}))
		s.Sleep(time.Second)
		lost, err := s.caller.GetStats()
		require.NoError(t, err)
		endOutage := s.caller.BeginOutage()
		s.caller.Kill()
		s.caller.Disk.RestoreSnapshot(nil)
		s.Sleep(20 * time.Second)
		_, err = s.callee.Process.Kernel.RetirePeer(s.callee.Process.Context(), s.caller.Name)
		require.NoError(t, err)
		endOutage()
		s.createSuccessor(s.caller, lost.Incarnation)
		s.Sleep(2 * time.Minute) // The attempt that timed out returns, which touches its run.
		require.EqualValues(t, 1, s.GetCounter("attempt_timed_out"))
		require.Zero(t, s.GetCounter("status_resent"))
	})
}

func (s *script) assertMode(target *node, expected callkernel.Mode) {
	s.t.Helper()
	stats, err := target.Process.Kernel.GetStats(target.Process.Context())
	require.NoError(s.t, err)
	assert.Equal(s.t, expected, stats.Mode)
}

func TestRetirementDuringQuarantineEndsIt(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		defer s.callee.BeginOutage()()
		require.NoError(t, o.emptyDisk(&backup{target: s.callee}))
		for range 2 { // The second copy has already stored the retirement.
			require.NoError(t, o.moveDatabase(&backup{target: s.caller}))
			s.Sleep(time.Minute)
			s.assertMode(s.caller, callkernel.ModeQuarantined)
			_, err := s.caller.Process.Kernel.RetirePeer(s.caller.Process.Context(), s.callee.Name)
			require.NoError(t, err)
			s.Sleep(5 * time.Second)
			s.assertMode(s.caller, callkernel.ModeActive)
		}
	})
}

func TestSuccessorOfRetiredPeerMustAnswerCopyAndRecovery(t *testing.T) {
	runLossScript(t, func(s *script, o *operator) {
		s.requireStateAfter(time.Minute, s.commitCall(shortPlan), callkernel.StateDone)
		lost, err := s.callee.GetStats()
		require.NoError(t, err)
		endOutage := s.callee.BeginOutage()
		require.NoError(t, o.emptyDisk(&backup{target: s.callee}))
		s.callee.Disk.RestoreSnapshot(nil)
		s.Sleep(time.Minute)
		_, err = s.caller.Process.Kernel.RetirePeer(s.caller.Process.Context(), s.callee.Name)
		require.NoError(t, err)
		id := s.commitCall(shortPlan)
		source := s.takeBackup(o, s.caller)
		endOutage()
		s.createSuccessor(s.callee, lost.Incarnation)
		s.requireStateAfter(time.Minute, id, callkernel.StateDone)

		// Only the successor knows that the call, which is unbound in the backup, has taken effect.
		endOutage = s.caller.BeginOutage()
		require.NoError(t, o.restoreAsCopy(source))
		s.addPeer("payments")
		s.callee.Stop()
		s.Sleep(time.Minute)
		endOutage()
		s.Sleep(time.Minute)
		s.assertMode(s.caller, callkernel.ModeQuarantined)
		o.requestRecovery(s.caller)
		s.caller.Kill()
		s.Sleep(2 * time.Minute)
		assert.Positive(t, s.Counters["recovery_with_unreachable_peers"])
		s.callee.Start()
	})
}
