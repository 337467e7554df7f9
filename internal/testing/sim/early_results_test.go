package sim

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// earlyScript has the services of earlyResultsScenario with the default limits, and no random fault.
type earlyScript struct {
	*earlyResults
	t *testing.T
}

func runEarlyScript(t *testing.T, steps func(s earlyScript)) {
	for seed := range uint64(3) {
		scenario := Scenario{run: func(simulated *simulation) error {
			s := earlyScript{&earlyResults{customs: &customs{simulation: simulated}}, t}
			s.ChecksInvariants = true
			s.startServices()
			if err := s.WaitUntil(time.Minute, s.CheckIdle); err != nil {
				return err
			}
			s.callAndWait(0) // It opens the session.
			s.Sleep(time.Minute)
			steps(s)
			return nil
		}}
		require.Empty(t, scenario.runOnce(seed, nil).Failure, "seed %d", seed)
	}
}

func (s earlyScript) findLeader() (leader *cluster.Process) {
	require.NoError(s.t, s.WaitUntil(time.Minute, func() error {
		for _, process := range s.ListProcesses("booking") {
			if process != nil && process.Node != nil && len(process.Node.ListKernels()) > 0 {
				leader = process
				return nil
			}
		}
		return callkernel.ErrMoved
	}))
	return leader
}

// runOnLeader gives request one second.
func (s earlyScript) runOnLeader(request func(ctx context.Context, node *callkernel.Node, k *callkernel.Kernel) error) (err error) {
	leader, done := s.findLeader(), s.Controller().NewSignal()
	leader.Go(func() {
		defer done.Notify()
		ctx, cancel := leader.WithTimeout(leader.Context(), time.Second)
		defer cancel()
		err = request(ctx, leader.Node, leader.Node.ListKernels()[0])
	})
	require.NoError(s.t, done.Wait(s.Controller().Context()))
	return err
}

func (s earlyScript) submitCharge(key int) (id callkernel.CallID) {
	require.NoError(s.t, s.runOnLeader(func(ctx context.Context, node *callkernel.Node, _ *callkernel.Kernel) (err error) {
		id, err = chargeCard.Submit(ctx, node, strconv.Itoa(key), charge{Key: key, IsValid: true}, callkernel.WithLabel("key", strconv.Itoa(key)))
		return err
	}))
	return id
}

func (s earlyScript) callAndWait(key int) callkernel.CallID {
	id := s.submitCharge(key)
	require.NoError(s.t, s.runOnLeader(func(ctx context.Context, node *callkernel.Node, _ *callkernel.Kernel) error {
		_, err := chargeCard.WaitAt(ctx, node, id)
		return err
	}))
	return id
}

func (s earlyScript) readState(id callkernel.CallID) (state callkernel.State, _ error) {
	err := s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
		status, err := k.GetStatus(ctx, id)
		state = status.State
		return err
	})
	return state, err
}

func (s earlyScript) requireState(id callkernel.CallID, expected callkernel.State) {
	state, err := s.readState(id)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, state)
}

func (s earlyScript) setCalleeReachable(isReachable bool) {
	for _, callee := range s.members {
		for _, caller := range s.callers {
			callee.MessageFaults.SetPartitioned(caller.Name, netfault.Inbound, !isReachable)
			callee.MessageFaults.SetPartitioned(caller.Name, netfault.Outbound, !isReachable)
		}
	}
}

// killLeader returns once another node runs the caller.
func (s earlyScript) killLeader() (restart func()) {
	leader := s.findLeader().Instance
	leader.Kill()
	restart = leader.BeginOutage()
	s.Sleep(3 * time.Second)
	return restart
}

func TestFinalCommitJoinsNextCallOrFollowsWithinDelay(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		const callCount = 10
		delay, before := base.NewDefaultLimits().EarlyResultDelay, s.GetCounter("result_deferred")
		commitCount := s.GetCommitCount()
		for key := range callCount {
			s.callAndWait(1 + key)
		}
		assert.EqualValues(t, 2*callCount, s.GetCommitCount()-commitCount)
		assert.EqualValues(t, callCount-1, s.GetCounter("result_deferred")-before)
		s.Sleep(delay + time.Millisecond)
		assert.EqualValues(t, callCount, s.GetCounter("result_deferred")-before)
	})
}

func TestCallFinishesWhenItsOutcomeArrives(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		id, returnedAt := s.callAndWait(1), s.getTrueTime()
		s.Sleep(time.Second)
		require.NoError(t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
			status, err := k.GetStatus(ctx, id)
			assert.WithinRange(t, status.FinishedAt, status.CreatedAt.Add(time.Nanosecond), returnedAt)
			return err
		}))
	})
}

