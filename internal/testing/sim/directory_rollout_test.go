package sim

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
)

// getInstanceStats returns the zero value unless instance runs.
func (o *orchestrator) getInstanceStats(instance string) callkernel.Stats {
	if running := o.findActivation(instance); running != nil {
		stats, err := running.kernel.GetStats(running.ctx)
		o.Fail(err)
		return stats
	}
	return callkernel.Stats{}
}

func (o *orchestrator) checkOwnedShardsAfter(delay time.Duration, instance, expected string) error {
	o.Sleep(delay)
	if stats := o.getInstanceStats(instance); stats.OwnedShards != expected {
		return fmt.Errorf("at %s, %s owns shards %q, expected %q: %s", o.Elapsed(), instance, stats.OwnedShards, expected, stats.ShardHandoff)
	}
	return nil
}

// publishShardMove publishes a directory that moves shards 100-340 from trucks-1 to trucks-2, and returns the previous one.
func (o *orchestrator) publishShardMove() (previous []callkernel.Instance) {
	previous, entries := o.Directory(), o.Directory()
	entries[1].Shards, entries[2].Shards = "0-99", "100-681"
	o.PublishDirectory(entries)
	return previous
}

func TestFailoverToNodeWithEarlierDirectoryMovesNoShard(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 3, func(o *orchestrator) error {
		previous := o.publishShardMove()
		for index, expected := range []string{"0-99", "100-681"} {
			owner := o.machines[index]
			o.reloadDirectory(owner)
			assert.NoError(t, o.checkOwnedShardsAfter(2*time.Second, owner.Name, expected))
			killNode(owner)
			assert.NoError(t, o.checkOwnedShardsAfter(5*time.Second, owner.Name, expected))
			if index == 0 {
				assert.Contains(t, o.getInstanceStats(owner.Name).ShardHandoff, "has an earlier directory")
			}
			owner.Start()
			assert.NoError(t, o.checkOwnedShardsAfter(10*time.Second, owner.Name, expected))
		}

		// The operator moves the shards back with a reload of one owner, and a restart of the other.
		o.PublishDirectory(previous)
		o.reloadDirectory(o.machines[1])
		assert.NoError(t, o.stopNode(o.machines[0]))
		o.machines[0].Start()
		return cmp.Or(o.checkOwnedShardsAfter(10*time.Second, "trucks-1", "0-340"), o.checkOwnedShardsAfter(0, "trucks-2", "341-681"))
	}))
}

func TestFailoverOfPeerToNodeWithEarlierDirectoryKeepsDrain(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 4, func(o *orchestrator) error {
		o.monitor.isStopped = true
		drained, reloaded := o.findActivation("trucks-4"), o.machines[0]
		if err := drained.kernel.Drain(drained.ctx); err != nil {
			return err
		}
		previous, entries := o.Directory(), slices.Delete(o.Directory(), 4, 5)
		entries[3].Shards = "512-1023"
		o.PublishDirectory(entries)
		o.reloadDirectory(reloaded)
		o.Sleep(time.Second)
		killNode(reloaded)
		o.Sleep(5 * time.Second)
		assert.True(t, o.getInstanceStats("trucks-4").Draining, "nobody has listed the instance again")

		reloaded.Start()
		o.Sleep(10 * time.Second)
		o.PublishDirectory(previous)
		o.reloadDirectory(reloaded)
		return o.checkOwnedShardsAfter(5*time.Second, "trucks-4", "768-1023")
	}))
}

// The rows are copied only after the old owner's node has got the new directory.
func TestFailoverToNodeWithLaterDirectoryClaimsNoShard(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, callkernel.Service{Name: "trucks"}, 3, func(o *orchestrator) error {
		newOwner := o.machines[1]
		o.publishShardMove()
		o.reloadDirectory(o.machines[0])
		o.reloadDirectory(o.machines[2])
		killNode(newOwner)
		assert.NoError(t, o.checkOwnedShardsAfter(5*time.Second, newOwner.Name, "341-681"))
		assert.Contains(t, o.getInstanceStats(newOwner.Name).ShardHandoff, "shards 100-340 wait until node trucks-2")
		newOwner.Start()
		return o.checkOwnedShardsAfter(10*time.Second, newOwner.Name, "100-681")
	}))
}
