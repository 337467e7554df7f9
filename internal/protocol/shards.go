package protocol

import (
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/handoff"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// maxEagerInstances bounds the connections that a service opens for shards that it may never use: a claim asks every instance.
const maxEagerInstances = 32

// maxNamedShardHooks bounds the ids in the result of describeShardHooks.
const maxNamedShardHooks = 3

// shardHandoff is the machine's handoff.Tracker, with what decides when to advance it.
type shardHandoff struct {
	*handoff.Tracker
	// listed has the shards that the directory assigns to the instance.
	listed directory.ShardSet
	// isOutdated says that listed is the stored assignment instead, because the node's directory is an earlier one.
	isOutdated bool
	// withheld has the further shards of the directory, which only the node of the instance's name can add to listed.
	withheld directory.ShardSet
	// heldElsewhere has the shards that other instances have reported as held or released.
	heldElsewhere directory.ShardSet
	// retained has the shards of listed that the directory has given away, until the database's format can store that.
	retained directory.ShardSet
	// isNeeded is false until the first keyed call for the only instance of a service, which has all shards by default, and
	// in a service of more than maxEagerInstances listed instances.
	isNeeded bool
	// isScheduleOwner assigns schedule.Shard to the instance, even in a service without shards.
	isScheduleOwner bool
	// isClaimed says that another instance of the service has asked for shards since the latest change of the directory.
	isClaimed bool
	// keepsIdleShards delays the release of every shard while one has open runs, which may need the others, and nobody claims them.
	keepsIdleShards bool
	// hookObstacle is the latest result of describeShardHooks.
	hookObstacle string
	// hasNews makes the next step advance the tracker before timer has fired.
	hasNews bool
	timer   timer
	// keyQueryTimer separates the calls of queryFormerOwners.
	keyQueryTimer timer
	// hasCheckedKeys says that no key was stored without a claim since releaseUnclaimedShards found none.
	hasCheckedKeys bool
	releaseTraces
}

func (s *session) supportsHandoff() bool { return s.hello.MaxVersion >= wire.HandoffVersion }

func (m *Machine) loadListedShards() {
	listed, _ := m.directory.GetInstance(m.self.Name)
	isEager := listed.Shards != "" && (m.hasFixedShards() || len(m.directory.ListServiceNames(m.self.Service)) <= maxEagerInstances)
	h := &m.handoff
	previousListed, wasScheduleOwner := h.listed, h.isScheduleOwner
	h.isScheduleOwner, h.isClaimed = m.loadScheduleOwner(), false
	h.listed, h.isNeeded, h.hasNews = m.directory.GetShards(m.self.Name), h.isNeeded || isEager || h.isScheduleOwner, true
	m.ignoreOutdatedAssignment()
	m.withholdAddedShards()
	m.retainRemovedShards()
	if h.listed != previousListed || h.isScheduleOwner != wasScheduleOwner {
		h.senders = handoff.SenderAdmission{}
	}
}

func (m *Machine) hasFixedShards() bool {
	service, _ := m.directory.GetService(m.self.Service)
	return service.Instances > 0
}

// getShardState lets a database of an earlier format keep the shards that it has served so far.
func (m *Machine) getShardState() record.ShardState {
	if m.meta.Shards.IsTracked {
		return m.meta.Shards
	}
	return record.ShardState{IsTracked: true, Held: m.handoff.listed, Owned: m.handoff.listed}
}

// getAssignedShards returns the shards that the instance should own. The end of a drain releases all of them, so that a
// successor need not reach the instance.
func (m *Machine) getAssignedShards() directory.ShardSet {
	if isUnused := !m.handoff.isNeeded && m.meta.Shards.IsTracked && m.meta.Shards.Held.IsEmpty(); isUnused || m.meta.Draining && !m.hasDrainWork() {
		return directory.ShardSet{}
	}
	assigned := m.handoff.listed
	if m.handoff.isScheduleOwner {
		assigned.Add(schedule.Shard)
	}
	return assigned
}

func (m *Machine) hasAssignedShards() bool {
	assigned := m.getAssignedShards()
	return m.meta.Shards.IsTracked && m.meta.Shards.Held == assigned && m.meta.Shards.Owned == assigned
}

func (m *Machine) canHandOff() bool { return m.started.Get() && m.isReady() && !m.stopping }

func (m *Machine) isHandoffDue() bool {
	return m.canHandOff() && (m.handoff.hasNews || !m.handoff.timer.isArmed()) && !m.hasAssignedShards()
}

// scheduleHandoff causes another cycle if this one has made the handoff due.
func (m *Machine) scheduleHandoff() {
	if m.isHandoffDue() {
		m.armTimer(&m.handoff.timer, 0, timerFunc(func(*Machine) {}))
	}
}

func (m *Machine) advanceHandoff() {
	h := &m.handoff
	if m.isReady() {
		m.releaseUnclaimedShards()
	}
	if m.canHandOff() {
		if !h.retained.IsEmpty() && m.hasFormat(record.DecisionFormat) {
			m.loadListedShards()
		}
		m.storeAssignment()
		m.queryFormerOwners()
	}
	if !m.isHandoffDue() {
		return
	}
	h.hasNews, h.keepsIdleShards = false, !h.isClaimed && m.hasRunsInUnassignedShards()
	step := h.Advance(m.getShardState(), m.getAssignedShards(), handoffEnvironment{m}, m.now.Monotonic)
	if step.State != m.meta.Shards {
		m.storeReleasedShards(m.meta.Shards.Owned.Subtract(step.State.Owned))
		m.storeSkippedInstances(step.State.Owned.Subtract(m.getShardState().Owned), step.Query.Nonce)
		m.editMeta().Shards = step.State
		m.storeAssignment() // A first claim on another node has had none.
		m.repeatDrainRequests()
	}
	for _, name := range step.Connect {
		m.requestConnection(m.getPeer(name))
	}
	for _, name := range step.Ask {
		if s := m.getPeer(name).session; m.noteTimeout(s) {
			m.sendAfterCommit(s, &step.Query)
		}
	}
	h.hookObstacle = m.describeShardHooks()
	m.traceReleasedShards(step.State.Owned.Subtract(m.getAssignedShards()))
	m.armTimer(&h.timer, step.Delay, timerFunc(func(*Machine) {}))
}

// describeHandoff says what keeps the instance from serving exactly its assigned shards, or returns "".
func (m *Machine) describeHandoff() string {
	if m.handoff.isOutdated {
		return m.describeOutdatedAssignment()
	}
	if !m.handoff.retained.IsEmpty() && !m.meta.Draining {
		return m.describeRetainedShards()
	}
	if !m.handoff.withheld.IsEmpty() {
		return m.describeWithheldShards()
	}
	if m.hasAssignedShards() {
		return m.describeUnlistedFormerOwner()
	}
	return m.handoff.GetObstacle() + m.handoff.hookObstacle
}

// RequestShards makes an instance that has had no keyed call claim its listed shards.
func (m *Machine) RequestShards() error {
	m.handoff.isNeeded = true
	return nil
}

// checkShard returns why a call with a routing key in shard must not run here.
func (m *Machine) checkShard(shard int, isAwaited bool) error {
	h := &m.handoff
	if isAwaited && m.meta.Shards.Owned.Contains(shard) {
		return nil
	}
	if !h.listed.Contains(shard) {
		return base.Errorf(base.CodeWrongShard, "instance %s does not own shard %d", m.self.Name, shard)
	}
	if state := &m.meta.Shards; state.IsTracked && !state.Owned.Contains(shard) {
		h.isNeeded = true
		return base.Errorf(base.CodeWrongShard, `instance %s waits for the release of shard %d; see "callkernel status"`, m.self.Name, shard)
	}
	return nil
}

func (m *Machine) receiveShardQuery(s *session, query *wire.ShardQuery) {
	if !query.IsKeyQuery {
		m.storeDrainState(s.channel, wire.NotDrained)
	}
	report := &wire.ShardReport{Nonce: query.Nonce, Instances: m.listMetInstances(s.channel.Service), Schedules: m.listScheduleCursors(s)}
	if s.channel.Service == m.self.Service {
		m.handoff.isClaimed = m.handoff.isClaimed || !query.IsKeyQuery
		if report.Held = m.getShardState().Held; s.hello.MaxVersion >= wire.DecisionVersion {
			m.addReleasedShards(report)
		}
	}
	m.sendAfterCommit(s, report)
}

func (m *Machine) receiveShardReport(s *session, report *wire.ShardReport) {
	if report.HasKeys && !m.hasFormat(record.DecisionFormat) {
		return // The sender's format shows that this one is about to be raised. The claim repeats its query.
	}
	m.storeFormerOwner(s.peer.name, report)
	m.noteShardsHeldElsewhere(report.Held.Union(report.Released))
	m.mergeScheduleCursors(report.Schedules)
	m.handoff.NoteReport(s.peer.name, report)
	if name := s.peer.name; len(report.Schedules) > 0 {
		// A rollback removes the merged cursors, without which the next owner would repeat ticks.
		m.onRollback(func() { m.handoff.DiscardReport(name) })
	}
	m.handoff.hasNews = true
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

// handoffEnvironment implements handoff.Environment.
type handoffEnvironment struct{ machine *Machine }

func (e handoffEnvironment) HasFixedShards() bool { return e.machine.hasFixedShards() }

func (e handoffEnvironment) GetPeer(name string) handoff.Peer {
	p := e.machine.getPeer(name)
	_, isListed := e.machine.directory.GetInstance(name)
	live := p.getLiveChannel()
	return handoff.Peer{
		IsListed: isListed, HasSession: p.session != nil, IsOld: p.session != nil && !p.session.supportsHandoff(),
		HasLeft: len(p.channels) > 0 && (live == nil || live.Drain != wire.NotDrained),
	}
}

func (e handoffEnvironment) ListServicePeers() []string {
	service := e.machine.self.Service
	return slices.Concat(e.machine.directory.ListServiceNames(service), e.machine.listMetInstances(service))
}

func (e handoffEnvironment) ListConnectedPeers() []string {
	return slices.DeleteFunc(listKeys(e.machine.peers), func(name string) bool { return e.machine.peers[name].session == nil })
}

func (e handoffEnvironment) ListWitnesses(name string) []string {
	ranking := slices.DeleteFunc(directory.Rank(name, e.machine.directory.ListNames()), func(other string) bool { return other == name })
	return ranking[:min(len(ranking), e.machine.limits.WitnessCount)]
}

func (e handoffEnvironment) HasOpenRuns(shard int) bool {
	return e.machine.handoff.keepsIdleShards || e.machine.hasShardWork(shard) || shard == schedule.Shard && e.machine.hasOpenTick()
}

func (m *Machine) hasRunsInUnassignedShards() bool {
	unassigned := m.meta.Shards.Owned.Subtract(m.getAssignedShards())
	for shard := range unassigned.All {
		if m.hasShardWork(shard) {
			return true
		}
	}
	return false
}

// hasShardWork reports whether a handler or a hook may still write the rows of shard.
func (m *Machine) hasShardWork(shard int) bool {
	key := record.GetOriginShardKey(shard)
	isUnsavedCall := func(c *record.CallRecord) bool { return c.GetShardEntry().Key == key }
	return m.hasShardRuns(shard) || slices.ContainsFunc(m.transaction.changes.Calls, isUnsavedCall) ||
		len(m.storage.ListEntries(record.ShardIndex, record.Entry{Key: key}, key, 1)) > 0
}

// describeShardHooks names some of the calls and timers that delay a release, as a suffix of the tracker's obstacle.
func (m *Machine) describeShardHooks() string {
	var ids []string
	unassigned := m.meta.Shards.Owned.Subtract(m.getAssignedShards())
	for shard := range unassigned.All {
		key := record.GetOriginShardKey(shard)
		for _, entry := range m.storage.ListEntries(record.ShardIndex, record.Entry{Key: key}, key, maxNamedShardHooks-len(ids)) {
			if stored, isLoaded := m.storage.LoadCall(entry.Call); isLoaded {
				ids = append(ids, stored.ID.String())
			}
		}
		if len(ids) == maxNamedShardHooks {
			break
		}
	}
	if len(ids) == 0 {
		return ""
	}
	return "; the release also waits for the hooks of the calls and timers that their runs have made, such as " + strings.Join(ids, ", ")
}

func (m *Machine) hasShardRuns(shard int) bool {
	isUnsavedRun := func(r *record.RunRecord) bool { return r.HasShard && int(r.Shard) == shard }
	return slices.ContainsFunc(m.transaction.changes.Runs, isUnsavedRun) ||
		len(m.storage.ListEntries(record.ShardIndex, record.Entry{Key: int64(shard)}, int64(shard), 1)) > 0
}
