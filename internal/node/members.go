package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	// reportInterval is how often an unchanged report is repeated.
	reportInterval = time.Second
	// responseTimeout is the silence after which a node is not counted on to take an instance.
	responseTimeout = 3 * time.Second
	// absenceTimeout is the silence after which a node's replicas are placed elsewhere. A restart takes less.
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
	// Addresses holds, by name, the addresses of nodes that DNS no longer lists but that still run, the sender included.
	Addresses map[string]string `json:"addresses,omitempty"`
	// Restored lists the instances of which the node has started with a database file, while it knows of no formation.
	Restored []string `json:"restored,omitempty"`
	// Held lists the instances of which the node has a replica.
	Held    []string    `json:"held,omitempty"`
	Running []runReport `json:"running,omitempty"`
}

type runReport struct {
	Instance      string `json:"instance"`
	Term          uint64 `json:"term"`
	SchemaVersion int    `json:"schema_version,omitempty"`
	IsReady       bool   `json:"is_ready,omitempty"`
	IsConfined    bool   `json:"is_pinned,omitempty"`
}

// member is another node of the service, or this one as DNS shows it.
type member struct {
	report  report
	encoded []byte
	// address is the one from DNS at which the node has answered, or is empty.
	address               string
	firstHeard, lastHeard time.Duration
}

type reportConn struct {
	base.Conn
	// node is empty until the first report.
	node      string
	lastHeard time.Duration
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
	// ownAddress is where DNS last showed this node, in this process or an earlier one.
	ownAddress string
	published  []byte
	// nextReportTime is when published is repeated.
	nextReportTime time.Duration
}

func newMemberTable(n *Node) memberTable {
	return memberTable{node: n, network: n.mux.NewNodeEndpoint("reports", true), byName: map[string]*member{}, nextDialTimes: map[string]time.Duration{}}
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
	t.saveOwnAddress()
	targets := slices.Concat(t.listTargets(), t.listUnlistedAddresses())
	if n.getService().Instances == 0 {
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
		t.conns = append(t.conns, &reportConn{Conn: conn, lastHeard: t.node.getTime()})
		if conn.IsOutbound() {
			t.nextDialTimes[conn.Peer()] = t.node.getTime() + redialInterval
		}
		if t.published != nil {
			conn.Send(t.published)
		}
	})
}

func (t *memberTable) HandleDialError(peer string, _ error) {
	t.node.update(func() { t.nextDialTimes[peer] = t.node.getTime() + redialInterval })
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
	source, now := t.conns[index], n.getTime()
	sender := t.byName[source.node]
	if sender == nil || !bytes.Equal(sender.encoded, frame) {
		var received report
		if err := json.Unmarshal(frame, &received); err != nil || !base.IsAddress(conn.Peer()) && received.Node != conn.Peer() {
			conn.Close()
			return
		}
		sender, source.node = t.storeReport(received, frame), received.Node
		n.signal.Notify()
	}
	if source.lastHeard, sender.lastHeard = now, now; base.IsAddress(conn.Peer()) {
		sender.address = conn.Peer()
	}
	if !n.hasTimeouts() {
		conn.Send(t.published) // No tick repeats it.
	} else if sender.report.Node != n.options.Self.Name && sender.report.Layout == n.layout {
		n.applyReport(&sender.report)
	}
}

func (t *memberTable) storeReport(received report, encoded []byte) *member {
	n, sender := t.node, t.byName[received.Node]
	if sender == nil || sender.report.ProcessID != received.ProcessID {
		sender = &member{firstHeard: n.getTime()}
		t.byName[received.Node] = sender
		if received.Layout != n.layout {
			n.logger.Error("a node has other settings for the service, and is ignored", "peer", received.Node, "settings", received.Layout)
		}
	}
	sender.report, sender.encoded = received, bytes.Clone(encoded)
	return sender
}

// applyReport records what another node says about the instances that it runs.
func (n *Node) applyReport(received *report) {
	if n.isFormed = n.isFormed || received.IsFormed; received.WantsInit {
		n.initRequestExpiry = n.getTime() + responseTimeout
	}
	for _, run := range received.Running {
		reported := n.getInstance(run.Instance)
		reported.schemaVersion = max(reported.schemaVersion, run.SchemaVersion)
		if run.Term < reported.runner.term && n.members.isRunning(reported) {
			continue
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
		healthReport: n.health.report, IsFormed: n.isFormed, WantsInit: n.wantsInit,
		Addresses: t.collectUnlistedAddresses(),
	}
	if !n.isFormed {
		own.Restored = n.restored
	}
	for _, name := range n.listLocalInstances() {
		if n.statuses[name].HasData {
			own.Held = append(own.Held, name)
		}
		if current := n.getInstance(name); current.engine != nil {
			own.Running = append(own.Running, runReport{name, current.getTerm(), current.schemaVersion, current.isReady(), n.isConfinedHere(current)})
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
	for name, m := range t.byName {
		if name != n.options.Self.Name && m.report.Layout == n.layout && !m.report.IsObserver && now-m.lastHeard <= timeout {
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

// listCandidates returns the other nodes on which the instances of a counted service are placed.
func (t *memberTable) listCandidates(service directory.Service) []*member {
	return slices.DeleteFunc(t.listMembers(t.node.scaleTimeout(absenceTimeout)), func(m *member) bool {
		_, isListed := t.node.options.GetDirectory().GetNode(m.report.Node)
		return !isListed && !slices.Contains(t.addresses, m.address) || m.report.IsLeaving && isEvacuated(service)
	})
}

// getHost returns the failure domain of a node from DNS.
func (m *member) getHost() string {
	host, _, _ := net.SplitHostPort(m.address) // It is empty without an address.
	return cmp.Or(m.report.Host, host)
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
