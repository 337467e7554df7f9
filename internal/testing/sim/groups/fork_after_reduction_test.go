package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// restartWithPlacement restarts hosts with the given nodes, of which the first replicaCount get a replica.
func (s *script) restartWithPlacement(hosts []*host, replicaCount int, nodes ...string) {
	s.instance.placement.Nodes, s.instance.placement.ReplicaCount = nodes, replicaCount
	for _, h := range hosts {
		h.kill()
		s.start(h)
	}
	s.Sleep(5 * time.Second)
}

// The placement names no PossibleVoters, so the image leads as one of commit 0579392 does. Both histories have one GrowthID.
func TestForkWithHigherTermStopsInsteadOfReplacingCommittedEntries(t *testing.T) {
	runScript(t, 5, func(s *script) {
		s.limits.RotationInterval = time.Hour
		s.startAndConverge()
		a, b := s.hosts[0], s.hosts[1]
		s.restartWithPlacement(s.hosts, 1, "a", "b", "c")
		image := a.disk.TakeDurableSnapshot()
		s.restartWithPlacement(s.hosts, 3, "a", "b", "c")
		for _, h := range s.hosts[:3] {
			h.kill()
		}
		a.disk.RestoreSnapshot(image)
		s.isQuiet = true // The checker allows one value for each commit, so the fork commits only configurations.
		s.instance.states, s.instance.visibleSequences, s.instance.commitCount = map[stateKey]uint64{}, map[uint64]uint64{}, 0
		for range 6 { // Each start increments the term.
			s.restartWithPlacement([]*host{a, s.hosts[3], s.hosts[4]}, 3, "a", "d", "e")
		}
		s.restartWithPlacement([]*host{a, b, s.hosts[3], s.hosts[4]}, 3, "a", "b", "d", "e")
		s.Sleep(30 * time.Second)

		s.isQuiet = false
		assert.Zero(t, s.countCommits(time.Minute))
		for index, h := range []*host{a, b} {
			assert.Zero(t, s.getCounters(index).SnapshotsInstalled, "node %s keeps its replica", h.name)
		}
		assert.Contains(t, s.getProblem(b), "each of the two has commits that the other lacks")
	})
}

// Node b meets the leader of a fork, a, in the term in which c leads the original group.
func TestLeaderInTermOfForkContinuesAfterForkHasStopped(t *testing.T) {
	runScript(t, 5, func(s *script) {
		s.limits.RotationInterval = time.Hour
		s.startAndConverge()
		a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
		forkHosts := []*host{a, s.hosts[3], s.hosts[4]}
		s.restartWithPlacement(s.hosts, 1, "a", "b", "c")
		image := a.disk.TakeDurableSnapshot()
		s.restartWithPlacement(s.hosts, 3, "a", "b", "c")
		s.isQuiet = true
		s.Sleep(time.Second)
		for _, h := range s.hosts[:3] {
			h.kill()
		}
		a.disk.RestoreSnapshot(image)
		history := *s.instance
		s.instance.states, s.instance.visibleSequences, s.instance.commitCount = map[stateKey]uint64{}, map[uint64]uint64{}, 0
		s.blockLinks([2]string{"a", "c"}, [2]string{"c", "a"})
		s.blockLinks([2]string{"d", "b"}, [2]string{"e", "b"}) // Either can win an election before a.
		unblock := s.blockLinks([2]string{"a", "b"}, [2]string{"b", "a"})
		for range 6 { // Each start increments the term.
			s.restartWithPlacement(forkHosts, 3, "a", "d", "e")
		}
		s.restartWithPlacement(forkHosts, 4, "a", "b", "d", "e")
		*s.instance = history
		s.restartWithPlacement([]*host{b, c}, 3, "c", "b", "a")
		for range 100 {
			if term, forkTerm := s.readStatus(c).Term, s.readStatus(a).Term; term < forkTerm {
				s.restartWithPlacement([]*host{b, c}, 3, "c", "b", "a")
			} else if term > forkTerm {
				s.restartWithPlacement(forkHosts, 4, "a", "b", "d", "e")
			}
		}
		assert.True(t, s.readStatus(a).IsLeader && s.readStatus(c).IsLeader)
		assert.Equal(t, s.readStatus(a).Term, s.readStatus(c).Term)

		unblock()
		s.Sleep(5 * time.Second)
		assert.Contains(t, s.getProblem(b), "Node a has a replica from another deployment or history")
		for _, h := range forkHosts {
			h.kill()
		}
		s.Sleep(2 * s.limits.DemotionTimeout)
		assert.True(t, s.readStatus(b).HasUnreachableFork, "a partition would look the same")
		a.disk.RestoreSnapshot(nil)
		s.start(a)
		s.Sleep(2 * s.limits.DemotionTimeout)
		assert.False(t, s.readStatus(b).HasMetFork, s.getProblem(b))
		s.isQuiet = false
		assert.Positive(t, s.countCommits(5*time.Second))
	})
}
