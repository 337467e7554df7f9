package groups

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// limitWaits keeps a commit that blocks from hanging the test.
func (s *script) limitWaits(c *client) base.Alarm {
	return c.AfterFunc(5*time.Second, c.writer.Abandon)
}

func TestFullFollowersRefuseLargeChangeAndFreeItsParts(t *testing.T) {
	for name, freeBytes := range map[string]int{
		"leader refuses next slice":      largeChangeBytes / 2,
		"followers refuse pending slice": largeSliceBytes * 3 / 2,
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 3, func(s *script) {
				c := s.startForLargeChange()
				alarm := s.limitWaits(c)
				err := s.commitLargeChange(c, func(number int) {
					if number != 3 {
						return
					}
					s.Sleep(300 * time.Millisecond) // A follower whose disk fills under a slice that it has accepted cannot refuse that one.
					// The followers measure their space before the slice arrives. Only in the first case does the leader learn it in time.
					s.hosts[1].disk.FreeBytes, s.hosts[2].disk.FreeBytes = freeBytes, freeBytes
					if freeBytes < 2*largeSliceBytes {
						s.scheduleAction(400*time.Millisecond, s.blockNode(s.hosts[0]))
					}
					s.Sleep(300 * time.Millisecond)
				})
				alarm.Stop()
				assert.Equal(t, base.CodeDiskFull, base.GetCode(err), "%v", err)
				assert.NoError(t, s.WaitUntil(5*time.Second, s.checkPartFilesAreRemoved))
				s.hosts[1].disk.FreeBytes, s.hosts[2].disk.FreeBytes = disk.Unlimited, disk.Unlimited
				s.checkRecovery()
			})
		})
	}
}

func TestLargeChangeNeedsSpaceForGrowthOnMajorityOnly(t *testing.T) {
	runScript(t, 3, func(s *script) {
		c := s.startForLargeChange()
		c.database.pendingGrowth = largeChangeBytes
		s.hosts[1].disk.FreeBytes, s.hosts[2].disk.FreeBytes = largeChangeBytes*3/2, largeChangeBytes/2
		s.Sleep(time.Second)
		assert.Equal(t, base.CodeDiskFull, base.GetCode(s.commitLargeChange(c, func(int) {})))
		s.hosts[1].disk.FreeBytes = disk.Unlimited
		s.Sleep(time.Second)
		assert.NoError(t, s.commitLargeChange(c, func(int) {}))
		s.Sleep(time.Second)
		assert.NotContains(t, s.getProblem(s.hosts[2]), "log cannot be written")
		s.hosts[2].disk.FreeBytes = disk.Unlimited
		s.checkRecovery()
	})
}

func TestSoleVoterRefusesChangeThatItsLogCannotStore(t *testing.T) {
	runScript(t, 1, func(s *script) {
		s.instance.placement.ReplicaCount = 1
		c := s.startForLargeChange()
		change := make([]byte, largeChangeBytes)
		for index := range change {
			change[index] = byte(s.Random().Uint32())
		}
		s.hosts[0].disk.FreeBytes = 0
		var err error
		c.Go(func() { _, err = c.writer.Commit(context.Background(), change) })
		s.Sleep(time.Second)
		if assert.Equal(t, base.CodeDiskFull, base.GetCode(err)) {
			s.hosts[0].disk.FreeBytes = disk.Unlimited
			s.checkRecovery()
		}
	})
}
