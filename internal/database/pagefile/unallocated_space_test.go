package pagefile

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoPageIsClearedAfterTransactionHasGrownPastTheLimit(t *testing.T) {
	const nextPageNumber = 2 * maxClearedPageCount
	overflowPage := make([]byte, 512)
	binary.BigEndian.PutUint32(overflowPage, nextPageNumber)
	copy(overflowPage[4:], []byte{0, 1, 0})
	require.NotEmpty(t, getUnallocatedSpace(overflowPage), "this pointer begins like a b-tree page")

	layer := WriteLayer{ClearsUnallocatedSpace: true, pageCount: 100}
	require.True(t, layer.canClearPage(7))
	require.False(t, layer.canClearPage(nextPageNumber))
	require.False(t, layer.canClearPage(7))
}
