package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// maxShutdownAttempts is how often an operator stops a node whose Shutdown reports that its disk is still needed.
const maxShutdownAttempts = 3

func (o *orchestrator) hasThreeNodes() bool { return len(o.listNodes()) >= 3 }

func (o *orchestrator) hasFiveNodes() bool { return len(o.listNodes()) >= 5 }

func (o *orchestrator) canScaleOutInCrashLoop() bool { return o.canScaleOut() && o.hasThreeNodes() }

func (o *orchestrator) canScaleBelowReplicas() bool {
	return o.trucks.DNS != "" && len(o.listNodes()) == o.monitor.replicaCount
}

func (o *orchestrator) canScaleOut() bool {
	return o.trucks.Instances > 0 && len(o.listNodes()) < maxNodeCount
}

func (o *orchestrator) canScaleIn() bool {
	return o.trucks.Instances > 0 && len(o.listNodes()) > o.monitor.replicaCount
}

func (o *orchestrator) canReplaceNodePool() bool {
	return o.trucks.Instances > 0 && len(o.listNodes()) == 3
}

func (o *orchestrator) canRemoveDeadNode() bool { return o.trucks.Instances > 0 && o.hasThreeNodes() }

func (o *orchestrator) scaleOut() error {
	o.addNodes(1 + o.Random().IntN(min(3, maxNodeCount-len(o.listNodes()))))
	return nil
}

func (o *orchestrator) scaleIn() error {
	nodes := o.listNodes()
	spareCount := len(nodes) - o.monitor.replicaCount
	return o.removeNodes(nodes[:world.DrawElement(o.Random(), spareCount, 1+o.Random().IntN(spareCount))])
}

func (o *orchestrator) scaleOutInCrashLoop() error {
	o.startTask(o.drawOffset(3*time.Second), func() { o.addNodes(1) })
	return o.runCrashLoop()
}

// scaleBelowReplicas removes a node whose copies no other can take, and adds one later.
func (o *orchestrator) scaleBelowReplicas() error {
	if err := cmp.Or(o.removeNodes(o.listNodes()[:1]), o.waitForTasks()); err != nil {
		return err
	}
	return o.addMissingNode()
}

// addMissingNode requires that the remaining nodes of a service keep their copies while it has too few.
func (o *orchestrator) addMissingNode() error {
	o.Sleep(o.drawOffset(20 * time.Second))
	if err := o.monitor.checkDiskCopies(o.Elapsed()-faultStallTimeout, o.getCopyCount()); err != nil {
		return err
	}
	o.addNodes(1)
	return nil
}

// changeReplicaCount edits the directory from three copies to five or back. The nodes reload it at different times.
func (o *orchestrator) changeReplicaCount() error {
	return o.rollOutReplicaCount(3 + 5 - o.monitor.replicaCount)
}

func (o *orchestrator) rollOutReplicaCount(replicaCount int) error {
	o.trucks.Replicas = replicaCount
	o.Services[0], o.monitor.replicaCount = o.trucks, min(o.monitor.replicaCount, replicaCount)
	o.Tracef(world.TopicFault, "all", "the directory has %d replicas", o.trucks.Replicas)
	o.reloadDirectories()
	err := cmp.Or(o.waitForTasks(), o.WaitUntil(repairTimeout, func() error {
		for _, m := range o.listNodes() {
			if err := m.CheckNodeOpen(); err != nil {
				return err
			}
			for _, replica := range m.Process.Node.GetStats().Replicas {
				if replica.DesiredCopies != o.trucks.Replicas {
					return fmt.Errorf("liveness: %s has %d desired copies on %s", replica.Instance, replica.DesiredCopies, m.Name)
				}
			}
		}
		return o.checkHealthy()
	}))
	o.monitor.replicaCount = o.trucks.Replicas
	return err
}

// replaceNodePool adds as many nodes as the service has, and stops the old ones without waiting for the new ones.
func (o *orchestrator) replaceNodePool() error {
	old := o.listNodes()
	o.addNodes(len(old))
	o.Sleep(o.drawOffset(3 * time.Second))
	return o.removeNodes(old)
}

// removeNodes removes nodes for good, and deletes each disk as soon as the library allows that.
func (o *orchestrator) removeNodes(nodes []*machine) error {
	if o.trucks.DNS == "" {
		return o.removeListedNodes(nodes)
	}
	if o.Random().IntN(2) == 0 { // Otherwise DNS keeps a pod until it has exited, as with publishNotReadyAddresses.
		o.unpublishNodes(nodes...)
	}
	for _, m := range nodes {
		o.startTask(0, func() {
			if err := o.removeDiscoveredNode(m); err != nil {
				o.Fail(fmt.Errorf("%s: %w", o.procedureName, err))
			}
		})
	}
	return nil
}

