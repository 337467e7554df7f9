package sim

import (
	"math/rand/v2"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// drawLimits shrinks about half of the production limits, so that a few dozen calls reach the paths
// that otherwise need a full window, batch, segment or WAL.
func drawLimits(random *rand.Rand) base.Limits {
	limits := base.NewDefaultLimits()
	shrinkLimit(random, &limits.MaxBacklogCalls, 4, 200)
	shrinkLimit(random, &limits.Retention, 10*time.Millisecond, 10*time.Second)
	shrinkLimit(random, &limits.RetentionBytes, 1<<10, 1<<20)
	shrinkLimit(random, &limits.RejectionTimeout, time.Second, time.Minute)
	shrinkLimit(random, &limits.ShutdownGracePeriod, time.Millisecond, time.Second)
	shrinkLimit(random, &limits.CacheBytes, 16<<10, 1<<20)
	shrinkLimit(random, &limits.BatchSize, 1, 16)
	shrinkLimit(random, &limits.BatchDuration, time.Microsecond, time.Millisecond)
	shrinkLimit(random, &limits.BatchBytes, 64, 16<<10)
	shrinkLimit(random, &limits.MaxBatchDelay, time.Microsecond, 4*time.Millisecond)
	shrinkLimit(random, &limits.InlinePayloadBytes, 1, 512)
	shrinkLimit(random, &limits.SegmentRecords, 2, 128)
	shrinkLimit(random, &limits.PackRecords, 1, 2)
	shrinkLimit(random, &limits.MaxParkedAttempts, 1, 4)
	shrinkLimit(random, &limits.WindowCalls, 1, 16)
	shrinkLimit(random, &limits.WindowBytes, 64, 16<<10)
	shrinkLimit(random, &limits.SubsetSize, 1, 2)
	shrinkLimit(random, &limits.AckDelay, time.Millisecond, time.Second)
	shrinkLimit(random, &limits.MaxResendTimeout, 200*time.Millisecond, 2*time.Second)
	shrinkLimit(random, &limits.PeerTimeout, time.Second, 5*time.Second)
	shrinkLimit(random, &limits.WitnessCount, 1, 2)
	shrinkLimit(random, &limits.WitnessInterval, 500*time.Millisecond, 3*time.Second)
	shrinkLimit(random, &limits.VerifyTimeout, 10*time.Millisecond, time.Second)
	limits.CheckpointPages = world.DrawLogUniform(random, 4, 128)
	limits.IdempotencyKeyRetention = world.DrawLogUniform(random, 10*time.Millisecond, 10*time.Minute)
	shrinkLimit(random, &limits.StartReportDelay, time.Microsecond, 10*time.Millisecond)
	shrinkLimit(random, &limits.MinEvictedSleep, time.Microsecond, 10*time.Millisecond)
	limits.FailureRetention = world.DrawLogUniform(random, 10*time.Millisecond, 10*time.Minute)
	shrinkLimit(random, &limits.FailureRetentionBytes, 64, 16<<10)
	shrinkLimit(random, &limits.Replication.SliceBytes, 256, 16<<10)
	limits.Replication.RotationInterval = time.Second // Runs are short.
	limits.MaxChangedBytes = maxChangedBytes
	return limits
}

func shrinkLimit[T ~int | ~int64](random *rand.Rand, limit *T, low, high T) {
	if random.IntN(2) == 0 {
		*limit = world.DrawLogUniform(random, low, high)
	}
}
