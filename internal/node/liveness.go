package node

import (
	"bytes"
	"cmp"
	"slices"
	"time"
)

// A node sends its report to every connection when it changes, but does not keep repeating it, so its periodic traffic does not grow
// with the size of its service (journal/report-probes.md). Instead it presumes that a peer with an open connection is alive, until
// one of these makes the connection doubted:
//
//   - It is the connection's turn. A node doubts one in each reportInterval, and less often the more nodes share a group with it,
//     since those notice an unresponsive period first.
//   - The peer shares a group with this node, and its replication frames have stopped.
//   - The peer holds no replica, so that no node expects its frames, and it follows this node in the cyclic order of names.
//   - A node of the service, or this one, reports the peer as not answering.
//   - This node has just found that a peer does not answer, and so may be on one side of a partition.
//
// A doubted connection is probed once in each reportInterval, and the peer answers with its report. Its lastReceivedAt advances only
// with frames, as does that of a peer which answers no probes and repeats its report instead.

// changeRepeatTime is how long a changed report is repeated to every connection, because a frame may be lost.
const changeRepeatTime = 5 * reportInterval / 2

// A change of the report waits while the previous one, times its connections, has used up reportBytesPerSecond. The node that runs
// "init" has a connection to every other one, and a report that lists them all.
const (
	reportBytesPerSecond = 4 << 20
	// minPacedReportBytes is the total below which no change waits.
	minPacedReportBytes = 256 << 10
)

// probeFrame asks for the receiver's report. Only a node whose report has AnswersProbes gets one.
var probeFrame = []byte(`{"probe":true}`)

// livenessReport is the part of a report that replaces its repetitions.
type livenessReport struct {
	// AnswersProbes also says that the sender needs no repetitions of an unchanged report.
	AnswersProbes bool `json:"answers_probes,omitempty"`
	// NotAnswering lists, sorted, the nodes that have a connection to the sender, but do not answer its probes.
	NotAnswering []string `json:"unheard,omitempty"`
}

// doubt says why the peer of a connection is not presumed alive. Its next frame clears it.
type doubt int

const (
	noDoubt doubt = iota
	// reportedDoubt follows from a NotAnswering list. It adds the peer to no further list, since each change of a report reaches all nodes.
	reportedDoubt
	ownDoubt
)

// connLiveness is the state of the probes of one connection.
type connLiveness struct {
	doubt         doubt
	nextProbeTime time.Duration
}

// livenessState is the state of the probes of all connections.
type livenessState struct {
	notAnswering []string
	// turnCount rotates the connection that is doubted at nextTurnTime.
	turnCount    int
	nextTurnTime time.Duration
}

// getRepeatTime returns when something that is done now is due again. The tick that repeats it can be early.
func getRepeatTime(now time.Duration) time.Duration { return now + reportInterval - tickInterval/2 }

// checkLiveness runs on each tick, before anything reads lastReceivedAt.
func (t *memberTable) checkLiveness() {
	n, now := t.node, t.node.getTime()
	var unresponsiveDurations map[string]time.Duration
	if n.replicas != nil {
		unresponsiveDurations = n.replicas.GetUnresponsiveDurations()
	}
	if now >= t.nextTurnTime && len(t.conns) > 0 {
		t.turnCount, t.nextTurnTime = t.turnCount+1, getRepeatTime(now)+time.Duration(len(unresponsiveDurations))*reportInterval
		t.conns[(uint64(t.turnCount)+n.processID>>1)%uint64(len(t.conns))].doubt = ownDoubt
	}
	// The first start and a shutdown decide from who responds now.
	doubtsAll := t.updateNotAnswering() || !n.isFormed() || n.isLeaving
	reported := slices.Clone(t.notAnswering)
	for _, m := range t.byName {
		if now-m.lastReceivedAt <= responseTimeout {
			reported = append(reported, m.report.NotAnswering...)
		}
	}
	if conn := t.findSuccessorConn(); conn != nil && len(conn.report.Held) == 0 && now >= conn.nextProbeTime {
		conn.doubt = ownDoubt
	}
	for _, conn := range t.conns {
		switch sender, unresponsiveDuration := t.findSender(conn), unresponsiveDurations[conn.node]; {
		case !conn.report.AnswersProbes:
			continue
		case doubtsAll || unresponsiveDuration > reportInterval:
			conn.doubt = ownDoubt
		case slices.Contains(reported, conn.node):
			conn.doubt = max(conn.doubt, reportedDoubt)
		case conn.doubt == noDoubt:
			if conn.lastReceivedAt = max(conn.lastReceivedAt, now-unresponsiveDuration); sender != nil {
				sender.lastReceivedAt = max(sender.lastReceivedAt, conn.lastReceivedAt)
			}
		}
		if conn.doubt != noDoubt && now >= conn.nextProbeTime {
			conn.nextProbeTime = getRepeatTime(now)
			conn.Send(probeFrame)
		}
	}
}

// findSuccessorConn returns a connection to the node that follows this one in the cyclic order of names, or nil.
func (t *memberTable) findSuccessorConn() *reportConn {
	var first, next *reportConn
	for _, conn := range t.conns {
		if t.findSender(conn) == nil {
			continue
		}
		if first == nil || conn.node < first.node {
			first = conn
		}
		if conn.node > t.node.options.Self.Name && (next == nil || conn.node < next.node) {
			next = conn
		}
	}
	return cmp.Or(next, first)
}

// updateNotAnswering reports whether the list has gained a node.
func (t *memberTable) updateNotAnswering() (hasGrown bool) {
	var notAnswering []string
	for _, conn := range t.conns {
		isOverdue := t.node.getTime()-conn.lastReceivedAt > t.node.scaleTimeout(suspicionTimeout)
		if conn.doubt == ownDoubt && conn.report.AnswersProbes && conn.node != "" && isOverdue {
			notAnswering, hasGrown = append(notAnswering, conn.node), hasGrown || !slices.Contains(t.notAnswering, conn.node)
		}
	}
	slices.Sort(notAnswering)
	t.notAnswering = slices.Compact(notAnswering)
	return hasGrown
}

// sendReport sends the encoded report of this node if it has changed or is due.
func (t *memberTable) sendReport(encoded []byte) {
	n, now, hasChanged := t.node, t.node.getTime(), !bytes.Equal(encoded, t.published)
	// On a congested node, changes wait for the next repetition. Each is a packet to every node of the service. A successor
	// that misses the start of a handover would count a failover, and one that misses its end would dial every peer.
	isHandingOver := slices.ContainsFunc(n.running, func(running *instance) bool { return running.isStopping })
	canSendChange := n.timeoutFactor <= 2 && now >= t.nextChangeTime || n.isLeaving || isHandingOver || t.wasHandingOver
	if t.wasHandingOver = isHandingOver; now < t.nextReportTime && (!hasChanged || !canSendChange) {
		return
	}
	if t.published, t.nextReportTime = encoded, getRepeatTime(now); hasChanged {
		t.repeatEndTime = now + changeRepeatTime
		t.nextChangeTime = now + time.Duration(max(len(encoded)*len(t.conns)-minPacedReportBytes, 0))*time.Second/reportBytesPerSecond
	}
	for _, conn := range t.conns {
		if now < t.repeatEndTime || !conn.report.AnswersProbes || !n.hasTimeouts() {
			conn.Send(encoded)
		}
	}
}
