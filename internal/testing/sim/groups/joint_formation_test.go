package groups

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/replication"
)

// startUntilJoint returns when each of observers has committed the first joint configuration, and not its end.
func (s *script) startUntilJoint(observers ...*host) {
	s.hasLostData = true
	s.start(s.hosts...)
	s.pollUntil(func() bool {
		return !slices.ContainsFunc(observers, func(h *host) bool {
			status := s.readStatus(h)
			return !status.IsForming || !status.IsJoint
		})
	})
}

func (s *script) restartWithEmptyDisk(h *host) {
	h.kill()
	h.disk.RestoreSnapshot(nil)
	s.start(h)
}

func TestCreatorThatLosesItsDiskInJointConfigurationFormsGroupAgain(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startUntilJoint(s.hosts[1])
		s.restartWithEmptyDisk(s.hosts[0])
		assert.Less(t, s.timeNextCommit(), 10*time.Second)
		assert.NoError(t, s.waitForConvergence())
	})
}

// The invited nodes tell the returning creator their starts, and delete their empty replicas before the creation is repeated.
func TestCreatorFormsGroupAgainAfterItsLearnersHaveGivenUp(t *testing.T) {
	runScript(t, 3, func(s *script) {
		creator := s.hosts[0]
		s.hasLostData = true
		s.start(s.hosts...)
		hasReplica := func(h *host) bool {
			_, isFound := h.getStatus(s.instance.name)
			return isFound
		}
		s.pollUntil(func() bool { return hasReplica(s.hosts[1]) })
		s.instance.commitCount = 1 // The next process starts with JoinGroup.
		s.restartWithEmptyDisk(creator)
		s.pollUntil(func() bool { return hasReplica(creator) })
		s.instance.commitCount = 0
		s.Sleep(time.Minute)
		assert.False(t, hasReplica(s.hosts[1]))
		creator.process.Go(func() { creator.process.node.CreateGroup(s.instance.name, replication.CreateEmpty) })
		assert.Less(t, s.timeNextCommit(), 10*time.Second)
	})
}

// Node c stays in the joint configuration while a and b commit changes.
func TestJointConfigurationIsNotReplacedWhileAnotherVoterMayHaveCommits(t *testing.T) {
	for name, failSecondVoter := range map[string]func(*script, *host){
		"silent": func(_ *script, h *host) { h.kill() },
		"empty":  (*script).restartWithEmptyDisk,
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
				s.startUntilJoint(c)
				unblock := s.blockNode(c)
				c.network.ResetConnections()
				assert.Positive(t, s.countCommits(2*time.Second))
				a.kill()
				failSecondVoter(s, b)
				unblock()
				s.Sleep(5 * time.Second)
				s.restartWithEmptyDisk(a)
				assert.Zero(t, s.countCommits(30*time.Second))
				assert.True(t, s.readStatus(c).IsJoint)
			})
		})
	}
}
