package groups

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestSeedsPassAndTracingDoesNotChangeThem(t *testing.T) {
	for seed := range uint64(20) {
		var hashes []uint64
		for _, trace := range []func(world.TraceEntry){nil, func(world.TraceEntry) {}} {
			w := world.New(world.Options{Seed: seed, Trace: trace})
			require.NoError(t, w.Run(func() { w.Fail(Run(w, map[string]uint64{})) }), "seed %d", seed)
			hashes = append(hashes, w.TraceHash())
			require.NoError(t, w.Close())
		}
		require.Equal(t, hashes[0], hashes[1], "seed %d", seed)
	}
}

// script is a run of one instance whose home is a, with the production limits and no random fault. Its checks use
// assert, because require cannot end a simulated task.
type script struct {
	*run
	t        *testing.T
	instance *instance
}

func runScript(t *testing.T, nodeCount int, body func(*script)) {
	w := world.New(world.Options{Seed: 1})
	r := newRun(w, map[string]uint64{})
	r.maxPause = 50 * time.Millisecond
	for _, h := range r.addNodes(nodeCount) {
		h.disk.SyncLatency = world.Latency{Typical: time.Millisecond}
	}
	s := &script{run: r, t: t, instance: r.addInstance(0, 3)}
	require.NoError(t, w.Run(func() { body(s) }))
	require.NoError(t, w.Close())
}

func (s *script) start(hosts ...*host) {
	for _, h := range hosts {
		h.start()
	}
}

func (s *script) startAndConverge() {
	s.start(s.hosts...)
	assert.NoError(s.t, s.waitForConvergence())
}

func (s *script) getProblem(h *host) string {
	status, _ := h.getStatus(s.instance.name)
	return status.Problem
}

// countCommits returns the number of commits within duration.
func (s *script) countCommits(duration time.Duration) int {
	before := s.instance.commitCount
	s.Sleep(duration)
	return s.instance.commitCount - before
}

// timeNextCommit returns the time until the second commit from now, since the first may be under way.
func (s *script) timeNextCommit() time.Duration {
	start, before := s.Elapsed(), s.instance.commitCount
	for s.instance.commitCount < before+2 && s.Elapsed()-start < time.Minute {
		s.Sleep(time.Millisecond)
	}
	return s.Elapsed() - start
}

func (s *script) getCounters(index int) replication.Counters {
	return s.hosts[index].process.node.GetCounters()
}

func TestClosedConnectionStartsElectionAtOnce(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.hosts[0].kill()
		assert.Less(t, s.timeNextCommit(), 150*time.Millisecond)
	})
}

func TestUnresponsiveLeaderIsReplacedAfterTimeout(t *testing.T) {
	for name, inject := range map[string]func(*script){
		"pause":        func(s *script) { s.hosts[0].process.Pause() },
		"stalled disk": func(s *script) { s.hosts[0].disk.SyncLatency.Typical = time.Minute },
		"full disk":    func(s *script) { s.hosts[0].disk.FreeBytes = disk.NoOverwrites },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.startAndConverge()
				inject(s)
				assert.InDelta(t, 1.2, s.timeNextCommit().Seconds(), 0.45)
			})
		})
	}
}

func TestOverloadCausesNoElectionAndNoDemotion(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.startAndConverge()
		before, _ := s.hosts[0].getStatus(s.instance.name)
		s.network.Latency = world.Latency{Typical: 30 * time.Millisecond, Tail: 300 * time.Millisecond}
		s.Sleep(10 * time.Second)
		for round := range 30 {
			h := s.hosts[round%3]
			unblock := s.blockNode(h)
			s.Sleep(4 * time.Second)
			if h != s.hosts[0] {
				s.Sleep(10 * time.Second)
			}
			unblock()
			assert.Positive(t, s.countCommits(5*time.Second))
		}
		after, _ := s.hosts[0].getStatus(s.instance.name)
		assert.Equal(t, before.Term, after.Term)
		_, hasSpareReplica := s.hosts[3].getStatus(s.instance.name)
		assert.False(t, hasSpareReplica)
		assert.EqualValues(t, 1, s.getCounters(1).SnapshotsInstalled)

		s.network.Latency = world.Latency{Typical: 250 * time.Microsecond}
		s.Sleep(30 * time.Second)
		s.hosts[0].process.Pause()
		assert.Less(t, s.timeNextCommit(), 1700*time.Millisecond)
	})
}

