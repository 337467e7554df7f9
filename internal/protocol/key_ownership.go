package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A submitted idempotency key is stored by the owner of its shard. A shard move of release b445def9 has left the earlier keys at
// the former owner, and its name in record.KeyOwnership. The owner stores a new key only after each former owner has answered that
// it lacks that key. It asks them at intervals whether their keys have expired, and then forgets them.

// That interval is a fraction of the retention of keys, within these bounds.
const (
	keyQueriesPerRetention = 16
	minKeyQueryInterval    = 200 * time.Millisecond
	maxKeyQueryInterval    = 10 * time.Minute
)

// CheckSubmission reports whether the instance may draft request, whose idempotency key has selected it. askedOwners have answered
// that they lack the key. If the result is false, formerOwners have to answer first; without any, the instance accepts no such key.
func (m *Machine) CheckSubmission(
	draft *Draft, request *CallRequest, askedOwners []record.FormerOwner,
) (isAccepted bool, formerOwners []record.FormerOwner) {
	shard := directory.GetShard(request.IdempotencyKey)
	_, isSharded := m.directory.GetOwner(m.self.Service, shard)
	isDrained := m.meta.Draining && !m.hasDrainWork()
	if !isDrained && (!isSharded || m.ownsShard(shard)) {
		formerOwners = m.listFormerOwners(shard)
		if !slices.ContainsFunc(formerOwners, func(owner record.FormerOwner) bool { return !slices.Contains(askedOwners, owner) }) {
			return true, nil
		}
	}
	_, _, isFound, err := m.findCallKey(draft, request)
	return isFound || err != nil, formerOwners // DraftCall reports err.
}

func (m *Machine) listFormerOwners(shard int) (owners []record.FormerOwner) {
	for _, owner := range m.meta.Keys.FormerOwners {
		if owner.Shards.Contains(shard) && !m.isRemovedOrRetired(owner.Instance) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (m *Machine) listFormerOwnerNames() (names []string) {
	for _, owner := range m.meta.Keys.FormerOwners {
		if !m.isRemovedOrRetired(owner.Instance) {
			names = append(names, owner.Instance)
		}
	}
	return names
}

func (m *Machine) describeUnlistedFormerOwner() string {
	for _, owner := range m.meta.Keys.FormerOwners {
		_, isListed := m.directory.GetInstance(owner.Instance)
		if shards := owner.Shards.Intersect(m.meta.Shards.Owned); !isListed && !shards.IsEmpty() && !m.isRemovedOrRetired(owner.Instance) {
			return fmt.Sprintf("new idempotency keys of shards %s wait for their former owner %s, which has left the directory without a drain; "+
				`list it again, or run "callkernel retire" if it is gone for good`, &shards, owner.Instance)
		}
	}
	return ""
}

func (m *Machine) isRemovedOrRetired(name string) bool {
	p := m.getPeer(name)
	_, isListed := m.directory.GetInstance(name)
	live := p.getLiveChannel()
	return len(p.channels) > 0 && (live == nil || live.Drain != wire.NotDrained && !isListed)
}

// receiveShardReport forgets a former owner that answers queryFormerOwners without keys.
func (m *Machine) receiveShardReport(s *session, report *wire.ShardReport) {
	isAnswered := func(owner record.FormerOwner) bool {
		return owner.Instance == s.peer.name && getKeyQueryNonce(owner) == report.Nonce
	}
	if !report.HasKeys && slices.ContainsFunc(m.meta.Keys.FormerOwners, isAnswered) {
		keys := &m.editMeta().Keys
		keys.FormerOwners = slices.DeleteFunc(slices.Clone(keys.FormerOwners), isAnswered)
	}
}

// getKeyQueryNonce differs from the nonce of the claim, since a delayed answer to that can precede the release.
func getKeyQueryNonce(owner record.FormerOwner) uint64 { return ^owner.Nonce }

func (m *Machine) queryFormerOwners() {
	if len(m.meta.Keys.FormerOwners) == 0 || m.keyQueryTimer.isArmed() || !m.isReady() || m.stopping {
		return
	}
	for _, owner := range m.meta.Keys.FormerOwners {
		switch p := m.getPeer(owner.Instance); {
		case p.session != nil:
			m.sendAfterCommit(p.session, &wire.ShardQuery{Nonce: getKeyQueryNonce(owner), IsKeyQuery: true})
		case !m.isRemovedOrRetired(owner.Instance):
			m.requestConnection(p)
		}
	}
	retention := max(m.limits.IdempotencyKeyRetention, m.limits.Retention) // A key does not expire before its call.
	interval := min(max(retention/keyQueriesPerRetention, minKeyQueryInterval), maxKeyQueryInterval)
	m.armTimer(&m.keyQueryTimer, interval, timerFunc(func(*Machine) {}))
}
