// Package handoff keeps two instances from owning one shard while several versions of the directory are in use.
package handoff

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// The interval of queries grows with the age of the claim, within these bounds.
	minQueryInterval = 20 * time.Millisecond
	maxQueryInterval = time.Second
	// observerTimeout bounds the wait for observers, which only name further instances to ask.
	observerTimeout = 5 * time.Second
)

// Tracker moves an instance's record.ShardState toward the shards that its directory assigns to it:
//
//  1. The instance commits a claim, which adds the shards to Held.
//  2. It then asks every other instance of its service what that holds. Of two instances that claim one shard, at
//     least one therefore learns of the other.
//  3. A shard that none of them holds becomes Owned, and only then are its calls accepted.
//  4. A shard that is no longer assigned leaves both sets once its last run has closed.
//
// An instance that is listed or that anyone has met is waited for, unless it was drained or retired: one that has yet to
// start looks like one that serves its shards behind a partition. A database without shards knows few unlisted instances,
// so it also asks observers: its other peers and its witnesses.
//
// A service with an instance count skips steps 1 and 2: its nodes store the count, so no shard ever has another owner.
//
// The invariants are that Owned is a subset of Held, and that each report in use answers a query which was sent after the
// commit of every claim that it decides.
type Tracker struct {
	self   string
	random *rand.Rand
	claim  claim
	// obstacle is the result of GetObstacle.
	obstacle string
}

// claim holds the answers about one set of claimed shards.
type claim struct {
	shards    directory.ShardSet
	nonce     uint64
	startedAt time.Duration
	reports   map[string]directory.ShardSet
	// named has the instances that reports have listed, and failed the peers to which a connection has failed.
	named, failed map[string]bool
	askedAt       map[string]time.Duration
}

// Peer is what the owner of a Tracker knows of another instance.
type Peer struct {
	IsListed, HasSession bool
	// IsOld says that the session has no wire.HandoffVersion.
	IsOld bool
	// HasLeft says that the peer was drained or retired.
	HasLeft bool
}

// Environment is the part of the instance that a Tracker reads.
type Environment interface {
	// HasFixedShards reports whether no other instance can ever be assigned a shard of this one.
	HasFixedShards() bool
	GetPeer(name string) Peer
	// ListServicePeers returns the instances of the service that are listed or were met.
	ListServicePeers() []string
	ListConnectedPeers() []string
	ListWitnesses(name string) []string
	HasOpenRuns(shard int) bool
}

// Step is what the owner of a Tracker has to do.
type Step struct {
	// State has to be committed before any query is sent.
	State record.ShardState
	Query wire.ShardQuery
	// Ask lists the peers to send Query to, and Connect those to dial.
	Ask, Connect []string
	// Delay is the time until the next Advance, unless State is as assigned.
	Delay time.Duration
}

// New returns the tracker of the instance self.
func New(self string, random *rand.Rand) *Tracker {
	return &Tracker{self: self, random: random}
}

// Advance returns the next step from state toward assigned, at the monotonic time now.
func (t *Tracker) Advance(state record.ShardState, assigned directory.ShardSet, environment Environment, now time.Duration) Step {
	var busy directory.ShardSet
	unassigned := state.Owned.Subtract(assigned)
	for shard := range unassigned.All {
		if environment.HasOpenRuns(shard) {
			busy.Add(shard)
		}
	}
	held := assigned.Union(busy)
	step := Step{State: record.ShardState{IsTracked: true, Held: held, Owned: held.Intersect(state.Owned)}, Delay: maxQueryInterval / 5}
	if environment.HasFixedShards() {
		step.State.Owned = held
	}
	t.obstacle = ""
	if !busy.IsEmpty() {
		t.obstacle = fmt.Sprintf("shards %s are released when their open runs have finished", &busy)
	}
	pending := held.Subtract(step.State.Owned)
	// A claim that state lacks is not committed, whatever was asked about it before a release or a rollback.
	if covered := t.claim.shards.Intersect(state.Held); pending.Subtract(covered) != (directory.ShardSet{}) {
		t.claim = claim{
			nonce: t.random.Uint64(), startedAt: now, reports: map[string]directory.ShardSet{},
			named: map[string]bool{}, failed: map[string]bool{}, askedAt: map[string]time.Duration{},
		}
	}
	if t.claim.shards = pending; !pending.IsEmpty() {
		t.advanceClaim(&step, environment, now)
	}
	return step
}

