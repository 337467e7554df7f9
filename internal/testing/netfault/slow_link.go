package netfault

import (
	"bytes"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/deque"
)

// SetRoundTrip delays every frame of every connection by half of roundTrip in each direction. Unlike Faults.Delay, that includes
// multiplexed frames, and keeps their order.
func (l *Layer) SetRoundTrip(roundTrip time.Duration) { l.linkDelay.Store(int64(roundTrip / 2)) }

// delayQueue holds the frames of one direction of a connection. The first one stays until it has been delivered.
type delayQueue struct {
	mutex  sync.Mutex
	frames deque.Deque[delayedFrame]
}

type delayedFrame struct {
	data []byte
	// dueAt is a monotonic time.
	dueAt time.Duration
}

// delayFrame reports whether it has queued data.
func (c *connection) delayFrame(direction Direction, data []byte) bool {
	queue, delay := &c.delayQueues[direction], time.Duration(c.network.layer.linkDelay.Load())
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if delay == 0 && queue.frames.Len() == 0 {
		return false
	}
	queue.frames.PushBack(delayedFrame{bytes.Clone(data), c.network.scheduler.Now().Monotonic + delay})
	if queue.frames.Len() == 1 {
		c.scheduleFirstFrameLocked(direction)
	}
	return true
}

func (c *connection) scheduleFirstFrameLocked(direction Direction) {
	queue, scheduler := &c.delayQueues[direction], c.network.scheduler
	first := queue.frames.Front()
	scheduler.AfterFunc(max(first.dueAt-scheduler.Now().Monotonic, 0), func() {
		c.applyFaults(direction, first.data)
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		if queue.frames.PopFront(); queue.frames.Len() > 0 {
			c.scheduleFirstFrameLocked(direction)
		}
	})
}