func (o *orchestrator) removeDiscoveredNode(m *machine) (err error) {
	for range maxShutdownAttempts {
		stoppedAt := o.Elapsed()
		if err = o.stopNode(m); err == nil {
			if m.isInDNS {
				o.unpublishNodes(m)
			}
			return o.deleteDisk(m, stoppedAt)
		}
		o.Counters["shutdown_kept_disk"]++
		m.Start()
		o.Sleep(maxPropagationDelay)
		if m.isInDNS && len(o.listNodes()) <= o.monitor.replicaCount { // It keeps its vote for as long as DNS lists it.
			o.unpublishNodes(m)
			o.Sleep(maxPropagationDelay)
		}
	}
	return fmt.Errorf("liveness: %s cannot leave: %w", m.Name, err)
}

// removeListedNodes removes the lines of running nodes at once, or follows the manual: it stops one node, removes its line, and
// waits for a healthy status.
func (o *orchestrator) removeListedNodes(nodes []*machine) error {
	if !o.hasCrashes && o.Random().IntN(2) == 0 { // A process whose line is gone cannot restart.
		return o.removeLinesFirst(nodes, maxShutdownAttempts)
	}
	for _, m := range nodes {
		_ = o.stopNode(m) // The status decides about the disk.
		o.unpublishNodes(m)
		o.Sleep(2 * o.Network.Latency.Typical) // The request for the status cannot overtake the close of the connections.
		if err := o.WaitUntil(repairTimeout, o.checkHealthy); err != nil {
			return fmt.Errorf("liveness: after the removal of %s: %w", m.Name, err)
		}
		if err := o.deleteDisk(m, o.Elapsed()); err != nil {
			return err
		}
	}
	return nil
}

// removeLinesFirst lists and starts the nodes again whose Shutdown says that they are still needed.
func (o *orchestrator) removeLinesFirst(nodes []*machine, attemptCount int) error {
	var neededNodes []*machine
	var neededErr, deletionErr error
	o.unpublishNodes(nodes...)
	for _, m := range nodes {
		o.reloadDirectory(m)
		o.startTask(0, func() {
			stoppedAt := o.Elapsed()
			if err := o.stopNode(m); err != nil {
				neededNodes, neededErr = append(neededNodes, m), err
			} else {
				deletionErr = cmp.Or(deletionErr, o.deleteDisk(m, stoppedAt))
			}
		})
	}
	if err := o.waitForTasks(); err != nil || deletionErr != nil || neededErr == nil {
		return cmp.Or(deletionErr, err)
	}
	if attemptCount == 1 || !errors.Is(neededErr, callkernel.ErrReplicasNeeded) {
		return fmt.Errorf("liveness: a node cannot leave: %w", neededErr)
	}
	o.Counters["shutdown_kept_disk"]++
	o.publishNodes(neededNodes)
	for _, m := range neededNodes {
		m.Start()
	}
	if err := o.waitForAllCopies(); err != nil {
		return err
	}
	return o.removeLinesFirst(neededNodes, attemptCount-1)
}

// removeDeadNode removes the line or record of a destroyed machine. The other copies must stay, even if too few nodes remain.
func (o *orchestrator) removeDeadNode() error {
	dead := o.drawNode()
	o.destroyMachine(dead)
	o.Sleep(o.drawOffset(15 * time.Second))
	if o.trucks.DNS == "" && o.trucks.Replicas == len(o.listNodes()) { // A directory with fewer nodes than its replicas is invalid.
		o.addNodes(1)
	}
	o.unpublishNodes(dead)
	if len(o.listNodes()) >= o.monitor.replicaCount {
		return nil
	}
	if err := o.waitForTasks(); err != nil {
		return err
	}
	return o.addMissingNode()
}

