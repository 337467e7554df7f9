package undo

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackRestoresLastCommittedValue(t *testing.T) {
	var log Log
	value := NewValue(1)
	value.Set(&log, 2)
	log.Commit()
	value.Set(&log, 3)
	value.Set(&log, 4)
	require.Equal(t, 4, value.Get())
	log.Rollback()
	require.Equal(t, 2, value.Get())
	require.Zero(t, log.Len())
}
