package system

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// timerDescriptor is a timer of the operating system that the runtime's network poller waits for.
type timerDescriptor interface {
	// setDelay replaces the expiry, and discards one that has not been handled. delay is positive, or 0 for no expiry.
	setDelay(delay time.Duration)
	// handleExpiries calls handle once, and then after each expiry, until close.
	handleExpiries(handle func())
	close()
}

// pollerScheduler is the system's scheduler with all alarms on one timerDescriptor (journal/poller-timers.md).
//
// In a mostly idle process, setting a runtime timer wakes another thread, and its expiry wakes the poller twice and
// the runtime's monitor thread. Setting or stopping one of these alarms wakes none.
//
// Invariant: armedAt is the earliest deadline in alarms, or 0 if there is none, unless it has passed. Then a call of
// runDueAlarms is pending.
type pollerScheduler struct {
	systemScheduler
	preemptionTimer preemptionTimer
	eventPool       eventPool
	// hasSeveralProcessors describes GOMAXPROCS at the start.
	hasSeveralProcessors bool

	mutex sync.Mutex
	// descriptor is nil after close. Each alarm then has a runtime timer.
	descriptor timerDescriptor
	alarms     alarmHeap
	armedAt    time.Duration
}

// UsePollerTimers returns a scheduler whose alarms and signals cost fewer wake-ups, if scheduler is the system's and the platform has
// timer descriptors, and otherwise scheduler. release frees its descriptors and its goroutine; the scheduler keeps working after it.
func UsePollerTimers(scheduler base.Scheduler) (_ base.Scheduler, release func()) {
	system, isSystem := scheduler.(systemScheduler)
	if !isSystem {
		return scheduler, func() {}
	}
	descriptor, err := openTimerDescriptor()
	if err != nil {
		return scheduler, func() {}
	}
	s := &pollerScheduler{systemScheduler: system, descriptor: descriptor, hasSeveralProcessors: runtime.GOMAXPROCS(0) > 1}
	go descriptor.handleExpiries(s.runDueAlarms)
	return s, s.close
}

func (s *pollerScheduler) close() {
	s.eventPool.close()
	s.mutex.Lock()
	descriptor, now := s.descriptor, time.Since(s.origin)
	for _, alarm := range s.alarms {
		alarm.index, alarm.runtimeTimer = notPending, time.AfterFunc(alarm.deadline-now, alarm.callback)
	}
	s.descriptor, s.alarms = nil, nil
	s.mutex.Unlock()
	if descriptor != nil {
		descriptor.close() // It waits for runDueAlarms, which takes the mutex.
	}
}

func (s *pollerScheduler) Sleep(duration time.Duration) {
	if duration > 0 {
		elapsed := s.NewSignal()
		NewSignalAlarm(s, elapsed).Reset(duration)
		_ = elapsed.Wait(context.Background()) // The context cannot end.
	}
}

func (s *pollerScheduler) AfterFunc(delay time.Duration, callback func()) base.Alarm {
	alarm := &pollerAlarm{scheduler: s, callback: callback, index: notPending}
	alarm.Reset(delay)
	return alarm
}

// NewSignalAlarm returns a stopped alarm that notifies signal. Unlike one of Scheduler.AfterFunc, its expiry need not start a goroutine.
func NewSignalAlarm(scheduler base.Scheduler, signal base.Signal) base.Alarm {
	if s, isPoller := scheduler.(*pollerScheduler); isPoller {
		return &pollerAlarm{scheduler: s, callback: signal.Notify, isInline: true, index: notPending}
	}
	alarm := scheduler.AfterFunc(time.Hour, signal.Notify)
	alarm.Stop()
	return alarm
}

func (s *pollerScheduler) runDueAlarms() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor == nil {
		return
	}
	now := time.Since(s.origin)
	for len(s.alarms) > 0 && s.alarms[0].deadline <= now {
		if alarm := heap.Pop(&s.alarms).(*pollerAlarm); alarm.isInline {
			alarm.callback()
		} else {
			go alarm.callback()
		}
	}
	s.armedAt = 0
	s.armDescriptor(now)
}

// armDescriptor restores the invariant after a change of alarms.
func (s *pollerScheduler) armDescriptor(now time.Duration) {
	var deadline, delay time.Duration
	if len(s.alarms) > 0 {
		deadline = s.alarms[0].deadline
		delay = max(deadline-now, 1)
	}
	if deadline != s.armedAt && (s.armedAt == 0 || s.armedAt > now) {
		s.armedAt = deadline
		s.descriptor.setDelay(delay)
	}
}

// notPending is the index of an alarm that is not in the heap.
const notPending = -1

// pollerAlarm implements Alarm. The mutex of scheduler guards deadline and the fields after it.
type pollerAlarm struct {
	scheduler *pollerScheduler
	callback  func()
	// isInline says that callback only notifies a signal, and so needs no goroutine of its own.
	isInline     bool
	deadline     time.Duration
	index        int
	runtimeTimer *time.Timer
}

func (a *pollerAlarm) Reset(delay time.Duration) (wasPending bool) {
	const maxDelay = 100 * 365 * 24 * time.Hour // The deadline must not overflow.
	s := a.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case a.runtimeTimer != nil:
		return a.runtimeTimer.Reset(delay)
	case s.descriptor == nil:
		a.runtimeTimer = time.AfterFunc(delay, a.callback)
		return false
	}
	now := time.Since(s.origin)
	a.deadline, wasPending = now+min(max(delay, 0), maxDelay), a.index != notPending
	if wasPending {
		heap.Fix(&s.alarms, a.index)
	} else {
		heap.Push(&s.alarms, a)
	}
	s.armDescriptor(now)
	return wasPending
}

func (a *pollerAlarm) Stop() (wasPending bool) {
	s := a.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if a.index == notPending {
		return a.runtimeTimer != nil && a.runtimeTimer.Stop()
	}
	heap.Remove(&s.alarms, a.index)
	s.armDescriptor(time.Since(s.origin))
	return true
}

// alarmHeap implements heap.Interface, by deadline.
type alarmHeap []*pollerAlarm

func (h *alarmHeap) Len() int { return len(*h) }

func (h *alarmHeap) Less(i, j int) bool { return (*h)[i].deadline < (*h)[j].deadline }

func (h *alarmHeap) Swap(i, j int) {
	alarms := *h
	alarms[i], alarms[j] = alarms[j], alarms[i]
	alarms[i].index, alarms[j].index = i, j
}

func (h *alarmHeap) Push(value any) {
	alarm := value.(*pollerAlarm)
	alarm.index, *h = len(*h), append(*h, alarm)
}

func (h *alarmHeap) Pop() any {
	last := len(*h) - 1
	alarm := (*h)[last]
	alarm.index, (*h)[last], *h = notPending, nil, (*h)[:last]
	return alarm
}
