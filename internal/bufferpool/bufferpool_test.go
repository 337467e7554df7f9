package bufferpool

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeBufferHasOneOwnerAtATime(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const size = 2 * maxOwnedBytes
	released := append(Grow(nil, size), 1)
	require.Nil(t, Reset(released))
	require.NotSame(t, &released[0], &Grow([]byte{2}, 2*size)[0], "it is too small")

	reused := Grow([]byte{3, 4}, size)
	require.Same(t, &released[0], &reused[0])
	require.Equal(t, []byte{3, 4}, reused)
	require.NotSame(t, &reused[0], &Grow([]byte{5}, size)[0])
}

func TestCollectionFreesUnusedBuffers(t *testing.T) {
	Reset(make([]byte, 2*maxOwnedBytes))
	for range 3 {
		runtime.GC()
	}
	require.Nil(t, takeLargest(1))
}

func TestOwnerKeepsSmallBuffer(t *testing.T) {
	kept := Reset(make([]byte, maxOwnedBytes))
	require.Empty(t, kept)
	require.Equal(t, maxOwnedBytes, cap(kept))
}
