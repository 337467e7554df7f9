package protocol

import (
	"hash/fnv"
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// The open calls that share an ordering key form a queue in OrderingIndex, of which only the first
// may be bound. A hash collision merges two queues, which costs time but keeps both orders.
//
// The exception is a descendant of the first call, or a compensation for which that waits. It overtakes the queue (ordering_cycles.go). It
// can outlast its ancestor, so it gets a second entry, and the queue continues only when none is left.

// hashKey returns a positive index key for parts. The function is part of the storage format.
func hashKey(parts ...string) int64 {
	hash := fnv.New64a()
	for _, part := range parts {
		hash.Write(append([]byte(part), 0))
	}
	return max(1, int64(hash.Sum64()&math.MaxInt64))
}

func getOrderingEntry(c *call) (entry record.Entry, isOrdered bool) {
	key := c.GetOptions().OrderingKey
	if key == "" {
		return record.Entry{}, false
	}
	return record.Entry{Key: hashKey(c.Method.Service, key), Call: c.ID.Counter}, true
}

// getOvertakingEntry returns the second entry of c, which has an ordering key.
func getOvertakingEntry(c *call) record.Entry {
	return record.Entry{Key: hashKey("", c.Method.Service, c.Options.OrderingKey), Call: c.ID.Counter}
}

// listOvertakingEntries returns the entries of the open calls that have overtaken the queue of c.
func (m *Machine) listOvertakingEntries(c *call) []record.Entry {
	key := getOvertakingEntry(c).Key
	return m.storage.ListEntries(record.OrderingIndex, record.Entry{Key: key}, key, math.MaxInt)
}

func (m *Machine) joinOrdering(c *call) {
	if entry, isOrdered := getOrderingEntry(c); isOrdered {
		m.storage.AddEntry(record.OrderingIndex, entry)
	}
}

func (m *Machine) isFirstInOrder(c *call) bool {
	entry, isOrdered := getOrderingEntry(c)
	if !isOrdered {
		return true
	}
	if overtaking := m.listOvertakingEntries(c); len(overtaking) > 0 {
		return slices.Contains(overtaking, getOvertakingEntry(c))
	}
	return m.loadFirstCall(record.OrderingIndex, entry.Key) == c
}

// leaveOrdering removes a finished call from its queue, and dispatches the next.
func (m *Machine) leaveOrdering(c *call) {
	entry, isOrdered := getOrderingEntry(c)
	if !isOrdered {
		return
	}
	m.storage.RemoveEntry(record.OrderingIndex, entry)
	if c.Options.Parent != 0 || c.Options.IsCompensation {
		m.storage.RemoveEntry(record.OrderingIndex, getOvertakingEntry(c))
	}
	if next := m.loadFirstCall(record.OrderingIndex, entry.Key); next != nil && next.Phase == record.PhaseOrdered {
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
func (m *Machine) loadFirstCall(index record.Index, key int64) *call {
	entries := m.storage.ListEntries(index, record.Entry{Key: key}, key, 1)
	if len(entries) == 0 {
		return nil
	}
	return m.loadCall(entries[0].Call)
}
