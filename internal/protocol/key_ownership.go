package protocol

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A submitted idempotency key belongs to a shard, but stays in the database of its call when that shard moves:
//
//  1. Only the owner of a shard stores a new key of it.
//  2. The answers to a claim name the former owners of its shards that still have keys. The claimant stores them.
//  3. The owner stores a new key only after each of them has answered that it lacks that key.
//  4. It asks them at intervals whether their keys have expired, and then forgets them.

// That interval is a fraction of the retention of keys, within these bounds.
const (
	keyQueriesPerRetention = 16
	minKeyQueryInterval    = 200 * time.Millisecond
	maxKeyQueryInterval    = 10 * time.Minute
)

// CheckSubmission reports whether the instance may draft request, whose idempotency key has selected it. askedOwners have answered
// that they lack the key. If the result is false, formerOwners have to answer first; without any, the instance lacks the shard.
func (m *Machine) CheckSubmission(
	draft *Draft, request *CallRequest, askedOwners []record.FormerOwner,
) (isAccepted bool, formerOwners []record.FormerOwner) {
	if m.hasFixedShards() {
		return true, nil
	}
	shard := directory.GetShard(request.IdempotencyKey)
	isSoleOwner := m.isOnlyInstance() && m.handoff.listed.Contains(shard)
	if isSoleOwner && m.meta.Keys.ReleasedAfter != record.OpenRelease {
		m.handoff.hasCheckedKeys = false
	}
	if isSoleOwner || m.checkShard(shard, m.hasFormat(record.DecisionFormat)) == nil { // The release may be waiting for this call.
		// A shard that has left and returned since askedOwners answered has another Nonce.
		if formerOwners = m.listFormerOwners(shard); len(formerOwners) == 0 || slices.Equal(formerOwners, askedOwners) {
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
	peer := handoffEnvironment{m}.GetPeer(name)
	return peer.HasLeft && (!peer.IsListed || m.getPeer(name).getLiveChannel() == nil)
}

func (m *Machine) storeReleasedShards(shards directory.ShardSet) {
	if !shards.IsEmpty() && m.hasFormat(record.DecisionFormat) && !m.hasFixedShards() {
		keys := &m.editMeta().Keys
		keys.Released, keys.ReleasedAfter = keys.Released.Union(shards), m.lastID
	}
}

// isOnlyInstance reports whether the instance has every shard by default, and so stores keys without a claim. No other instance
// completes a claim before this one has listed it.
func (m *Machine) isOnlyInstance() bool {
	return !m.directory.HasListedShards(m.self.Service) && !m.handoff.listed.IsEmpty()
}

// releaseUnclaimedShards makes the only instance a former owner of every shard in advance, since it may answer a claim before Start.
func (m *Machine) releaseUnclaimedShards() {
	switch h := &m.handoff; {
	case m.meta.Keys.ReleasedAfter == record.OpenRelease:
		if !m.isOnlyInstance() {
			m.editMeta().Keys.ReleasedAfter = m.lastID
		}
	case !h.hasCheckedKeys && m.hasFormat(record.DecisionFormat):
		h.hasCheckedKeys = true
		if m.isOnlyInstance() && !m.hasFixedShards() && m.storage.HasKeysThrough(m.lastID) {
			keys := &m.editMeta().Keys
			keys.Released, keys.ReleasedAfter = h.listed, record.OpenRelease
			m.onRollback(func() { h.hasCheckedKeys = false })
		}
	}
}

func (m *Machine) addReleasedShards(report *wire.ShardReport) {
	report.Released = m.meta.Keys.Released
	report.HasKeys = !report.Released.IsEmpty() && m.storage.HasKeysThrough(m.meta.Keys.ReleasedAfter)
}

// storeFormerOwner applies a report of the instance name, which answers either a claim or queryFormerOwners.
func (m *Machine) storeFormerOwner(name string, report *wire.ShardReport) {
	stored, owners := m.splitFormerOwners(name)
	state, next := m.getShardState(), stored
	switch claimed := report.Released.Intersect(state.Held.Subtract(state.Owned)); {
	case report.HasKeys && !claimed.IsEmpty():
		next.Shards, next.Nonce = stored.Shards.Union(claimed), report.Nonce
		owners = append(owners, next)
	case !report.HasKeys && report.Nonce == getKeyQueryNonce(stored):
		next.Shards = directory.ShardSet{}
	}
	if next != stored {
		m.editMeta().Keys.FormerOwners = owners
		m.onRollback(func() { m.handoff.DiscardReport(name) })
	}
}

// storeSkippedInstances makes each drained, listed instance that the claim nonce has not reached a former owner of acquired.
func (m *Machine) storeSkippedInstances(acquired directory.ShardSet, nonce uint64) {
	if acquired.IsEmpty() || !m.hasFormat(record.DecisionFormat) || m.hasFixedShards() || !m.directory.HasListedShards(m.self.Service) {
		return
	}
	for _, name := range m.directory.ListServiceNames(m.self.Service) {
		if peer := (handoffEnvironment{m}).GetPeer(name); name != m.self.Name && peer.HasLeft && !peer.HasSession && !m.isRemovedOrRetired(name) {
			stored, others := m.splitFormerOwners(name)
			others = append(others, record.FormerOwner{Instance: name, Shards: stored.Shards.Union(acquired), Nonce: nonce})
			m.editMeta().Keys.FormerOwners = others
		}
	}
}

// splitFormerOwners returns the entry of the instance name, which has no shards if none is stored, and a copy of the others.
func (m *Machine) splitFormerOwners(name string) (stored record.FormerOwner, others []record.FormerOwner) {
	stored.Instance = name
	for _, owner := range m.meta.Keys.FormerOwners {
		if owner.Instance == name {
			stored = owner
		} else {
			others = append(others, owner)
		}
	}
	return stored, others
}

// getKeyQueryNonce differs from the nonce of the claim, since a delayed answer to that can precede the release.
func getKeyQueryNonce(owner record.FormerOwner) uint64 { return ^owner.Nonce }

func (m *Machine) queryFormerOwners() {
	if len(m.meta.Keys.FormerOwners) == 0 || m.handoff.keyQueryTimer.isArmed() {
		return
	}
	for _, owner := range m.meta.Keys.FormerOwners {
		switch p := m.getPeer(owner.Instance); {
		case p.session != nil && p.session.hello.MaxVersion >= wire.DecisionVersion:
			m.sendAfterCommit(p.session, &wire.ShardQuery{Nonce: getKeyQueryNonce(owner), IsKeyQuery: true})
		case p.session != nil: // An earlier release reports no keys.
			m.storeFormerOwner(owner.Instance, &wire.ShardReport{Nonce: getKeyQueryNonce(owner)})
		case !m.isRemovedOrRetired(owner.Instance):
			m.requestConnection(p)
		}
	}
	retention := max(m.limits.IdempotencyKeyRetention, m.limits.Retention) // A key does not expire before its call.
	interval := min(max(retention/keyQueriesPerRetention, minKeyQueryInterval), maxKeyQueryInterval)
	m.armTimer(&m.handoff.keyQueryTimer, interval, timerFunc(func(*Machine) {}))
}
