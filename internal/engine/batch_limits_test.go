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

func TestSaturatedBatchesFollowOnlyFixedDurationOfCommit(t *testing.T) {
	limits := base.NewDefaultLimits()
	var tested batchLimits
	runSaturated := func(commitWait time.Duration) (workPercent int) {
		var work, total time.Duration
		for range 2 * shortBatchPeriod {
			batchWork := 2 * tested.getDuration(&limits)
			tested.recordCommit(commitWait+batchWork*2/5, batchWork)
			work, total = work+batchWork, total+batchWork+commitWait
		}
		return int(100 * work / total)
	}
	require.Greater(t, runSaturated(300*time.Millisecond), 80)
	runSaturated(fastCommit)
	require.Equal(t, limits.BatchDuration, tested.getDuration(&limits))
}

func TestCommitsOfScatteredRowsDoNotLengthenBatches(t *testing.T) {
	limits := base.NewDefaultLimits()
	var tested batchLimits
	for range 2 * shortBatchPeriod {
		work := tested.getDuration(&limits)
		localDuration, commitBytes := 2*work, int64(work/(10*time.Microsecond))*4096
		pageDuration := estimatePageDuration(localDuration, commitBytes)
		tested.recordCommit(fastCommit+localDuration-pageDuration, work+pageDuration)
		require.Equal(t, limits.BatchDuration, tested.getDuration(&limits))
	}
	require.Zero(t, estimatePageDuration(time.Second, fixedCommitBytes))
}
