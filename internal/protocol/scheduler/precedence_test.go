package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

func (s *testScheduler) enqueueFlow(method *Method[*testTask], class Class, precedence wire.Precedence, names string) (tasks []*testTask) {
	for _, name := range names {
		task := &testTask{name: string(name), method: method, class: class}
		s.Enqueue(&task.entry, task, method, class, wire.LaneBacklog, precedence)
		tasks = append(tasks, task)
	}
	return tasks
}

// passGate opens gate for one task, and returns its name.
func (s *testScheduler) passGate(gate *Gate[*testTask]) string {
	s.SetGateOpen(gate, true)
	task, found := s.Next()
	if !found {
		return ""
	}
	if s.Remove(&task.entry); task.class.needsSlot() {
		s.AcquireSlot(task.method)
	}
	s.SetGateOpen(gate, false)
	return task.name
}

func TestPrioritiesPrecedeAndKeysTakeTurns(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{}
	s.enqueueFlow(method, Transaction, wire.Precedence{Priority: -1}, "z")
	s.enqueueFlow(method, Transaction, wire.Precedence{FairnessKey: "letters"}, "abcd")
	removed := s.enqueueFlow(method, Transaction, wire.Precedence{FairnessKey: "removed"}, "r")
	s.enqueueFlow(method, Transaction, wire.Precedence{}, "12")
	s.enqueueFlow(method, Transaction, wire.Precedence{Priority: 5, FairnessKey: "letters"}, "AB")
	s.Remove(&removed[0].entry)
	require.Equal(t, "ABa1b2cdz", s.startTasks())
	require.Empty(t, method.queues[Transaction].flows)
	require.Empty(t, method.queues[Transaction].levels)
}

func TestGateOrdersItsMethodsByPriorityAndThenInTurn(t *testing.T) {
	var s testScheduler
	var gate Gate[*testTask]
	short, long := &Method[*testTask]{}, &Method[*testTask]{SlotLimit: 3}
	gate.AddMethod(short)
	gate.AddMethod(long)
	s.enqueueFlow(short, GatedTransaction, wire.Precedence{}, "abcd")
	s.enqueueFlow(long, Attempt, wire.Precedence{}, "123")
	s.enqueueFlow(long, Attempt, wire.Precedence{Priority: 1}, "U")
	s.enqueueFlow(short, Transaction, wire.Precedence{}, "h")
	require.Equal(t, "h", s.startTasks(), "the hook of a call needs no permit")
	count, priority := s.CountRunnable(&gate)
	require.Equal(t, [2]int{7, 1}, [2]int{count, priority})
	var names string
	for range 8 {
		names += s.passGate(&gate)
	}
	require.Equal(t, "Ua1b2cd", names, "the third long handler has no slot")
	s.ReleaseSlot(long)
	require.True(t, gate.HasNewTasks)
	require.Equal(t, "3", s.passGate(&gate))
}

func (s *testScheduler) passGateRepeatedly(gate *Gate[*testTask]) (names string) {
	for name := s.passGate(gate); name != ""; name = s.passGate(gate) {
		names += name
	}
	return names
}

func addGatedMethods(gate *Gate[*testTask], count int) (methods []*Method[*testTask]) {
	for range count {
		methods = append(methods, &Method[*testTask]{})
		gate.AddMethod(methods[len(methods)-1])
	}
	return methods
}

func TestKeyHasOneTurnAcrossTheMethodsOfAGate(t *testing.T) {
	var s testScheduler
	var gate Gate[*testTask]
	methods := addGatedMethods(&gate, 3)
	for index, names := range []string{"aa", "bb", "cc"} {
		s.enqueueFlow(methods[index], GatedTransaction, wire.Precedence{FairnessKey: "bulk"}, names)
	}
	for _, name := range []string{"1", "22", "3"} {
		s.enqueueFlow(methods[0], GatedTransaction, wire.Precedence{FairnessKey: name}, name)
	}
	require.Equal(t, 4, gate.CountKeys(0))
	require.Equal(t, "a123b2cabc", s.passGateRepeatedly(&gate))
	require.Empty(t, gate.keyCounts)
}

func TestShortestFlowsAreFirstAfterARestart(t *testing.T) {
	var s testScheduler
	var gate Gate[*testTask]
	methods := append(addGatedMethods(&gate, 2), &Method[*testTask]{})
	s.NoteRestart(methods)
	require.Empty(t, s.startTasks())
	for _, names := range []string{"aaa", "bb", "c", "d"} {
		s.enqueueFlow(methods[len(names)%2], GatedTransaction, wire.Precedence{FairnessKey: names}, names)
		s.enqueueFlow(methods[2], Transaction, wire.Precedence{FairnessKey: names}, names)
	}
	require.Equal(t, "cdbabaa", s.startTasks())
	s.enqueueFlow(methods[0], GatedTransaction, wire.Precedence{FairnessKey: "later"}, "e")
	require.Equal(t, "cdbaebaa", s.passGateRepeatedly(&gate))
}

func TestStartedRunsPrecedeNewOnes(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{SlotLimit: 100}
	s.enqueueTasks(method, Attempt, wire.LaneFresh, "a")
	s.enqueueTasks(method, Attempt, wire.LaneBacklog, "b")
	s.enqueueTasks(method, Attempt, LaneStarted, "12345")
	require.Equal(t, "12345ab", s.startTasks())
}

func TestOnlyAFreshCallOfTheHighestPriorityOpensASpareSlot(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{SlotLimit: spareSlotDivisor}
	s.enqueueFlow(method, Attempt, wire.Precedence{FairnessKey: "bulk"}, "abcdefghi")
	enqueueFresh := func(name string, precedence wire.Precedence) {
		task := &testTask{name: name, method: method, class: Attempt}
		s.Enqueue(&task.entry, task, method, Attempt, wire.LaneFresh, precedence)
	}
	enqueueFresh("low", wire.Precedence{Priority: -1})
	require.Equal(t, "abcdefg", s.startTasks())
	enqueueFresh("other", wire.Precedence{FairnessKey: "other"})
	require.Equal(t, "other", s.startTasks())
}
