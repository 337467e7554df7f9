package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// One pass sends the record to recordFanOut connections apart from new ones, or to one of each connsPerRecord. The others get it from those.
const (
	recordFanOut   = 4
	connsPerRecord = 32
)

// A record of over maxPromptRecordBytes is decoded by a later pass of the reconciler, which takes maxRecordsPerPass of them.
const (
	maxPromptRecordBytes = 16 << 10
	maxRecordsPerPass    = 8
)

// recordFramePrefix begins a frame that has a recordFrame instead of a report. Only a node that reports a digest gets one.
var recordFramePrefix = []byte(`{"record":`)

type recordFrame struct {
	Record membership.Record `json:"record"`
}

// recordCopy is the node's copy of its service's record. The node acts on it at once, and saves it in the background, so a
// slow or full disk delays only what needs unanimity. Node.mutex guards it.
type recordCopy struct {
	membership.Record
	digest, savedDigest uint64
	// base is the record that was loaded, or the latest one at which no sole voter waited (sole_voter.go).
	base       membership.Record
	baseDigest uint64
	// frame is Record, encoded as a recordFrame.
	frame    []byte
	isSaving bool
	// nextSaveTime follows a failure, and nextSendTime a pass of sendRecord with the same digest.
	nextSaveTime, nextSendTime time.Duration
}

// hasRecord is false for a single copy that has never been replicated, whose record only mirrors the directory.
func (n *Node) hasRecord() bool { return n.replicas != nil }

func (n *Node) getReplicaCount() int { return n.record.GetReplicaCount() }

// isFormed reports whether the service's instances have been created.
func (n *Node) isFormed() bool { return n.record.Formation == membership.Formed }

// isMember reports whether the record of a formed service places replicas on this node.
func (n *Node) isMember() bool {
	own, _ := n.record.FindNode(n.options.Self.Name)
	return n.isFormed() && own.State == membership.Active
}

func (n *Node) setRecord(next membership.Record) {
	previous := n.record.Record
	if n.record.digest != 0 && next.Equals(previous) {
		return
	}
	encoded, digest := next.Encode()
	n.record.Record, n.record.digest, n.record.nextSendTime = next, digest, 0
	n.record.frame = slices.Concat(recordFramePrefix, encoded, []byte("}"))
	n.sharedRecord.Store(&next)
	if next.Deployment != previous.Deployment {
		n.mux.SetDeployment(next.Deployment)
	}
	if next.Deployment != previous.Deployment || next.DatabaseFormat != previous.DatabaseFormat {
		for _, name := range slices.Sorted(maps.Keys(n.instances)) {
			if running := n.instances[name].engine; running != nil {
				running.Wake() // It may raise the format of its database.
			}
		}
	}
	if next.Deployment != previous.Deployment || next.Formation != previous.Formation {
		for _, conn := range n.members.conns {
			n.members.admitSender(conn)
		}
	}
	n.signal.Notify()
}

// findListedAddress is mux.Options.FindMember.
func (n *Node) findListedAddress(name string) string {
	if record := n.sharedRecord.Load(); record != nil && n.getService().DNS == "" {
		if node, _ := record.FindNode(name); len(node.Addresses) > 0 {
			return node.Addresses[0]
		}
	}
	return ""
}

// loadRecord precedes the opening of the log. Without a usable file, the record comes from the other nodes again.
func (n *Node) loadRecord() error {
	stored, err := membership.Load(n.options.Environment.FileSystem, n.getReplicaDirectory())
	switch {
	case base.GetCode(err) == base.CodeCorrupt:
		n.logger.Warn("the membership file is damaged, and is replaced with the record of the other nodes", "error", err)
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return addStorageCode(err)
	case stored.Node != n.options.Self.Name || stored.Layout != n.layout:
		return base.Errorf(base.CodeWrongDatabase, "%s belongs to node %q of service %q, not to node %q of service %q",
			n.getReplicaDirectory(), stored.Node, stored.Layout, n.options.Self.Name, n.layout)
	}
	n.update(func() {
		n.setRecord(stored.Record)
		n.record.savedDigest, n.record.base, n.record.baseDigest = n.record.digest, n.record.Record, n.record.digest
		n.mux.SetDeployment(n.record.Deployment)
	})
	return nil
}

