package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

type reportConn struct {
	base.Conn
	// report is the latest one, and is zero until the first.
	report  report
	encoded []byte
	// node is the sender's name while it is admitted as a member.
	node                     string
	openTime, lastReceivedAt time.Duration
	connLiveness
	load reportedLoad
	// record has arrived and waits to be merged. isMerged says that an earlier one was.
	record   *membership.Record
	isMerged bool
	// sentDigest is that of the record that was last sent, which is not repeated before resendTime.
	sentDigest uint64
	resendTime time.Duration
	// recordFrame is the latest large record, until it is decoded.
	recordFrame []byte
}

func (t *memberTable) listen() error { return t.network.Listen("", t) }

// listTargets returns the name or address of each node of the service.
func (t *memberTable) listTargets() []string {
	targets := slices.Clone(t.addresses)
	for _, listed := range t.node.options.GetDirectory().ListNodes(t.node.options.Self.Service) {
		if listed.Name != t.node.options.Self.Name {
			targets = append(targets, listed.Name)
		}
	}
	return targets
}

// maintainConnections runs on each tick.
func (t *memberTable) maintainConnections() {
	n, now := t.node, t.node.getTime()
	if service := n.getService(); service.DNS != "" {
		t.addresses, t.lookupErr = n.discovery.listAddresses(service)
	}
	isConnected, isRequester := map[string]bool{}, map[string]bool{}
	for _, conn := range t.conns {
		if now-conn.lastReceivedAt > n.scaleTimeout(absenceTimeout) {
			conn.Close()
		}
		isConnected[conn.Peer()] = isConnected[conn.Peer()] || conn.IsOutbound()
		isRequester[conn.Peer()] = isRequester[conn.Peer()] || conn.report.Init != nil
	}
	targets := t.listTargets()
	maps.DeleteFunc(t.foreignTargets, func(target string, _ bool) bool { return !slices.Contains(targets, target) })
	hasDNS, dialsAll := n.getService().DNS != "", n.getService().Instances > 0 || n.isGateOpener() ||
		n.isRecoveringWithoutLog() || len(n.init.calls) > 0 || n.init.successorCallCount > 0 || n.isRestoring()
	isDialed := func(name string) bool { // Single copies have no neighbors, and get the deployment id from the first nodes.
		return dialsAll || n.targets.neighbors[name] || isRequester[name] || n.awaitsFormatFrom(name) ||
			n.record.Deployment == 0 && slices.Contains(targets[:min(len(targets), directory.DefaultReplicas)], name)
	}
	for _, node := range n.record.Nodes { // A node that the directory or DNS omits can still hold replicas.
		switch {
		case node.Name == n.options.Self.Name || node.State == membership.Dead || !isDialed(node.Name) || n.isListed(node):
		case hasDNS:
			targets = append(targets, node.Addresses...)
		default:
			targets = append(targets, node.Name)
		}
	}
	for _, target := range targets {
		if next := t.nextDialTimes[target]; isDialed(target) && !isConnected[target] && next >= 0 && next <= now {
			t.nextDialTimes[target] = -1
			t.network.Dial(target, "")
		}
	}
	maps.DeleteFunc(t.nextDialTimes, func(_ string, next time.Duration) bool { return next >= 0 && next <= now })
	maps.DeleteFunc(t.byName, func(_ string, m *member) bool {
		return m.report.IsMovable && now-m.lastReceivedAt > crashIsolationTimeout
	})
}

func (t *memberTable) HandleOpen(conn base.Conn) {
	t.node.update(func() {
		opened := &reportConn{Conn: conn, openTime: t.node.getTime(), lastReceivedAt: t.node.getTime()}
		t.conns, t.byConn[conn] = append(t.conns, opened), opened
		if conn.IsOutbound() {
			t.nextDialTimes[conn.Peer()] = t.node.getTime() + redialInterval
			delete(t.foreignTargets, conn.Peer())
		}
		if t.published != nil {
			conn.Send(t.published)
		}
	})
}

func (t *memberTable) HandleDialError(peer string, err error) {
	t.node.update(func() {
		t.nextDialTimes[peer] = t.node.getTime() + redialInterval
		if !errors.Is(err, mux.ErrOtherDeployment) {
			delete(t.foreignTargets, peer)
		} else if !t.foreignTargets[peer] {
			t.foreignTargets[peer] = true
			t.node.logger.Warn("a node of another deployment is refused", "peer", peer, "error", err)
		}
	})
}

func (t *memberTable) HandleClose(conn base.Conn, _ error) {
	t.node.update(func() {
		if closed := t.byConn[conn]; closed != nil {
			if m := t.byName[closed.report.Node]; m != nil { // A node that discards its record closes its connections.
				m.knownRecord = membership.Record{}
			}
			t.setConnNode(closed, "")
			t.conns = slices.DeleteFunc(t.conns, func(other *reportConn) bool { return other == closed })
			delete(t.byConn, conn)
		}
	})
}