func TestFailoverUnderLastingOverloadTakesAtMostTenSeconds(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.network.Latency = world.Latency{Typical: 30 * time.Millisecond, Tail: 300 * time.Millisecond}
		assert.Positive(t, s.countCommits(30*time.Second))
		s.hosts[0].process.Pause()
		assert.InDelta(t, 6, s.timeNextCommit().Seconds(), 1.5)
	})
}

func TestCommitCostsTwoSyncsAndTwoFrames(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		countCosts := func() (syncs, frames float64) {
			for index := range s.hosts {
				counters := s.getCounters(index)
				syncs, frames = syncs+float64(counters.LogSyncs), frames+float64(counters.FramesSent)-2*float64(counters.ReadRounds)
			}
			return syncs, frames
		}
		syncsBefore, framesBefore := countCosts()
		commitCount := float64(s.countCommits(10 * time.Second))
		syncs, frames := countCosts()
		assert.InDelta(t, 2, (syncs-syncsBefore)/commitCount, 0.1)
		assert.InDelta(t, 2, (frames-framesBefore)/commitCount, 0.4)
	})
}

func TestSlowOrFullFollowerSlowsNobody(t *testing.T) {
	for name, inject := range map[string]func(*disk.Disk){
		"slow": func(d *disk.Disk) { d.SyncLatency.Typical = 300 * time.Millisecond },
		"full": func(d *disk.Disk) { d.FreeBytes = disk.NoOverwrites },
	} {
		for _, index := range []int{1, 2} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				runScript(t, 3, func(s *script) {
					s.startAndConverge()
					normalCount := s.countCommits(15 * time.Second)
					inject(s.hosts[index].disk)
					assert.InEpsilon(t, normalCount, s.countCommits(15*time.Second), 0.15)
					if name == "full" {
						assert.Contains(t, s.getProblem(s.hosts[index]), "disk_full")
						assert.Equal(t, "The instance has 2 of its 3 copies.", s.getProblem(s.hosts[0]))
					}
					s.heal()
					assert.NoError(t, s.waitForConvergence())
				})
			})
		}
	}
}

func TestLogAndMemoryStayBoundedWhileFollowerIsDown(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.RotationBytes, s.limits.RotationInterval, s.limits.RetainedBytes = 64<<10, time.Second, 1<<20
		s.startAndConverge()
		s.hosts[2].kill()
		s.Sleep(2 * time.Minute)
		files, counters := s.hosts[0].disk.TakeSnapshot(), s.getCounters(0)
		assert.Greater(t, counters.LogBytes, uint64(6<<20))
		assert.Less(t, len(files["log-0"])+len(files["log-1"]), 1<<20)
		assert.Less(t, counters.RetainedBytes, uint64(1<<20+512<<10))
		assert.NoError(t, s.waitForConvergence())
		assert.EqualValues(t, 1, s.getCounters(2).SnapshotsInstalled)
	})
}

func TestRemainingVotersRebootOneAtATimeAfterDemotion(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.hosts[2].kill()
		s.Sleep(s.limits.ProvedDemotionTimeout + time.Second)
		for _, h := range s.hosts[:2] {
			h.losePower()
			s.start(h)
			assert.Less(t, s.timeNextCommit(), time.Second)
		}

		// The other voter has every commit, so this one's disk can be lost too.
		s.hosts[0].kill()
		s.hosts[0].disk.RestoreSnapshot(nil)
		s.start(s.hosts[0])
		assert.Less(t, s.timeNextCommit(), time.Second)
	})
}

