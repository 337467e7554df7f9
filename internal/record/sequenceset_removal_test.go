package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func TestSequenceSetWithoutEqualsSetOfRemainingElements(t *testing.T) {
	const elementCount = 6
	for masks := range 1 << (2 * elementCount) {
		var set, expected SequenceSet
		var removed []wire.Sequence
		for index := range wire.Sequence(elementCount) {
			switch masks >> (2 * index) & 3 {
			case 0:
				set, removed = set.With(index+1), append(removed, index+1)
			case 1:
				set, expected = set.With(index+1), expected.With(index+1)
			}
		}
		actual := set.Without(removed)
		require.Equal(t, expected.Watermark, actual.Watermark)
		require.Equal(t, append([]SequenceRange(nil), expected.Ranges...), actual.Ranges)
	}
}
