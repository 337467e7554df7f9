package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

var notifyBooking = callkernel.NewMethod[int, int]("booking", "notify")

// runRecoveryScript runs script on a started fleet, which need not settle afterwards. Its caller handles notifyBooking.
func runRecoveryScript(t *testing.T, script func(*fleet) error) {
	t.Helper()
	scenario := Scenario{Name: t.Name(), run: func(s *simulation) error {
		f, err := newFleet(s, listedTrucks, 3)
		if err != nil {
			return err
		}
		f.hasOverlappingFaults = true
		f.caller.beforeSetup = func(_ context.Context, k *callkernel.Kernel) error {
			notifyBooking.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
			return nil
		}
		if err := f.startFleet(); err != nil {
			return err
		}
		return script(f)
	}}
	require.Empty(t, scenario.runOnce(1, nil).Failure)
}

// startNotification calls notifyBooking in a transaction of the kernel that runs soleInstance, and does not wait for the commit.
func (f *fleet) startNotification() {
	running := f.findActivation(soleInstance)
	running.process.Go(func() {
		_ = running.kernel.Update(running.ctx, func(ctx context.Context, tx *callkernel.Tx) error { // A partition may hide the outcome.
			_, err := notifyBooking.Call(ctx, tx, 1)
			return err
		})
	})
}

// forceDeposedLeader returns a node whose fenced replica ends with a call that never committed. The lost majority has repeated that call.
func (f *fleet) forceDeposedLeader() (*machine, error) {
	survivor := f.findPreferredMachine()
	if err := f.callInstance(soleInstance, time.Second); err != nil {
		return nil, err
	}
	f.Sleep(5 * time.Second)
	repair := cutLinks(survivor.Instance, netfault.AllPeers)
	f.startNotification()
	f.Sleep(10 * time.Second)
	f.startNotification()
	f.Sleep(5 * time.Second)
	for _, m := range f.listOtherMachines(survivor) {
		m.Kill()
		m.Disk.RestoreSnapshot(disk.Snapshot{})
	}
	repair()
	f.Sleep(20 * time.Second)
	err := f.runOnNode(survivor, func(ctx context.Context, node *callkernel.Node) error { return node.ForceInstance(ctx, soleInstance) })
	f.Sleep(20 * time.Second)
	return f.findLeadingMachine(), err
}

func (f *fleet) findLeadingMachine() *machine {
	for _, m := range f.machines {
		if stats := m.Process.Node.GetStats(); stats.Replicas[0].Leader == stats.Node {
			return m
		}
	}
	return nil
}

func TestCallOfUncommittedLogEntryIsNotResolvedAsPending(t *testing.T) {
	runRecoveryScript(t, func(f *fleet) error {
		leader, err := f.forceDeposedLeader()
		if err != nil {
			return err
		}
		var report callkernel.RecoveryReport
		err = f.runOnNode(leader, func(ctx context.Context, node *callkernel.Node) (err error) {
			report, err = node.RecoverInstance(ctx, soleInstance, callkernel.RecoverOptions{})
			return err
		})
		if err != nil || len(report.InDoubt) != 1 || len(report.LostCalls) != 1 {
			return errors.Join(err, fmt.Errorf("the report is %+v, expected one call in doubt and one lost call", report))
		}
		f.Sleep(20 * time.Second)
		err = f.runOnNode(f.findRunningMachine(), func(ctx context.Context, node *callkernel.Node) error {
			return node.ListKernels()[0].ResolveCall(ctx, report.InDoubt[0].CallID, callkernel.Resolution{State: callkernel.StatePending})
		})
		if !strings.Contains(fmt.Sprint(err), "under another id") {
			return errors.Join(err, errors.New("ResolveCall did not refuse the duplicate"))
		}
		return nil
	})
}

func TestRecoveryFailsAfterLossOfItsMajority(t *testing.T) {
	runRecoveryScript(t, func(f *fleet) error {
		leader, err := f.forceDeposedLeader()
		if err != nil {
			return err
		}
		killNode(f.caller) // The recovery waits for it.
		leader.Process.Go(func() {
			_ = f.SleepContext(leader.Process.Context(), time.Second) // The leader stays alive.
			for _, m := range f.listOtherMachines(leader) {
				killNode(m)
			}
		})
		err = f.runOnNode(leader, func(ctx context.Context, node *callkernel.Node) error {
			_, err := node.RecoverInstance(ctx, soleInstance, callkernel.RecoverOptions{Force: true}) // No peer answers.
			return err
		})
		if !strings.Contains(fmt.Sprint(err), "its recovery is incomplete") {
			return errors.Join(err, errors.New("RecoverInstance did not report the loss of the majority"))
		}
		return nil
	})
}