func (t *Tracker) advanceClaim(step *Step, environment Environment, now time.Duration) {
	c := &t.claim
	step.Query.Nonce, step.Delay = c.nonce, min(minQueryInterval+(now-c.startedAt)/2, maxQueryInterval)
	silent := t.listSilentInstances(environment)
	// An answer that is only under way is no obstacle.
	overdue := slices.DeleteFunc(slices.Clone(silent), func(name string) bool { return !c.failed[name] && now-c.startedAt < maxQueryInterval })
	if step.State.Owned.IsEmpty() && now-c.startedAt < observerTimeout {
		silent = append(silent, t.listSilentObservers(environment)...)
	}
	free, holders := c.shards, []string(nil)
	for name, held := range c.reports {
		if contested := held.Intersect(c.shards); !contested.IsEmpty() && !t.hasLeft(name, environment.GetPeer(name)) {
			free, holders = free.Subtract(contested), append(holders, name)
		}
	}
	if len(silent) == 0 {
		step.State.Owned, c.shards = step.State.Owned.Union(free), c.shards.Subtract(free)
	}
	for _, name := range listDistinct(silent, holders) {
		if !environment.GetPeer(name).HasSession {
			step.Connect = append(step.Connect, name)
		} else if askedAt, wasAsked := c.askedAt[name]; !wasAsked || now-askedAt >= step.Delay/2 {
			step.Ask, c.askedAt[name] = append(step.Ask, name), now
		}
	}
	if awaited := listDistinct(overdue, holders); len(awaited) > 0 {
		t.obstacle = fmt.Sprintf("shards %s wait for their release by %s; start all instances with the same directory, "+
			`and run "callkernel retire" for one that is gone for good`, &c.shards, base.DescribePeers(awaited))
	}
}

func listDistinct(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// hasLeft reports whether peer can hold no shard. A listed one is dialed first, since it may have a successor.
func (t *Tracker) hasLeft(name string, peer Peer) bool {
	return peer.HasLeft && !peer.HasSession && (!peer.IsListed || t.claim.failed[name])
}

// listSilentInstances returns the instances of the service that have to answer and have not.
func (t *Tracker) listSilentInstances(environment Environment) (silent []string) {
	c := &t.claim
	for _, name := range slices.AppendSeq(slices.Clone(environment.ListServicePeers()), maps.Keys(c.named)) {
		_, hasReported := c.reports[name]
		if peer := environment.GetPeer(name); name != t.self && !hasReported && !peer.IsOld && !t.hasLeft(name, peer) {
			silent = append(silent, name)
		}
	}
	return silent
}

func (t *Tracker) listSilentObservers(environment Environment) []string {
	observers := append(environment.ListConnectedPeers(), environment.ListWitnesses(t.self)...)
	return slices.DeleteFunc(observers, func(name string) bool {
		_, hasReported := t.claim.reports[name]
		peer := environment.GetPeer(name)
		return name == t.self || hasReported || peer.IsOld || !peer.HasSession && t.claim.failed[name]
	})
}

// NoteReport records the answer of the peer name, unless it belongs to an earlier claim.
func (t *Tracker) NoteReport(name string, report *wire.ShardReport) {
	if c := &t.claim; c.reports != nil && report.Nonce == c.nonce {
		c.reports[name] = report.Held
		for _, instance := range report.Instances {
			c.named[instance] = true
		}
	}
}

// DiscardReport makes the current claim wait for another answer of the peer name.
func (t *Tracker) DiscardReport(name string) { delete(t.claim.reports, name) }

// NoteConnectionFailure reports that a dial or a connection to the peer name has ended.
func (t *Tracker) NoteConnectionFailure(name string) {
	if t.claim.failed != nil {
		t.claim.failed[name] = true
	}
}

// FindHolder returns an instance that has answered the current claim with shard, or "".
func (t *Tracker) FindHolder(shard int) string {
	for _, name := range slices.Sorted(maps.Keys(t.claim.reports)) {
		if held := t.claim.reports[name]; held.Contains(shard) {
			return name
		}
	}
	return ""
}

// GetObstacle says what the latest Advance had to wait for, or returns "".
func (t *Tracker) GetObstacle() string { return t.obstacle }

// CheckInvariants returns an error if state violates the invariants of [Tracker].
func (t *Tracker) CheckInvariants(state record.ShardState) error {
	if unheld := state.Owned.Subtract(state.Held); !unheld.IsEmpty() {
		return fmt.Errorf("shards %s are owned, but not held", &unheld)
	}
	if _, hasReported := t.claim.reports[t.self]; hasReported {
		return fmt.Errorf("instance %s has answered its own claim", t.self)
	}
	return nil
}
