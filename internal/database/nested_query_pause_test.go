package database

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPauseAdmitsNestedQueryOnlyBelowARunningSnapshot(t *testing.T) {
	pool := openTestDB(t, Options{}).readers
	canAdmitDuringPause := func(queryDepth int) bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.isPaused = true
		defer func() { pool.isPaused = false }()
		return pool.canAdmitLocked(&snapshotQueue{level: nestingLevel{queryDepth: queryDepth}}, false)
	}
	assert.False(t, canAdmitDuringPause(2), "its outer snapshot belongs to another database")

	outer, err := pool.admit(WithQueryDepth(t.Context(), 1))
	require.NoError(t, err)
	defer pool.release(outer, nil)
	assert.True(t, canAdmitDuringPause(2))
	assert.False(t, canAdmitDuringPause(1))
	assert.False(t, canAdmitDuringPause(0))
}
