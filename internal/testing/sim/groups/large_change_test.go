package groups

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

const largeChangeBytes, largeSliceBytes = 2 << 20, 64 << 10

// startForLargeChange returns the idle client of the first instance, on host a.
func (s *script) startForLargeChange() *client {
	s.limits.SliceBytes, s.limits.ChunkBytes, s.limits.RotationBytes = largeSliceBytes, 16<<10, 64<<10
	s.startAndConverge()
	s.isQuiet = true
	s.Sleep(2 * time.Second)
	return s.hosts[0].process.clients[s.instance]
}

// commitLargeChange commits a change of largeChangeBytes, and calls beforeSlice with the number of each slice.
func (s *script) commitLargeChange(c *client, beforeSlice func(number int)) error {
	change, result := drawChange(s.Random(), c.content)
	decoded, padding := decodeDelta(change), make([]byte, largeChangeBytes)
	for index := range padding {
		padding[index] = byte(s.Random().Uint32())
	}
	decoded.Writes = append(decoded.Writes, write{Offset: decoded.Size, Data: padding}) // It lies beyond the content.
	encoder := binenc.NewEncoder(nil)
	codeDelta(&encoder, &decoded)
	attempt, sliceCount, isDone := c.instance.proposeChange(c.writer.Lineage, result), 0, false
	var commitErr error
	c.Go(func() {
		defer func() { isDone = true }()
		var index uint64
		index, commitErr = pagefile.CommitHook(func(slice []byte, span replication.Span) (uint64, error) {
			sliceCount++
			beforeSlice(sliceCount)
			return c.writer.CommitSlice(c.ctx, slice, span)
		}).CommitInSlices(encoder.Buffer(), largeSliceBytes)
		if commitErr == nil {
			c.check(c.instance.recordCommit(attempt))
			c.database.commit(replication.Change{Index: index, Changes: encoder.Buffer()})
			c.content = result
		} else if !errors.Is(commitErr, replication.ErrOutcomeUnknown) {
			c.check(attempt.recordRefusal())
		}
	})
	for !isDone {
		s.Sleep(time.Millisecond)
	}
	return commitErr
}

func (s *script) checkRecovery() {
	s.isQuiet = false
	assert.NoError(s.t, s.waitForConvergence())
	s.isQuiet = true
	assert.NoError(s.t, s.WaitUntil(time.Minute, s.checkReplicasAreEqual))
	assert.NoError(s.t, s.WaitUntil(time.Minute, s.checkPartFilesAreRemoved))
}

func TestLargeChangeBypassesLogAndMemory(t *testing.T) {
	runScript(t, 3, func(s *script) {
		c := s.startForLargeChange()
		before, logBytes := s.getCounters(0).ElectionsWon, s.getCounters(1).LogBytes
		s.hosts[2].kill()
		assert.NoError(t, s.commitLargeChange(c, func(int) {}))
		assert.Less(t, s.getCounters(1).LogBytes-logBytes, uint64(largeChangeBytes/50))

		// Both copies of the change are read from part files: after a power loss, and for the follower that was down.
		s.hosts[1].losePower()
		s.start(s.hosts...)
		s.checkRecovery()
		assert.Zero(t, s.getCounters(1).SnapshotsInstalled+s.getCounters(2).SnapshotsInstalled)
		assert.Equal(t, before, s.getCounters(0).ElectionsWon)
	})
}

func TestLargeChangeIsAtomicUnderFaults(t *testing.T) {
	lastSliceNumber := largeChangeBytes/largeSliceBytes + 1
	for name, inject := range map[string]func(*script){
		"leader is killed":  func(s *script) { s.hosts[0].kill() },
		"all lose power":    func(s *script) { s.hosts[0].losePower(); s.hosts[1].losePower(); s.hosts[2].losePower() },
		"leader is cut off": func(s *script) { s.scheduleAction(5*time.Second, s.blockNode(s.hosts[0])) },
		"follower is empty": func(s *script) { s.hosts[1].losePower(); s.hosts[1].disk.RestoreSnapshot(nil); s.hosts[1].start() },
	} {
		t.Run(name, func(t *testing.T) {
			for _, faultySliceNumber := range []int{1, 2, 17, lastSliceNumber} {
				runScript(t, 3, func(s *script) {
					_ = s.commitLargeChange(s.startForLargeChange(), func(number int) { // The history checks either outcome.
						if number == faultySliceNumber {
							s.scheduleAction(1200*time.Microsecond, func() { inject(s) })
						}
					})
					s.checkRecovery()
				})
			}
		})
	}
}

func TestFullDiskRefusesLargeChangeAndFreesItsParts(t *testing.T) {
	runScript(t, 3, func(s *script) {
		c, leader := s.startForLargeChange(), s.hosts[0]
		leader.disk.FreeBytes = largeChangeBytes / 2
		assert.Equal(t, base.CodeDiskFull, base.GetCode(s.commitLargeChange(c, func(int) {})))
		assert.NotEmpty(t, s.hosts[1].listPartFiles())
		leader.disk.FreeBytes = disk.Unlimited // The rollback has emptied the WAL.
		assert.NoError(t, s.WaitUntil(5*time.Second, s.checkPartFilesAreRemoved))
		assert.NoError(t, s.commitLargeChange(c, func(int) {}))
		s.checkRecovery()
	})
}

func TestDamagedPartIsRestoredFromOtherReplicas(t *testing.T) {
	for damagedIndex := range 2 {
		runScript(t, 3, func(s *script) {
			c, damaged := s.startForLargeChange(), s.hosts[damagedIndex]
			s.hosts[2].process.Pause()
			s.hosts[2].network.ResetConnections()
			s.hasDamage = true
			_ = s.commitLargeChange(c, func(number int) { // The history checks either outcome.
				if number == 20 {
					file, err := damaged.disk.NewFileSystem(damaged.process.Process).OpenFile(damaged.listPartFiles()[0])
					assert.NoError(t, err)
					_, err = file.WriteAt([]byte("damage"), largeChangeBytes/4)
					assert.NoError(t, err)
					s.hosts[2].process.Resume()
					s.Sleep(time.Second)
				}
			})
			s.checkRecovery()
		})
	}
}

func TestDiskThatStallsUnderLargeTransactionLosesLeadership(t *testing.T) {
	runScript(t, 3, func(s *script) {
		c := s.startForLargeChange()
		c.database.isInUse, s.hosts[0].disk.SyncLatency.Typical = true, time.Minute
		s.Sleep(2 * time.Second)
		status, _ := s.hosts[1].getStatus(s.instance.name)
		assert.Contains(t, []string{"b", "c"}, status.Leader)
	})
}

func TestLargeChangeReachesFollowerOutsideMajorityAfterItsCommit(t *testing.T) {
	runScript(t, 3, func(s *script) {
		s.limits.BatchBytes = largeSliceBytes / 2
		c := s.startForLargeChange()
		var sentBytes []uint64
		recordSentBytes := func() { sentBytes = append(sentBytes, s.getCounters(0).BytesSent) }
		assert.NoError(t, s.commitLargeChange(c, func(number int) {
			if number <= 2 {
				recordSentBytes()
			}
			if number == 1 {
				c.AfterFunc(100*time.Microsecond, recordSentBytes)
			}
		}))
		assert.InEpsilon(t, largeSliceBytes, sentBytes[1]-sentBytes[0], 0.1, "before the commit")
		assert.InEpsilon(t, 2*largeSliceBytes, sentBytes[2]-sentBytes[0], 0.1, "after the commit")
		s.checkRecovery()
	})
}
