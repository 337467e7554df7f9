package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestRemovingWatcherChangesOnlyItsNeighbor(t *testing.T) {
	var table watcherTable
	watchers := make([]*callWatcher, 100)
	for index := range watchers {
		watchers[index] = &callWatcher{id: base.CallID{Counter: 1}}
		table.add(watchers[index])
	}
	for _, index := range []int{50, 98, 0, 1, 48} { // The middle, both ends, and neighbors of removed ones.
		removed := watchers[index]
		watchers = slices.Delete(watchers, index, index+1)
		links := map[*callWatcher]*callWatcher{}
		for _, watcher := range watchers {
			links[watcher] = watcher.next
		}
		require.True(t, table.remove(removed))
		changed := slices.DeleteFunc(slices.Clone(watchers), func(watcher *callWatcher) bool { return links[watcher] == watcher.next })
		require.LessOrEqual(t, len(changed), 1)
		require.False(t, table.remove(removed))
	}
	slices.Reverse(watchers)
	require.True(t, slices.Equal(watchers, table.removeAll()))
}
