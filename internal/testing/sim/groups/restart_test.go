package groups

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/replication"
)

// maxStall is the bound of G11.
const maxStall = 2 * time.Second

func (s *script) restartProcess(h *host, downtime time.Duration) {
	h.kill()
	s.Sleep(downtime)
	h.start()
}

func (s *script) readStatus(h *host) replication.Status {
	status, _ := h.getStatus(s.instance.name)
	return status
}

// pollUntil checks isSatisfied often enough to act before the next message arrives.
func (s *script) pollUntil(isSatisfied func() bool) {
	for start := s.Elapsed(); !isSatisfied(); s.Sleep(20 * time.Microsecond) {
		if !assert.Less(s.t, s.Elapsed()-start, 5*time.Second) {
			return
		}
	}
}

func (s *script) blockPair(first, second *host) (unblock func()) {
	return s.blockLinks([2]string{first.name, second.name}, [2]string{second.name, first.name})
}

func TestCrashAfterLostDiskNeedsNoOperator(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 5 * time.Second} {
		for _, indexes := range [][2]int{{0, 1}, {1, 0}, {1, 2}} {
			t.Run(fmt.Sprint(delay, indexes), func(t *testing.T) {
				runScript(t, 3, func(s *script) {
					s.startAndConverge()
					lost, crashed := s.hosts[indexes[0]], s.hosts[indexes[1]]
					lost.losePower()
					lost.disk.RestoreSnapshot(nil)
					s.Sleep(delay)
					s.restartProcess(crashed, time.Second)
					assert.Less(t, s.timeNextCommit(), maxStall)
					s.startAndConverge()
				})
			})
		}
	}
}

func TestCrashDuringSyncKeepsProof(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		b, isSyncing := s.hosts[1], false
		s.hosts[2].losePower()
		b.disk.BeforeSync = func() { isSyncing = true }
		s.pollUntil(func() bool { return isSyncing })
		s.restartProcess(b, time.Second)
		assert.Less(t, s.timeNextCommit(), maxStall)
	})
}

// The latest commits are on a and b only. Then a is cut off, and b returns without them.
func TestRolledBackLogIsNotProved(t *testing.T) {
	for name, testCase := range map[string]struct {
		losesLastBatchOnly bool
		crashCount         int
	}{"last batch": {true, 0}, "many batches": {false, 0}, "followed by crashes": {false, 2}} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.startAndConverge()
				a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
				backup := b.disk.TakeDurableSnapshot()
				if testCase.losesLastBatchOnly {
					b.disk.BeforeSync = func() { backup = b.disk.TakeDurableSnapshot() }
				}
				s.blockPair(a, c)
				assert.Positive(t, s.countCommits(500*time.Millisecond))
				s.blockNode(a)
				s.Sleep(100 * time.Millisecond)
				b.kill()
				b.disk.RestoreSnapshot(backup)
				b.start()
				for range testCase.crashCount {
					s.Sleep(time.Second)
					s.restartProcess(b, time.Second)
				}
				assert.Zero(t, s.countCommits(30*time.Second))
				assert.Contains(t, s.getProblem(b), "waits until a can confirm")
				s.heal()
				assert.NoError(t, s.waitForConvergence())
			})
		})
	}
}

// Node b is rolled back and confirmed, and crashes before it has the entries that only a still has.
func TestProvedStartKeepsLowerBound(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
		backup := b.disk.TakeDurableSnapshot()
		s.blockPair(a, c)
		assert.Positive(t, s.countCommits(500*time.Millisecond))
		b.kill()
		b.disk.RestoreSnapshot(backup)
		b.start()
		s.pollUntil(func() bool { return s.readStatus(b).Leader != "" })
		s.blockNode(a)
		s.Sleep(100 * time.Millisecond)
		s.restartProcess(b, time.Second)
		assert.Zero(t, s.countCommits(30*time.Second))
		assert.Contains(t, s.getProblem(b), "waits for entry")
	})
}

// Node b moves to another host, and returns to the old disk, whose proof still matches.
func TestProvedStartSupersedesNoOtherHost(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		a, oldB, c := s.hosts[0], s.hosts[1], s.hosts[2]
		oldB.kill()
		newB := s.addHost(oldB.name)
		newB.disk.RestoreSnapshot(oldB.disk.TakeSnapshot())
		s.replaceHost(oldB, newB)
		assert.NoError(t, s.waitForConvergence())
		s.blockPair(a, c)
		assert.Positive(t, s.countCommits(500*time.Millisecond))
		s.blockNode(a)
		newB.losePower()
		unblock := s.blockNode(oldB)
		s.replaceHost(newB, oldB)
		for range 3 {
			s.Sleep(time.Second)
			s.restartProcess(oldB, time.Second)
		}
		unblock()
		assert.Zero(t, s.countCommits(30*time.Second))
	})
}

