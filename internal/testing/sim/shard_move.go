package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/store"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// ownerCheckCount is the number of times per move that the owners of a service's shards are compared.
const ownerCheckCount = 8

// scheduleShardMove swaps the shards of two instances without a drain, once or twice. Each instance loads the new
// directory at its own time. No shard may ever have two owners, and in the end each has the one that is listed.
func scheduleShardMove(s *simulation, duration time.Duration) func() error {
	pair := s.listNodes(s.drawNode().Service)
	if len(pair) < 2 {
		return nil
	}
	s.appConfig.GetOwner = nil
	for range 1 + s.Random().IntN(2) {
		s.scheduleAction(s.drawOffset(duration), func() error {
			s.Controller().Go(func() { s.swapShards(pair[0], pair[1], duration/4) })
			return nil
		})
	}
	return func() error {
		for _, entry := range s.Directory() {
			for _, member := range pair {
				// An instance that is down owns none.
				if stats, _ := member.GetStats(); member.Name == entry.Name && stats.OwnedShards != entry.Shards {
					return fmt.Errorf("%s owns shards %q instead of %q: %s", entry.Name, stats.OwnedShards, entry.Shards, stats.ShardHandoff)
				}
			}
		}
		return nil
	}
}

func (s *simulation) swapShards(first, second *node, rolloutDuration time.Duration) {
	// An instance that nobody is known to have met is not waited for.
	if !first.hasMetPeer(second) || !second.hasMetPeer(first) {
		return
	}
	s.Counters["operation_shard_move"]++
	entries := s.Directory()
	findEntry := func(member *node) *callkernel.Instance {
		return &entries[slices.IndexFunc(entries, func(entry callkernel.Instance) bool { return entry.Name == member.Name })]
	}
	findEntry(first).Shards, findEntry(second).Shards = findEntry(second).Shards, findEntry(first).Shards
	s.rollOutDirectory(entries, rolloutDuration)
	for range ownerCheckCount {
		s.scheduleAction(s.drawOffset(rolloutDuration), func() error { return checkDistinctOwners(first, second) })
	}
}

func (n *node) hasMetPeer(peer *node) bool {
	stats, _ := n.GetStats() // An instance that is down has no peers.
	return slices.ContainsFunc(stats.Peers, func(link callkernel.PeerStats) bool { return link.Instance == peer.Name && link.Incarnation != "" })
}

// checkDistinctOwners compares the databases as a power loss would leave them.
func checkDistinctOwners(first, second *node) error {
	var owned [2]directory.ShardSet
	for index, files := range []disk.Snapshot{first.Disk.TakeDurableSnapshot(), second.Disk.TakeDurableSnapshot()} {
		if err := first.Cluster.InspectSnapshot(files, func(db *database.DB) error {
			meta, _, err := store.NewReader(db).ReadMeta()
			owned[index] = meta.Shards.Owned
			return err
		}); err != nil {
			return err
		}
	}
	if shared := owned[0].Intersect(owned[1]); !shared.IsEmpty() {
		return fmt.Errorf("%s and %s both own shards %s", first.Name, second.Name, &shared)
	}
	return nil
}
