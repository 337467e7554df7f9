package groups

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func (s *script) publishPlacements() {
	for _, h := range s.hosts {
		if h.process != nil {
			h.process.publishPlacements()
		}
	}
}

// isVoter reports whether member votes in the configuration of observer.
func (s *script) isVoter(observer, member *host) bool {
	return slices.ContainsFunc(s.readStatus(observer).Members, func(m replication.MemberStatus) bool { return m.Node == member.name && m.IsVoter })
}

// Node c is cut off for 25 s, and the leader is destroyed just before c reconnects.
func TestShortPartitionKeepsThreeVoters(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		unblock := s.blockNode(s.hosts[2])
		s.Sleep(25 * time.Second)
		s.hosts[0].losePower()
		unblock()
		assert.Less(t, s.timeNextCommit(), 2*maxStall)
	})
}

func TestDemotionTimeoutDependsOnOtherVotersProofs(t *testing.T) {
	for indexWithoutProof, expected := range []time.Duration{10 * time.Second, 10 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(indexWithoutProof), func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.maxPause, s.hosts[indexWithoutProof].lacksProof = time.Second, true
				s.startAndConverge()
				a, c := s.hosts[0], s.hosts[2]
				c.kill()
				s.Sleep(expected - time.Second)
				assert.True(t, s.isVoter(a, c))
				s.Sleep(2 * time.Second)
				assert.False(t, s.isVoter(a, c))
			})
		})
	}
}

func TestUnresponsivenessIsCountedAcrossLeadersAndRestarts(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.maxPause = time.Second
		s.startAndConverge()
		a, c, d := s.hosts[0], s.hosts[2], s.hosts[3]
		c.losePower()
		for round := 1; round <= 44; round++ { // Each takes 7 s.
			s.Sleep(3 * time.Second)
			s.restartProcess(s.hosts[round%2], time.Second)
			s.Sleep(3 * time.Second)
			assert.Equal(t, round <= 8, s.isVoter(a, c), "round %d", round)
			assert.Equal(t, round >= 43, s.readStatus(d).HasData, "round %d", round)
		}
		assert.True(t, s.isVoter(a, d))
	})
}

// While a is cut off, it takes each follower for unresponsive. That must not count once it leads again.
func TestOutdatedUnresponsivenessDemotesNobody(t *testing.T) {
	runScript(t, 5, func(s *script) {
		s.maxPause, s.instance.placement.ReplicaCount = time.Second, 5
		s.startAndConverge()
		a, follower := s.hosts[0], s.hosts[2]
		unblock := s.blockNode(a)
		s.Sleep(50 * time.Second)
		if s.readStatus(follower).IsLeader { // Only a leader knows the exact unresponsiveness of a follower.
			follower = s.hosts[3]
		}
		follower.kill()
		s.Sleep(time.Second)
		unblock()
		s.Sleep(20 * time.Second)
		assert.True(t, s.readStatus(a).IsLeader)
		assert.True(t, s.isVoter(a, follower))
	})
}

// The host of the stopped node reboots, so its next start has no proof.
func TestGracefulShutdownDemotesUnresponsiveVoter(t *testing.T) {
	for _, indexes := range [][2]int{{2, 0}, {2, 1}, {0, 1}, {0, 2}} {
		t.Run(fmt.Sprint(indexes), func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.startAndConverge()
				lost, stopped := s.hosts[indexes[0]], s.hosts[indexes[1]]
				lost.losePower()
				s.Sleep(1500 * time.Millisecond)
				stopped.process.stop()
				s.pollUntil(func() bool { return stopped.process == nil })
				stopped.losePower()
				stopped.start()
				assert.Less(t, s.timeNextCommit(), maxStall)
			})
		})
	}
}

func TestSuccessorOfStoppingLeaderDemotesNoVoterThatHasJustResponded(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		leader := s.hosts[0]
		unblock := s.blockPair(s.hosts[1], s.hosts[2])
		s.Sleep(20 * time.Second)
		assert.True(t, s.readStatus(leader).IsLeader)
		leader.process.node.PrepareShutdown(leader.process.Context())
		s.instance.placement.Nodes = []string{"b", "a", "c"}
		s.publishPlacements()
		s.pollUntil(func() bool { return s.readStatus(s.hosts[1]).IsLeader })
		s.Sleep(200 * time.Millisecond)
		leader.process.stop()
		s.pollUntil(func() bool { return leader.process == nil })
		unblock()
		s.Sleep(10 * time.Second)
		assert.Less(t, s.timeNextCommit(), maxStall)
	})
}