func TestVoteIsRequestedAfterTermIsSynced(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		const syncDuration = 200 * time.Millisecond
		b, c, term := s.hosts[1], s.hosts[2], s.readStatus(s.hosts[0]).Term
		s.isQuiet = true
		s.Sleep(2 * time.Second)
		b.disk.BeforeSync = func() { s.Sleep(syncDuration) }
		s.instance.placement.Nodes = []string{"b", "a", "c"}
		s.publishPlacements()
		s.pollUntil(func() bool { return s.readStatus(b).Term > term })
		campaignAt := s.Elapsed()
		s.pollUntil(func() bool { return s.readStatus(c).Term > term })
		assert.GreaterOrEqual(t, s.Elapsed()-campaignAt, syncDuration)
	})
}

// Only a can be elected, since b lacks the entry that waits for a majority. By then its campaigns are 1 to 2 s apart.
func TestReturningVoterResetsCampaignBackoff(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.hosts[2].losePower()
		for range 5 {
			s.restartProcess(s.hosts[1], 6*time.Second)
			// The new connection alone would start a campaign only after a heartbeat interval.
			assert.Less(t, s.timeNextCommit(), s.limits.HeartbeatInterval)
		}
	})
}

func TestRestartedFollowersWaitForSlowLeader(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		a, term := s.hosts[0], s.readStatus(s.hosts[0]).Term
		a.process.Pause()
		s.restartProcess(s.hosts[1], 0)
		s.restartProcess(s.hosts[2], 0)
		s.Sleep(150 * time.Millisecond)
		a.process.Resume()
		assert.Less(t, s.timeNextCommit(), maxStall)
		assert.Equal(t, term, s.readStatus(a).Term)
	})
}

func TestCrashOfSuccessorEndsTransferAtOnce(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.Sleep(2 * time.Second)
		s.hosts[1].process.Pause()
		s.instance.placement.Nodes = []string{"b", "a", "c"}
		s.publishPlacements()
		s.Sleep(100 * time.Millisecond)
		assert.Equal(t, "b", s.readStatus(s.hosts[0]).Successor)
		s.hosts[1].kill()
		assert.Less(t, s.timeNextCommit(), 200*time.Millisecond)
	})
}

// One random process is killed every 2 to 5 s, and restarts after 1 to 15 s. The log rotates several times meanwhile.
func TestCrashLoopNeitherStallsNorSendsSnapshots(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runScript(t, nodeCount, func(s *script) {
				s.limits.RotationBytes = 128 << 10
				s.startAndConverge()
				snapshotCount, isOver := s.counters["snapshots_started"], false
				drawUniform := func(low, high time.Duration) time.Duration {
					return low + time.Duration(s.Random().Int64N(int64(high-low)))
				}
				var killNext func()
				killNext = func() {
					if h := s.drawHost(); h.process != nil && !isOver {
						h.kill()
						s.scheduleAction(drawUniform(time.Second, 15*time.Second), h.start)
					}
					s.scheduleAction(drawUniform(2*time.Second, 5*time.Second), killNext)
				}
				killNext()
				assert.Less(t, s.measureLongestStall(3*time.Minute), maxStall)
				isOver = true
				assert.NoError(t, s.waitForConvergence())
				assert.Equal(t, snapshotCount, s.counters["snapshots_started"])
			})
		})
	}
}

// measureLongestStall returns the longest time without a commit in which two of the first three nodes were running.
func (s *script) measureLongestStall(duration time.Duration) (longest time.Duration) {
	const interval = 10 * time.Millisecond
	var stall time.Duration
	for range duration / interval {
		commitCount, runningCount := s.countCommits(interval), 0
		for _, h := range s.hosts[:3] {
			if h.process != nil {
				runningCount++
			}
		}
		if stall += interval; commitCount > 0 || runningCount < 2 {
			stall = 0
		}
		longest = max(longest, stall)
	}
	return longest
}

func TestRestartedLeaderStillHasEntriesForFollower(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.RotationBytes = 128 << 10
		s.startAndConverge()
		snapshotCount, logBytes := s.counters["snapshots_started"], s.getCounters(0).LogBytes
		s.hosts[2].kill()
		s.Sleep(15 * time.Second)
		assert.Greater(t, s.getCounters(0).LogBytes-logBytes, 3*uint64(s.limits.RotationBytes))
		for _, h := range s.hosts[:2] {
			s.restartProcess(h, time.Second)
			s.Sleep(2 * time.Second)
		}
		s.startAndConverge()
		assert.Equal(t, snapshotCount, s.counters["snapshots_started"])
	})
}

// The sync that records the installed snapshot in d's log is slow.
func TestLearnerIsPromotedOnSyncedStateOnly(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.startAndConverge()
		a, d := s.hosts[0], s.hosts[3]
		d.disk.BeforeSync = func() {
			if s.readStatus(d).HasData {
				d.disk.BeforeSync = nil
				s.Sleep(700 * time.Millisecond)
				assert.False(t, s.isVoter(a, d))
			}
		}
		s.instance.placement.Nodes = []string{"a", "b", "d", "c"}
		s.publishPlacements()
		s.pollUntil(func() bool { return len(s.readStatus(a).Members) == 4 })
		d.process.Pause() // Its snapshot is to include the entry that has added it.
		assert.Positive(t, s.countCommits(200*time.Millisecond))
		a.process.databases[s.instance.name].RequestCheckpoint()
		d.process.Resume()
		s.pollUntil(func() bool { return s.isVoter(a, d) })
		s.Sleep(50 * time.Millisecond)
		durable := d.disk.TakeDurableSnapshot()
		for _, h := range s.hosts {
			h.losePower()
		}
		d.disk.RestoreSnapshot(durable)
		s.startAndConverge()
	})
}

