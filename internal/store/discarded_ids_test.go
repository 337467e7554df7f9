package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestDiscardedIDOutlastsAnyNumberOfLaterOnes(t *testing.T) {
	s := openTestStore(t, nil)
	for index := range base.RecordID(102_000) {
		s.SaveDiscardedIDs(2*index+1, 2*index+1)
	}
	for id, expected := range map[base.RecordID]bool{1: true, 2: false} {
		isDiscarded, err := s.reader.isDiscarded(id)
		require.NoError(t, err)
		require.Equal(t, expected, isDiscarded)
	}
}
