package transport

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxTimeSlice bounds how long handshakes run without a yield.
const maxTimeSlice = 50 * time.Millisecond

// prioritySemaphore gives each free slot to the waiter with the earliest deadline.
//
// A handshake acquires a slot after each read. In order of arrival, every step would queue behind all
// other handshakes, so that in a burst none would finish before the last, and all could expire together.
type prioritySemaphore struct {
	mutex     sync.Mutex
	freeCount int
	// waiters is sorted by deadline, and is empty unless freeCount is 0.
	waiters     []slotWaiter
	nextYieldAt atomic.Pointer[time.Time]
}

type slotWaiter struct {
	deadline time.Time
	granted  chan struct{}
}

func (s *prioritySemaphore) acquireSlot(deadline time.Time) {
	s.mutex.Lock()
	if s.freeCount > 0 {
		s.freeCount--
		s.mutex.Unlock()
		return
	}
	waiter := slotWaiter{deadline, make(chan struct{})}
	index, _ := slices.BinarySearchFunc(s.waiters, waiter, func(a, b slotWaiter) int { return a.deadline.Compare(b.deadline) })
	s.waiters = slices.Insert(s.waiters, index, waiter)
	s.mutex.Unlock()
	<-waiter.granted
}

// yieldIfDue is called with a slot held, so that the other runnable handshakes become waiters. On one core
// they would otherwise each find the slot free, and all run before the writer's next turn.
//
// Handshakes then run for as long as the rest of the process did. A yield after every step would give
// them one step per batch of a busy writer, and they would time out.
func (s *prioritySemaphore) yieldIfDue() {
	start := time.Now()
	if due := s.nextYieldAt.Load(); due == nil || start.After(*due) {
		runtime.Gosched()
		s.nextYieldAt.Store(new(time.Now().Add(min(time.Since(start), maxTimeSlice))))
	}
}

func (s *prioritySemaphore) releaseSlot() {
	s.yieldIfDue()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 {
		s.freeCount++
		return
	}
	close(s.waiters[0].granted)
	s.waiters = s.waiters[1:]
}
