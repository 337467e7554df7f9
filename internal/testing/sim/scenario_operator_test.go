package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

func TestOperatorSeedsPassAndRepeat(t *testing.T) {
	seedCount := uint64(8)
	if testing.Short() {
		seedCount = 2
	}
	for seed := range seedCount {
		result := operatorScenario.RunSeed(seed, nil)
		require.Empty(t, result.Failure)
		require.Equal(t, result, operatorScenario.RunSeed(seed, nil))
	}
}

// In these seeds, a node shuts down while the DNS answer of the only spare node omits that node.
func TestShutdownWaitsForSpareWithPartialDNSAnswer(t *testing.T) {
	for _, seed := range []uint64{12001367, 12004714} {
		require.Empty(t, operatorScenario.RunSeed(seed, nil).Failure)
	}
}

// Each procedure runs on the smallest service to which it applies, with snapshots that take seconds.
func TestEachProcedureKeepsCommitsAndAvailability(t *testing.T) {
	forms := map[string]string{"listed": "", "dns": "trucks:7000"}
	if testing.Short() {
		delete(forms, "listed")
	}
	for _, tested := range procedures {
		for form, dns := range forms {
			if tested.name == "scale_below_replicas" && dns == "" { // The listed form of that is remove_dead_node.
				continue
			}
			t.Run(tested.name+"/"+form, func(t *testing.T) {
				nodeCount := cmp.Or(map[string]int{"scale_in": 6, "change_replicas": 5}[tested.name], 3)
				trucks := callkernel.Service{Name: "trucks", Instances: 2, Keyed: true, DNS: dns}
				scenario := Scenario{run: func(s *simulation) error {
					s.limits.Replication.SnapshotBytesPerSecond = 128 << 10
					o, err := startOrchestrator(s, trucks, nodeCount, false)
					if err != nil {
						return err
					}
					assert.True(t, tested.isApplicable == nil || tested.isApplicable(o))
					if err := o.runProcedure(tested); err != nil {
						return err
					}
					return o.checkFinalState()
				}}
				assert.Empty(t, scenario.runOnce(1, nil).Failure)
			})
		}
	}
}

// The first dial after a node's shutdown fails with a reset instead of a refusal, which must not get that node demoted.
func TestAnyMajorityContinuesAfterNodesHaveStoppedInTurn(t *testing.T) {
	for seed := range uint64(20) {
		assert.Empty(t, runOperatorScript(seed, callkernel.Service{Name: "trucks", Instances: 3}, 3, func(o *orchestrator) error {
			o.Network.Latency.Typical = 3 * time.Millisecond
			require.NoError(t, o.stopNode(o.machines[0]))
			o.Sleep(50 * time.Millisecond)
			for _, m := range o.machines[1:] {
				o.startTask(0, func() { assert.NoError(t, o.stopNode(m)) })
			}
			require.NoError(t, o.waitForTasks())
			o.machines[0].Start()
			o.machines[1].Start()
			return o.monitor.waitForProbes(time.Minute)
		}), "seed %d", seed)
	}
}

// The campaigns of both survivors have backed off while they could not reach each other.
func TestElectionFollowsTheConnectionThatCompletesAMajority(t *testing.T) {
	for seed := range uint64(4) {
		assert.Empty(t, runOperatorScript(seed, callkernel.Service{Name: "trucks", Instances: 3}, 3, func(o *orchestrator) error {
			first, second := o.machines[0], o.machines[1]
			o.monitor.beginFault(first.Instance)
			repair := setLinkStates(first, second, network.LinkDown, network.LinkDown)
			killNode(o.machines[2])
			o.Sleep(20 * time.Second)
			repair()
			for isConnected := false; !isConnected && o.Elapsed() < time.Minute; {
				connectionCount := first.Host.CountConnections(second.Host)
				o.Sleep(10 * time.Millisecond)
				isConnected = first.Host.CountConnections(second.Host) > connectionCount
			}
			return o.monitor.waitForProbes(time.Second)
		}), "seed %d", seed)
	}
}
