package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

const (
	// reportInterval is how often an unchanged report is repeated.
	reportInterval = time.Second
	// responseTimeout is the silence after which a node is not counted on to take an instance.
	responseTimeout = 3 * time.Second
	// absenceTimeout is the silence after which a connection is closed, and a node that DNS omits is suspected.
	absenceTimeout = 10 * time.Second
	// settleTime is how long a node must have been up to get instances from nodes that can keep them.
	settleTime     = 2 * time.Second
	redialInterval = 500 * time.Millisecond
)

// report is what a node tells the other nodes of its service about itself. It is encoded as JSON.
type report struct {
	Node      string `json:"node"`
	ProcessID uint64 `json:"process_id"`
	Layout    string `json:"layout"`
	Host      string `json:"host,omitempty"`
	Zone      string `json:"zone,omitempty"`
	// IsMovable is false for a pinned node.
	IsMovable  bool `json:"is_mobile,omitempty"`
	IsObserver bool `json:"is_observer,omitempty"`
	IsLeaving  bool `json:"is_leaving,omitempty"`
	healthReport
	IsFormed  bool `json:"is_formed,omitempty"`
	WantsInit bool `json:"wants_init,omitempty"`
	// Deployment, Formation and RecordDigest describe the sender's record. The digest is 0 if it has none: it is of an
	// older release, an observer or a single copy.
	Deployment   uint64               `json:"deployment,omitempty"`
	Formation    membership.Formation `json:"formation,omitempty"`
	RecordDigest uint64               `json:"record_digest,omitempty"`
	// IsRecordUnsaved is reported only until the service has formed and has an id.
	IsRecordUnsaved bool `json:"is_record_unsaved,omitempty"`
	// PlacementDigest identifies the placement in effect, and DNSDigest the latest answer of DNS.
	PlacementDigest uint64 `json:"placement_digest,omitempty"`
	DNSDigest       uint64 `json:"dns_digest,omitempty"`
	// Witness is a node of another service that knows this one, although the sender does not.
	Witness string `json:"witness,omitempty"`
	// Restored lists the instances of which the node has a database file, and of which it knows no group.
	Restored []string `json:"restored,omitempty"`
	// Held lists, sorted, the instances of which the node has a replica.
	Held    []string    `json:"held,omitempty"`
	Running []runReport `json:"running,omitempty"`
}

type runReport struct {
	Instance      string `json:"instance"`
	Term          uint64 `json:"term"`
	SchemaVersion int    `json:"schema_version,omitempty"`
	IsReady       bool   `json:"is_ready,omitempty"`
	IsConfined    bool   `json:"is_pinned,omitempty"`
	// Epoch is that of the calls that the instance makes, once it is ready.
	Epoch base.Epoch `json:"epoch,omitempty"`
}

// member is another node of the deployment, or one that cannot say which it belongs to.
type member struct {
	report                report
	encoded               []byte
	firstHeard, lastHeard time.Duration
	// isMerged says that this node's record includes one of that process.
	isMerged bool
	// knownOwnVersion is the latest version of this node's entry that the member has reported to have.
	knownOwnVersion uint64
}

type reportConn struct {
	base.Conn
	// report is the latest one, and is zero until the first.
	report  report
	encoded []byte
	// node is the sender's name while it is admitted as a member.
	node                string
	openTime, lastHeard time.Duration
	// record has arrived and waits to be merged. isMerged says that an earlier one was.
	record   *membership.Record
	isMerged bool
	// sentDigest is that of the record that was last sent, which is not repeated before resendTime.
	sentDigest uint64
	resendTime time.Duration
}

// memberTable exchanges reports with the nodes of the service. It dials all
// of them in a counted service, and otherwise only its neighbors. Node.mutex guards it.
type memberTable struct {
	node    *Node
	network base.Network
	byName  map[string]*member
	conns   []*reportConn
	// nextDialTimes holds when each target may be dialed again, or -1 during its dial.
	nextDialTimes map[string]time.Duration
	// addresses is the latest answer of DNS, and lookupErr the error of the latest lookup.
	addresses []string
	lookupErr error
	// foreignTargets holds the targets whose latest dial has reached another deployment.
	foreignTargets map[string]bool
	published      []byte
	// nextReportTime is when published is repeated.
	nextReportTime time.Duration
}

