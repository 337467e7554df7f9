package protocol

import (
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A shard never changes its instance. The lock of the service keeps a directory from reassigning one. The database stores its shards
// too, because release b445def9 could move them: an instance whose move was unfinished serves only what it stores.

func (m *Machine) getOwnedShards() directory.ShardSet { return m.meta.GetOwnedShards(m.directory) }

func (m *Machine) ownsShard(shard int) bool {
	owned := m.getOwnedShards()
	return owned.Contains(shard)
}

// storeShards stores the first shards of the database.
func (m *Machine) storeShards() {
	if owned := m.getOwnedShards(); owned != m.meta.Shards.Owned && m.isReady() {
		m.editMeta().Shards = record.ShardState{IsTracked: true, Held: owned, Owned: owned}
	}
}

// describeShardConflict returns "" unless the directory assigns other shards to the instance than its database stores.
func (m *Machine) describeShardConflict() string {
	owned, assigned := m.getOwnedShards(), m.directory.GetShards(m.self.Name)
	if _, isSharded := m.directory.GetOwner(m.self.Service, 0); !isSharded || owned == assigned || owned.IsEmpty() {
		return ""
	}
	return fmt.Sprintf("the database stores shards %q and serves only those, but the directory assigns %q, and a shard never changes its "+
		"instance; assign the stored shards again, or finish the move with release b445def9 before the upgrade", &owned, &assigned)
}

// checkShard returns why a call with a routing key in shard must not run here.
func (m *Machine) checkShard(shard int) error {
	if m.ownsShard(shard) {
		return nil
	}
	return base.Errorf(base.CodeWrongShard, `instance %s does not own shard %d; see "callkernel status"`, m.self.Name, shard)
}

// CheckRemovable returns an error if the service cannot continue without the instance.
func (m *Machine) CheckRemovable() error {
	if conflict := m.describeShardConflict(); conflict != "" {
		return base.Errorf(base.CodeInvalidArgument, "%s", conflict)
	}
	return m.directory.CheckRemovable(m.self.Name)
}

// RemoveInstance makes the complete drain final, and returns the lock of the service without the instance. It does nothing and
// returns nil if no lock file has to record the removal.
func (m *Machine) RemoveInstance() (*directory.Lock, error) {
	if err := m.CheckRemovable(); err != nil {
		return nil, err
	}
	if !m.meta.Draining {
		return nil, base.Errorf(base.CodeInvalidArgument, "instance %s is not drained; call Kernel.Drain first", m.self.Name)
	}
	lock := m.directory.GetLock(m.self.Service)
	if err := m.CheckDrained(); err != nil || lock == nil || lock.ID == directory.DevelopmentID || lock.ScheduleOwner == m.self.Name {
		return nil, err
	}
	if !m.hasFormat(record.Format8) { // An earlier format cannot store the removal, so CancelDrain could follow the lock.
		return nil, base.NewEarlyRemovalError(m.self.Name)
	}
	if !m.meta.IsRemoved {
		m.editMeta().IsRemoved = true
		m.forceCommit()
	}
	return lock.WithRemoved(m.self.Name), nil
}

// checkNotRemoved refuses work that would end with the instance once the lock of its removal reaches the nodes.
func (m *Machine) checkNotRemoved() error {
	if m.meta.IsRemoved {
		return base.Errorf(base.CodeInvalidArgument,
			`the drain of instance %s is complete and final; "callkernel drain %[1]s" writes its lock`, m.self.Name)
	}
	return nil
}

// receiveShardQuery answers the claim of an instance of release b445def9, or a query of queryFormerOwners.
func (m *Machine) receiveShardQuery(s *session, query *wire.ShardQuery) {
	if !query.IsKeyQuery {
		m.storeDrainState(s.channel, wire.NotDrained)
	}
	report := &wire.ShardReport{Nonce: query.Nonce, Instances: m.listMetInstances(s.channel.Service)}
	if s.channel.Service == m.self.Service {
		if report.Held = m.getOwnedShards(); m.ownsSchedules() {
			report.Held.Add(schedule.Shard)
		}
		report.Released = m.meta.Keys.Released
		report.HasKeys = !report.Released.IsEmpty() && m.storage.HasKeysThrough(m.meta.Keys.ReleasedAfter)
	}
	m.sendAfterCommit(s, report)
}

// listMetInstances returns the instances of service that have a live channel and are not drained.
func (m *Machine) listMetInstances(service string) (names []string) {
	for _, ch := range m.channels {
		if ch.Service == service && service != "" && !ch.Retired && ch.Drain == wire.NotDrained {
			names = append(names, ch.Peer)
		}
	}
	return names
}
