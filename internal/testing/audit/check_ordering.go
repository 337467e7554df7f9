package main

import (
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// queueID names the calls that are ordered among themselves.
type queueID struct{ caller, orderingKey string }

func (c *call) getQueueID() queueID { return queueID{c.caller, c.OrderingKey} }

func (c *call) isDescendantOf(ancestor *call) bool {
	return c.Parent != "" && strings.HasPrefix(c.Parent+"/", ancestor.Token+"/")
}

// isCommittedBefore reports whether c certainly precedes other in their queue.
func (c *call) isCommittedBefore(other *call) bool {
	isEarlier := func(e event) bool { return !e.Lost && e.Time.Before(other.plannedAt) }
	return c.countEvents(callCommitted, isEarlier)+c.countEvents(callRow, isEarlier) > 0
}

// runsBefore reports whether every execution of c precedes the first of other. Both must have started.
func (c *call) runsBefore(other *call) bool {
	isLater := func(e event) bool { return !e.Time.Before(other.events[attemptStarted][0].Time) }
	return c.countEvents(attemptStarted, isLater)+c.countEvents(effectRow, isLater) == 0
}

// checkOrder compares c, which has started, with every earlier call of its queue.
func (k *checker) checkOrder(c *call) {
	queue := k.queues[c.getQueueID()]
	holderIndex := slices.IndexFunc(queue, c.isDescendantOf)
	for _, earlier := range queue {
		switch {
		case !earlier.isCommittedBefore(c) || !earlier.has(attemptStarted) || c.isDescendantOf(earlier):
		case earlier.isReported("lost_calls"): // Its position in the queue was lost with its caller's disk.
		case holderIndex < 0 || earlier.Parent == c.Parent:
			k.observe(orderingKeyHolds, c.Token, earlier.runsBefore(c))
		default:
			k.observe(descendantJoinsOrder, c.Token, earlier.runsBefore(c) || c.runsBefore(earlier))
		}
	}
}

// isPartOf reports whether c descends from ancestor through runs that all use Child.Wait alone.
func (k *checker) isPartOf(c, ancestor *call) bool {
	parent := k.callsByToken[c.Parent]
	return parent != nil && !parent.UsesMethodWait && (parent == ancestor || k.isPartOf(parent, ancestor))
}

// checkMethodWaitCycle applies to a call that is behind an ancestor that waits for it through Method.Wait.
func (k *checker) checkMethodWaitCycle(c *call) {
	closesCycle := func(holder *call) bool { return c.isDescendantOf(holder) && !k.isPartOf(c, holder) }
	if result := c.getResult(); k.isRetained(c) && (result.Code == callkernel.CodeDeadlock || !result.State.IsFinal()) &&
		slices.ContainsFunc(k.queues[c.getQueueID()], closesCycle) {
		k.observe(methodWaitCycleEnds, c.Token, result.Code == callkernel.CodeDeadlock)
	}
}

// checkDeadlock looks for a call that held the key of c and waited for c, although c was no part of it. The
// record does not say when the kernel decided, so a wait counts if it can have overlapped the life of c.
func (k *checker) checkDeadlock(c *call) {
	result := c.getResult()
	if result.Code != callkernel.CodeDeadlock {
		return
	}
	search := cycleSearch{checker: k, victim: c, end: result.Time, visited: map[*call]bool{}}
	if waits := c.events[waitReturned]; len(waits) > 0 && waits[0].Time.Before(search.end) {
		search.end = waits[0].Time // The result hook was retried.
	}
	hasCycle := slices.ContainsFunc(search.listKeyHolders(c), func(holder *call) bool {
		return !k.isPartOf(c, holder) && search.reachesVictim(holder)
	})
	k.observe(deadlockNeedsCycle, c.Token, hasCycle && !c.has(attemptStarted))
}

// cycleSearch is a depth-first search of the wait-for graph between victim.plannedAt and end.
type cycleSearch struct {
	*checker
	victim  *call
	end     time.Time
	visited map[*call]bool
}

func (s *cycleSearch) isOpen(c *call) bool {
	return c.plannedAt.Before(s.end) && (!c.has(resultRow) || c.getResult().Time.After(s.victim.plannedAt))
}

func (s *cycleSearch) listKeyHolders(waiter *call) []*call {
	return slices.DeleteFunc(slices.Clone(s.queues[waiter.getQueueID()]), func(c *call) bool {
		return c == waiter || !s.isOpen(c) || !c.has(attemptStarted) || c.events[attemptStarted][0].Time.After(s.end)
	})
}

func (s *cycleSearch) reachesVictim(c *call) bool {
	if c == s.victim || c == nil || s.visited[c] || !s.isOpen(c) {
		return c == s.victim
	}
	s.visited[c] = true
	awaited := s.listKeyHolders(c)
	for index := range c.ChildCount {
		awaited = append(awaited, s.callsByToken[c.planChild(index).Token])
	}
	return slices.ContainsFunc(awaited, s.reachesVictim)
}
