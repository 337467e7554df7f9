package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// rolloutsScenario is operatorScenario with procedures that overlap, that reuse addresses, volumes and images, or during which the nodes
// have different directories.
var rolloutsScenario = Scenario{
	Name:              "rollouts",
	run:               func(s *simulation) error { return s.runProcedures(rolloutProcedures) },
	coverageSeedCount: 200,
	requiredCounters:  listProcedureCounters(rolloutProcedures),
}

var rolloutProcedures = []procedure{
	{"scale_out_in_rollout", (*orchestrator).canScaleOut, (*orchestrator).scaleOutInRollout, true},
	{"scale_in_in_rollout", (*orchestrator).canRemovePods, (*orchestrator).scaleInInRollout, false},
	{"reuse_volume", (*orchestrator).canRemovePods, (*orchestrator).reuseVolumes, true},
	{"reuse_address", (*orchestrator).hasDNSName, (*orchestrator).swapAddressWithCaller, true},
	{"single_copy_image", (*orchestrator).hasFixedInstances, (*orchestrator).startSingleCopyImage, false},
	{"move_shards", (*orchestrator).hasListedInstances, (*orchestrator).moveShards, false},
	{"remove_instance", (*orchestrator).canRemoveInstance, (*orchestrator).removeInstance, false},
}

func (o *orchestrator) hasDNSName() bool { return o.trucks.DNS != "" }

func (o *orchestrator) hasFixedInstances() bool { return o.trucks.Instances > 0 && o.hasThreeNodes() }

func (o *orchestrator) canRemovePods() bool { return o.hasDNSName() && o.canScaleIn() }

func (o *orchestrator) scaleOutInRollout() error {
	o.startTask(o.drawOffset(5*time.Second), func() { o.Fail(o.scaleOut()) })
	return o.restartNodesInTurn()
}

// scaleInInRollout removes pods while one of those that stay is being recreated.
func (o *orchestrator) scaleInInRollout() error {
	nodes := o.listNodes()
	staying, leaving := nodes[:o.monitor.replicaCount], nodes[o.monitor.replicaCount:]
	o.startTask(o.drawOffset(5*time.Second), func() { o.Fail(o.removeNodes(leaving)) })
	return o.restartInTurn(staying)
}

// reuseVolumes scales a StatefulSet in and out again. The pods return with the volumes that they had.
func (o *orchestrator) reuseVolumes() error {
	nodes := o.listNodes()
	leaving := nodes[:1+o.Random().IntN(len(nodes)-o.monitor.replicaCount)]
	o.unpublishNodes(leaving...)
	for _, m := range leaving {
		o.startTask(0, func() { _ = o.stopNode(m) }) // The volume stays.
	}
	if err := o.waitForTasks(); err != nil {
		return err
	}
	o.Sleep(world.DrawLogUniform(o.Random(), 100*time.Millisecond, time.Minute))
	o.publishNodes(leaving)
	for _, m := range leaving {
		o.restartPod(m)
	}
	return nil
}

// swapAddressWithCaller recreates a pod and the node of the other service, each at the address that the other has just released.
func (o *orchestrator) swapAddressWithCaller() error {
	pod := o.drawNode()
	o.stopForRestart(pod)
	o.stopOrKillNode(o.caller)
	o.changeNodeList(func() {
		pod.Host.RemoveAddress(pod.hosts[0] + ":7000")
		o.caller.Host.RemoveAddress(o.caller.hosts[0] + ":7000")
		pod.hosts[0], o.caller.hosts[0] = o.caller.hosts[0], pod.hosts[0]
		o.caller.Address = o.caller.hosts[0] + ":7000"
		pod.Host.AddAddress(pod.hosts[0] + ":7000")
		o.caller.Host.AddAddress(o.caller.Address)
	})
	entries := o.Directory()
	entries[0].Address = o.caller.Address
	o.PublishDirectory(entries)
	o.reloadDirectories()
	o.noteAddressChange(pod)
	o.startTask(o.drawOffset(time.Second), pod.Start)
	o.startTask(o.drawOffset(time.Second), o.caller.Start)
	return nil
}

// startSingleCopyImage lowers the service to one copy and raises it again. The only voter of that time then returns on an image
// from that time, cut off from the present holders of its instance, but not from the other nodes.
func (o *orchestrator) startSingleCopyImage() error {
	replicaCount, name := o.monitor.replicaCount, world.DrawElement(o.Random(), o.instanceNames[1:]...)
	if err := o.rollOutReplicaCount(1); err != nil {
		return fmt.Errorf("lower replicas to 1: %w", err)
	}
	voter := o.getMachine(o.findActivation(name).process.Instance)
	image := voter.Disk.TakeDurableSnapshot()
	if err := cmp.Or(o.rollOutReplicaCount(replicaCount), o.waitForAllCopies()); err != nil {
		return fmt.Errorf("raise replicas to %d: %w", replicaCount, err)
	}
	o.destroyMachine(voter)
	voter.Disk.RestoreSnapshot(image)
	isHolder := func(m *machine) bool { return m != voter && holdsDatabase(m.Instance, name) }
	isolated := slices.DeleteFunc(o.listNodes(), isHolder)
	for _, m := range isolated {
		defer o.monitor.beginFault(m.Instance)()
		for _, other := range o.listNodes() {
			if isHolder(other) {
				defer setLinkStates(m, other, network.LinkDown, network.LinkDown)()
			}
		}
	}
	voter.Host.IsPoweredOff = false
	voter.Start()
	o.Sleep(o.drawOffset(30 * time.Second))
	if len(isolated) >= replicaCount { // They can form a group once they have declared the others dead.
		o.Sleep(repairTimeout)
	}
	return nil
}
