package base

import (
	"iter"
	"maps"
	"slices"
)

const (
	// slotsPerEntry leaves room for the gaps between the keys of a DenseMap.
	slotsPerEntry = 4
	minSlotCount  = 4
	maxSlotCount  = 4096
)

// DenseMap maps keys that come from a counter, and most of which are deleted soon, to pointers. Recent keys
// index an array, so consecutive ones share cache lines (journal/dense-throughput.md). The zero value is empty.
type DenseMap[K ~uint64, V any] struct {
	// slots has a length of zero or a power of two.
	slots         []denseSlot[K, V]
	usedSlotCount int
	// displaced holds the entries whose slot a later one has taken.
	displaced map[K]*V
}

// denseSlot is free if value is nil.
type denseSlot[K ~uint64, V any] struct {
	key   K
	value *V
}

// Len returns the number of entries.
func (m *DenseMap[K, V]) Len() int { return m.usedSlotCount + len(m.displaced) }

// findSlot returns the slot that holds key, or nil.
func (m *DenseMap[K, V]) findSlot(key K) *denseSlot[K, V] {
	if len(m.slots) > 0 {
		if slot := &m.slots[key&K(len(m.slots)-1)]; slot.key == key && slot.value != nil {
			return slot
		}
	}
	return nil
}

// Get returns the value of key, or nil.
func (m *DenseMap[K, V]) Get(key K) *V {
	if slot := m.findSlot(key); slot != nil {
		return slot.value
	}
	return m.displaced[key]
}

// Delete removes key, if it is present.
func (m *DenseMap[K, V]) Delete(key K) {
	if slot := m.findSlot(key); slot != nil {
		slot.value = nil
		m.usedSlotCount--
	} else {
		delete(m.displaced, key)
	}
}

// Set adds or replaces the value of key. value must not be nil.
func (m *DenseMap[K, V]) Set(key K, value *V) {
	m.Delete(key)
	if m.Len()*slotsPerEntry >= len(m.slots) && len(m.slots) < maxSlotCount {
		m.growSlots()
	}
	slot := &m.slots[key&K(len(m.slots)-1)]
	switch {
	case slot.value == nil:
		m.usedSlotCount++
	case m.displaced == nil:
		m.displaced = map[K]*V{slot.key: slot.value}
	default:
		m.displaced[slot.key] = slot.value
	}
	*slot = denseSlot[K, V]{key, value}
}

// growSlots doubles the array, after which no two of its entries collide.
func (m *DenseMap[K, V]) growSlots() {
	grown := make([]denseSlot[K, V], max(minSlotCount, 2*len(m.slots)))
	for _, slot := range m.slots {
		if slot.value != nil {
			grown[slot.key&K(len(grown)-1)] = slot
		}
	}
	m.slots = grown
}

// All yields the entries in no particular order.
func (m *DenseMap[K, V]) All() iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		for _, slot := range m.slots {
			if slot.value != nil && !yield(slot.key, slot.value) {
				return
			}
		}
		maps.All(m.displaced)(yield)
	}
}

// ListByKey returns the values in key order.
func (m *DenseMap[K, V]) ListByKey() []*V {
	keys := make([]K, 0, m.Len())
	for key := range m.All() {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	values := make([]*V, len(keys))
	for index, key := range keys {
		values[index] = m.Get(key)
	}
	return values
}
