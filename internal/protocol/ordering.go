package protocol

import (
	"hash/fnv"
	"math"
)

// The open calls that share an ordering key form a queue in OrderingIndex, of which only the first
// may be bound. A hash collision merges two queues, which costs time but keeps both orders.

// hashKey returns a positive index key for parts. The function is part of the storage format.
func hashKey(parts ...string) int64 {
	hash := fnv.New64a()
	for _, part := range parts {
		hash.Write(append([]byte(part), 0))
	}
	return max(1, int64(hash.Sum64()&math.MaxInt64))
}

func getOrderingEntry(c *call) (entry Entry, isOrdered bool) {
	key := c.GetOptions().OrderingKey
	if key == "" {
		return Entry{}, false
	}
	return Entry{Key: hashKey(c.Method.Service, key), Call: c.ID.Counter}, true
}

func (m *Machine) joinOrdering(c *call) {
	if entry, isOrdered := getOrderingEntry(c); isOrdered {
		m.storage.AddEntry(OrderingIndex, entry)
	}
}

func (m *Machine) isFirstInOrder(c *call) bool {
	entry, isOrdered := getOrderingEntry(c)
	return !isOrdered || m.loadFirstCall(OrderingIndex, entry.Key) == c
}

// leaveOrdering removes a finished call from its queue, and dispatches the next.
func (m *Machine) leaveOrdering(c *call) {
	entry, isOrdered := getOrderingEntry(c)
	if !isOrdered {
		return
	}
	m.storage.RemoveEntry(OrderingIndex, entry)
	if next := m.loadFirstCall(OrderingIndex, entry.Key); next != nil && next.Phase == PhaseOrdered {
		m.dispatchCall(next)
	}
}

// leaveOrderingAfterHook keeps a hook that has failed from blocking later calls.
func (m *Machine) leaveOrderingAfterHook(t *task) {
	if t.call != nil {
		m.leaveOrdering(t.call)
	}
}

// loadFirstCall returns the oldest call under key in index, or nil.
func (m *Machine) loadFirstCall(index Index, key int64) *call {
	entries := m.storage.ListEntries(index, Entry{Key: key}, key, 1)
	if len(entries) == 0 {
		return nil
	}
	return m.loadCall(entries[0].Call)
}
