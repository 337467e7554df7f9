package node

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

const (
	// A running node begins to leave once the directory or DNS has omitted it for unlistedTimeout. If its process has never
	// been listed, DNS may have cached its earlier address, so it waits for joinTimeout.
	unlistedTimeout = 3 * time.Second
	joinTimeout     = time.Minute
	// deadTimeout is the time without a response after which a node is suspected that the directory or DNS still lists. That is
	// absenceTimeout if DNS omits the node, and responseTimeout if the directory does.
	deadTimeout = 5 * time.Minute
	// refutationTimeout is how long a suspicion has to reach its node, by any path, before that is declared dead.
	refutationTimeout = 3 * time.Second
)

// entryState is what the node remembers in order to write entries of the record. Node.mutex guards it.
type entryState struct {
	// seededSnapshot is the directory whose nodes have been added.
	seededSnapshot *directory.Snapshot
	// lastListedTime is when the directory or DNS last listed this process, which wasListed says that it has.
	lastListedTime time.Duration
	wasListed      bool
	// written is the latest entry that this process has written for itself. It is not repeated before nextWriteTime, since a
	// clone would answer each write with one of its own.
	written       membership.Node
	nextWriteTime time.Duration
	watches       map[string]*suspicionWatch
}

// suspicionWatch times the unresponsiveness of another node.
type suspicionWatch struct {
	version uint64
	// aliveTime is the latest evidence that the node runs, and versionTime is when version arrived.
	aliveTime, versionTime time.Duration
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // It is empty without an address.
	return host
}

func copyListing(entry *membership.Node, listed directory.Instance) {
	entry.Host, entry.Zone, entry.Addresses = getHost(listed.Address), listed.Zone, []string{listed.Address}
}

// addNodes gives each of nodes an active entry unless it has one. Any entry that a node writes supersedes those.
func (n *Node) addNodes(nodes []directory.Instance) {
	var added membership.Record
	for _, node := range nodes {
		if _, isKnown := n.record.FindNode(node.Name); !isKnown {
			entry := membership.Node{Name: node.Name, State: membership.Active}
			if node.Address != "" {
				copyListing(&entry, node)
			}
			added.Nodes = append(added.Nodes, entry)
		}
	}
	n.setRecord(n.record.Merge(added))
}

// addListedNodes adds the nodes of a service without an instance count as soon as they are listed, since each is also an
// instance. In other services, a node adds itself when it runs.
func (n *Node) addListedNodes() {
	if snapshot := n.options.GetDirectory(); snapshot != n.entries.seededSnapshot && n.getService().Instances == 0 {
		if n.entries.seededSnapshot = snapshot; !n.hasRecord() {
			n.record.Record, n.record.digest, n.entries.nextWriteTime = membership.Record{}, 0, 0
		}
		n.addNodes(snapshot.ListNodes(n.options.Self.Service))
	}
}

// isListed reports whether this node's directory or DNS answer has node.
func (n *Node) isListed(node membership.Node) bool {
	listed, _ := n.options.GetDirectory().GetNode(node.Name)
	return listed.Service == n.options.Self.Service || slices.ContainsFunc(node.Addresses, func(address string) bool {
		return n.members.isInDNS(address) && (n.members.isConnected(node.Name) || !n.isAddressTaken(address, node.Name))
	})
}

// isAddressTaken reports whether a node other than formerOwner answers at address.
func (n *Node) isAddressTaken(address, formerOwner string) bool {
	return slices.ContainsFunc(n.members.conns, func(conn *reportConn) bool {
		return conn.Peer() == address && conn.report.Node != "" && conn.report.Node != formerOwner
	})
}

// updateOwnEntry writes the node's entry if that has changed, or if another node has replaced it.
func (n *Node) updateOwnEntry() {
	state, now := &n.entries, n.getTime()
	own, _ := n.record.FindNode(n.options.Self.Name)
	own.Name, own.IsSuspect, own.IsRestarting, own.ReplicaCount = n.options.Self.Name, false, n.isRestarting, n.chooseReplicaCount()
	if listed, isListed := n.options.GetDirectory().GetNode(own.Name); isListed {
		copyListing(&own, listed)
	} else if n.getService().DNS != "" {
		own.Zone = n.options.Self.Zone
		setAddresses(&own, n.members.listAddresses(own.Name, n.processID), n.options.Host)
	}
	if !n.options.isRecovery { // Recover does not know the node's program.
		own.IsPinned = n.isPinned()
	}
	own.State = n.chooseOwnState(own)
	if n.record.Differs(own) && (own.State != state.written.State || own.IsRestarting != state.written.IsRestarting || now >= state.nextWriteTime) {
		state.written, state.nextWriteTime = own, now+tickInterval/2
		n.setRecord(n.record.WithNode(own))
	}
}

