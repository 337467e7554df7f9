package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestBatchLimitsFollowSlowCommitsButNoSingleStall(t *testing.T) {
	limits := base.NewDefaultLimits()
	var tested batchLimits
	tested.recordCommit(fastCommit, 0)
	tested.recordCommit(time.Minute, 0)
	require.Equal(t, limits.BatchDuration, tested.getDuration(&limits))
	require.Equal(t, limits.BatchSize, tested.getSize(&limits))

	tested.recordCommit(50*time.Millisecond, 0)
	require.Equal(t, 200*time.Millisecond, tested.getDuration(&limits))
	require.Equal(t, 20*limits.BatchSize, tested.getSize(&limits))

	tested.recordCommit(fastCommit, 0)
	require.Equal(t, limits.BatchSize, tested.getSize(&limits))
}

func TestBatchLimitsDoNotFollowCommitsThatLargeBatchesSlow(t *testing.T) {
	limits := base.NewDefaultLimits()
	var tested batchLimits
	for range 100 {
		work := 2 * tested.getDuration(&limits)
		tested.recordCommit(fastCommit+work*2/5, work)
	}
	require.Equal(t, limits.BatchDuration, tested.getDuration(&limits))
}