func newMemberTable(n *Node) memberTable {
	return memberTable{
		node: n, network: n.mux.NewNodeEndpoint(mux.ReportProtocol, true), byName: map[string]*member{},
		nextDialTimes: map[string]time.Duration{}, foreignTargets: map[string]bool{},
	}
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
	isConnected := map[string]bool{}
	for _, conn := range t.conns {
		if now-conn.lastHeard > n.scaleTimeout(absenceTimeout) {
			conn.Close()
		}
		isConnected[conn.Peer()] = isConnected[conn.Peer()] || conn.IsOutbound()
	}
	targets := t.listTargets()
	maps.DeleteFunc(t.foreignTargets, func(target string, _ bool) bool { return !slices.Contains(targets, target) })
	hasDNS := n.getService().DNS != ""
	for _, node := range n.record.Nodes { // A node that the directory or DNS omits can still hold replicas.
		switch {
		case node.Name == n.options.Self.Name || node.State == membership.Dead || n.isListed(node):
		case hasDNS:
			targets = append(targets, node.Addresses...)
		default:
			targets = append(targets, node.Name)
		}
	}
	if n.getService().Instances == 0 && !n.isDeploymentChooser() {
		targets = slices.DeleteFunc(targets, func(name string) bool { return !n.targets.neighbors[name] })
	}
	for _, target := range targets {
		if next := t.nextDialTimes[target]; !isConnected[target] && next >= 0 && next <= now {
			t.nextDialTimes[target] = -1
			t.network.Dial(target, "")
		}
	}
	maps.DeleteFunc(t.nextDialTimes, func(_ string, next time.Duration) bool { return next >= 0 && next <= now })
	maps.DeleteFunc(t.byName, func(_ string, m *member) bool { return m.report.IsMovable && now-m.lastHeard > confinementTimeout })
}

func (t *memberTable) HandleOpen(conn base.Conn) {
	t.node.update(func() {
		t.conns = append(t.conns, &reportConn{Conn: conn, openTime: t.node.getTime(), lastHeard: t.node.getTime()})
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
		t.conns = slices.DeleteFunc(t.conns, func(other *reportConn) bool { return other.Conn == conn })
	})
}

func (t *memberTable) HandleFrame(conn base.Conn, frame []byte) {
	n := t.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := slices.IndexFunc(t.conns, func(other *reportConn) bool { return other.Conn == conn })
	if index < 0 || len(frame) == 0 {
		return
	}
	source := t.conns[index]
	if err := t.decodeFrame(source, frame); err != nil {
		conn.Close()
		return
	}
	source.lastHeard = n.getTime()
	sender := t.admitSender(source)
	if !n.hasTimeouts() {
		conn.Send(t.published) // No tick repeats it.
	} else if sender != nil && sender.report.Layout == n.layout {
		n.applyReport(&sender.report)
	}
}

// decodeFrame stores the report or the record of frame in source.
func (t *memberTable) decodeFrame(source *reportConn, frame []byte) error {
	if bytes.Equal(source.encoded, frame) {
		return nil
	}
	t.node.signal.Notify()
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
	source.report, source.encoded = received, bytes.Clone(frame)
	return base.ValidateName("node", received.Node)
}

// admitSender returns the member that has sent the latest report of source, or nil if that is this node or belongs to no
// deployment or another one. Such a node can have the name of a member.
func (t *memberTable) admitSender(source *reportConn) *member {
	n, received := t.node, &source.report
	hasOtherRecord := n.hasRecord() && received.RecordDigest != 0 && (received.Deployment != n.record.Deployment ||
		(received.Formation == membership.Unformed) != (n.record.Formation == membership.Unformed))
	if source.node = received.Node; received.Node == "" || hasOtherRecord && received.ProcessID != n.processID {
		source.node = ""
	}
	if source.node == "" || source.node == n.options.Self.Name {
		return nil
	}
	sender := t.byName[received.Node]
	if sender == nil || sender.report.ProcessID != received.ProcessID {
		sender = &member{firstHeard: n.getTime()}
		t.byName[received.Node] = sender
		if received.Layout != n.layout {
			n.logger.Error("a node has other settings for the service, and is ignored", "peer", received.Node, "settings", received.Layout)
		}
	}
	sender.report, sender.encoded, sender.lastHeard = *received, source.encoded, max(sender.lastHeard, source.lastHeard)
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

// applyReport records what another node says about the instances that it runs.
func (n *Node) applyReport(received *report) {
	if received.WantsInit {
		n.initRequestExpiry = n.getTime() + responseTimeout
	}
	for _, run := range received.Running {
		reported := n.getInstance(run.Instance)
		reported.schemaVersion = max(reported.schemaVersion, run.SchemaVersion)
		if run.Term < reported.runner.term && n.members.isRunning(reported) {
			continue
		}
		if run.Epoch != 0 && n.requests.owners[run.Epoch] != run.Instance {
			n.requests.rememberOwner(run.Epoch, run.Instance)
		}
		reported.runner = runner{received.Node, received.ProcessID, run.Term, run.IsReady}
		if run.IsConfined {
			reported.confinement = confinement{received.Node, n.getTime() + confinementTimeout}
		} else if run.IsReady {
			reported.confinement = confinement{}
		}
	}
}

// publishReport sends the node's report if it has changed or is due.
func (t *memberTable) publishReport() {
	n := t.node
	own := report{
		Node: n.options.Self.Name, ProcessID: n.processID, Layout: n.layout, Host: n.options.Host, Zone: n.options.Self.Zone, IsMovable: !n.isPinned(),
		IsObserver: n.options.IsObserver, IsLeaving: n.isLeaving,
		healthReport: n.health.report, IsFormed: n.record.Formation == membership.Formed, WantsInit: n.initCount > 0,
	}
	if record := &n.record; n.hasRecord() {
		own.Deployment, own.Formation, own.RecordDigest = record.Deployment, record.Formation, record.digest
		own.IsRecordUnsaved = record.digest != record.savedDigest && (record.Deployment == 0 || !own.IsFormed)
		own.Witness = n.formation.witness
		own.PlacementDigest, own.DNSDigest, own.Restored = n.targets.digest, t.computeDNSDigest(), n.formation.restored
	}
	for _, name := range n.listLocalInstances() {
		if n.statuses[name].HasData {
			own.Held = append(own.Held, name)
		}
		if current := n.getInstance(name); current.engine != nil {
			run := runReport{name, current.getTerm(), current.schemaVersion, current.isReady(), n.isConfinedHere(current), 0}
			if run.IsReady {
				run.Epoch = current.engine.GetEpoch()
			}
			own.Running = append(own.Running, run)
		}
	}
	encoded, _ := json.Marshal(own) // Its types cannot fail.
	if now := n.getTime(); !bytes.Equal(encoded, t.published) || now >= t.nextReportTime {
		t.published, t.nextReportTime = encoded, now+reportInterval
		for _, conn := range t.conns {
			conn.Send(encoded)
		}
	}
}

// listMembers returns the other nodes with the same layout that have been heard within timeout, sorted by name.
func (t *memberTable) listMembers(timeout time.Duration) (members []*member) {
	n, now := t.node, t.node.getTime()
	for _, m := range t.byName {
		if m.report.Layout == n.layout && !m.report.IsObserver && now-m.lastHeard <= timeout {
			members = append(members, m)
		}
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.report.Node, b.report.Node) })
	return members
}

