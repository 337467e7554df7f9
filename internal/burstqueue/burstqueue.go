// Package burstqueue provides a queue whose later items do not wait for a burst (journal/fair-queues.md).
package burstqueue

import (
	"container/heap"

	"github.com/gulmarfreight/callkernel/internal/deque"
)

const (
	// One in recentPeriod pops takes the newest of the latest maxRecentCount items, if any of those is still queued.
	recentPeriod   = 8
	maxRecentCount = 64
)

// Item is an element of a Queue.
type Item[T any] struct {
	Value T

	// number gives the order of arrival.
	key, number uint64
	// heapIndexes has the index in each of Queue.ends while isQueued is set.
	heapIndexes [2]int
	isQueued    bool
}

// IsQueued reports whether neither Pop nor Remove has taken the item.
func (i *Item[T]) IsQueued() bool { return i.isQueued }

// Queue sorts its items by their key, and then by arrival, and serves both ends in turn. If the key is the id of a record, a burst
// therefore changes neighboring rows, which share their pages, and an item for a new record is served at once. A later item for an
// old record passes the burst as a recent one. Each operation takes logarithmic time. The zero value is empty.
type Queue[T any] struct {
	// ends has the lowest and the highest item first.
	ends   [2]itemHeap[T]
	recent deque.Deque[*Item[T]]

	pushCount, popCount uint64
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return q.ends[0].Len() }

// Push adds value.
func (q *Queue[T]) Push(key uint64, value T) *Item[T] {
	q.pushCount++
	item := &Item[T]{Value: value, key: key, number: q.pushCount, isQueued: true}
	for end := range q.ends {
		q.ends[end].end = end
		heap.Push(&q.ends[end], item)
	}
	if q.recent.PushBack(item); q.recent.Len() > maxRecentCount {
		q.recent.PopFront()
	}
	return item
}

// Remove requires an item that is queued.
func (q *Queue[T]) Remove(item *Item[T]) {
	item.isQueued = false
	for end := range q.ends {
		heap.Remove(&q.ends[end], item.heapIndexes[end])
	}
	if q.Len() == 0 {
		*q = Queue[T]{} // A burst pins no memory.
	}
}

// Pop requires a queue that is not empty.
func (q *Queue[T]) Pop() T {
	next := q.ends[q.popCount%2].items[0]
	for q.popCount++; q.popCount%recentPeriod == 0 && q.recent.Len() > 0; {
		if newest := q.recent.PopBack(); newest.isQueued {
			next = newest
			break
		}
	}
	q.Remove(next)
	return next.Value
}

// itemHeap implements heap.Interface for one element of Queue.ends.
type itemHeap[T any] struct {
	end   int
	items []*Item[T]
}

func (h *itemHeap[T]) Len() int { return len(h.items) }

func (h *itemHeap[T]) Less(i, j int) bool {
	a, b := h.items[i], h.items[j]
	return (a.key < b.key || a.key == b.key && a.number < b.number) == (h.end == 0)
}

func (h *itemHeap[T]) Swap(i, j int) {
	h.items[i], h.items[j] = h.items[j], h.items[i]
	h.items[i].heapIndexes[h.end], h.items[j].heapIndexes[h.end] = i, j
}

func (h *itemHeap[T]) Push(value any) {
	item, _ := value.(*Item[T])
	item.heapIndexes[h.end], h.items = len(h.items), append(h.items, item)
}

func (h *itemHeap[T]) Pop() any {
	last := len(h.items) - 1
	item := h.items[last]
	h.items[last], h.items = nil, h.items[:last]
	return item
}
