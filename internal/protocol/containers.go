package protocol

import (
	"cmp"
	"maps"
	"slices"
)

// maxIdleCapacity bounds the capacity that an emptied slice keeps, so that a burst pins no memory.
const maxIdleCapacity = 4096

// truncate empties items for reuse.
func truncate[T any](items []T) []T {
	if cap(items) > maxIdleCapacity {
		return nil
	}
	clear(items)
	return items[:0]
}

// queue is a FIFO queue. The zero value is empty.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) length() int { return len(q.items) - q.head }

func (q *queue[T]) push(item T) { q.items = append(q.items, item) }

func (q *queue[T]) peek() T { return q.items[q.head] }

func (q *queue[T]) pop() T {
	item := q.items[q.head]
	q.head++
	if q.head == len(q.items) {
		q.items, q.head = truncate(q.items), 0
	} else if q.head > 64 && q.head > len(q.items)/2 {
		q.items, q.head = slices.Delete(q.items, 0, q.head), 0
	}
	return item
}

// listKeys returns the keys of items in order, since map order is not deterministic.
func listKeys[K cmp.Ordered, V any](items map[K]V) []K {
	if len(items) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(items))
}

// listByKey returns the values of items in key order.
func listByKey[K cmp.Ordered, V any](items map[K]V) []V {
	values := make([]V, 0, len(items))
	for _, key := range listKeys(items) {
		values = append(values, items[key])
	}
	return values
}
