package engine

import "time"

const (
	// minBatchDelay is the shortest delay that is worth the wake-up at its end.
	minBatchDelay = time.Millisecond
	// uncontendedFactor times the fastest commit is what commits take on average without queueing.
	uncontendedFactor = 2
	// batchDelayGain is the delay per unit of queueing time.
	batchDelayGain = 6
	// Up to unsaturatedUtilization of the cores, no batch is delayed. Above it, the delay is at most delayPerQueueLength
	// for each further task that the utilization implies in the queue of a core: 4 ms at 80%, 12 ms at 90% and 28 ms at 95%.
	unsaturatedUtilization = 0.6
	delayPerQueueLength    = 1600 * time.Microsecond
	// Where commits are slow, a queued task costs more, and counts as 1/queuedTasksPerCommit of a commit, up to maxDelayPerQueueLength.
	queuedTasksPerCommit   = 3
	maxDelayPerQueueLength = 4 * time.Millisecond
	// delayTimeConstant is the time in which the delay moves to its target. A call waits for three delays, so a delay that
	// followed each burst of slow commits would multiply that burst in the tail of the latency.
	delayTimeConstant = time.Second
	// amortizedBatchSize is the number of inputs and jobs that together cost about as much as their commit.
	amortizedBatchSize = 48
	// minHitRate is the share of delays that must gain an input for delays to continue.
	minHitRate = 0.15
	// While the hit rate is lower, two delays are at least probeInterval batches and minProbeGap apart. The
	// gap protects clients that wait for each commit, which reach that many batches within milliseconds.
	probeInterval = 32
	minProbeGap   = 300 * time.Millisecond
	// smoothingFactor is the inverse weight of a new sample in a moving average.
	smoothingFactor = 16
	// fastestCommitDecay is the number of commits in which the fastest one grows by a factor of e, so
	// that a disk that has become permanently slower does not count as contended.
	fastestCommitDecay = 4096
)

// batchDelay decides how long a batch waits for further inputs (journal/batch-delay.md).
//
// Group commit adapts to a writer that is busy, but not to cores that several mostly idle writers
// saturate. A delay replaces many small commits by fewer, which shortens the cores' queues. It requires both
// a high utilization and commits that take much longer than the fastest one: the first alone may be work of
// a lower priority, and the second alone the disk's variance. There is no delay either if delays gain no
// inputs, as when clients wait for each commit before they submit the next.
type batchDelay struct {
	limit             time.Duration
	getCPUUtilization func(now time.Duration) float64

	fastestCommit time.Duration
	// meanCommit, meanBatchSize and hitRate are moving averages.
	meanCommit    time.Duration
	meanBatchSize float64
	hitRate       float64
	// delay is the moving average of computeTarget until updatedAt.
	delay, updatedAt time.Duration
	// skippedCount counts the batches since the last delay that hitRate has denied one.
	skippedCount int
	// nextProbeAt is minProbeGap after the start of the last delay.
	nextProbeAt time.Duration
}

// recordCommit takes the duration of a commit of batchSize inputs and jobs.
func (d *batchDelay) recordCommit(duration time.Duration, batchSize int) {
	d.fastestCommit += d.fastestCommit / fastestCommitDecay
	if d.fastestCommit == 0 || duration < d.fastestCommit {
		d.fastestCommit = duration
	}
	// A single stall or large transaction must not start delays.
	duration = min(duration, uncontendedFactor*(d.meanCommit+d.fastestCommit))
	d.meanCommit += (duration - d.meanCommit) / smoothingFactor
	d.meanBatchSize += (float64(batchSize) - d.meanBatchSize) / smoothingFactor
}

// chooseDelay returns how long after start, the arrival of its first input, the next batch begins, or 0.
func (d *batchDelay) chooseDelay(start time.Duration) time.Duration {
	weight := min(float64(start-d.updatedAt)/float64(delayTimeConstant), 1)
	d.delay, d.updatedAt = d.delay+time.Duration(weight*float64(d.computeTarget(start)-d.delay)), start
	if d.delay < minBatchDelay || d.meanBatchSize >= amortizedBatchSize {
		return 0
	}
	d.skippedCount++
	if d.hitRate < minHitRate && (d.skippedCount < probeInterval || start < d.nextProbeAt) {
		return 0
	}
	d.skippedCount, d.nextProbeAt = 0, start+minProbeGap
	return d.delay
}

// computeTarget returns the delay that the latest commits and the utilization call for.
func (d *batchDelay) computeTarget(now time.Duration) time.Duration {
	target := min(batchDelayGain*(d.meanCommit-uncontendedFactor*d.fastestCommit), d.limit)
	if target < minBatchDelay { // The utilization is costly to read.
		return 0
	}
	return max(min(target, computeSaturationDelay(d.getCPUUtilization(now), d.meanCommit)), 0)
}

// computeSaturationDelay returns the longest delay that pays at a utilization between 0 and 1.
func computeSaturationDelay(utilization float64, meanCommit time.Duration) time.Duration {
	const maxUtilization = 0.99
	queueLength := 1/(1-min(utilization, maxUtilization)) - 1/(1-unsaturatedUtilization)
	return time.Duration(queueLength * float64(min(max(meanCommit/queuedTasksPerCommit, delayPerQueueLength), maxDelayPerQueueLength)))
}

// recordDelay takes a completed delay and the time from its first input to its last. Only an input
// in the second half is a hit: clients that the previous commit released all arrive early.
func (d *batchDelay) recordDelay(delay, arrivalSpan time.Duration) {
	d.hitRate -= d.hitRate / smoothingFactor
	if arrivalSpan > delay/2 {
		d.hitRate += 1.0 / smoothingFactor
	}
}
