package scheduler

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

type testTask struct {
	name   string
	entry  Entry[*testTask]
	method *Method[*testTask]
	class  Class
}

type testScheduler struct{ Scheduler[*testTask] }

func (s *testScheduler) enqueueTasks(method *Method[*testTask], class Class, lane wire.Lane, names string) (tasks []*testTask) {
	for _, name := range names {
		task := &testTask{name: string(name), method: method, class: class}
		s.Enqueue(&task.entry, task, method, class, lane, wire.Precedence{})
		tasks = append(tasks, task)
	}
	return tasks
}

// startTasks starts every task that can start, and returns their names in order.
func (s *testScheduler) startTasks() (names string) {
	for task, found := s.Next(); found; task, found = s.Next() {
		s.Remove(&task.entry)
		if task.class.needsSlot() {
			s.AcquireSlot(task.method)
		}
		names += task.name
	}
	return names
}

func TestMethodsAlternateAndEachIsFIFO(t *testing.T) {
	var s testScheduler
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, "abcd")
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, "12")
	require.Equal(t, "a1b2cd", s.startTasks())
	require.False(t, s.HasReadyTask())
}

func TestBacklogLaneGetsEveryFourthStart(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{}
	s.enqueueTasks(method, Transaction, wire.LaneBacklog, "1234")
	s.enqueueTasks(method, Transaction, wire.LaneFresh, "abcdef")
	require.Equal(t, 4, method.CountQueued(Transaction, wire.LaneBacklog))
	require.Equal(t, "abc1def234", s.startTasks())
}

func TestBacklogLaneLeavesSpareSlots(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{SlotLimit: 8}
	s.enqueueTasks(method, Attempt, wire.LaneBacklog, "123456789")
	require.Equal(t, "1234567", s.startTasks())
	s.enqueueTasks(method, Attempt, wire.LaneFresh, "ab")
	require.Len(t, s.startTasks(), 1)
	require.False(t, method.HasFreeSlot())
}

func TestAbortHooksAndHandlersAlternateInOneSlot(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{SlotLimit: 1}
	s.enqueueTasks(method, Abort, wire.LaneFresh, "12345")
	s.enqueueTasks(method, Attempt, wire.LaneFresh, "ab")
	names := s.startTasks()
	for range 6 {
		s.ReleaseSlot(method)
		names += s.startTasks()
	}
	require.Equal(t, "1a2b345", names)
}

func TestRemovedTaskNeitherRunsNorCounts(t *testing.T) {
	var s testScheduler
	tasks := s.enqueueTasks(&Method[*testTask]{}, Timer, wire.LaneFresh, "abc")
	s.Remove(&tasks[1].entry)
	s.Enqueue(&tasks[0].entry, tasks[0], tasks[0].method, Timer, wire.LaneFresh, wire.Precedence{})
	require.Equal(t, 2, s.CountQueued(Timer))
	require.Equal(t, "ac", s.startTasks())
}

func TestStopHoldsOnlyTasksThatNeedSlots(t *testing.T) {
	var s testScheduler
	method := &Method[*testTask]{SlotLimit: 1}
	s.enqueueTasks(method, Attempt, wire.LaneFresh, "a")
	s.enqueueTasks(method, Transaction, wire.LaneFresh, "1")
	s.Stop()
	require.Equal(t, "1", s.startTasks())
}

func TestInvariantsHoldUnderRandomOperations(t *testing.T) {
	var s testScheduler
	random := rand.New(rand.NewPCG(1, 2))
	methods := []*Method[*testTask]{{SlotLimit: 1}, {SlotLimit: 9}}
	heldSlots := map[*Method[*testTask]]int{methods[0]: 0, methods[1]: 0}
	tasks := make([]testTask, 40)
	for range 20_000 {
		switch task, method := &tasks[random.IntN(len(tasks))], methods[random.IntN(2)]; random.IntN(5) {
		case 0, 1:
			task.method, task.class = method, Class(random.IntN(int(classCount)))
			s.Enqueue(&task.entry, task, method, task.class, wire.Lane(random.IntN(2)), wire.Precedence{})
		case 2:
			s.Remove(&task.entry)
			if heldSlots[method] > 0 {
				heldSlots[method]--
				s.ReleaseSlot(method)
			}
		default:
			hasReadyTask := s.HasReadyTask()
			next, found := s.Next()
			require.Equal(t, hasReadyTask, found)
			if found {
				s.Remove(&next.entry)
			}
			if found && next.class.needsSlot() {
				require.True(t, next.method.HasFreeSlot())
				heldSlots[next.method]++
				s.AcquireSlot(next.method)
			}
		}
		entryCount := 0
		for index := range tasks {
			if tasks[index].entry.IsQueued() {
				entryCount++
			}
		}
		require.NoError(t, s.CheckInvariants(heldSlots, entryCount))
	}
	heldSlots[methods[0]]++
	require.ErrorContains(t, s.CheckInvariants(heldSlots, 0), "slots")
}

// runTasks runs count tasks, each of which takes the duration that durations has for its name.
func (s *testScheduler) runTasks(count int, durations map[string]time.Duration) (names string) {
	for range count {
		task, _ := s.Next()
		s.Remove(&task.entry)
		s.ChargeTask(durations[task.name])
		names += task.name
	}
	return names
}

func TestMethodsGetEqualTime(t *testing.T) {
	var s testScheduler
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, strings.Repeat("s", 100))
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, strings.Repeat("f", 1000))
	names := s.runTasks(1010, map[string]time.Duration{"s": 20 * time.Millisecond, "f": 200 * time.Microsecond})
	require.InDelta(t, 10, strings.Count(names, "s"), 1)
}

func TestIdleMethodEarnsNoTime(t *testing.T) {
	var s testScheduler
	durations := map[string]time.Duration{"a": time.Millisecond, "b": time.Millisecond}
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, strings.Repeat("a", 200))
	s.runTasks(100, durations)
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, strings.Repeat("b", 100))
	require.InDelta(t, 10, strings.Count(s.runTasks(20, durations), "a"), 1)
}

func TestShortTaskPassesRoundOfLongOnes(t *testing.T) {
	var s testScheduler
	const methodCount = 50
	durations := map[string]time.Duration{"s": 20 * time.Millisecond, "f": time.Millisecond}
	for range methodCount {
		s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, "sssss")
	}
	s.runTasks(2*methodCount+1, durations)
	require.Equal(t, durations["s"], s.EstimateNextTask())
	s.enqueueTasks(&Method[*testTask]{}, Transaction, wire.LaneFresh, "fffff")
	require.Equal(t, "fffffs", s.runTasks(6, durations))
}