func (t *memberTable) isConnected(node string) bool {
	return slices.ContainsFunc(t.conns, func(conn *reportConn) bool { return conn.node == node })
}

// listAvailable returns the other nodes that could take an instance now.
func (t *memberTable) listAvailable() []*member {
	return slices.DeleteFunc(t.listMembers(responseTimeout), func(m *member) bool {
		return !m.report.IsMovable || m.report.IsLeaving || !t.isConnected(m.report.Node)
	})
}

// findHeard returns the member called name if it has just been heard, or nil.
func (t *memberTable) findHeard(name string) *member {
	if m := t.byName[name]; m != nil && m.report.Layout == t.node.layout && t.node.getTime()-m.lastHeard <= responseTimeout {
		return m
	}
	return nil
}

func (t *memberTable) isHeard(name string) bool {
	return name == t.node.options.Self.Name || t.findHeard(name) != nil
}

// listSilentTargets returns the names and addresses of the directory or DNS at which no member with this node's layout has just reported.
func (t *memberTable) listSilentTargets() []string {
	isHeard := map[string]bool{}
	for _, conn := range t.conns {
		if conn.node != "" && conn.report.Layout == t.node.layout && t.node.getTime()-conn.lastHeard <= responseTimeout {
			isHeard[conn.Peer()] = true
		}
	}
	return slices.DeleteFunc(t.listTargets(), func(target string) bool { return isHeard[target] })
}

func (t *memberTable) hasHeardAllNodes() bool {
	return (t.node.getService().DNS == "" || len(t.addresses) > 0) && len(t.listSilentTargets()) == 0
}

// listAddresses returns the sorted addresses at which a process of node answers.
func (t *memberTable) listAddresses(node string, processID uint64) (addresses []string) {
	for _, conn := range t.conns {
		if conn.report.Node == node && conn.report.ProcessID == processID && base.IsAddress(conn.Peer()) {
			addresses = append(addresses, conn.Peer())
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

func (t *memberTable) isInDNS(address string) bool {
	_, isFound := slices.BinarySearch(t.addresses, address)
	return isFound
}

// computeDNSDigest returns 0 without an answer.
func (t *memberTable) computeDNSDigest() uint64 {
	if len(t.addresses) == 0 {
		return 0
	}
	return xxhash.Sum64String(strings.Join(t.addresses, " ")) | 1
}

func (t *memberTable) isPinned(node string) bool {
	return t.byName[node] != nil && !t.byName[node].report.IsMovable
}

// isResponding reports whether m, which may be nil, runs and is heard.
func (t *memberTable) isResponding(m *member) bool {
	return m != nil && t.node.getTime()-m.lastHeard <= responseTimeout && t.isConnected(m.report.Node)
}

func (t *memberTable) listResponding() []*member {
	return slices.DeleteFunc(t.listMembers(responseTimeout), func(m *member) bool { return !t.isResponding(m) })
}