func TestDoubleFaultWaitsAndContinuesFromBestReplica(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		assert.ErrorContains(t, s.hosts[1].process.node.ForceGroup(t.Context(), s.instance.name), "has a leader")
		s.hosts[0].kill()
		s.hosts[1].losePower()
		s.start(s.hosts[1])
		s.Sleep(time.Second)
		assert.Zero(t, s.countCommits(time.Minute))
		assert.Contains(t, s.getProblem(s.hosts[1]), "waits until a can confirm")

		s.hosts[0].disk.RestoreSnapshot(nil)
		s.start(s.hosts[0])
		assert.Zero(t, s.countCommits(time.Minute))
		assert.Contains(t, s.getProblem(s.hosts[1]), "The log on a is lost")
		assert.ErrorContains(t, s.hosts[0].process.node.ForceGroup(t.Context(), s.instance.name), "no usable replica")
		s.mayNeedOperator = true
		assert.NoError(t, s.waitForConvergence())
		assert.EqualValues(t, 1, s.counters["forced_continuations"])
	})
}

func TestFirstStartWaitsForEveryReplica(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.start(s.hosts[:2]...)
		assert.Zero(t, s.countCommits(time.Minute))
		assert.Equal(t, "The replica is empty, and waits until c can say whether the instance exists. Start each such node.", s.getProblem(s.hosts[0]))
		s.startAndConverge()
	})
}

func TestFirstStartUsesSpareForNodeThatNeverStarted(t *testing.T) {
	runScript(t, 4, func(s *script) {
		s.start(s.hosts[0], s.hosts[2], s.hosts[3])
		assert.Less(t, s.timeNextCommit(), 4*time.Second)
	})
}

func TestFirstStartPassesOverBrokenLinks(t *testing.T) {
	runScript(t, 6, func(s *script) {
		s.addInstance(3, 3).placement.Nodes = []string{"d", "b", "f", "a", "c", "e"}
		s.blockLinks([2]string{"a", "b"})
		s.start(s.hosts...)
		assert.Less(t, s.timeNextCommit(), 4*time.Second)
	})
}

func TestEmptyMajorityDoesNotFormSecondGroup(t *testing.T) {
	runScript(t, 4, func(s *script) {
		other := s.addInstance(3, 3)
		other.placement.Nodes = []string{"d", "c", "a", "b"}
		s.startAndConverge()
		for _, h := range s.hosts[:3] {
			h.kill()
		}
		s.hosts[0].disk.RestoreSnapshot(nil)
		s.hosts[1].disk.RestoreSnapshot(nil)
		s.start(s.hosts[:2]...)
		assert.Zero(t, s.countCommits(time.Minute))
		assert.Contains(t, s.getProblem(s.hosts[0]), "waits until c can say")
	})
}

func TestEmptyHomeWaitsWhileBothOtherReplicasAreDown(t *testing.T) {
	runScript(t, 6, func(s *script) {
		s.startAndConverge()
		for _, h := range s.hosts[:3] {
			h.kill()
		}
		s.hosts[0].disk.RestoreSnapshot(nil)
		s.instance.placement.Nodes = []string{"a", "d", "e", "f", "b", "c"}
		s.start(s.hosts[0])
		assert.Zero(t, s.countCommits(time.Minute))
	})
}

func TestTooFewNodesAreReported(t *testing.T) {
	runScript(t, 2, func(s *script) {
		s.start(s.hosts...)
		assert.Zero(t, s.countCommits(10*time.Second))
		assert.Equal(t, `The instance needs 3 replicas, but its service has 2 nodes. Add a node, or lower "replicas".`, s.getProblem(s.hosts[0]))
	})
}

func TestExistingDatabaseCommitsAloneUntilAllFollowersExist(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.isUpgrade = true
		_, content := drawChange(s.Random(), nil)
		s.hosts[0].disk.RestoreSnapshot(disk.Snapshot{s.instance.name: content})
		s.instance.placement.SingleCopyNodes = []string{"b"}
		s.start(s.hosts[0])
		assert.Less(t, s.timeNextCommit(), 100*time.Millisecond)
		s.start(s.hosts[1])
		s.Sleep(5 * time.Second)
		s.hosts[1].kill()
		assert.Less(t, s.timeNextCommit(), 100*time.Millisecond)
		s.startAndConverge()
	})
}