func (n *Node) saveRecord() {
	record := &n.record
	if record.isSaving || record.digest == record.savedDigest || n.getTime() < record.nextSaveTime ||
		!n.init.isDiscarding && (record.Formation == membership.Unformed || n.awaitsDepartedNode()) {
		return
	}
	record.isSaving = true
	stored, digest := membership.Stored{Node: n.options.Self.Name, Layout: n.layout, Record: record.Record}, record.digest
	n.scheduler.Go(func() {
		err := membership.Save(n.options.Environment.FileSystem, n.getReplicaDirectory(), stored)
		n.update(func() {
			if record.isSaving = false; err == nil {
				record.savedDigest, record.nextSaveTime = digest, 0
			} else {
				if record.nextSaveTime == 0 {
					n.logger.Warn("saving the membership file failed, and is repeated", "error", err)
				}
				record.nextSaveTime = n.getTime() + reportInterval
			}
			notifyAll(&n.fileTaskWaiters)
		})
	})
}

// sendRecord sends the record to a few of the nodes whose reports have another digest.
func (n *Node) sendRecord() {
	record, conns, now := &n.record, n.members.conns, n.getTime()
	if record.Formation == membership.Unformed || len(conns) == 0 {
		return
	}
	remainingCount, offset := 0, 0
	if now >= record.nextSendTime {
		remainingCount, offset, record.nextSendTime = max(recordFanOut, len(conns)/connsPerRecord), n.random.IntN(len(conns)), now+tickInterval/2
	}
	isSent := map[string]bool{}
	for index := range conns {
		conn := conns[(offset+index)%len(conns)]
		if conn.report.RecordDigest == 0 || conn.report.RecordDigest == record.digest || conn.report.ProcessID == n.processID {
			continue
		}
		isDue := remainingCount > 0 && !isSent[conn.report.Node] && (conn.sentDigest != record.digest || now >= conn.resendTime)
		if !isDue && conn.sentDigest != 0 {
			continue
		}
		conn.Send(n.encodeRecordFor(conn))
		conn.sentDigest, conn.resendTime, isSent[conn.report.Node] = record.digest, now+reportInterval, true
		remainingCount--
	}
}

// encodeRecordFor omits what the peer of conn is known to have. Every node changes its entry at a first start, so whole records
// would cost each node time in proportion to the square of their number.
func (n *Node) encodeRecordFor(conn *reportConn) []byte {
	record, m := &n.record, n.members.findSender(conn)
	if m == nil || len(m.knownRecord.Nodes) == 0 || record.Deployment == 0 || m.knownRecord.Deployment != record.Deployment ||
		conn.report.Deployment != record.Deployment {
		return record.frame
	}
	encoded, _ := record.Subtract(m.knownRecord).Encode()
	return slices.Concat(recordFramePrefix, encoded, []byte("}"))
}

func decodeRecordFrame(frame []byte) (received *membership.Record, isRecord bool, err error) {
	if !bytes.HasPrefix(frame, recordFramePrefix) {
		return nil, false, nil
	}
	var decoded recordFrame
	err = json.Unmarshal(frame, &decoded)
	return &decoded.Record, true, errors.Join(err, decoded.Record.Validate())
}

// decodeLargeRecords decodes a few of the waiting frames. A node that runs "init" gets a record from every other node, faster than it can
// decode them, so a connection's later frame replaces its earlier one.
func (t *memberTable) decodeLargeRecords() {
	remainingCount := maxRecordsPerPass
	for range t.conns {
		t.nextDecodeIndex = (t.nextDecodeIndex + 1) % len(t.conns)
		conn := t.conns[t.nextDecodeIndex]
		if conn.recordFrame == nil {
			continue
		}
		if received, _, err := decodeRecordFrame(conn.recordFrame); err == nil {
			conn.record = received
		} else {
			t.node.logger.Warn("a node has sent an invalid record", "peer", conn.Peer(), "error", err)
		}
		conn.recordFrame = nil
		if remainingCount--; remainingCount == 0 {
			t.node.signal.Notify()
			return
		}
	}
}

// mergeRecords merges the records that have arrived from nodes of this deployment, or of the one that this node joins.
func (n *Node) mergeRecords() {
	n.members.decodeLargeRecords()
	var received []membership.Record
	for _, conn := range n.members.conns {
		if conn.record == nil || conn.report.Layout != n.layout || !n.acceptsRecord(conn.record) {
			continue
		}
		if n.record.Deployment == 0 { // The id decides which further records are accepted.
			n.setRecord(n.record.Merge(*conn.record))
		} else {
			received = append(received, *conn.record)
		}
		if m := n.members.findSender(conn); m != nil && len(conn.record.Nodes) >= len(m.knownRecord.Nodes) {
			m.knownRecord = *conn.record
		}
		conn.record, conn.isMerged = nil, true
	}
	if len(received) > 0 {
		for _, other := range received[1:] {
			received[0] = received[0].Merge(other)
		}
		n.setRecord(n.record.Merge(received[0]))
	}
	own, _ := n.record.FindNode(n.options.Self.Name)
	for _, conn := range n.members.conns {
		if m := n.members.findSender(conn); m != nil {
			isEqual := conn.report.RecordDigest == n.record.digest
			if m.isMerged = m.isMerged || conn.isMerged || isEqual || conn.report.RecordDigest == 0; isEqual {
				m.knownOwnVersion, m.knownRecord = own.Version, n.record.Record
			}
		}
	}
}

