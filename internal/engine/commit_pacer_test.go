package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	fastCommit       = 300 * time.Microsecond
	contendedCommit  = 2*fastCommit + 2*time.Millisecond
	convergenceCount = 500
)

// runCommits records count commits of equal duration, and returns how many of the last hundred were followed by a hold.
// The first input of each hold arrives at its start, and the last after spanFraction of it.
func runCommits(p *commitPacer, count int, duration time.Duration, spanFraction float64) (holdCount int) {
	const unpacedGap = 10 * time.Millisecond
	for index := range count {
		start := max(p.nextBatchAt, p.committedAt+unpacedGap)
		p.recordCommit(commitTiming{batchStart: start, start: start, end: start + duration, batchSize: 1})
		if hold := p.nextBatchAt - p.committedAt; hold > 0 {
			p.recordHold(arrivals{first: p.committedAt, last: p.committedAt + time.Duration(spanFraction*float64(hold))})
			if index >= count-100 {
				holdCount++
			}
		}
	}
	return holdCount
}

func newUncontendedPacer(utilization float64) *commitPacer {
	p := &commitPacer{maxHold: 120 * time.Millisecond, getCPUUtilization: func(time.Duration) float64 { return utilization }}
	runCommits(p, convergenceCount, fastCommit, 1)
	return p
}

func TestPacingFollowsContention(t *testing.T) {
	p := newUncontendedPacer(1)
	assert.Zero(t, runCommits(p, convergenceCount, fastCommit, 1))
	assert.Equal(t, 100, runCommits(p, convergenceCount, contendedCommit, 1))
	assert.Zero(t, runCommits(p, convergenceCount, fastCommit, 1))
}

func TestIntervalFollowsUtilizationAndQueueingTime(t *testing.T) {
	for _, testCase := range []struct {
		utilization          float64
		commit               time.Duration
		expectedMilliseconds float64
	}{
		{0.6, contendedCommit, 0},
		{0.75, contendedCommit, 8.5},
		{0.9, contendedCommit, 17},
		{1, contendedCommit, 17},
		{1, 2*fastCommit + time.Millisecond, 12.5},
		{1, 2*fastCommit + 7*time.Millisecond, 21},
		{1, 2*fastCommit + 20*time.Millisecond, 120},
		{0.75, 2*fastCommit + 20*time.Millisecond, 60},
		{1, 2*fastCommit + 50*time.Millisecond, 150},
	} {
		p := newUncontendedPacer(testCase.utilization)
		runCommits(p, convergenceCount, testCase.commit, 1)
		assert.InDelta(t, testCase.expectedMilliseconds, p.interval.Seconds()*1000, 0.5, "%+v", testCase)
	}
}

func TestIntervalShrinksForLargerBatches(t *testing.T) {
	for batchSize, expectedMilliseconds := range map[float64]float64{1: 17, smallBatchSize: 17, 2 * smallBatchSize: 9, 1000: 6} {
		p := newUncontendedPacer(1)
		runCommits(p, convergenceCount, contendedCommit, 1)
		p.meanBatchSize = batchSize
		assert.InDelta(t, expectedMilliseconds, p.computeTarget(p.committedAt).Seconds()*1000, 0.5, "batchSize %v", batchSize)
	}
}

func TestHoldIsBoundedOnOverloadedHost(t *testing.T) {
	p := newUncontendedPacer(1)
	assert.Equal(t, 100, runCommits(p, convergenceCount, time.Second, 1))
	assert.Equal(t, p.maxHold, p.nextBatchAt-p.committedAt)
}

func TestSlowCommitDoesNotPostponeNextBatch(t *testing.T) {
	p := newUncontendedPacer(1)
	runCommits(p, convergenceCount, contendedCommit, 1)
	start := p.nextBatchAt
	p.recordCommit(commitTiming{batchStart: start, start: start, end: start + 3*contendedCommit})
	assert.InEpsilon(t, 17*time.Millisecond, p.nextBatchAt-start, 0.03)
}

func TestPacingIgnoresOneStall(t *testing.T) {
	p := newUncontendedPacer(1)
	runCommits(p, 1, time.Minute, 1)
	assert.Zero(t, runCommits(p, 100, fastCommit, 1))
}

func TestIntervalHardlyFollowsShortBurstOfSlowCommits(t *testing.T) {
	p := newUncontendedPacer(1)
	const usualCommit = 2 * time.Millisecond
	runCommits(p, convergenceCount, usualCommit, 1)
	usualInterval := p.interval
	runCommits(p, 10, 5*usualCommit, 1)
	assert.InEpsilon(t, usualInterval, p.interval, 0.2)
}

func TestPacingEndsOnPermanentlySlowerDisk(t *testing.T) {
	assert.Zero(t, runCommits(newUncontendedPacer(1), 3*fastestCommitDecay, contendedCommit, 1))
}

func TestPacerOnlyProbesInClosedLoop(t *testing.T) {
	assert.InDelta(t, 100/probeCommitCount, runCommits(newUncontendedPacer(1), convergenceCount, contendedCommit, 0.1), 1)
}

func TestPacerProbesFastClosedLoopByTime(t *testing.T) {
	p := newUncontendedPacer(1)
	runCommits(p, convergenceCount, contendedCommit, 0.1)
	const probeCount = 10
	holdCount := 0
	for now, end := p.nextProbeAt, p.nextProbeAt+probeCount*minProbeGap; now < end; now += time.Millisecond {
		p.recordCommit(commitTiming{batchStart: now - contendedCommit, start: now - contendedCommit, end: now})
		if p.nextBatchAt > now {
			p.recordHold(arrivals{first: now, last: now})
			holdCount++
		}
	}
	assert.InDelta(t, probeCount, holdCount, 1)
}

func TestOneSlowSecondDoesNotSelectLongestInterval(t *testing.T) {
	p := newUncontendedPacer(1)
	runCommits(p, convergenceCount, contendedCommit, 1)
	for end := p.committedAt + time.Second; p.committedAt < end; {
		runCommits(p, 1, 15*time.Millisecond, 1)
	}
	assert.Less(t, p.interval, 40*time.Millisecond)
}
