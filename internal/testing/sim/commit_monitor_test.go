package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// Each script does something behind the monitor's back that looks like a fault of the library.
func TestCommitMonitorReportsViolations(t *testing.T) {
	for expected, script := range map[string]func(*orchestrator) error{
		"G11: trucks.0 has committed nothing for 2s": func(o *orchestrator) error {
			for index, m := range o.machines {
				setLinkStates(m, o.machines[(index+1)%3], network.LinkDown, network.LinkDown)
			}
			o.monitor.noteChange()
			o.Sleep(crashStallTimeout + 3*monitorInterval)
			return nil
		},
		"with 0 rows of the probe that was confirmed": func(o *orchestrator) error {
			running := o.findActivation("trucks.0")
			err := running.kernel.Update(running.ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, "DELETE FROM probes")
				return err
			})
			o.Sleep(2 * maxProbeInterval)
			return err
		},
		"is on the disks of [trucks-3], expected at least 2": func(o *orchestrator) error {
			killNode(o.machines[0])
			killNode(o.machines[1])
			o.machines[0].Disk.RestoreSnapshot(nil)
			return o.deleteDisk(o.machines[1], o.Elapsed())
		},
		"is on the disks of [trucks-2 trucks-3], expected at least 3": func(o *orchestrator) error {
			killNode(o.machines[0])
			if err := o.monitor.waitForProbes(time.Minute); err != nil {
				return err
			}
			return o.monitor.checkDiskCopies(o.Elapsed(), 3)
		},
		"kernels without a change of its nodes": func(o *orchestrator) (err error) {
			var kernels []runningKernel
			for range maxMovesPerChange + 1 {
				kernels = append(kernels, runningKernel{kernel: new(callkernel.Kernel)})
			}
			return o.monitor.checkMoves(o.monitor.instances[0], kernels)
		},
	} {
		assert.Contains(t, runOperatorScript(1, callkernel.Service{Name: "trucks", Instances: 1}, 3, script), expected)
	}
}

// runOperatorScript runs script on a service that has all its copies, and returns the failure.
func runOperatorScript(seed uint64, trucks callkernel.Service, nodeCount int, script func(*orchestrator) error) string {
	scenario := Scenario{run: func(s *simulation) error {
		o, err := startOrchestrator(s, trucks, nodeCount, false)
		if err != nil {
			return err
		}
		return script(o)
	}}
	return scenario.runOnce(seed, nil).Failure
}

func TestCommitMonitorDistinguishesQueueFromStall(t *testing.T) {
	runScriptSeed(t, 1, func(s *script) {
		monitor := &commitMonitor{
			simulation: s.simulation, replicaCount: 1, isExempt: func() bool { return false }, lastFaultAt: -faultStallTimeout,
		}
		instance := &monitoredInstance{name: s.caller.Name, confirmed: make([]confirmedProbe, 1), pending: &pendingProbe{requiredSince: s.Elapsed()}}
		checkStall := func() error { return monitor.checkStall(instance, s.ListMembers(s.caller.Service)) }
		s.Sleep(crashStallTimeout + monitorInterval)
		assert.ErrorContains(t, checkStall(), "G11")
		s.commitCall(shortPlan)
		assert.NoError(t, checkStall())
		s.Sleep(crashStallTimeout + monitorInterval)
		assert.ErrorContains(t, checkStall(), "G11")
		s.Sleep(queuedProbeTimeout)
		s.commitCall(shortPlan)
		assert.ErrorContains(t, checkStall(), "while other transactions committed")
	})
}
