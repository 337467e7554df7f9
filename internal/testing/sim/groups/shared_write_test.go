package groups

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	testCommitDelay = 12 * time.Millisecond
	testHoldTimeout = 3 * time.Millisecond
)

// startDelayedWriters gives each node an instance, which delays each commit and then works for getWorkTime.
func (s *script) startDelayedWriters(getWorkTime func(*instance) time.Duration) {
	for index := 1; index < len(s.hosts); index++ {
		nodes := s.addInstance(index, 3).placement.Nodes
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	s.startAndConverge()
	s.maxPause = 2 * time.Millisecond
	s.beforeCommit = func(c *client) {
		now := c.Now().Monotonic
		c.writer.DelayCommit(now+testCommitDelay/3, now+testCommitDelay, testHoldTimeout)
		c.Sleep(getWorkTime(c.instance))
	}
	s.Sleep(time.Second)
}

func (s *script) sumCounters() (commits, syncs float64, commitDuration time.Duration) {
	for index := range s.hosts {
		counters := s.getCounters(index)
		commits, syncs, commitDuration = commits+float64(counters.Commits), syncs+float64(counters.LogSyncs), commitDuration+counters.CommitDuration
	}
	return commits, syncs, commitDuration
}

func TestDelayedCommitsShareWritesWithFollowedEntries(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startDelayedWriters(func(*instance) time.Duration { return 200 * time.Microsecond })
		commitsBefore, syncsBefore, _ := s.sumCounters()
		s.Sleep(10 * time.Second)
		commits, syncs, _ := s.sumCounters()
		assert.Less(t, (syncs-syncsBefore)/(commits-commitsBefore), 1.7)
	})
}

func TestLogWaitsForSlowWriterOnlyUntilHoldTimeout(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.startDelayedWriters(func(i *instance) time.Duration {
			if i == s.instance {
				return 0
			}
			return 500 * time.Millisecond
		})
		for range 100 {
			assert.GreaterOrEqual(t, s.countCommits(100*time.Millisecond), 4)
		}
	})
}
