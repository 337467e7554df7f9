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
// gets the directory before the rows are copied.
func (m *Machine) withholdAddedShards() {
	h := &m.handoff
	h.withheld = directory.ShardSet{}
	if m.node == "" || m.node == m.self.Name || !m.hasFormat(record.DecisionFormat) || m.hasFixedShards() {
		return
	}
	h.withheld = h.listed.Subtract(m.meta.Assignment.Shards.Union(m.getShardState().Held))
	h.listed, h.isScheduleOwner = h.listed.Subtract(h.withheld), h.isScheduleOwner && !h.withheld.Contains(schedule.Shard)
}

func (m *Machine) describeWithheldShards() string {
	return fmt.Sprintf("shards %s wait until node %s runs the instance with a directory that assigns them", &m.handoff.withheld, m.self.Name)
}

// storeAssignment precedes each step of the handoff, so no claim or release commits without its assignment.
func (m *Machine) storeAssignment() {
	if m.node == "" || m.handoff.isOutdated || !m.hasFormat(record.DecisionFormat) || m.hasFixedShards() {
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
