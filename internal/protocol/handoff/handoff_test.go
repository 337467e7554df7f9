package handoff

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// instance is a tracker with its committed state and its environment.
type instance struct {
	*Tracker
	state     record.ShardState
	peers     map[string]Peer
	observers []string
	busy      directory.ShardSet
	now       time.Duration
	isFixed   bool
}

func newInstance(name string, peers map[string]Peer) *instance {
	return &instance{Tracker: New(name, rand.New(rand.NewPCG(1, uint64(name[0])))), peers: peers}
}

func (i *instance) HasFixedShards() bool          { return i.isFixed }
func (i *instance) GetPeer(name string) Peer      { return i.peers[name] }
func (i *instance) ListConnectedPeers() []string  { return nil }
func (i *instance) ListWitnesses(string) []string { return i.observers }
func (i *instance) HasOpenRuns(shard int) bool    { return i.busy.Contains(shard) }

func (i *instance) ListServicePeers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(i.peers)), func(name string) bool { return slices.Contains(i.observers, name) })
}

func (i *instance) commitStep(assigned directory.ShardSet) Step {
	step := i.Advance(i.state, assigned, i, i.now)
	i.state, i.now = step.State, i.now+step.Delay
	return step
}

var (
	firstShard = directory.ShardSet{1}
	connected  = Peer{IsListed: true, HasSession: true}
)

// Three instances change their directories at random, lose commits and restart. Messages are delayed, lost and repeated.
func TestNoShardHasTwoOwners(t *testing.T) {
	names, acquisitionCount := []string{"a", "b", "c"}, 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		instances, assigned := map[string]*instance{}, map[string]directory.ShardSet{}
		for _, name := range names {
			instances[name] = newInstance(name, map[string]Peer{"a": connected, "b": connected, "c": connected})
		}
		var deliveries []func()
		for range 400 {
			name := names[random.IntN(len(names))]
			current := instances[name]
			switch action := random.IntN(20); {
			case action == 0:
				assigned[name], current.busy = directory.ShardSet{byte(random.IntN(4))}, directory.ShardSet{byte(random.IntN(4))}
			case action == 1:
				current.Tracker = New(name, current.random)
			case action == 2: // The transaction is rolled back.
				current.Advance(current.state, assigned[name], current, current.now)
			case action < 14 && len(deliveries) > 0:
				deliveries[max(len(deliveries)-1-random.IntN(8), 0)]()
			default:
				before := current.state.Owned
				step := current.commitStep(assigned[name])
				if step.State.Owned.Subtract(before) != (directory.ShardSet{}) {
					acquisitionCount++
				}
				for _, asked := range step.Ask {
					deliveries = append(deliveries, func() {
						report := &wire.ShardReport{Nonce: step.Query.Nonce, Held: instances[asked].state.Held}
						deliveries = append(deliveries, func() { current.NoteReport(asked, report) })
					})
				}
			}
			require.NoError(t, current.CheckInvariants(current.state))
			for _, other := range instances {
				if other != current {
					require.Zero(t, other.state.Owned.Intersect(current.state.Owned), "seed %d", seed)
				}
			}
		}
	}
	require.Greater(t, acquisitionCount, 100)
}

func TestUnreachableInstanceIsAwaitedOnlyIfItMayHoldShards(t *testing.T) {
	for name, testCase := range map[string]struct {
		peer             Peer
		isNamed, isOwner bool
	}{
		"listed":             {peer: Peer{IsListed: true}},
		"met and unlisted":   {},
		"met by an observer": {peer: Peer{IsListed: true}, isNamed: true},
		"drained or retired": {peer: Peer{IsListed: true, HasLeft: true}, isNamed: true, isOwner: true},
		"of wire version 2":  {peer: Peer{IsListed: true, HasSession: true, IsOld: true}, isOwner: true},
	} {
		t.Run(name, func(t *testing.T) {
			claimant := newInstance("a", map[string]Peer{"b": testCase.peer, "observer": connected})
			claimant.observers = []string{"observer"}
			report := &wire.ShardReport{Nonce: claimant.commitStep(firstShard).Query.Nonce}
			claimant.NoteConnectionFailure("b")
			require.Zero(t, claimant.commitStep(firstShard).State.Owned, "the observer has not answered")
			if testCase.isNamed {
				report.Instances = []string{"b"}
			}
			claimant.NoteReport("observer", report)
			require.Equal(t, testCase.isOwner, claimant.commitStep(firstShard).State.Owned == firstShard)
			require.Equal(t, testCase.isOwner, claimant.GetObstacle() == "")
		})
	}
}

func TestShardIsReleasedAfterItsLastRun(t *testing.T) {
	owner := newInstance("a", nil)
	require.Equal(t, directory.ShardSet{3}, owner.commitStep(directory.ShardSet{3}).State.Owned)
	owner.busy = firstShard
	require.Equal(t, firstShard, owner.commitStep(directory.ShardSet{}).State.Held)
	owner.busy = directory.ShardSet{}
	require.Zero(t, owner.commitStep(directory.ShardSet{}).State.Held)
}

func TestFixedShardsAreOwnedWithoutAnyQuery(t *testing.T) {
	owner := newInstance("a", map[string]Peer{"b": connected, "c": {IsListed: true}})
	owner.isFixed = true
	step := owner.commitStep(firstShard)
	require.Equal(t, firstShard, step.State.Owned)
	require.Empty(t, slices.Concat(step.Ask, step.Connect))
}
