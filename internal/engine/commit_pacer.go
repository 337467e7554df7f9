package engine

import (
	"math"
	"time"
)

const (
	// minCommitInterval is the shortest interval that is worth the wake-up at its end.
	minCommitInterval = time.Millisecond
	// The interval is the geometric mean of the commits' queueing time and intervalScale: 13 ms for 1 ms. Beyond maxRegularInterval it
	// would add more to a call's latency than it takes off the queues, part of which are the disk's.
	intervalScale      = 160 * time.Millisecond
	maxRegularInterval = 17 * time.Millisecond
	// It shrinks in proportion to the inputs and jobs of a batch beyond smallBatchSize, since more calls wait for it. That makes
	// it inversely proportional to the square root of the instance's load, which minimizes the host's mean wait.
	smallBatchSize = 20
	// It is at least minIntervalGain times the queueing time, which takes over where a host is overloaded.
	minIntervalGain = 3
	// Each millisecond of queueing beyond saturatedQueueingTime adds saturatedGain more, up to maxHold. A call then waits longer in the
	// host's other queues than for the interval, and the host's busiest process gets only the time that the others leave idle.
	saturatedQueueingTime = 8 * time.Millisecond
	saturatedGain         = 24
	// That rule needs lasting queueing: a mean over saturationTimeConstant, in which a commit counts with at most maxSustainedSample.
	// A slow second of the disk would otherwise multiply the latency of the next.
	saturationTimeConstant = 3 * time.Second
	maxSustainedSample     = 20 * time.Millisecond
	// minQueueingTime is the shortest one that counts.
	minQueueingTime = 200 * time.Microsecond
	// The share of that interval which applies grows from 0 to 1 between these utilizations of the cores.
	minPacedUtilization, fullyPacedUtilization = 0.6, 0.9
	// intervalTimeConstant is the time in which the interval moves to its target. A call waits for several commits, so an interval
	// that followed each burst of slow commits would multiply that burst in the tail of the latency.
	intervalTimeConstant = 500 * time.Millisecond
	// minHitRate is the share of holds that must gain an input for pacing to continue.
	minHitRate = 0.15
	// While the hit rate is lower, two holds are at least probeCommitCount commits and minProbeGap apart. The
	// gap protects clients that wait for each commit, which reach that many commits within milliseconds.
	probeCommitCount = 32
	minProbeGap      = 300 * time.Millisecond
	// smoothingFactor is the inverse weight of a new sample in a moving average.
	smoothingFactor = 16
	// fastestCommitDecay is the number of commits in which the fastest one grows by a factor of e, so
	// that a disk that has become permanently slower does not count as contended.
	fastestCommitDecay = 4096
)

// commitPacer chooses the minimum interval between the starts of two batches that commit (journal/commit-pacing.md).
//
// Group commit adapts to a writer that is busy, but not to cores that several mostly idle writers saturate. An interval replaces many
// small commits by fewer, which shortens the cores' queues. It requires both a high utilization and commits that take much longer than
// the fastest one: the first alone may be work of a lower priority, and the second alone the disk's variance. There is none either if
// holding a batch gains no inputs, as when clients wait for each commit before they submit the next.
type commitPacer struct {
	// maxHold bounds the time from the end of a commit to nextBatchAt.
	maxHold           time.Duration
	getCPUUtilization func(now time.Duration) float64

	fastestCommit time.Duration
	// meanCommit, meanBatchSize and hitRate are moving averages.
	meanCommit    time.Duration
	meanBatchSize float64
	hitRate       float64
	// sustainedQueueingTime is a slower one, of getQueueingTime.
	sustainedQueueingTime time.Duration
	// interval is the moving average of computeTarget until committedAt, the end of the latest commit.
	interval, committedAt time.Duration
	// nextBatchAt is the earliest start of the next batch that may write, or 0.
	nextBatchAt time.Duration
	// unheldCount counts the commits since the latest hold, and nextProbeAt is minProbeGap after it.
	unheldCount int
	nextProbeAt time.Duration
}

// commitTiming describes a commit from start to end, of batchSize inputs and jobs whose work began at batchStart.
type commitTiming struct {
	batchStart, start, end time.Duration
	batchSize              int
}

// recordCommit sets nextBatchAt.
func (p *commitPacer) recordCommit(commit commitTiming) {
	duration := commit.end - commit.start
	p.fastestCommit += p.fastestCommit / fastestCommitDecay
	if p.fastestCommit == 0 || duration < p.fastestCommit {
		p.fastestCommit = duration
	}
	duration = min(duration, 2*(p.meanCommit+p.fastestCommit)) // A single stall or large transaction must not start pacing.
	p.meanCommit += (duration - p.meanCommit) / smoothingFactor
	p.meanBatchSize += (float64(commit.batchSize) - p.meanBatchSize) / smoothingFactor

	elapsed := commit.end - p.committedAt
	sample := min(p.getQueueingTime(), maxSustainedSample)
	p.sustainedQueueingTime = approachTarget(p.sustainedQueueingTime, sample, min(elapsed, intervalTimeConstant), saturationTimeConstant)
	p.interval = approachTarget(p.interval, p.computeTarget(commit.end), elapsed, intervalTimeConstant)
	p.committedAt, p.nextBatchAt = commit.end, 0
	p.unheldCount++
	isProbeDue := p.unheldCount >= probeCommitCount && commit.end >= p.nextProbeAt
	if p.interval >= minCommitInterval && (p.hitRate >= minHitRate || isProbeDue) {
		p.nextBatchAt = min(commit.batchStart+p.interval, commit.end+p.maxHold)
	}
}

func approachTarget(value, target, elapsed, timeConstant time.Duration) time.Duration {
	return value + time.Duration(min(float64(elapsed)/float64(timeConstant), 1)*float64(target-value))
}

func (p *commitPacer) getQueueingTime() time.Duration { return p.meanCommit - 2*p.fastestCommit }

// computeTarget returns the interval that the latest commits and the utilization call for.
func (p *commitPacer) computeTarget(now time.Duration) time.Duration {
	queueingTime := p.getQueueingTime()
	if queueingTime < minQueueingTime { // The utilization is costly to read.
		return 0
	}
	share := (p.getCPUUtilization(now) - minPacedUtilization) / (fullyPacedUtilization - minPacedUtilization)
	interval := math.Sqrt(float64(queueingTime)*float64(intervalScale)) * smallBatchSize / max(p.meanBatchSize, smallBatchSize)
	minInterval := minIntervalGain * queueingTime
	saturatedInterval := min(minInterval+saturatedGain*(min(queueingTime, p.sustainedQueueingTime)-saturatedQueueingTime), p.maxHold)
	interval = max(min(interval, float64(maxRegularInterval)), float64(minInterval), float64(saturatedInterval))
	return time.Duration(min(max(share, 0), 1) * interval)
}

// recordHold takes the inputs that have waited until nextBatchAt. Only one in the second half of the hold is a hit: clients that the
// previous commit released all arrive early. A short hold proves nothing.
func (p *commitPacer) recordHold(held arrivals) {
	start := max(held.first, p.committedAt)
	if p.nextBatchAt-start < min(p.interval, p.maxHold)/3 {
		return
	}
	p.unheldCount, p.nextProbeAt = 0, p.nextBatchAt+minProbeGap
	p.hitRate -= p.hitRate / smoothingFactor
	if held.last > (start+p.nextBatchAt)/2 {
		p.hitRate += 1.0 / smoothingFactor
	}
}
