package protocol

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// ignoreOutdatedAssignment keeps a failover to a node with an earlier directory from undoing a move of shards.
func (m *Machine) ignoreOutdatedAssignment() {
	h := &m.handoff
	if h.isOutdated = m.node != "" && m.meta.Assignment.IsOutdated(m.node, h.listed); h.isOutdated {
		h.listed = m.meta.Assignment.Shards
		h.isScheduleOwner = len(m.schedules.declared) > 0 && h.listed.Contains(schedule.Shard)
	}
}

// withholdAddedShards keeps a failover to a node with a later directory from claiming shards. That can be the old owner's node, which
// gets the directory before the rows are copied. A shard that no other instance has ever held has no such rows.
func (m *Machine) withholdAddedShards() {
	h := &m.handoff
	h.withheld = directory.ShardSet{}
	if m.node == "" || m.node == m.self.Name || m.hasFixedShards() {
		return
	}
	if m.isFirstClaimOnOtherNode() {
		h.withheld = h.listed.Intersect(h.heldElsewhere)
	} else {
		h.withheld = h.listed.Subtract(m.meta.Assignment.Shards.Union(m.getShardState().Held))
	}
	h.listed, h.isScheduleOwner = h.listed.Subtract(h.withheld), h.isScheduleOwner && !h.withheld.Contains(schedule.Shard)
}

// isFirstClaimOnOtherNode reports whether only the answers to its claim can show if the instance's shards come from a move.
func (m *Machine) isFirstClaimOnOtherNode() bool {
	state := m.getShardState()
	return m.node != "" && m.node != m.self.Name && len(m.meta.Assignment.Nodes) == 0 && state.Owned.IsEmpty()
}

func (m *Machine) noteShardsHeldElsewhere(shards directory.ShardSet) {
	if m.handoff.heldElsewhere = m.handoff.heldElsewhere.Union(shards); !shards.IsEmpty() && m.isFirstClaimOnOtherNode() {
		m.loadListedShards()
	}
}

// retainRemovedShards delays a move while a node of an earlier release can run the instance. That node would take released shards
// back by its own directory, after their rows were copied.
func (m *Machine) retainRemovedShards() {
	h := &m.handoff
	h.retained = directory.ShardSet{}
	service, _ := m.directory.GetService(m.self.Service)
	if m.node == "" || service.Replicas == 1 || m.hasFormat(record.DecisionFormat) || !m.directory.HasListedShards(m.self.Service) {
		return
	}
	h.retained = m.meta.Shards.Owned.Subtract(h.listed)
	h.listed = h.listed.Union(h.retained)
	h.isScheduleOwner = h.isScheduleOwner || len(m.schedules.declared) > 0 && h.retained.Contains(schedule.Shard)
}

func (m *Machine) describeRetainedShards() string {
	return fmt.Sprintf("shards %s are released once every node of the service is upgraded; copy no rows before that", &m.handoff.retained)
}

func (m *Machine) describeWithheldShards() string {
	return fmt.Sprintf("shards %s wait until node %s runs the instance with a directory that assigns them", &m.handoff.withheld, m.self.Name)
}

// storeAssignment precedes each step of the handoff, so no shard is acquired or released without its assignment.
func (m *Machine) storeAssignment() {
	if m.node == "" || m.handoff.isOutdated || !m.hasFormat(record.DecisionFormat) || m.hasFixedShards() || m.isFirstClaimOnOtherNode() {
		return
	}
	if next, hasChanged := m.meta.Assignment.Accept(m.node, m.handoff.listed); hasChanged {
		m.editMeta().Assignment = next
		m.forceCommit()
	}
}

func (m *Machine) describeOutdatedAssignment() string {
	return fmt.Sprintf("node %s has an earlier directory, so the instance keeps the shards %q of the later one; give that node the later "+
		"directory, also before you move the shards back", m.node, &m.handoff.listed)
}
