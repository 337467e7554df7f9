package transport

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// maxYieldInterval bounds the time without a yield after one that included a pause of the process.
const maxYieldInterval = 250 * time.Millisecond

// prioritySemaphore gives each free slot to the waiter with the earliest start time.
//
// A handshake acquires a slot after each read. In order of arrival, every step would queue behind all
// other handshakes, so that in a burst none would finish before the last, and all could expire together.
type prioritySemaphore struct {
	mutex     sync.Mutex
	freeCount int
	// waiters is sorted by startTime, and is empty unless freeCount is 0.
	waiters []slotWaiter
	// nextYieldTime follows the end of the latest yield by that yield's duration.
	nextYieldTime time.Time
}

type slotWaiter struct {
	startTime time.Time
	granted   chan struct{}
}

func (s *prioritySemaphore) acquireSlot(startTime time.Time) {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return
	}
	waiter := slotWaiter{startTime, make(chan struct{})}
	index, _ := slices.BinarySearchFunc(s.waiters, waiter, func(a, b slotWaiter) int { return a.startTime.Compare(b.startTime) })
	s.waiters = slices.Insert(s.waiters, index, waiter)
	s.mutex.Unlock()
	<-waiter.granted
}

// releaseSlot yields first, so that the other runnable handshakes become waiters. On one core they would
// otherwise each find the slot free, and all run before the writer's next turn.
func (s *prioritySemaphore) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.yieldIfDueLocked(runtime.Gosched)
	if len(s.waiters) == 0 {
		s.freeCount++
		return
	}
	close(s.waiters[0].granted)
	s.waiters = s.waiters[1:]
}

// yieldIfDueLocked gives the handshakes about as much time as all other goroutines. A yield on a saturated host takes 100 ms
// or more, so one for each step would allow only a few handshakes a second (journal/saturated-hosts.md).
func (s *prioritySemaphore) yieldIfDueLocked(yield func()) {
	start := time.Now()
	if start.Before(s.nextYieldTime) {
		return
	}
	s.mutex.Unlock()
	yield()
	s.mutex.Lock()
	s.nextYieldTime = time.Now().Add(min(time.Since(start), maxYieldInterval))
}
