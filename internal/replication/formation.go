package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Creation says how a group comes into being.
type Creation int

const (
	// CreateEmpty forms a group with an empty database. An empty disk does not show whether this is the first start,
	// so the candidates, and at least as many as the group has replicas, must first say that they
	// have none. The group commits nothing until it has all its voters, and before their promotion another attempt can replace it.
	CreateEmpty Creation = iota + 1
	// AdoptDatabase forms a group of one from a database that was never replicated, unless a node that can be
	// reached has the group. It does not wait for nodes that are down or run an older build.
	AdoptDatabase
)

// CreateGroup forms the group of instance in the background, unless this node or another one has it. In that case
// this node restores its replica from the others. It uses the nodes of an earlier SetPlacement.
func (n *Node) CreateGroup(instance string, creation Creation) {
	n.mutex.Lock()
	defer n.unlock()
	if n.isClosed {
		return
	}
	g := n.groupsByInstance[instance]
	if g == nil {
		g = n.addGroup(instance)
		g.startConfirmation()
	}
	if !g.HasHistory && !g.isRemoved && g.creation == 0 {
		g.creation = creation
		g.advanceConfirmation()
	}
}

func (g *group) canFormGroup() bool {
	c := g.confirmation
	if g.creation == 0 || c == nil || !g.permitsFormation(&c.configuration) {
		return false
	}
	for _, name := range g.listKnownNodes(&c.configuration) {
		if received := g.getReply(name); received != nil && !g.permitsFormation(&received.Configuration) {
			return false
		}
	}
	return g.hasAskedReachableNodes() && (g.creation == AdoptDatabase || g.hasEnoughAnswers())
}

// hasEnoughAnswers reports whether the candidates that have denied the group rule it out.
//
// An existing group has two replicas beside this node's, so one of its preferred nodes answers unless it has also lost
// its majority. Silence is therefore tolerated while nothing hints at that: either the only silent candidate is unknown
// to every group, or no group knows an earlier process of a node that has answered.
func (g *group) hasEnoughAnswers() bool {
	n, placement := g.node, g.settings.placement
	known, restarted := n.listMembers()
	answered, silent, preferredSilentCount := []string{n.options.Name}, []string(nil), 0
	for index, name := range placement.Nodes {
		switch received := g.getReply(name); {
		case name == n.options.Name:
		case received != nil:
			answered, known, restarted = append(answered, name), append(known, received.KnownMembers...), append(restarted, received.RestartedMembers...)
		case index < placement.ReplicaCount:
			preferredSilentCount++
			fallthrough
		default:
			silent = append(silent, name)
		}
	}
	switch {
	case len(answered) < placement.ReplicaCount:
		return false
	case len(silent) == 0:
		return true
	case n.clock-g.confirmation.startedAt <= 2*n.limits.ElectionTimeout:
		return false
	}
	return len(silent) == 1 && !slices.Contains(known, silent[0]) ||
		preferredSilentCount <= 1 && !slices.ContainsFunc(answered, func(name string) bool { return slices.Contains(restarted, name) })
}

// listMembers returns the members of all this node's groups, and those of them that may have had an earlier process.
func (n *Node) listMembers() (known, restarted []string) {
	for _, g := range n.groups {
		for _, m := range g.Configuration.Members {
			known = append(known, m.Node)
		}
	}
	slices.Sort(known)
	known = slices.Compact(known)
	return known, slices.DeleteFunc(slices.Clone(known), func(name string) bool {
		p := n.peersByID[getRaftID(name)]
		return !n.hasRestarted && (p == nil || !p.hasRestarted)
	})
}

// permitsFormation reports whether no commit is lost if a new group replaces the one with configuration c.
func (g *group) permitsFormation(c *configuration) bool {
	return !c.isKnown() || c.IsForming && !c.isJoint() || g.creation == AdoptDatabase && c.isSoleVoter(g.node.options.Name)
}

// formGroup is a step of the database task.
func (g *group) formGroup() error {
	n, first := g.node, position{Term: 1, Index: 1}
	var database Database
	var version Version
	err := g.runUnlocked(func() (err error) {
		if database, err = n.options.Storage.Open(g.instance, Version{}); err != nil {
			return err
		}
		if err = database.Apply([]Change{{Index: first.Index}}); err == nil {
			version, err = database.Sync()
		}
		return err
	})
	if g.database = database; err != nil || !g.canFormGroup() {
		g.mustClose = true
		return err
	}
	isForming := g.creation == CreateEmpty && g.settings.placement.ReplicaCount > 1
	g.clearLog()
	g.durableState = durableState{
		Term: first.Term, Starts: g.Starts, HasHistory: true,
		Configuration: configuration{
			Index: first.Index, GroupID: n.drawID(), Lineage: n.drawID(), IsForming: isForming, Members: []member{{Node: n.options.Name, IsVoter: true}},
		},
	}
	g.creation = 0
	g.logEvent("group is formed", "checksum", version.Checksum)
	g.installDatabase(database, first, version, first)
	g.startElection()
	return nil
}

// clearLog discards everything that the replica knows of its group, except the starts. It leaves the database's files.
func (g *group) clearLog() {
	g.abandonWriter(errReplaced)
	g.stopRaft()
	g.node.appendRecord(&logRecord{Kind: recordRemoval, Instance: g.instance})
	g.durableState, g.isLogged = durableState{Starts: g.Starts}, false
	g.log, g.commitIndex, g.loggedCommitIndex, g.changeIndex = memoryLog{}, 0, 0, 0
	g.writtenIndex, g.requestedIndex, g.applyIndex, g.checkpointIndex = 0, 0, 0, 0
	g.invalidateDatabase()
	g.node.finishCheckpoint()
}