// replaceNodesInTurn gives each node an empty disk, as soon as the previous one is ready, whatever Shutdown returns.
// In a Deployment, the new pod also has a new name and address.
func (o *orchestrator) replaceNodesInTurn() error {
	changesNames, nodes := o.trucks.DNS != "" && o.Random().IntN(2) == 0, o.listNodes()
	if err := o.waitUntilReady(nodes[0]); err != nil {
		return err
	}
	for _, m := range nodes[:min(len(nodes), 4)] {
		readyAt := o.Elapsed()
		o.stopOrKillNode(m)
		o.monitor.noteCopyLoss(m.Instance)
		if err := o.deleteDisk(m, readyAt); err != nil {
			return err
		}
		o.Sleep(o.drawOffset(2 * time.Second))
		if changesNames {
			o.unpublishNodes(m)
			m = o.addNodes(1)[0]
		}
		o.restartPod(m)
		if err := o.waitUntilReady(m); err != nil {
			return err
		}
		o.monitor.noteCopiesRestored()
	}
	return nil
}

func (o *orchestrator) stopOrKillNode(m *machine) {
	if o.Random().IntN(4) == 0 {
		killNode(m)
	} else {
		_ = o.stopNode(m) // Kubernetes ignores the result.
	}
}

// stopForRestart stops a node that returns with its disk, which its program may or may not know.
func (o *orchestrator) stopForRestart(m *machine) {
	if m.announcesRestart = o.Random().IntN(2) == 0; m.announcesRestart {
		o.Counters["operator_announced_restart"]++
	}
	o.stopOrKillNode(m)
	m.announcesRestart = false
}

func (o *orchestrator) restartNodesInTurn() error { return o.restartInTurn(o.listNodes()) }

func (o *orchestrator) restartInTurn(nodes []*machine) error {
	for _, m := range nodes {
		o.stopForRestart(m)
		o.Sleep(o.drawOffset(2 * time.Second))
		o.restartPod(m)
		if err := o.waitUntilReady(m); err != nil {
			return err
		}
	}
	return nil
}

// restartAllNodes stops every node with its disk intact. Only some start at first, and in a service with a DNS name those may
// be new nodes. DNS then lists only them, and an operator runs init.
func (o *orchestrator) restartAllNodes() error {
	nodes := o.listNodes()
	for _, m := range nodes {
		o.startTask(o.drawOffset(time.Second), func() { o.stopForRestart(m) })
	}
	if err := o.waitForTasks(); err != nil {
		return err
	}
	first := nodes[:min(len(nodes)-1, 3)]
	if o.trucks.DNS != "" {
		o.unpublishNodes(nodes...)
		if len(nodes)+3 <= maxNodeCount && o.Random().IntN(2) == 0 {
			first = o.addNodes(3)
		}
		o.publishNodes(first)
		o.startTask(time.Second+o.drawOffset(3*time.Second), func() { o.runInit(o.drawNode()) })
	}
	for _, m := range first {
		o.restartPod(m)
	}
	o.Sleep(o.drawOffset(15 * time.Second))
	o.publishNodes(nodes)
	for _, m := range nodes {
		o.startTask(o.drawOffset(time.Second), func() { o.restartPod(m) })
	}
	return nil
}

func (o *orchestrator) publishNodes(nodes []*machine) {
	if slices.ContainsFunc(nodes, func(m *machine) bool { return !m.isInDNS }) {
		o.changeNodeList(func() {
			for _, m := range nodes {
				m.isInDNS = true
			}
		})
	}
}

// rollBackCanary deploys a higher SchemaVersion to one node, and rolls that back. If an instance then has no node that may run it,
// the probes must show that. The operator then deploys the higher version everywhere.
func (o *orchestrator) rollBackCanary() error {
	const detectionTimeout = 5 * time.Second
	nodes := o.listNodes()
	canary := nodes[0]
	deployVersion := func(m *machine, change int) {
		_ = o.stopNode(m) // The node returns with its disk.
		m.schemaVersion += change
		m.Tracef("gets schema version %d", m.schemaVersion)
		m.Start()
	}
	deployVersion(canary, 1)
	o.Sleep(o.drawOffset(8 * time.Second))
	o.isCanaryRolledBack = true
	deployVersion(canary, -1)
	o.Sleep(detectionTimeout + time.Second)
	if stalled := o.monitor.findStalledInstance(detectionTimeout); stalled != "" {
		o.Counters["canary_stalled_instance"]++
		if checkReady(nodes...) == nil {
			return fmt.Errorf("G10: every node is ready, but %s has committed nothing for %s: %s",
				stalled, detectionTimeout, describeReplicas(o.Instances, stalled))
		}
	}
	for _, m := range nodes {
		deployVersion(m, 1)
		if err := o.waitUntilReady(m); err != nil {
			return err
		}
		o.isCanaryRolledBack = false
	}
	for _, m := range o.machines {
		m.schemaVersion = canary.schemaVersion
	}
	return nil
}
