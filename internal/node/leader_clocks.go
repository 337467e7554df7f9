package node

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

// leaderClock follows the clock of one process. Node.mutex guards it.
type leaderClock struct {
	processID uint64
	// reading is zero until the first answer.
	reading clockReading
	// nextReadTime is also in the future while a request is pending.
	nextReadTime time.Duration
}

// getUncertainty bounds the error of the reading at now.
func (r clockReading) getUncertainty(now time.Duration) time.Duration {
	return r.receivedAt - r.sentAt + (now-r.receivedAt)/clockDriftDivisor
}

func (n *Node) findLeaderClock(processID uint64) *leaderClock {
	if index := slices.IndexFunc(n.requests.leaderClocks, func(clock *leaderClock) bool { return clock.processID == processID }); index >= 0 {
		return n.requests.leaderClocks[index]
	}
	return nil
}

// followLeaderClock reads the clock of the other process that runs held, if that is due.
func (n *Node) followLeaderClock(held *instance) {
	leader, now := held.runner, n.getTime()
	if _, isRunning := n.members.findRun(held); !isRunning || n.isPinned() || n.isLeaving {
		return
	}
	clock := n.findLeaderClock(leader.processID)
	if clock == nil {
		clock = n.addLeaderClock(leader.processID)
	} else if now < clock.nextReadTime {
		return
	}
	clock.nextReadTime = now + leaderClockInterval
	timeout := n.scaleTimeout(responseTimeout)
	n.scheduler.Go(func() {
		ctx, cancel := base.WithTimeout(n.lifetime, n.scheduler, timeout)
		defer cancel()
		reading, err := n.readClock(ctx, held.name, leader.node)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		switch now := n.getTime(); {
		case err != nil || reading.remote.processID != clock.processID:
			clock.nextReadTime = now + leaderClockRetryDelay
		case clock.reading == clockReading{} || reading.getUncertainty(now) <= clock.reading.getUncertainty(now) || reading.contradicts(clock.reading):
			clock.reading = reading
		}
	})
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
func (n *Node) addLeaderClock(processID uint64) *leaderClock {
	added := &leaderClock{processID: processID}
	if clocks := n.requests.leaderClocks; len(clocks) < maxLeaderClockCount {
		n.requests.leaderClocks = append(n.requests.leaderClocks, added)
	} else {
		slices.SortStableFunc(clocks, func(a, b *leaderClock) int { return cmp.Compare(a.nextReadTime, b.nextReadTime) })
		clocks[0] = added
	}
	return added
}

// readProcessClock is a deadlineclock.ReadFunc. It takes the mutex.
func (n *Node) readProcessClock(processID uint64) (time.Duration, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if processID == n.processID {
		return n.getTime(), true
	}
	if clock := n.findLeaderClock(processID); clock != nil && clock.reading != (clockReading{}) {
		return clock.reading.getLowerBound(n.getTime()), true
	}
	return 0, false
}
