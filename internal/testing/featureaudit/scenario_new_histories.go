package main

import (
	"syscall"
	"time"
)

// runNewHistoryScenario loses disks while a bucket fails, so that the histories of an instance overlap or are incomplete.
func runNewHistoryScenario(d *driver) {
	faults := createBucketArchive(d)
	refuseRequests, applyRequestsLate := faults[0], faults[len(faults)-1]
	nodes := d.listNodes(calleeService)
	restoreAfterLoss := func(lossStart time.Time, undoFault func()) {
		lostAt := d.loseAllDisks(calleeService, undoFault)
		d.recordServiceRestore(lossStart, lostAt, d.repeatCommand(getRestoreArguments(calleeService)...))
	}
	d.runLosses(func() {
		// Objects of the lost nodes arrive during and after the restore.
		start, undo := time.Now(), applyRequestsLate(nodes)
		time.Sleep(3 * time.Second)
		restoreAfterLoss(start, undo)
	}, func() {
		// The second loss precedes the first base copy of the restored service, or follows it closely.
		start := time.Now()
		restoreAfterLoss(start, func() {})
		undo := refuseRequests(nodes[:1+d.drawIndex(len(nodes))])
		time.Sleep(d.drawDuration(0, 2*time.Second))
		restoreAfterLoss(start, undo)
	}, func() { d.forceRemainingReplicas(d.nodes) })
}

// runForcedTailScenario forces replicas that callers still reached while they had no majority. Their logs end with runs that were never
// committed, of calls that the lost majority has run too. The report must list each one whose caller has another response.
func runForcedTailScenario(d *driver) {
	createDirectoryArchive(d)
	d.runLosses(func() { d.forceRemainingReplicas(d.listNodes(calleeService)) })
}

// forceRemainingReplicas loses two of three disks, after a time in which the third node was cut off from peers. The archive is thus ahead of it.
func (d *driver) forceRemainingReplicas(peers []*node) {
	nodes, start := d.listNodes(calleeService), time.Now()
	heal := dropPackets(nodes[0], peers, true)
	time.Sleep(4 * time.Second)
	stopNodes(syscall.SIGKILL, nodes[1:]...)
	lostAt := time.Now()
	heal()
	for _, n := range nodes[1:] {
		removeDisk(n)
		d.startNode(n)
	}
	time.Sleep(2 * time.Second)
	for _, name := range d.record.Instances {
		d.repeatCommand("force", name, "--yes")
	}
	d.recordServiceRestore(start, lostAt, d.repeatCommand(getRestoreArguments(calleeService)...))
}