func TestOnlyReadsOfInheritedCallWaitForCallee(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		id := s.callAndWait(1)
		s.setCalleeReachable(false)
		restart := s.killLeader()
		require.EqualValues(t, 1, s.GetCounter("unconfirmed_call_inherited"))
		restart()
		s.Sleep(10 * time.Minute)

		_, err := s.readState(id)
		require.ErrorContains(t, err, "is unconfirmed")
		var cancelID callkernel.CancelID
		for _, process := range s.ListProcesses("booking") { // The restarted node first has to find the call's instance.
			done := s.Controller().NewSignal()
			process.Go(func() {
				defer done.Notify()
				ctx, cancel := process.WithTimeout(process.Context(), time.Second)
				defer cancel()
				cancelID, err = process.Node.Cancel(ctx, id)
			})
			require.NoError(t, done.Wait(s.Controller().Context()))
			require.NoError(t, err, "a cancel")
		}
		require.Equal(t, id, s.submitCharge(1), "a resubmission")
		require.NoError(t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
			for _, err := range k.FindCalls(ctx, callkernel.CallFilter{Labels: map[string]string{"key": "0"}}) {
				return err
			}
			return callkernel.ErrUnknownCall
		}), "a search for another call")

		s.setCalleeReachable(true)
		s.Sleep(time.Minute)
		s.requireState(id, callkernel.StateDone)
		require.NoError(t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
			outcome, err := k.WaitCancel(ctx, cancelID)
			assert.Equal(t, callkernel.CancelOutcome{State: callkernel.StateDone}, outcome)
			return err
		}))
	})
}

func TestTakeoverInheritsNoOldMark(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		s.setCalleeReachable(false)
		id := s.submitCharge(1)
		s.Sleep(1200 * time.Millisecond)
		s.killLeader()
		s.requireState(id, callkernel.StatePending)
	})
}

func TestPlannedMoveCommitsOutcomesAndClearsMarks(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		returned := s.callAndWait(1)
		s.setCalleeReachable(false)
		unanswered := s.submitCharge(2)
		s.findLeader().Instance.Stop()
		s.Sleep(3 * time.Second)
		s.requireState(returned, callkernel.StateDone)
		s.requireState(unanswered, callkernel.StatePending)
		require.Zero(t, s.GetCounter("unconfirmed_call_inherited"))
	})
}

func TestOutcomeThatFullDisksDeferBlocksNoOtherRead(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		other, id := s.submitCharge(0), s.callAndWait(1)
		s.setCalleeReachable(false)
		for _, caller := range s.callers {
			caller.Disk.FreeBytes = disk.NoOverwrites
		}
		s.requireState(other, callkernel.StateDone)
		_, err := s.readState(id)
		require.Error(t, err)
		for _, caller := range s.callers {
			caller.Disk.FreeBytes = disk.Unlimited
		}
		s.setCalleeReachable(true)
		s.Sleep(time.Minute)
		s.requireState(id, callkernel.StateDone)
	})
}

func TestSetupReadsInheritedCall(t *testing.T) {
	reads := map[string]func(*callkernel.Kernel, context.Context, callkernel.TxFunc) error{
		"View": (*callkernel.Kernel).View, "Migrate": (*callkernel.Kernel).Migrate,
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			runEarlyScript(t, func(s earlyScript) {
				id := s.callAndWait(1)
				var status callkernel.Status
				s.setUpCaller = func(ctx context.Context, k *callkernel.Kernel) error {
					return read(k, ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
						status, err = tx.GetStatus(ctx, id)
						return err
					})
				}
				s.killLeader()
				require.EqualValues(t, 1, s.GetCounter("unconfirmed_call_inherited"))
				require.Equal(t, callkernel.StateDone, status.State)
				s.callAndWait(2)
			})
		})
	}
}

func TestSetupThatHasReadInheritedCallRejectsNoCall(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		id := s.callAndWait(1)
		s.setUpCaller = func(ctx context.Context, k *callkernel.Kernel) error {
			_, err := k.GetStatus(ctx, id)
			return errors.Join(err, s.SleepContext(ctx, 6*time.Second))
		}
		s.killLeader()
		process, done := s.members[0].Process, s.Controller().NewSignal()
		process.Go(func() {
			defer done.Notify()
			ctx, cancel := process.WithTimeout(process.Context(), time.Minute)
			defer cancel()
			state, err := inspectInHandler.SubmitAndWait(ctx, process.Node, "inspection", id)
			assert.NoError(t, err)
			assert.Equal(t, callkernel.StateDone, state)
		})
		require.NoError(t, done.Wait(s.Controller().Context()))
		assert.Zero(t, s.GetCounter("call_rebound"))
	})
}

func TestFunctionThatReadsNewestCallsCommitsUnderLoad(t *testing.T) {
	runEarlyScript(t, func(s earlyScript) {
		const clientCount = 20
		leader, nextKey, isLoaded := s.findLeader(), 1, true
		defer func() { isLoaded = false }()
		for range clientCount {
			leader.Go(func() {
				for isLoaded {
					nextKey++
					_, _ = chargeCard.SubmitAndWait(leader.Context(), leader.Node, strconv.Itoa(nextKey), charge{Key: nextKey, IsValid: true})
					s.Sleep(time.Duration(nextKey%clientCount) * time.Millisecond)
				}
			})
		}
		s.Sleep(time.Second)
		runCount := 0
		require.NoError(t, s.runOnLeader(func(ctx context.Context, _ *callkernel.Node, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, _ *callkernel.Tx) error {
				runCount++
				for _, err := range k.FindCalls(ctx, callkernel.CallFilter{States: []callkernel.State{callkernel.StatePending}}) {
					if err != nil {
						return err
					}
				}
				return nil
			})
		}))
		assert.LessOrEqual(t, runCount, 2)
	})
}
