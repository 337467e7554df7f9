package base

import "time"

// ComputeBackoff returns initial doubled count times, up to limit.
func ComputeBackoff(initial, limit time.Duration, count int) time.Duration {
	if initial > limit>>count {
		return limit
	}
	return initial << count
}