func TestReplicaOfAnotherDeploymentIsRefusedAndKept(t *testing.T) {
	var foreign disk.Snapshot
	runScript(t, 3, func(s *script) {
		s.Random().Uint64() // The groups' ids differ.
		s.startAndConverge()
		s.isQuiet = true
		s.Sleep(time.Second)
		foreign = s.hosts[2].disk.TakeSnapshot()
	})
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.hosts[2].kill()
		s.hosts[2].disk.RestoreSnapshot(foreign)
		s.start(s.hosts[2])
		assert.Positive(t, s.countCommits(time.Minute))
		assert.Contains(t, s.getProblem(s.hosts[0]), "Node c has a replica from another deployment")
		assert.Contains(t, s.getProblem(s.hosts[2]), "has a replica from another deployment")
		assert.Zero(t, s.getCounters(2).SnapshotsInstalled)
	})
}

func TestDamagedFollowerIsFoundAndRepaired(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.isQuiet, s.hasDamage = true, true
		s.Sleep(2 * time.Second)
		_, err := s.hosts[1].process.databases[s.instance.name].file.WriteAt([]byte("damage"), 0)
		assert.NoError(t, err)
		s.Sleep(s.limits.VerifyInterval + 2*time.Second)
		counters := s.getCounters(1)
		assert.Equal(t, []uint64{1, 2}, []uint64{counters.DamagedReplicas, counters.SnapshotsInstalled})
		assert.NoError(t, errors.Join(s.checkReplicasAreEqual(), s.checkPlacement(s.instance)))
	})
}

func TestReplicasRecoverFromReadErrorsOnEveryNode(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.VerifyInterval, s.limits.SnapshotBytesPerSecond, s.limits.ChunkBytes = 5*time.Second, 4<<10, 1<<10
		s.startAndConverge()
		for _, h := range s.hosts {
			h.process.databases[s.instance.name].hasReadFault = true
		}
		s.Sleep(s.limits.VerifyInterval)
		assert.EqualValues(t, 1, s.getCounters(0).DamagedReplicas)
		assert.NoError(t, s.waitForConvergence())
	})
}

// While b is promoted, the two outgoing voters lose their databases. They can leave the joint configuration only with
// snapshots from b, so b must lead.
func TestLeaderWithoutDataHandsOverInJointConfiguration(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.VerifyInterval = time.Millisecond
		s.startAndConverge()
		a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
		b.kill()
		s.Sleep(s.limits.ProvedDemotionTimeout + time.Second)
		s.isQuiet, s.hasDamage = true, true
		s.Sleep(time.Second)
		c.disk.SyncLatency.Typical = 100 * time.Millisecond
		s.start(b)
		for status, _ := a.getStatus(s.instance.name); !status.Members[1].IsVoter; status, _ = a.getStatus(s.instance.name) {
			s.Sleep(10 * time.Microsecond)
		}
		c.process.Pause()
		c.process.databases[s.instance.name].hasReadFault = true
		a.process.clients[s.instance].writer.ReportDamage(errors.New("a page is damaged"))
		s.Sleep(s.limits.HeartbeatInterval)
		c.network.ResetConnections()
		c.process.Resume()
		s.isQuiet = false
		assert.Less(t, s.timeNextCommit(), 8*time.Second)
	})
}

func TestPinnedWriterOutlastsPartitionAndChangesOfTerm(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.isPinned = true
		s.startAndConverge()
		before, _ := s.hosts[0].getStatus(s.instance.name)
		unblock := s.blockNode(s.hosts[0])
		s.Sleep(time.Minute)
		unblock()
		assert.NoError(t, s.waitForConvergence())
		after, _ := s.hosts[0].getStatus(s.instance.name)
		assert.Greater(t, after.Term, before.Term)
		assert.EqualValues(t, 1, s.counters["writers"])
	})
}

// Commits queue for 10 to 20 ms, as on hosts that are 80% busy.
func TestFailoverUnderMildCongestionIsAsFastAsWithout(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startAndConverge()
		s.network.Latency = world.Latency{Typical: 4 * time.Millisecond, Tail: 100 * time.Millisecond}
		assert.Positive(t, s.countCommits(30*time.Second))
		s.hosts[0].process.Pause()
		assert.Less(t, s.timeNextCommit(), 1700*time.Millisecond)
	})
}
