package record

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestSequenceSetMatchesMap(t *testing.T) {
	const size = 24
	for seed := range uint64(200) {
		order := rand.New(rand.NewPCG(seed, 0)).Perm(size)
		sets := []SequenceSet{{}}
		for _, index := range order {
			sequence := wire.Sequence(index + 1)
			sets = append(sets, sets[len(sets)-1].With(sequence).With(sequence))
		}
		// Checking afterwards also shows that With left each earlier set unchanged.
		expected := map[wire.Sequence]bool{}
		for step, index := range order {
			expected[wire.Sequence(index+1)] = true
			rangeCount := 0
			for sequence := wire.Sequence(1); sequence <= size+1; sequence++ {
				require.Equal(t, expected[sequence], sets[step+1].Contains(sequence))
				if sequence > 1 && expected[sequence] && !expected[sequence-1] {
					rangeCount++
				}
			}
			require.Len(t, sets[step+1].Ranges, rangeCount)
		}
	}
}