func (t *memberTable) setConnNode(conn *reportConn, node string) {
	if conn.node != "" {
		if t.connCounts[conn.node]--; t.connCounts[conn.node] == 0 {
			delete(t.connCounts, conn.node)
		}
	}
	if conn.node = node; node != "" {
		t.connCounts[node]++
	}
}

func (t *memberTable) HandleFrame(conn base.Conn, frame []byte) {
	n := t.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	source := t.byConn[conn]
	if source == nil || len(frame) == 0 {
		return
	}
	if bytes.Equal(frame, probeFrame) {
		conn.Send(t.published)
		return
	}
	if source.receiveLoad(frame, n.getTime()) || n.receiveMove(frame) {
		return
	}
	if !bytes.Equal(source.encoded, frame) {
		previous, previousEncoded := source.report, source.encoded
		err := t.decodeFrame(source, frame)
		// The next tick reads the contacts. In an outage of another service, they change several times a second on every node.
		previous.Contacts = source.report.Contacts
		if isRecord := bytes.Equal(source.encoded, previousEncoded); isRecord || n.isQuiescent || !reflect.DeepEqual(&previous, &source.report) {
			n.signal.Notify()
		}
		if err != nil {
			conn.Close()
			return
		}
	}
	source.lastReceivedAt, source.doubt = n.getTime(), noDoubt
	sender := t.admitSender(source)
	if !n.hasTimeouts() {
		conn.Send(t.published) // No tick repeats it.
	} else if sender != nil && sender.report.Layout == n.layout {
		n.applyReport(&sender.report)
	}
}

// decodeFrame stores the report or the record of frame in source.
func (t *memberTable) decodeFrame(source *reportConn, frame []byte) error {
	if own := &t.node.record; bytes.Equal(frame, own.frame) { // Several nodes send each change.
		source.record = new(own.Record)
		return nil
	}
	if len(frame) > maxPromptRecordBytes && bytes.HasPrefix(frame, recordFramePrefix) {
		source.recordFrame = append(source.recordFrame[:0], frame...)
		return nil
	}
	if received, isRecord, err := decodeRecordFrame(frame); isRecord {
		if err == nil {
			source.record = received
		}
		return err
	}
	if sender := t.byName[source.node]; sender != nil && bytes.Equal(sender.encoded, frame) { // Another connection has brought it.
		source.report, source.encoded = sender.report, sender.encoded
		return nil
	}
	var received report
	if err := json.Unmarshal(frame, &received); err != nil {
		return err
	}
	if !base.IsAddress(source.Peer()) && received.Node != source.Peer() {
		return fmt.Errorf("the report of node %q names node %q", source.Peer(), received.Node)
	}
	if err := base.ValidateName("node", received.Node); err != nil {
		return err
	}
	if err := t.node.checkRelease(&received); err != nil {
		return err
	}
	source.report, source.encoded = received, bytes.Clone(frame)
	return nil
}

// admitSender returns the member that has sent the latest report of source, or nil if that is this node or belongs to no
// deployment or another one. Such a node can have the name of a member.
func (t *memberTable) admitSender(source *reportConn) *member {
	n, received := t.node, &source.report
	hasOtherRecord := n.hasRecord() && received.RecordDigest != 0 && (received.Deployment != n.record.Deployment ||
		(received.Formation == membership.Unformed) != (n.record.Formation == membership.Unformed))
	if hasOtherRecord && received.ProcessID != n.processID {
		t.setConnNode(source, "")
	} else {
		t.setConnNode(source, received.Node)
	}
	if source.node == "" || source.node == n.options.Self.Name {
		return nil
	}
	sender := t.byName[received.Node]
	if sender == nil || sender.report.ProcessID != received.ProcessID {
		sender = &member{firstReceivedAt: n.getTime()}
		t.byName[received.Node] = sender
		if received.Layout != n.layout {
			n.logger.Error("a node has other settings for the service, and is ignored", "peer", received.Node, "settings", received.Layout)
		}
	}
	sender.report, sender.encoded, sender.lastReceivedAt = *received, source.encoded, max(sender.lastReceivedAt, source.lastReceivedAt)
	if base.IsAddress(source.Peer()) {
		n.mux.SetAddress(received.Node, source.Peer())
	}
	return sender
}

// findSender returns the member whose process is at the other end of conn, or nil.
func (t *memberTable) findSender(conn *reportConn) *member {
	if m := t.byName[conn.node]; m != nil && m.report.ProcessID == conn.report.ProcessID {
		return m
	}
	return nil
}