func (n *Node) acceptsRecord(received *membership.Record) bool {
	if received.Deployment == n.record.Deployment && n.record.Formation != membership.Unformed {
		return true
	}
	return n.record.Deployment == 0 && slices.Equal(n.listJoinableDeployments(), []uint64{received.Deployment})
}

// listJoinableDeployments returns the deployments that a node without an id could join. It joins only if there is one.
//
// A connection from another node proves nothing, since that node's DNS answer can be stale and name a process of any
// deployment with the same authority. So this node must have dialed the deployment too. Its own answer can be stale as well, so
// an empty node from DNS needs both directions, or an equal answer at both ends.
func (n *Node) listJoinableDeployments() (joinable []uint64) {
	isUnformed := n.record.Formation == membership.Unformed
	isDialed, hasDialed, dnsDigest := map[uint64]bool{}, map[uint64]bool{}, n.members.computeDNSDigest()
	var candidates []uint64
	for _, conn := range n.members.conns {
		r := &conn.report
		if r.Layout != n.layout || r.RecordDigest == 0 || r.Formation == membership.Unformed || r.Deployment == 0 && !isUnformed ||
			!n.mayJoin(directory.ServiceID(r.Deployment)) {
			continue
		}
		hasEqualAnswer := dnsDigest != 0 && r.DNSDigest == dnsDigest
		isDialed[r.Deployment] = isDialed[r.Deployment] || conn.IsOutbound() || hasEqualAnswer
		hasDialed[r.Deployment] = hasDialed[r.Deployment] || !conn.IsOutbound() || hasEqualAnswer || !isUnformed || n.getService().DNS == ""
		if isDialed[r.Deployment] && hasDialed[r.Deployment] {
			candidates = append(candidates, r.Deployment)
		}
	}
	slices.Sort(candidates)
	if joinable = slices.Compact(candidates); len(joinable) > 1 && joinable[0] == 0 { // Those nodes are about to learn the id.
		return joinable[1:]
	}
	return joinable
}

// isUnanimous reports whether every node that is not dead has just reported this node's record, and has saved it.
func (n *Node) isUnanimous() bool {
	disagrees := func(m *member) bool {
		return m == nil || m.report.RecordDigest != n.record.digest || m.report.IsRecordUnsaved
	}
	return n.record.digest == n.record.savedDigest && !slices.ContainsFunc(n.members.listMembers(responseTimeout), disagrees) &&
		!n.hasLiveNode(disagrees)
}

// hasLiveNode reports whether another node of the record is not dead and satisfies matches, which gets nil for an unresponsive one.
func (n *Node) hasLiveNode(matches func(*member) bool) bool {
	return slices.ContainsFunc(n.record.Nodes, func(node membership.Node) bool {
		return node.State != membership.Dead && node.Name != n.options.Self.Name && matches(n.members.findReporting(node.Name))
	})
}

// reconcileRecord brings the record up to date with the directory and with what the other nodes have sent.
func (n *Node) reconcileRecord(isTick bool) {
	n.addListedNodes()
	if !n.hasRecord() {
		n.updateOwnEntry()
		return
	}
	n.followInitRequest()
	n.mergeRecords()
	n.advanceFormation()
	n.raiseDatabaseFormat()
	n.acceptRecordedGenerations()
	n.updateOwnEntry()
	if isTick {
		n.detectDeadNodes()
	}
	n.updateBaseRecord()
	n.saveRecord()
}

func (n *Node) getMembershipStats() (stats base.MembershipStats) {
	if !n.hasRecord() {
		return stats
	}
	if stats.Formed, stats.Replicas = n.isFormed(), n.getReplicaCount(); n.record.Deployment != 0 {
		stats.Deployment = fmt.Sprintf("%016x", n.record.Deployment)
	}
	stats.DatabaseFormat, stats.KeepsOldFormats = max(n.record.DatabaseFormat, record.Format7), n.options.KeepsOldFormats
	if lock := n.getLock(); lock != nil {
		stats.Lock = lock.ID.String()
	}
	for _, node := range n.record.Nodes {
		stats.Nodes = append(stats.Nodes, base.MemberNodeStats{Node: node.Name, State: string(node.State), Responding: n.members.isReporting(node.Name)})
	}
	return stats
}
