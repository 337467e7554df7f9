package adminapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

func TestComparisonWithAcceptedLock(t *testing.T) {
	newSnapshot := func(shards ...string) *directory.Snapshot {
		var instances []directory.Instance
		for index, name := range []string{"a", "b", "c"}[:len(shards)] {
			instances = append(instances, directory.Instance{Name: name, Service: "payments", Address: name + ":1", Shards: shards[index]})
		}
		snapshot, err := directory.New(instances...)
		require.NoError(t, err)
		return snapshot
	}
	original, grown := newSnapshot("0-511", "512-1023"), newSnapshot("0-511", "512-1023", "")
	lock := original.NewLock("payments", 1)
	for name, test := range map[string]struct {
		snapshot        *directory.Snapshot
		local, accepted *directory.Lock
		problem         string
		missesInstances bool
	}{
		"no lock file":       {snapshot: original, accepted: lock},
		"outdated nodes":     {snapshot: grown, local: lock.WithInstances("c"), accepted: lock},
		"drained instance":   {snapshot: original, local: lock.WithRemoved("c"), accepted: lock.WithInstances("c")},
		"replaced service":   {snapshot: original, local: original.NewLock("payments", 2).WithReplaced(1), accepted: lock},
		"moved shards":       {snapshot: newSnapshot("512-1023", "0-511"), accepted: lock, problem: "a shard never changes its instance"},
		"outdated files":     {original, lock, lock.WithInstances("c"), `it omits instance "c"`, true},
		"another deployment": {original, original.NewLock("payments", 2), lock, "is not that of its nodes", true},
	} {
		comparison := compareWithLock(test.snapshot.WithLocks(directory.Locks{"payments": {Lock: test.local}}), test.accepted)
		require.Equal(t, test.missesInstances, comparison.missesInstances, name)
		if test.problem == "" {
			require.NoError(t, comparison.problem, name)
		} else {
			require.ErrorContains(t, comparison.problem, test.problem, name)
		}
	}
}