// Node c is down during the removal of b and its return, so it still knows a start of b's earlier replica.
// A leader keeps the starts of removed members, so the running voters forget that start only if the leader changes.
func TestReturningMemberIsNotTakenForClone(t *testing.T) {
	t.Run("same leader", func(t *testing.T) { testReturningMember(t, []string{"a", "d", "f"}) })
	t.Run("new leader", func(t *testing.T) { testReturningMember(t, []string{"d", "a", "f"}) })
}

func testReturningMember(t *testing.T, nodesBeforeReturn []string) {
	runScript(t, 6, func(s *script) {
		s.startAndConverge()
		b, c := s.hosts[1], s.hosts[2]
		for range 3 {
			b.losePower()
			s.startAndConverge()
		}
		c.kill()
		s.maxPause = time.Second
		for _, nodes := range [][]string{{"a", "d", "e"}, nodesBeforeReturn, {"b", "a", "c"}} {
			s.instance.placement.Nodes = nodes
			s.publishPlacements()
			s.Sleep(20 * time.Second)
			assert.Equal(t, nodes[0] == "b", s.readStatus(b).HasData)
		}
		s.startAndConverge()
		s.Sleep(5 * time.Second)
		assert.Zero(t, s.counters["clone_warnings"]+s.counters["later_starts_found"])
	})
}

func TestRealCloneIsReported(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		original := s.hosts[1]
		original.process.Pause()
		clone := s.addHost(original.name)
		clone.disk.RestoreSnapshot(original.disk.TakeSnapshot())
		original.network.ResetConnections()
		s.replaceHost(original, clone)
		s.Sleep(3 * time.Second)
		clone.kill()
		s.replaceHost(clone, original)
		original.process.Resume()
		assert.NoError(t, s.waitForConvergence())
		assert.EqualValues(t, 1, s.counters["clone_warnings"])
	})
}

// A learner that is behind shows nothing about the voters, which may be running the instance without it.
func TestLearnerBelowItsLowerBoundNeedsNoForce(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		learner := s.hosts[2]
		unblock := s.blockNode(learner)
		s.Sleep(s.limits.ProvedDemotionTimeout + 5*time.Second)
		unblock()
		s.pollUntil(func() bool { return !s.readStatus(learner).IsVoter })
		unblock = s.blockNode(learner)
		s.Sleep(s.limits.ProvedDemotionTimeout + 5*time.Second)
		learner.losePower()
		unblock()
		learner.start()
		s.pollUntil(func() bool { return s.readStatus(learner).Leader != "" })
		s.blockNode(learner)
		s.Sleep(5 * time.Second)
		status := s.readStatus(learner)
		assert.Contains(t, status.Problem, "waits for entry")
		assert.False(t, status.IsVoter)
		assert.False(t, status.NeedsForce)
		assert.Positive(t, s.countCommits(time.Second))
	})
}

// A follower that catches up logs its entries in few batches, so they take more memory than log space.
func TestOnlyUnsyncedEntriesMayBeRetained(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		unblock := s.blockNode(s.hosts[1])
		s.Sleep(5 * time.Second)
		s.isQuiet = true
		unblock()
		s.Sleep(5 * time.Second)
		assert.NoError(t, s.checkBounds())
		for _, d := range s.hosts[1].process.databases {
			d.syncedIndex = math.MaxUint64 // Every retained entry is now a leak.
		}
		assert.ErrorContains(t, s.checkBounds(), "retains")
	})
}

// A follower without a working database sends no report, so its leader does not learn of the rollback.
func TestRolledBackFollowerWithFullDiskCausesNoMessageLoop(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		follower := s.hosts[2]
		files := follower.disk.TakeDurableSnapshot()
		assert.Positive(t, s.countCommits(time.Second))
		s.isQuiet = true
		s.Sleep(time.Second)
		follower.losePower()
		follower.disk.RestoreSnapshot(files)
		follower.hasApplyFault = true
		follower.start()
		s.Sleep(3 * time.Second)
		assert.Contains(t, s.getProblem(follower), "disk_full")
		s.isQuiet = false
		assert.Positive(t, s.countCommits(time.Second))
		s.isQuiet = true
		follower.network.ResetConnections()
		s.Sleep(2 * time.Second)

		frameCount := s.getCounters(0).FramesSent
		s.Sleep(time.Second)
		assert.Less(t, s.getCounters(0).FramesSent-frameCount, uint64(50))
		follower.hasApplyFault, s.isQuiet = false, false
		assert.NoError(t, s.waitForConvergence())
	})
}