// setAddresses keeps the addresses and the host of node while they may still be right, since a new host moves replicas.
func setAddresses(node *membership.Node, answering []string, configuredHost string) {
	if slices.ContainsFunc(answering, func(address string) bool { return !slices.Contains(node.Addresses, address) }) {
		node.Addresses = answering
	}
	if configuredHost != "" || len(node.Addresses) == 0 {
		node.Host = configuredHost
	} else if !slices.ContainsFunc(node.Addresses, func(address string) bool { return getHost(address) == node.Host }) {
		node.Host = getHost(node.Addresses[0])
	}
}

// chooseReplicaCount returns the directory's count if it sets one. The default follows the number of listed nodes only upwards.
func (n *Node) chooseReplicaCount() int {
	service := n.getService()
	if n.options.GetDirectory().HasReplicaCount(service.Name) {
		return service.Replicas
	}
	return max(service.Replicas, min(n.record.GetReplicaCount(), directory.DefaultReplicas), 1)
}

func (n *Node) chooseOwnState(own membership.Node) membership.State {
	state, now := &n.entries, n.getTime()
	isListed, timeout := n.isListed(own), joinTimeout
	if state.wasListed = state.wasListed || isListed; state.wasListed {
		timeout = unlistedTimeout
	}
	if isListed || state.lastListedTime == 0 || n.members.lookupErr != nil && !state.wasListed {
		state.lastListedTime = now
	}
	switch {
	case n.isEvacuating() || now-state.lastListedTime >= timeout:
		return membership.Leaving
	case isListed:
		return membership.Active
	case own.State == "" || own.State == membership.Dead:
		return cmp.Or(state.written.State, membership.Joining)
	}
	return own.State
}

// detectDeadNodes runs on each tick. It suspects a node that has been unresponsive for its timeout, and declares it dead unless it
// answers with a new entry. So a node that any other one reaches stays in the record, and a broken link moves nothing.
func (n *Node) detectDeadNodes() {
	if n.entries.watches == nil {
		n.entries.watches = map[string]*suspicionWatch{}
	}
	watches, now, isCounted := n.entries.watches, n.getTime(), n.getService().Instances > 0
	listedTimeout := n.getListedNodeTimeout()
	for _, node := range n.record.Nodes {
		isWatched := isCounted || n.targets.neighbors[node.Name] || node.State == membership.Leaving && !n.isListed(node)
		if node.State == membership.Dead || node.Name == n.options.Self.Name || !isWatched {
			delete(watches, node.Name)
			continue
		}
		watch := watches[node.Name]
		if watch == nil {
			watch = &suspicionWatch{version: node.Version, aliveTime: now, versionTime: now}
			watches[node.Name] = watch
		}
		if watch.version != node.Version {
			if watch.version, watch.versionTime = node.Version, now; !node.IsSuspect {
				watch.aliveTime = now
			}
		}
		if m := n.members.byName[node.Name]; m != nil {
			watch.aliveTime = max(watch.aliveTime, m.lastReceivedAt)
		}
		timeout := n.getSuspicionTimeout(node, listedTimeout)
		switch {
		case timeout == 0 || now-watch.aliveTime < timeout:
		case !node.IsSuspect:
			node.IsSuspect = true
			n.setRecord(n.record.WithNode(node))
		case now-watch.versionTime >= n.scaleTimeout(refutationTimeout):
			n.logger.Warn("a node is declared dead, and other nodes get its replicas", "peer", node.Name, "silence", now-watch.aliveTime)
			n.setRecord(n.record.WithNode(membership.Node{Name: node.Name, State: membership.Dead, IsPinned: node.IsPinned}))
		}
	}
	maps.DeleteFunc(watches, func(name string, _ *suspicionWatch) bool {
		_, isKnown := n.record.FindNode(name)
		return !isKnown
	})
}

// getSuspicionTimeout returns the time without a response after which node is suspected, or 0 if it is not.
func (n *Node) getSuspicionTimeout(node membership.Node, listedTimeout time.Duration) time.Duration {
	hasDNS := n.getService().DNS != ""
	switch {
	case n.isListed(node) || hasDNS && (node.IsRestarting || n.members.lookupErr != nil):
		return listedTimeout
	case hasDNS:
		return n.scaleTimeout(absenceTimeout)
	}
	return n.scaleTimeout(responseTimeout)
}

// getListedNodeTimeout returns the timeout of a node that is expected back. It is 0 on the minority's side of a partition, and
// in a service without an instance count, whose groups use their spare nodes instead.
func (n *Node) getListedNodeTimeout() time.Duration {
	if n.getService().Instances == 0 {
		return 0
	}
	active := n.record.ListNodes(membership.Active)
	activeCount := len(active)
	respondingCount := len(slices.DeleteFunc(active, func(node membership.Node) bool { return !n.members.isReporting(node.Name) }))
	switch {
	case 2*respondingCount <= activeCount:
		return 0
	case n.isEvacuating() && respondingCount >= n.getReplicaCount(): // Its replicas cannot wait for the unresponsive node.
		return n.scaleTimeout(absenceTimeout)
	}
	return deadTimeout
}
