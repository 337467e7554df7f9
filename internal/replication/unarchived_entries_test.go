package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	testRetainedBytes = 64 << 10
	// testEntryBytes includes entryOverheadBytes.
	testEntryBytes = 1 << 10
)

func newArchivedNode() *Node {
	return &Node{
		options: Options{IsArchived: true}, limits: base.ReplicationLimits{RetainedBytes: testRetainedBytes, RotationBytes: 1 << 10},
		random: rand.New(rand.NewPCG(1, 2)), freeBytes: 1 << 30,
	}
}

// addSyncedGroup adds a group whose database is durable at the last of entryCount entries with flags.
func addSyncedGroup(n *Node, entryCount uint64, flags byte) *group {
	g := &group{node: n}
	for index := range entryCount {
		data := append([]byte{flags}, make([]byte, testEntryBytes-entryOverheadBytes-1)...)
		g.log.appendEntries(g.storeParts([]*raftpb.Entry{newEntry(position{1, index + 1}, false, data)}))
	}
	g.commitIndex, g.changeIndex, g.writtenIndex, g.checkpointIndex = entryCount, entryCount, entryCount, entryCount
	g.HasData, g.Durable.Index, n.groups = true, entryCount, append(n.groups, g)
	return g
}

func TestPartFilesAreRetainedWhileArchiveAdvances(t *testing.T) {
	for name, c := range map[string]struct {
		change         func(*group)
		expectsTrimmed bool
	}{
		"large commit": {change: func(*group) {}},
		"slow archive": {change: func(g *group) {
			g.node.clock = 2 * archiveProgressTimeout
			g.releaseEntries(1)
		}},
		"stalled archive": {change: func(g *group) { g.node.clock = archiveProgressTimeout }, expectsTrimmed: true},
		"full disk":       {change: func(g *group) { g.node.freeBytes = testRetainedBytes }, expectsTrimmed: true},
		"no archive":      {change: func(g *group) { g.node.options.IsArchived = false }, expectsTrimmed: true},
	} {
		g := addSyncedGroup(newArchivedNode(), 200, isLarge)
		c.change(g)
		g.node.limitRetainedEntries()
		assert.Equal(t, c.expectsTrimmed, g.log.base.Index > 0, name)
	}
}

func TestReleasedEntriesAreTrimmedBeforeUnarchivedOnes(t *testing.T) {
	n := newArchivedNode()
	unarchived, released := addSyncedGroup(n, 50, isFirstPart|isLastPart), addSyncedGroup(n, 40, isFirstPart|isLastPart)
	released.releaseEntries(30)
	n.limitRetainedEntries()
	assert.Zero(t, unarchived.log.base.Index)
	assert.LessOrEqual(t, released.log.base.Index, uint64(30))
	assert.LessOrEqual(t, unarchived.countRetainedBytes()+released.countRetainedBytes(), testRetainedBytes)
}

func TestRotationThatWaitsForArchiveStillSyncsDatabases(t *testing.T) {
	n := newArchivedNode()
	g := addSyncedGroup(n, 60, isFirstPart|isLastPart)
	g.checkpointIndex, g.Durable.Index, n.log.isCheckpointed = 10, 10, true
	setFileBytes := func(size int64) {
		n.log.files[0].offset = size
		n.recordFileBytes(size)
	}
	setFileBytes(60 * testEntryBytes)
	assert.False(t, n.isRotationDue())
	assert.True(t, g.needsSync())
	setFileBytes(60 * testEntryBytes * repetitionRatio)
	assert.True(t, n.isRotationDue())
}

func TestPurgeTrimsUnarchivedEntriesOnlyIfTheyHavePartFiles(t *testing.T) {
	for flags, expectedBase := range map[byte]uint64{isLarge: 10, isFirstPart | isLastPart: 0} {
		g := addSyncedGroup(newArchivedNode(), 20, flags)
		g.node.limits.ErasureInterval = base.DefaultErasureInterval
		g.trackPurgeMarker(newEntry(position{1, 11}, false, newTimeEntry(1, true).GetData()))
		assert.EqualValues(t, 10, g.getRepeatedBase())
		for range erasingRotationCount {
			assert.Zero(t, g.log.base.Index)
			g.countPurgeRotation()
		}
		assert.Equal(t, expectedBase, g.log.base.Index)
	}
}
