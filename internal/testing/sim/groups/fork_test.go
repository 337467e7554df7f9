package groups

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// forkHome upgrades the instance to a group on a, b and c, and then runs a for 30 s from a disk image of the time before
// it had followers. Meanwhile b and c are paused. With mayFork, a takes b for a node without replication, so it leads alone as one
// of commit b70e4a4 does. The commits of that fork are left out of the instance's history.
func (s *script) forkHome(imageHasLog, mayFork bool) {
	a, others := s.hosts[0], s.hosts[1:3]
	s.isUpgrade, s.maxPause, s.instance.placement.SingleCopyNodes = true, 200*time.Millisecond, []string{"b"}
	_, content := drawChange(s.Random(), nil)
	a.disk.RestoreSnapshot(disk.Snapshot{s.instance.name: content})
	image := a.disk.TakeDurableSnapshot()
	s.start(a)
	assert.Positive(s.t, s.countCommits(time.Second))
	if imageHasLog {
		image = a.disk.TakeDurableSnapshot()
	}
	s.start(others...)
	assert.NoError(s.t, s.waitForConvergence())
	s.isQuiet = true
	s.Sleep(2 * time.Second)

	if !mayFork {
		s.instance.placement.SingleCopyNodes = nil
	}
	history := *s.instance
	s.instance.states, s.instance.visibleSequences, s.instance.commitCount = map[stateKey]uint64{}, map[uint64]uint64{}, 0
	unblockB, unblockC := s.blockNode(others[0]), s.blockNode(others[1])
	for _, h := range others {
		h.process.Pause()
	}
	a.kill()
	a.disk.RestoreSnapshot(image)
	s.isQuiet = false
	for range 6 { // Each start increments the term and the start's generation, until both exceed those that b and c know.
		a.kill()
		s.start(a)
		assert.Equal(s.t, mayFork, s.countCommits(5*time.Second) > 0)
	}
	s.Sleep(2 * s.limits.DemotionTimeout)
	s.isQuiet = true
	s.Sleep(2 * time.Second)
	*s.instance = history
	unblockB()
	unblockC()
	for _, h := range others {
		h.process.Resume()
	}
}

func (s *script) assertOriginalReplicasAreKept() {
	for _, index := range []int{1, 2} {
		assert.EqualValues(s.t, 1, s.getCounters(index).SnapshotsInstalled, "only the upgrade sends a snapshot to %s", s.hosts[index].name)
	}
}

func TestImageOfGroupOfOneNeverLeadsAlone(t *testing.T) {
	for name, imageHasLog := range map[string]bool{"group of one": true, "database without log": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 5, func(s *script) {
				s.start(s.hosts[3:]...)
				s.forkHome(imageHasLog, false)
				s.Sleep(30 * time.Second)
				s.assertOriginalReplicasAreKept()
				assert.NoError(t, errors.Join(s.checkReplicasAreEqual(), s.checkPlacement(s.instance)))
				s.isQuiet = false
				assert.Positive(t, s.countCommits(5*time.Second))
			})
		})
	}
}

func TestForkedGroupOfOneIsRestoredFromOtherReplicas(t *testing.T) {
	for name, imageHasLog := range map[string]bool{"group of one": true, "database without log": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				s.forkHome(imageHasLog, true)
				s.Sleep(30 * time.Second)
				s.assertOriginalReplicasAreKept()
				assert.EqualValues(t, 1, s.getCounters(0).SnapshotsInstalled, "a is restored")
				assert.NoError(t, errors.Join(s.checkReplicasAreEqual(), s.checkPlacement(s.instance)))
				s.isQuiet = false
				assert.Positive(t, s.countCommits(5*time.Second))
			})
		})
	}
}

func TestForkThatGainedVotersIsRefusedAndKept(t *testing.T) {
	for name, imageHasLog := range map[string]bool{"group of one": true, "database without log": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 5, func(s *script) {
				s.start(s.hosts[3:]...)
				s.forkHome(imageHasLog, true)
				status, _ := s.hosts[0].getStatus(s.instance.name)
				assert.Equal(t, 3, status.Copies)
				s.Sleep(time.Minute)
				s.assertOriginalReplicasAreKept()
				assert.Zero(t, s.getCounters(0).SnapshotsInstalled)
				for _, h := range s.hosts[:2] {
					assert.Contains(t, s.getProblem(h), "has a replica from another deployment or history")
				}
			})
		})
	}
}