// forgetGroup makes this an empty replica, which asks contact about the group.
func (g *group) forgetGroup(contact string) {
	g.clearLog()
	g.startConfirmation()
	g.confirmation.contact = contact
}

// reconcileLineage reports whether the sender of a reply can be asked for a confirmation. If it has another lineage,
// at most one of the two replicas gives its own up.
func (g *group) reconcileLineage(p *peer, m *message) bool {
	received := m.Reply
	self, own, other := g.node.options.Name, &g.Configuration, &received.Configuration
	switch {
	case own.Lineage == other.Lineage && own.supersedesSoleVoter(p.name, m.SoleVoterIndex):
		g.sendReply(p, 0)
		return false
	case own.Lineage == other.Lineage && other.supersedesSoleVoter(self, g.getSoleVoterIndex()):
		// A sole voter needs no confirmation, so it may have written entries that conflict with the group's.
		g.logWarning("replica is discarded, because its disk predates the growth of its group", "reported_by", p.name)
		g.forgetGroup(p.name)
	case !other.isKnown() || own.Lineage == other.Lineage:
		return true
	case !own.isKnown():
	case own.GroupID == other.GroupID && own.Continuation < other.Continuation,
		own.IsForming && received.IsLeader && (g.leadership == nil || !other.IsForming || own.GroupID < other.GroupID),
		own.IsForming && !other.IsForming && (received.HasHistory || !g.HasHistory),
		own.GroupID != other.GroupID && own.isSoleVoter(p.name) && received.IsLeader && !other.IsForming:
		g.logWarning("replica is discarded, because its group was replaced", "reported_by", p.name)
		g.forgetGroup(p.name)
	case own.GroupID == other.GroupID && own.Continuation > other.Continuation, own.IsForming, other.IsForming:
		return true
	default:
		conflict := fmt.Sprintf("Node %s has a replica from another deployment or history (%016x, not %016x), which is refused.",
			p.name, other.Lineage, own.Lineage)
		if g.conflict != conflict {
			g.logWarning("replica of another deployment or history is refused", "peer", p.name)
		}
		g.conflict, g.conflictAt = conflict, g.node.clock
		return true
	}
	g.Configuration = *other
	g.confirmation.configuration = *other
	return true
}

// getSoleVoterIndex returns the index of the configuration if this replica acts as the only voter, and otherwise 0.
func (g *group) getSoleVoterIndex() uint64 {
	if !g.Configuration.isSoleVoter(g.node.options.Name) || g.hasUncommitted(isConfiguration) {
		return 0
	}
	return g.Configuration.Index
}

// handleRemoval removes the replica, and returns true, if the group no longer needs it.
func (g *group) handleRemoval(received *reply) bool {
	self, placement, other := g.node.options.Name, g.settings.placement, &received.Configuration
	_, isMember := other.findMember(self)
	isPlacedHere := slices.Contains(placement.Nodes[:min(len(placement.Nodes), placement.ReplicaCount)], self)
	if isMember || isPlacedHere || !received.IsLeader || other.Lineage != g.Configuration.Lineage || other.Index < g.Configuration.Index ||
		received.Term < g.Term {
		return false
	}
	g.logEvent("replica is removed")
	g.remove()
	return true
}

// remove lets the database task delete the replica.
func (g *group) remove() {
	g.abandonWriter(errReplaced)
	g.stopRaft()
	g.confirmation, g.isRemoved = nil, true
	g.invalidateDatabase()
}

// ForceGroup continues instance from this node's replica, as a group of one with a new lineage. Commits that only
// other replicas have are lost, and those replicas are replaced when they return.
func (n *Node) ForceGroup(ctx context.Context, instance string) error {
	n.mutex.Lock()
	signal := n.scheduler.NewSignal()
	err := n.forceGroup(instance, signal)
	n.unlock()
	if err != nil {
		return err
	}
	err = signal.Wait(ctx)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return cmp.Or(err, n.log.err)
}

func (n *Node) forceGroup(instance string, synced base.Signal) error {
	g := n.groupsByInstance[instance]
	switch {
	case n.isClosed:
		return errClosed
	case g == nil || g.isRemoved || !g.HasData || g.database == nil:
		return base.Errorf(base.CodeInvalidArgument, "node %s has no usable replica of instance %s", n.options.Name, instance)
	case g.leader != nil && !g.leaderLacksData || g.leadership != nil && g.leadership.hasQuorum():
		return base.Errorf(base.CodeInvalidArgument, "instance %s has a leader, so it needs no forced continuation", instance)
	}
	if g.writer != nil {
		g.writer.end(errReplaced)
		g.writer.waitForSync() // Its change, if it has one in the log, is committed below.
	}
	g.stopRaft()
	g.setLeader(nil)
	g.commitWithoutRaft(g.log.getLastIndex())
	g.Configuration = configuration{
		Index: g.commitIndex, GroupID: g.Configuration.GroupID, Continuation: g.Configuration.Continuation + 1, Lineage: n.drawID(),
		Members: []member{{Node: n.options.Name, IsVoter: true}},
	}
	g.Floor, g.recoveryTarget = position{}, g.log.getLast()
	g.logWarning("instance is forced to continue from this replica", "last_index", g.commitIndex)
	g.logState()
	g.logCommitIndex()
	n.log.next.waiters = append(n.log.next.waiters, synced)
	g.startRaft()
	g.startElection()
	return nil
}
