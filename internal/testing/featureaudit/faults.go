package main

import (
	"context"
	"log"
	"syscall"
	"time"
)

type faultKind string

const (
	faultKill             faultKind = "kill"
	faultKillAll          faultKind = "kill of all nodes"
	faultShutdown         faultKind = "shutdown"
	faultFreeze           faultKind = "freeze"
	faultDiskLoss         faultKind = "disk loss"
	faultIsolation        faultKind = "partition from all nodes"
	faultReplicaPartition faultKind = "partition from the replicas"
	faultOneWayPartition  faultKind = "one-way partition"
	faultTotalLoss        faultKind = "loss of all disks"
	faultArchive          faultKind = "archive fault"
	faultPostgreSQLCrash  faultKind = "crash of PostgreSQL"
)

var nodeFaults = []faultKind{
	faultKill, faultKillAll, faultShutdown, faultFreeze, faultFreeze, faultDiskLoss, faultIsolation, faultReplicaPartition, faultOneWayPartition,
}

type fault struct {
	period
	Kind faultKind
	Node string
}

// canHideTakeover says whether the node keeps its memory while other nodes take its instances over.
func (f fault) canHideTakeover() bool {
	return f.Kind == faultFreeze || f.Kind == faultIsolation || f.Kind == faultReplicaPartition || f.Kind == faultOneWayPartition
}

// recordFault records the time that inject takes.
func (d *driver) recordFault(kind faultKind, nodeName string, inject func()) {
	start := time.Now()
	log.Printf("fault begins: %s, %s", kind, nodeName)
	inject()
	log.Printf("fault ends: %s, %s", kind, nodeName)
	appendRecord(d, &d.record.Faults, fault{period{start, time.Now()}, kind, nodeName})
}

// newFaultLoop returns a task that injects the kinds in random order into service, one at a time.
func (d *driver) newFaultLoop(service string, kinds ...faultKind) func(context.Context) {
	var remaining []faultKind
	return d.newClosedLoop(3*time.Second, func() {
		if len(remaining) == 0 {
			remaining = append(remaining, kinds...)
		}
		index := d.drawIndex(len(remaining))
		kind := remaining[index]
		remaining = append(remaining[:index], remaining[index+1:]...)
		n := drawItem(d, d.listNodes(service)...)
		d.recordFault(kind, n.Name, func() { d.injectFault(kind, n, d.drawDuration(time.Second, 5*time.Second)) })
		// Two faults may overlap in their effects, but no disk is lost before every other replica is complete.
		d.waitForReplicas(service)
	})
}

// addNodeFaults returns tasks and a fault loop for each service.
func (d *driver) addNodeFaults(tasks ...func(context.Context)) []func(context.Context) {
	return append(tasks, d.newFaultLoop(callerService, nodeFaults...), d.newFaultLoop(calleeService, nodeFaults...))
}

func (d *driver) injectFault(kind faultKind, n *node, duration time.Duration) {
	var undo func()
	switch nodes := d.listNodes(n.Service); kind {
	case faultFreeze:
		requireNoError(n.process.Signal(syscall.SIGSTOP))
		undo = func() { requireNoError(n.process.Signal(syscall.SIGCONT)) }
	case faultIsolation:
		undo = dropPackets(n, d.nodes, true)
	case faultReplicaPartition, faultOneWayPartition:
		undo = dropPackets(n, nodes, kind == faultReplicaPartition)
	default:
		signal := syscall.SIGKILL
		if kind == faultShutdown {
			signal = syscall.SIGTERM
		}
		if kind != faultKillAll {
			nodes = []*node{n}
		}
		stopNodes(signal, nodes...)
		if kind == faultDiskLoss {
			removeDisk(n)
		}
		undo = func() {
			for _, n := range nodes {
				d.startNode(n)
			}
		}
	}
	time.Sleep(duration)
	undo()
}
