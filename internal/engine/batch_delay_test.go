package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	testDelayLimit   = 8 * time.Millisecond
	fastCommit       = 300 * time.Microsecond
	contendedCommit  = 5 * time.Millisecond
	convergenceCount = 1000
)

// runBatches records count equal batches, and returns how many of the last hundred were delayed.
// In each delay, the last input arrives after spanFraction of it.
func runBatches(d *batchDelay, count int, commit time.Duration, batchSize int, spanFraction float64) (delayedCount int) {
	const batchInterval = 10 * time.Millisecond
	start := d.updatedAt
	for index := range count {
		start += batchInterval
		if delay := d.chooseDelay(start); delay > 0 {
			d.recordDelay(delay, time.Duration(spanFraction*float64(delay)))
			if index >= count-100 {
				delayedCount++
			}
		}
		d.recordCommit(commit, batchSize)
	}
	return delayedCount
}

func newUncontendedDelay() *batchDelay {
	d := &batchDelay{limit: testDelayLimit, getCPUUtilization: func(time.Duration) float64 { return 1 }}
	runBatches(d, convergenceCount, fastCommit, 1, 1)
	return d
}

func TestBatchDelayFollowsContention(t *testing.T) {
	d := newUncontendedDelay()
	assert.Zero(t, runBatches(d, convergenceCount, fastCommit, 1, 1))
	assert.Equal(t, 100, runBatches(d, convergenceCount, contendedCommit, 1, 1))
	assert.InDelta(t, testDelayLimit, d.chooseDelay(d.nextProbeAt), 1000)
	assert.Zero(t, runBatches(d, 400, fastCommit, 1, 1))
}

func TestBatchDelayFollowsCPUUtilization(t *testing.T) {
	const millisecond = float64(time.Millisecond)
	for utilization, expected := range map[float64]float64{0: 0, 0.65: 0, 0.8: 4.167 * millisecond, 0.9: float64(testDelayLimit)} {
		d := newUncontendedDelay()
		d.getCPUUtilization = func(time.Duration) float64 { return utilization }
		runBatches(d, convergenceCount, contendedCommit, 1, 1)
		assert.InDelta(t, expected, float64(d.chooseDelay(d.nextProbeAt)), 1000, "utilization %v", utilization)
	}
}

func TestSaturationDelayGrowsWithCommitDurationWithinBounds(t *testing.T) {
	for meanCommit, expected := range map[time.Duration]time.Duration{
		time.Millisecond: 12 * time.Millisecond, 8 * time.Millisecond: 20 * time.Millisecond, time.Second: 30 * time.Millisecond,
	} {
		assert.InDelta(t, expected, computeSaturationDelay(0.9, meanCommit), 1000, "meanCommit %v", meanCommit)
	}
}

func TestBatchDelayIgnoresOneStall(t *testing.T) {
	d := newUncontendedDelay()
	d.recordCommit(time.Minute, 1)
	assert.Zero(t, runBatches(d, 100, fastCommit, 1, 1))
}

func TestBatchDelayHardlyFollowsShortBurstOfSlowCommits(t *testing.T) {
	d := newUncontendedDelay()
	d.limit = 40 * time.Millisecond
	const usualCommit = 2 * time.Millisecond
	runBatches(d, 500, usualCommit, 1, 1)
	usualDelay := d.chooseDelay(d.updatedAt)
	runBatches(d, 10, 5*usualCommit, 1, 1)
	assert.InEpsilon(t, usualDelay, d.chooseDelay(d.updatedAt), 0.2)
}

func TestBatchDelayEndsOnPermanentlySlowerDisk(t *testing.T) {
	assert.Zero(t, runBatches(newUncontendedDelay(), 3*fastestCommitDecay, contendedCommit, 1, 1))
}

func TestBatchDelaySkipsLargeBatches(t *testing.T) {
	assert.Zero(t, runBatches(newUncontendedDelay(), convergenceCount, contendedCommit, 200, 1))
}

func TestBatchDelayOnlyProbesInClosedLoop(t *testing.T) {
	assert.InDelta(t, 100/probeInterval, runBatches(newUncontendedDelay(), convergenceCount, contendedCommit, 4, 0.1), 1)
}

func TestBatchDelayProbesFastClosedLoopByTime(t *testing.T) {
	d := newUncontendedDelay()
	runBatches(d, convergenceCount, contendedCommit, 4, 0.1)
	const probeCount = 10
	delayedCount := 0
	for start, end := d.nextProbeAt, d.nextProbeAt+probeCount*minProbeGap; start < end; start += time.Millisecond {
		if d.chooseDelay(start) > 0 {
			delayedCount++
		}
	}
	assert.Equal(t, probeCount, delayedCount)
}
