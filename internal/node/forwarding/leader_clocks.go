package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A node reads the monotonic clock of each process that runs an instance of which it has a replica. If it takes the instance over, it
// continues the deadline clock from that reading; see package deadlineclock.

const (
	// leaderClockInterval is the time after which a reading is renewed, and leaderClockRetryDelay that after which a failed one is.
	leaderClockInterval   = time.Minute
	leaderClockRetryDelay = time.Second
	// maxLeaderClockCount bounds the readings. That of a process that has ended is needed until the next takeover, however late.
	maxLeaderClockCount = 256
)

// leaderClock follows the clock of one process. Forwarder.mutex guards it.
type leaderClock struct {
	processID uint64
	// reading is zero until the first answer.
	reading clockReading
	// nextReadTime is also in the future while a request is pending.
	nextReadTime time.Duration
	// hasEndedRead says that a request has been answered or has failed.
	hasEndedRead bool
}

// getUncertainty bounds the error of the reading at now.
func (r clockReading) getUncertainty(now time.Duration) time.Duration {
	return r.receivedAt - r.sentAt + (now-r.receivedAt)/clockDriftDivisor
}

func (f *Forwarder) findLeaderClock(processID uint64) *leaderClock {
	if index := slices.IndexFunc(f.leaderClocks, func(clock *leaderClock) bool { return clock.processID == processID }); index >= 0 {
		return f.leaderClocks[index]
	}
	return nil
}

// FollowLeaderClock reads the clock of the process processID of node, which runs instance, if that is due. It calls noteFirstRead
// when the first request has ended.
func (f *Forwarder) FollowLeaderClock(
	instance, node string, processID uint64, timeout time.Duration, noteFirstRead func(),
) (isFirstReadPending bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.getTime()
	clock := f.findLeaderClock(processID)
	if clock == nil {
		clock = f.addLeaderClock(processID)
	} else if now < clock.nextReadTime {
		return !clock.hasEndedRead
	}
	clock.nextReadTime = now + leaderClockInterval
	f.scheduler.Go(func() {
		ctx, cancel := base.WithTimeout(f.options.Lifetime, f.scheduler, timeout)
		defer cancel()
		// The route of instance follows the report that has named node.
		reading, err := f.readClock(ctx, request{kind: kindClock, instance: instance, ignoresRoute: true}, node)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if !clock.hasEndedRead {
			clock.hasEndedRead = true
			defer noteFirstRead()
		}
		switch now := f.getTime(); {
		case err != nil || reading.remote.processID != clock.processID:
			clock.nextReadTime = now + leaderClockRetryDelay
		case clock.reading == clockReading{} || reading.getUncertainty(now) <= clock.reading.getUncertainty(now) || reading.contradicts(clock.reading):
			clock.reading = reading
		}
	})
	return !clock.hasEndedRead
}

// contradicts reports whether one of the two clocks has stopped since earlier, as in a suspended host.
func (r clockReading) contradicts(earlier clockReading) bool {
	difference := r.remote.monotonic - earlier.getLowerBound(r.receivedAt)
	return difference.Abs() > r.getUncertainty(r.receivedAt)+earlier.getUncertainty(r.receivedAt)
}

// getLowerBound returns the earliest time that the other clock can show at local, without drift. No deadline then passes early.
func (r clockReading) getLowerBound(local time.Duration) time.Duration {
	return r.remote.monotonic + local - r.receivedAt
}

// addLeaderClock replaces the clock that was read longest ago if there are too many.
func (f *Forwarder) addLeaderClock(processID uint64) *leaderClock {
	added := &leaderClock{processID: processID}
	if clocks := f.leaderClocks; len(clocks) < maxLeaderClockCount {
		f.leaderClocks = append(f.leaderClocks, added)
	} else {
		slices.SortStableFunc(clocks, func(a, b *leaderClock) int { return cmp.Compare(a.nextReadTime, b.nextReadTime) })
		clocks[0] = added
	}
	return added
}

// ReadProcessClock is a deadlineclock.ReadFunc.
func (f *Forwarder) ReadProcessClock(processID uint64) (time.Duration, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if processID == f.options.ProcessID {
		return f.getTime(), true
	}
	if clock := f.findLeaderClock(processID); clock != nil && clock.reading != (clockReading{}) {
		return clock.reading.getLowerBound(f.getTime()), true
	}
	return 0, false
}
