// Package deque provides a double-ended queue.
package deque

import (
	"iter"
	"slices"
)

const (
	// maxIdleCapacity bounds the capacity that an emptied deque keeps, so that a burst pins no memory.
	maxIdleCapacity = 4096
	// minCompactionLength is the number of removed items below which moving the rest is not worthwhile.
	minCompactionLength = 64
)

// Deque is a sequence with amortized constant time for each change. The zero value is empty. Front, Back and the
// Pop methods panic on an empty deque.
type Deque[T any] struct {
	items []T
	head  int
	// popsBackNext is the state of PopAlternating.
	popsBackNext bool
}

// Len returns the number of items.
func (d *Deque[T]) Len() int { return len(d.items) - d.head }

// PushBack appends item.
func (d *Deque[T]) PushBack(item T) { d.items = append(d.items, item) }

// Front returns the oldest item.
func (d *Deque[T]) Front() T { return d.items[d.head] }

// Back returns the newest item.
func (d *Deque[T]) Back() T { return d.items[len(d.items)-1] }

// All yields the items, oldest first.
func (d *Deque[T]) All() iter.Seq[T] { return slices.Values(d.items[d.head:]) }

// PopFront removes and returns the oldest item.
func (d *Deque[T]) PopFront() (item T) {
	item, d.items[d.head] = d.items[d.head], item
	d.head++
	d.compact()
	return item
}

// PopBack removes and returns the newest item.
func (d *Deque[T]) PopBack() T {
	item := d.Back()
	d.items = slices.Delete(d.items, len(d.items)-1, len(d.items))
	d.compact()
	return item
}

// PopAlternating removes the oldest and the newest item in turn. An item that follows a burst then does not
// wait for it, and no item waits more than twice as long as in FIFO order.
func (d *Deque[T]) PopAlternating() T {
	if d.popsBackNext = !d.popsBackNext; d.popsBackNext {
		return d.PopFront()
	}
	return d.PopBack()
}

func (d *Deque[T]) compact() {
	switch {
	case d.Len() == 0 && cap(d.items) > maxIdleCapacity:
		*d = Deque[T]{}
	case d.Len() == 0:
		*d = Deque[T]{items: d.items[:0]}
	case d.head > minCompactionLength && d.head > d.Len():
		d.items, d.head = slices.Delete(d.items, 0, d.head), 0
	}
}
