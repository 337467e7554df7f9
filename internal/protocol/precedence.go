package protocol

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/protocol/flowcontrol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// This file is the caller's side of priorities and fairness keys (journal/priorities-and-fairness.md). Each priority of a route has
// up to two queues in the backlog: one for the calls without a key, and one for all others. A cursor visits the keys of that in
// the order of their hashes, so no state is kept for any key.

// laneExpress stands for flowcontrol.Express where a function takes the lane of a call's credit. The call is sent in the fresh lane.
const laneExpress = wire.LaneCount

// maxSkippedKeys bounds the keys without express credit that one batch passes in a queue.
const maxSkippedKeys = 4

func (c *call) getPrecedence() wire.Precedence {
	if c.Options == nil {
		return wire.Precedence{}
	}
	return c.Options.Precedence
}

// setPrecedence completes the new call c. A child inherits what request does not set. Release b445def9 could not read the result, so
// a call has the default before record.Format8.
func (m *Machine) setPrecedence(c *call, request *CallRequest, parent *run) {
	precedence := request.Precedence
	if parent != nil {
		if precedence.FairnessKey = cmp.Or(precedence.FairnessKey, parent.Precedence.FairnessKey); !request.HasPriority {
			precedence.Priority = parent.Precedence.Priority
		}
	}
	if !precedence.IsZero() && m.hasFormat(record.Format8) {
		c.Options = cmp.Or(c.Options, &record.CallOptions{})
		c.Options.Precedence = precedence
	}
}

// sortByPriority puts the highest first, and otherwise keeps the order.
func sortByPriority(queues []*backlogQueue) {
	slices.SortStableFunc(queues, func(a, b *backlogQueue) int { return cmp.Compare(b.Route.priority, a.Route.priority) })
}

// getFairnessEntry requires a call in the backlog.
func getFairnessEntry(c *call) (entry record.FairnessEntry, hasKey bool) {
	key := c.getPrecedence().FairnessKey
	if key == "" {
		return entry, false
	}
	return record.FairnessEntry{Queue: c.BacklogKey, Key: hashKey(key), Call: c.ID.Counter}, true
}

// bindKeyedQueue is bindUnkeyedQueue for a queue of calls with fairness keys.
func (m *Machine) bindKeyedQueue(q *backlogQueue, windows []*window, limit int) (count int) {
	if q.GetRecentCalls(m.now.Monotonic).First != 0 {
		count += m.bindKeyedCalls(q, windows, wire.LaneFresh, limit)
	}
	count += m.bindKeyedCalls(q, windows, wire.LaneBacklog, limit-count)
	return count + m.bindKeyedCalls(q, windows, laneExpress, limit-count)
}

// bindKeyedCalls binds the oldest call of each key of q in turn, up to limit calls, and returns their count.
func (m *Machine) bindKeyedCalls(q *backlogQueue, windows []*window, lane wire.Lane, limit int) (count int) {
	cursor := &q.TurnCursor
	if lane == laneExpress {
		cursor = &q.ExpressCursor
	}
	var skippedKeys []int64
	for count < limit && q.CountCalls() > 0 && len(skippedKeys) < maxSkippedKeys && m.countAvailableCalls(q, windows, lane) > 0 {
		entry, isFound := m.storage.FindFairnessEntry(q.Key, *cursor)
		if !isFound {
			entry, isFound = m.storage.FindFairnessEntry(q.Key, 0)
		}
		if !isFound || slices.Contains(skippedKeys, entry.Key) {
			break
		}
		if m.bindQueuedCall(q, windows, lane, entry.Call) {
			count++
		} else if skippedKeys = append(skippedKeys, entry.Key); lane != laneExpress {
			break
		}
		*cursor = entry.Key
	}
	return count
}

// countAvailableCalls returns an upper bound of the calls of q for which windows have credit in lane.
func (m *Machine) countAvailableCalls(q *backlogQueue, windows []*window, lane wire.Lane) (count int) {
	for _, w := range windows {
		switch {
		case lane != laneExpress:
			count += max(w.GetAvailable(lane, m.now.Monotonic).Calls, 0)
		case q.Route.hasFairnessKey:
			count += max(w.GetExpressBudget(q.Route.priority).Calls, 0)
		default:
			count += max(w.GetExpressCredit(wire.Precedence{Priority: q.Route.priority}).Calls, 0)
		}
	}
	return count
}

// countIn adds count, which is 1 or -1, times the credit to express.
func (h *heldCredit) countIn(express *flowcontrol.Express, count int) {
	priority := 0
	if h.precedence != nil {
		priority = h.precedence.Priority
		express.AddHolder(*h.precedence, count)
	}
	if h.isExpress {
		express.AddUsed(priority, wire.Credit{Calls: count, Bytes: count * h.bytes})
	}
}
