package scheduler

// Gate lets the handlers and abort hooks of its methods start only while it is open, highest priority first. It must not be copied
// once it is used. The zero value is closed.
type Gate[T any] struct {
	// HasNewTasks is set when more tasks may wait for the gate than at the latest CountRunnable.
	HasNewTasks bool

	queues    []*queue[T]
	isOpen    bool
	turnCount uint64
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

// selectGateQueue returns the queue whose task passes gate next, or nil. Those with equal priorities take turns.
func (s *Scheduler[T]) selectGateQueue(gate *Gate[T]) (selected *queue[T]) {
	for _, q := range gate.queues {
		if s.isRunnable(q) && (selected == nil || q.getPriority() > selected.getPriority() ||
			q.getPriority() == selected.getPriority() && q.gateTurn < selected.gateTurn) {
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
