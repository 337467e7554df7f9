package scheduler

import (
	"cmp"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Gate lets the handlers and abort hooks of its methods start only while it is open, highest priority first. The fairness keys of one
// priority take turns, whichever methods they call, and the queues of a key share its turns. A Gate must not be copied once it is used.
// The zero value is closed.
type Gate[T any] struct {
	// HasNewTasks is set when more tasks may wait for the gate than at the latest CountRunnable.
	HasNewTasks bool

	queues []*queue[T]
	isOpen bool
	// lastPosition is the highest gateTurn.position.
	lastPosition uint64
	// keyCounts has the number of distinct fairness keys of each priority that has tasks.
	keyCounts map[int]int
}

// gateTurn orders the flows in the different queues of a gate.
type gateTurn struct {
	// position is raised whenever a task with the flow's precedence passes the gate, and ownPosition only for the flow's own tasks.
	position, ownPosition uint64
}

func (g *Gate[T]) takeLastTurn() gateTurn {
	g.lastPosition++
	return gateTurn{position: g.lastPosition, ownPosition: g.lastPosition}
}

// endTurn moves the flows with the precedence of served to the back of all queues.
func (g *Gate[T]) endTurn(served *flow[T]) {
	served.turn = g.takeLastTurn()
	for _, q := range g.queues {
		if f := q.findFlow(served.precedence); f != nil {
			f.turn.position = served.turn.position
			f.moveToBack()
		}
	}
}

// compareTurns is negative if the next task of a passes their gate before that of b. Both must be runnable.
func compareTurns[T any](a, b *queue[T]) int {
	first, second := a.getNextFlow().turn, b.getNextFlow().turn
	return cmp.Or(cmp.Compare(b.getPriority(), a.getPriority()),
		cmp.Compare(first.position, second.position), cmp.Compare(first.ownPosition, second.ownPosition))
}

// AddMethod must precede the first task of method, and be called once for it.
func (g *Gate[T]) AddMethod(method *Method[T]) {
	method.gate = g
	for class := range classCount {
		if class.needsGate() {
			g.queues = append(g.queues, &method.queues[class])
		}
	}
}

// CountQueued returns the number of tasks behind the gate.
func (g *Gate[T]) CountQueued() (count int) {
	for _, q := range g.queues {
		count += q.countTasks()
	}
	return count
}

// CountKeys returns the number of fairness keys that have tasks with priority. The tasks without a key count as one.
func (g *Gate[T]) CountKeys(priority int) int { return g.keyCounts[priority] }

// adjustKeyCount must precede the addition of a flow, with a delta of 1, and follow its removal, with -1.
func (g *Gate[T]) adjustKeyCount(precedence wire.Precedence, delta int) {
	if slices.ContainsFunc(g.queues, func(q *queue[T]) bool { return q.findFlow(precedence) != nil }) {
		return
	}
	if g.keyCounts == nil {
		g.keyCounts = map[int]int{}
	}
	if g.keyCounts[precedence.Priority] += delta; g.keyCounts[precedence.Priority] == 0 {
		delete(g.keyCounts, precedence.Priority)
	}
}

func (q *queue[T]) getGate() *Gate[T] {
	if q.method == nil || q.method.gate == nil || !q.class.needsGate() {
		return nil
	}
	return q.method.gate
}

// SetGateOpen opens or closes gate.
func (s *Scheduler[T]) SetGateOpen(gate *Gate[T], isOpen bool) {
	gate.isOpen = isOpen
	s.markGateReady(gate)
}

// CountRunnable returns the number of tasks that wait only for gate, and the priority of the first.
func (s *Scheduler[T]) CountRunnable(gate *Gate[T]) (count, priority int) {
	for _, q := range gate.queues {
		switch {
		case !s.isRunnable(q):
		case q.class.needsSlot():
			count += min(q.countTasks(), q.getSlotLimit()-q.method.usedSlots)
		default:
			count += q.countTasks()
		}
	}
	if q := s.selectGateQueue(gate); q != nil {
		priority = q.getPriority()
	}
	gate.HasNewTasks = false
	return count, priority
}

// selectGateQueue returns the queue whose task passes gate next, or nil.
func (s *Scheduler[T]) selectGateQueue(gate *Gate[T]) (selected *queue[T]) {
	for _, q := range gate.queues {
		if s.isRunnable(q) && (selected == nil || compareTurns(q, selected) < 0) {
			selected = q
		}
	}
	return selected
}

func (s *Scheduler[T]) markGateReady(gate *Gate[T]) {
	if q := s.selectGateQueue(gate); q != nil {
		s.activate(q)
	}
}
