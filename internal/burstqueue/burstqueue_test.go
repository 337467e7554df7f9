package burstqueue

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func popItems(q *Queue[int], count int) (values []int) {
	for range count {
		values = append(values, q.Pop())
	}
	return values
}

func pushBurst(q *Queue[int], count int) {
	for _, key := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		q.Push(uint64(key), key)
	}
}

func TestEqualKeysAreServedOldestAndNewestInTurn(t *testing.T) {
	var q Queue[int]
	var items []*Item[int]
	for value := range 6 {
		items = append(items, q.Push(0, value))
	}
	q.Remove(items[1])
	require.Equal(t, []int{0, 5, 2, 4, 3}, popItems(&q, 5))
	require.False(t, items[0].IsQueued())
	require.Zero(t, q)
}

func TestBurstIsServedInOrderOfItsKeysFromBothEnds(t *testing.T) {
	var q Queue[int]
	const count = 10_000
	pushBurst(&q, count)
	popItems(&q, recentPeriod*maxRecentCount)
	values := popItems(&q, q.Len())
	var low, high []int
	for pair := range slices.Chunk(values, 2) {
		low, high = append(low, pair[0]), append(high, -pair[1])
	}
	require.True(t, slices.IsSorted(low) && slices.IsSorted(high))
}

func TestLaterItemsPassBurst(t *testing.T) {
	var q Queue[int]
	const count = 10_000
	pushBurst(&q, count)
	q.Push(count, -1)
	pushBurst(&q, count)
	require.Contains(t, popItems(&q, 2), -1, "the highest key")
	q.Push(count/2, -2)
	require.Contains(t, popItems(&q, recentPeriod), -2, "a recent item")
}
