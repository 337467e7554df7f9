package base

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDenseMapMatchesBuiltInMap(t *testing.T) {
	for _, keyCount := range []uint64{3, 100, 4 * maxSlotCount} {
		random := rand.New(rand.NewPCG(keyCount, 0))
		var actual DenseMap[uint64, uint64]
		expected := map[uint64]*uint64{}
		for range 30_000 {
			key := random.Uint64N(keyCount)
			require.Same(t, expected[key], actual.Get(key))
			if random.IntN(3) == 0 {
				delete(expected, key)
				actual.Delete(key)
			} else {
				expected[key] = &key
				actual.Set(key, &key)
			}
			require.Len(t, expected, actual.Len())
		}
		require.Equal(t, expected, maps.Collect(actual.All()))
		var listedKeys []uint64
		for _, value := range actual.ListByKey() {
			listedKeys = append(listedKeys, *value)
		}
		require.Equal(t, slices.Sorted(maps.Keys(expected)), listedKeys)
	}
}
