package deque

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDequeMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var tested Deque[int]
	var expected []int
	for step := range 100_000 {
		pushWeight := 3 + 4*(step/20_000%2) // The deque grows and empties in turn.
		switch choice := random.IntN(10); {
		case len(expected) == 0 || choice < pushWeight:
			tested.PushBack(step)
			expected = append(expected, step)
		case choice == 9:
			require.Equal(t, expected[len(expected)-1], tested.PopBack())
			expected = expected[:len(expected)-1]
		default:
			require.Equal(t, expected[0], tested.PopFront())
			expected = expected[1:]
		}
		require.Equal(t, len(expected), tested.Len())
		if step%1000 == 0 {
			require.True(t, slices.Equal(expected, slices.Collect(tested.All())))
		}
	}
}

func TestPopAlternatingStartsWithOldest(t *testing.T) {
	var tested Deque[int]
	for range 2 {
		var popped []int
		for item := range 5 {
			tested.PushBack(item)
		}
		for tested.Len() > 0 {
			popped = append(popped, tested.PopAlternating())
		}
		require.Equal(t, []int{0, 4, 1, 3, 2}, popped)
	}
}
