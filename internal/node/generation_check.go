package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/membership"
)

// A restore can replace all nodes of a group while they are down or paused, and they still form a majority when they return. So after a start
// on an existing disk, and after a pause, a node's engines commit nothing until it has merged the records of the service's other nodes, which
// have the generations (journal/generation-check.md). A node that refuses the connection is skipped.

const (
	// generationCheckTimeout bounds the wait for DNS and for nodes that do not answer.
	generationCheckTimeout = 2 * time.Second
	// minPauseDuration is the delay of a quiescent node's tick from which the node counts as paused.
	minPauseDuration = time.Second
	// maxGenerationCheckDials allows for a first dial on a link that its peer has closed during the pause.
	maxGenerationCheckDials = 2
)

// generationCheck is the state of that wait. Node.mutex guards it, except for validUntil.
type generationCheck struct {
	// validUntil is the monotonic time until which engines commit without waiting. It is 0 during a check, and before the first reconcile.
	validUntil atomic.Int64
	// dialCounts counts the dials of each target since startTime. It is nil unless a check is running.
	dialCounts map[string]int
	startTime  time.Duration
}

// isGenerationCheckDue is engine.Options.IsGenerationCheckDue. It notices a pause before the reconciler has run again.
func (n *Node) isGenerationCheckDue() bool {
	return int64(n.getTime()) >= n.generationCheck.validUntil.Load()
}

// waitForGenerationCheck is engine.Options.WaitForGenerationCheck. Its own timeout applies only if the reconciler has stopped.
func (n *Node) waitForGenerationCheck(ctx context.Context) {
	n.signal.Notify()
	n.waitAtMost(ctx, 2*generationCheckTimeout, func() bool { return !n.isGenerationCheckDue() })
}

// advanceGenerationCheck follows reconcileRecord in each reconcile.
func (n *Node) advanceGenerationCheck() {
	check, now := &n.generationCheck, n.getTime()
	isDue := int64(now) >= check.validUntil.Load()
	if isDue && check.dialCounts == nil && n.hasRecord() && n.isFormed() && n.getReplicaCount() > 1 && !n.options.isRecovery {
		check.dialCounts, check.startTime = map[string]int{}, now
		check.validUntil.Store(0)
	}
	if check.dialCounts != nil {
		isComplete := now-check.startTime >= generationCheckTimeout || n.requestCurrentRecords()
		if !isComplete {
			return
		}
		n.acceptLocks() // It publishes the generations that reconcileRecord has just raised.
		n.closeReplacedReportConns()
		check.dialCounts = nil
	}
	check.validUntil.Store(int64(now + n.options.Limits.Replication.ElectionTimeout + minPauseDuration))
}

// requestCurrentRecords dials each node to which no connection has opened since the check began, because an earlier one can deliver
// frames from before the restore. It reports whether each node has either answered or refused.
func (n *Node) requestCurrentRecords() (isComplete bool) {
	check, members, service := &n.generationCheck, &n.members, n.getService()
	if service.DNS != "" {
		if !n.discovery.hasAnswerSince(service, check.startTime, n.signal.Notify) {
			return false
		}
		members.addresses, members.lookupErr = n.discovery.listAddresses(service)
	}
	isComplete = true
	newConns := n.findNewReportConns()
	for _, target := range members.listTargets() {
		switch conn := newConns[target]; {
		case service.Instances == 0 && !n.targets.neighbors[target]:
		case conn != nil:
			isComplete = isComplete && n.hasMergedRecordOf(conn)
		case members.nextDialTimes[target] < 0:
			isComplete = false
		case check.dialCounts[target] < maxGenerationCheckDials:
			check.dialCounts[target]++
			members.nextDialTimes[target], isComplete = -1, false
			members.network.Dial(target, "")
		}
	}
	return isComplete
}

// findNewReportConns returns the outbound connections that have opened since the check began, by their target.
func (n *Node) findNewReportConns() map[string]*reportConn {
	newConns := map[string]*reportConn{}
	for _, conn := range n.members.conns {
		if conn.IsOutbound() && conn.openTime >= n.generationCheck.startTime {
			newConns[conn.Peer()] = conn
		}
	}
	return newConns
}

// hasMergedRecordOf reports whether the peer of conn has reported, and has no record that this node has yet to merge.
func (n *Node) hasMergedRecordOf(conn *reportConn) bool {
	received := &conn.report
	isUnrelated := conn.node == "" || received.Layout != n.layout || received.Formation == membership.Unformed
	return received.Node != "" && (isUnrelated || conn.isMerged || slices.Contains([]uint64{0, n.record.digest}, received.RecordDigest))
}

// closeReplacedReportConns leaves one outbound connection to each node that the check has dialed again.
func (n *Node) closeReplacedReportConns() {
	newConns := n.findNewReportConns()
	for _, conn := range n.members.conns {
		switch replacement := newConns[conn.Peer()]; {
		case !conn.IsOutbound() || replacement == nil || replacement == conn:
		case replacement.report.Node == "": // Without a connection that has reported, the peer would count as crashed.
			replacement.Close()
		default:
			conn.Close()
		}
	}
}
