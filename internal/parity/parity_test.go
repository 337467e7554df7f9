package parity

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// buildProtectedFile returns end pseudo-random bytes, followed by the record that b445def9 has written for them.
func buildProtectedFile(t *testing.T, end int64, recordFileName string) []byte {
	content := make([]byte, getRecordOffset(end))
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	record, err := os.ReadFile(filepath.Join("testdata", recordFileName))
	require.NoError(t, err)
	return slices.Concat(content, record)
}

func TestRecordRepairsExactlyOneBlock(t *testing.T) {
	const start, end, key = 512, maxReadBytes + 2*blockBytes + 100, 7
	content := buildProtectedFile(t, end, "long-range.record")
	findRepair := func(damaged []byte, offset int64, key uint64) *Repair {
		repair, err := FindRepair(bytes.NewReader(damaged), offset, key)
		require.NoError(t, err)
		return repair
	}
	require.Nil(t, findRepair(content, start, key))
	for offset := 0; offset < end; offset += blockBytes {
		damaged := bytes.Clone(content)
		clear(damaged[max(start, offset):min(end, offset+blockBytes)])
		require.Nil(t, findRepair(damaged, start, key+1))
		require.Nil(t, findRepair(damaged, end, key))
		repair := findRepair(damaged, start, key)
		require.NotNil(t, repair, "offset %d", offset)
		copy(damaged[repair.Offset:], repair.Data)
		require.True(t, bytes.Equal(content, damaged), "offset %d", offset)
	}
	clear(content[start : start+2*wordBytes])
	clear(content[end-2*wordBytes : end])
	require.Nil(t, findRepair(content, start, key))
}

func TestRecordRepairsOneWordInEachBlock(t *testing.T) {
	const start, end, key = 515, 5*blockBytes + 100, 7
	content := buildProtectedFile(t, end, "short-range.record")
	for _, clearedBytes := range []int{0, blockBytes} {
		damaged := bytes.Clone(content)
		for _, offset := range []int{start, 2*blockBytes - 1, 2*blockBytes + 9, 3*blockBytes + 9, end - 1} {
			damaged[offset] ^= 0x81
		}
		clear(damaged[4*blockBytes:][:clearedBytes])
		repair, err := FindRepair(bytes.NewReader(damaged), start, key)
		require.NoError(t, err)
		require.NotNil(t, repair, "%d cleared bytes", clearedBytes)
		copy(damaged[repair.Offset:], repair.Data)
		require.True(t, bytes.Equal(content, damaged), "%d cleared bytes", clearedBytes)
	}
}
