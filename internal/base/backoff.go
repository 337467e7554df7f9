package base

import (
	"math/rand/v2"
	"time"
)

// ComputeBackoff returns initial doubled count times, up to limit.
func ComputeBackoff(initial, limit time.Duration, count int) time.Duration {
	if initial > limit>>count {
		return limit
	}
	return initial << count
}

// AddJitter returns a random duration from half of delay to delay.
func AddJitter(random *rand.Rand, delay time.Duration) time.Duration {
	return delay - time.Duration(random.Int64N(int64(delay/2)+1))
}
