package replication

import "time"

// followerDelayLifetime is the age from which a sample no longer delays a move. An idle group takes no further ones.
const followerDelayLifetime = 5 * time.Second

// followerDelay measures the time from sending entries to a follower until its acknowledgement, which is a round trip and a sync.
// One message is measured at a time. All times are monotonic.
type followerDelay struct {
	// pendingIndex is the last entry of the message that was sent at sentAt, or 0.
	pendingIndex uint64
	sentAt       time.Duration
	// measured is the shorter of the last two samples, so that one late acknowledgement does not change it. It is 0 before the second.
	measured, lastSample, sampledAt time.Duration
}

func (d *followerDelay) recordAcknowledgement(now time.Duration) {
	sample := now - d.sentAt
	d.measured, d.lastSample, d.sampledAt, d.pendingIndex = min(sample, d.lastSample), sample, now, 0
}

// estimate is at least the age of the pending message.
func (d *followerDelay) estimate(now time.Duration) time.Duration {
	if d.pendingIndex != 0 {
		return max(d.measured, now-d.sentAt)
	}
	return d.measured
}

func (d *followerDelay) isOutdated(now time.Duration) bool {
	return d.pendingIndex == 0 && now-d.sampledAt > followerDelayLifetime
}
