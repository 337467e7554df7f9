package database

import (
	"testing"
	"testing/synctest"
	"time"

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

func TestPauseRestartsItsTimeoutForNestedQueriesThatItHasAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queryDuration = pauseTimeout * 3 / 4
		pool := openTestDB(t, Options{}).readers
		direct, err := pool.admit(t.Context())
		require.NoError(t, err)
		require.True(t, pool.pause(func() {}, drainedTimeout))
		time.Sleep(queryDuration)
		nested, err := pool.admit(WithQueryDepth(t.Context(), 1))
		require.NoError(t, err)
		defer pool.release(nested, nil)
		pool.release(direct, nil)

		time.Sleep(queryDuration)
		assert.True(t, pool.isPausedWithSnapshots())
		time.Sleep(queryDuration)
		assert.False(t, pool.isPausedWithSnapshots())
	})
}
