package node

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/mux"
)

const (
	// reportInterval is how often a report is repeated, and a doubted connection is probed.
	reportInterval = time.Second
	// responseTimeout is the time without a response after which a node is not counted on to take an instance.
	responseTimeout = 3 * time.Second
	// absenceTimeout is the time without a response after which a connection is closed, and a node that DNS omits is suspected.
	absenceTimeout = 10 * time.Second
	// settleTime is how long a node must have been up to get instances from nodes that can keep them.
	settleTime     = 2 * time.Second
	redialInterval = 500 * time.Millisecond
)

// member is another node of the deployment, or one that cannot say which it belongs to.
type member struct {
	report  report
	encoded []byte
	// lastReceivedAt also advances while the node is presumed alive (liveness.go).
	firstReceivedAt, lastReceivedAt time.Duration
	// outageEnd is the time until which its unresponsiveness belongs to an outage of several nodes (crashed_nodes.go).
	outageEnd time.Duration
	// isMerged says that this node's record includes one of that process.
	isMerged bool
	// knownOwnVersion is the latest version of this node's entry that the member has reported to have.
	knownOwnVersion uint64
	// knownRecord is included in the member's record, or is zero.
	knownRecord membership.Record
}

// memberTable exchanges reports with the nodes of the service. It dials all
// of them in a counted service, and otherwise only its neighbors. Node.mutex guards it.
type memberTable struct {
	node    *Node
	network base.Network
	byName  map[string]*member
	conns   []*reportConn
	byConn  map[base.Conn]*reportConn
	// nextDecodeIndex is where in conns decodeLargeRecords continues.
	nextDecodeIndex int
	// connCounts counts conns by their node.
	connCounts map[string]int
	// nextDialTimes holds when each target may be dialed again, or -1 during its dial.
	nextDialTimes map[string]time.Duration
	// addresses is the latest answer of DNS, and lookupErr the error of the latest lookup.
	addresses []string
	lookupErr error
	// foreignTargets holds the targets whose latest dial has reached another deployment.
	foreignTargets map[string]bool
	// refusalTimes holds when each node of an old release was last refused.
	refusalTimes map[string]time.Duration
	published    []byte
	// nextReportTime is when published is repeated. From repeatEndTime on, only nodes that send no probes get the repetitions.
	nextReportTime, repeatEndTime time.Duration
	// nextChangeTime is the earliest time at which a changed report is sent.
	nextChangeTime time.Duration
	// wasHandingOver says that the previous report had an instance that was stopping.
	wasHandingOver bool
	livenessState
}

func newMemberTable(n *Node) memberTable {
	return memberTable{
		node: n, network: n.mux.NewNodeEndpoint(mux.ReportProtocol, true), byName: map[string]*member{}, connCounts: map[string]int{},
		byConn: map[base.Conn]*reportConn{}, nextDialTimes: map[string]time.Duration{}, foreignTargets: map[string]bool{},
		refusalTimes: map[string]time.Duration{},
	}
}

// listMembers returns the other nodes with the same layout that have reported within timeout, sorted by name.
func (t *memberTable) listMembers(timeout time.Duration) (members []*member) {
	n, now := t.node, t.node.getTime()
	for _, m := range t.byName {
		if m.report.Layout == n.layout && !m.report.IsObserver && now-m.lastReceivedAt <= timeout {
			members = append(members, m)
		}
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Compare(a.report.Node, b.report.Node) })
	return members
}

func (t *memberTable) isConnected(node string) bool {
	return t.connCounts[node] > 0
}

// listAvailable returns the other nodes that could take an instance now.
func (t *memberTable) listAvailable() []*member {
	return slices.DeleteFunc(t.listMembers(responseTimeout), func(m *member) bool {
		return !m.report.IsMovable || m.report.IsLeaving || !t.isConnected(m.report.Node)
	})
}

// findReporting returns the member called name if it has just reported, or nil.
func (t *memberTable) findReporting(name string) *member {
	if m := t.byName[name]; m != nil && m.report.Layout == t.node.layout && t.node.getTime()-m.lastReceivedAt <= responseTimeout {
		return m
	}
	return nil
}

func (t *memberTable) isReporting(name string) bool {
	return name == t.node.options.Self.Name || t.findReporting(name) != nil
}

// listUnresponsiveTargets returns the names and addresses of the directory or DNS at which no member with this node's layout has just reported.
func (t *memberTable) listUnresponsiveTargets() []string {
	isReporting := map[string]bool{}
	for _, conn := range t.conns {
		if conn.node != "" && conn.report.Layout == t.node.layout && t.node.getTime()-conn.lastReceivedAt <= responseTimeout {
			isReporting[conn.Peer()] = true
		}
	}
	return slices.DeleteFunc(t.listTargets(), func(target string) bool { return isReporting[target] })
}

func (t *memberTable) hasReportsOfAllNodes() bool {
	service := t.node.getService()
	if len(t.conns) < len(t.node.options.GetDirectory().ListNodes(service.Name))-1 { // This spares a pass over a large service.
		return false
	}
	return (service.DNS == "" || len(t.addresses) > 0) && len(t.listUnresponsiveTargets()) == 0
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
	if m := t.byName[node]; m != nil {
		return !m.report.IsMovable
	}
	entry, _ := t.node.record.FindNode(node)
	return entry.IsPinned
}

// isResponding reports whether m, which may be nil, runs and reports.
func (t *memberTable) isResponding(m *member) bool {
	return m != nil && t.node.getTime()-m.lastReceivedAt <= responseTimeout && t.isConnected(m.report.Node)
}

func (t *memberTable) listResponding() []*member {
	return slices.DeleteFunc(t.listMembers(responseTimeout), func(m *member) bool { return !t.isResponding(m) })
}