func TestAnyMajorityContinuesAfterAllNodesHaveStoppedInTurn(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		for _, h := range s.hosts {
			h.process.stop()
			s.Sleep(4 * time.Second)
		}
		s.start(s.hosts[:2]...)
		assert.Less(t, s.timeNextCommit(), maxStall)
	})
}

func TestGracefulShutdownOfHealthyGroupWaitsForNothing(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.Sleep(time.Second)
		a, b := s.hosts[0], s.hosts[1]
		b.process.stop()
		s.Sleep(50 * time.Millisecond)
		assert.Nil(t, b.process)
		s.Sleep(30 * time.Second)
		assert.True(t, s.isVoter(a, b))
	})
}

func TestNodeThatHasLeftIsRemovedAfterItsReplacementVotes(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.startAndConverge()
		a, c, d := s.hosts[0], s.hosts[2], s.hosts[3]
		c.losePower()
		d.disk.SyncLatency.Typical = 400 * time.Millisecond
		s.instance.placement.Nodes = []string{"a", "b", "d"}
		s.publishPlacements()
		for start := s.Elapsed(); !s.isVoter(a, d) && assert.Less(t, s.Elapsed()-start, 8*time.Second); s.Sleep(time.Millisecond) {
			assert.Equal(t, "c", s.readStatus(a).Members[2].Node)
		}
		s.Sleep(3 * time.Second)
		assert.Len(t, s.readStatus(a).Members, 3)
	})
}

func TestLongRoundTripSurvivesResetAndRestart(t *testing.T) {
	for name, inject := range map[string]func(*script, *host){
		"reset":   func(_ *script, h *host) { h.network.ResetConnections() },
		"restart": func(s *script, h *host) { s.restartProcess(h, 0) },
	} {
		for _, roundTrip := range []time.Duration{2200 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(name, " at ", roundTrip), func(t *testing.T) {
				runScript(t, 3, func(s *script) {
					s.maxPause = time.Second
					s.startAndConverge()
					for latency := 10 * time.Millisecond; s.network.Latency.Typical < roundTrip/2; latency += latency / 4 {
						s.network.Latency = world.Latency{Typical: min(latency, roundTrip/2)}
						s.Sleep(10 * time.Second)
					}
					for _, h := range s.hosts {
						inject(s, h)
					}
					s.Sleep(30 * roundTrip)
					assert.Greater(t, s.countCommits(20*roundTrip), 10)
				})
			})
		}
	}
}

func TestDepartingNodeCompletesMajorityOnItsReturn(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		a, c := s.hosts[0], s.hosts[2]
		s.instance.placement.DepartingNodes = []string{c.name}
		s.publishPlacements()
		s.Sleep(time.Second)
		c.process.stop()
		s.Sleep(s.limits.DemotionTimeout - time.Second)
		a.kill()
		c.start()
		assert.Less(t, s.timeNextCommit(), maxStall)
	})
}

func TestNodeThatDoesNotReturnBlocksNoReboot(t *testing.T) {
	for name, tested := range map[string]struct {
		placement replication.Placement
		stopNode  func(*host)
		delay     time.Duration
	}{
		"removed":                 {replication.Placement{RemovedNodes: []string{"c"}}, (*host).kill, 0},
		"departing with host":     {replication.Placement{DepartingNodes: []string{"c"}}, (*host).losePower, 2 * time.Second},
		"departing from its host": {replication.Placement{DepartingNodes: []string{"c"}}, (*host).kill, 11 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.startAndConverge()
				s.instance.placement.RemovedNodes, s.instance.placement.DepartingNodes = tested.placement.RemovedNodes, tested.placement.DepartingNodes
				s.publishPlacements()
				s.Sleep(time.Second)
				tested.stopNode(s.hosts[2])
				s.Sleep(tested.delay)
				s.hosts[1].losePower()
				s.hosts[1].start()
				assert.Less(t, s.timeNextCommit(), maxStall)
			})
		})
	}
}

// Only the outgoing voter c receives the exit from the joint configuration before the leader crashes. So c wins the election,
// and loses its vote with its first commit.
func TestElectionFollowsDemotionOfLeaderAtOnce(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.startAndConverge()
		a, c := s.hosts[0], s.hosts[2]
		s.instance.placement.Nodes = []string{"a", "b", "d"}
		s.publishPlacements()
		s.pollUntil(func() bool { return !s.isVoter(a, c) })
		s.blockLinks([2]string{"a", "b"}, [2]string{"a", "d"})
		s.pollUntil(func() bool { return !s.isVoter(c, c) })
		a.kill()
		a.network.ResetConnections()
		assert.Less(t, s.timeNextCommit(), s.limits.ElectionTimeout/2)
		assert.EqualValues(t, 1, s.getCounters(2).ElectionsWon)
	})
}
