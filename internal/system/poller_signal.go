package system

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/rawio"
)

const (
	// maxPooledEvents bounds the descriptors of an eventPool. A process with more waiters notifies several at once, and the runtime
	// then wakes a thread for each event.
	maxPooledEvents = 8
	// The runtime polls only when a processor is idle, or every 10 ms. After a notification has taken longer than
	// maxNotificationDelay, or after too many waiters, all use their channels for eventSuspensionPeriod.
	maxNotificationDelay  = 4 * time.Millisecond
	eventSuspensionPeriod = time.Second
)

func (s *pollerScheduler) NewSignal() base.Signal {
	channel := make(channelSignal, 1)
	if !s.hasSeveralProcessors { // A send has no thread to wake.
		return channel
	}
	return &pollerSignal{pool: &s.eventPool, channel: channel}
}

// pollerSignal is a Signal whose waiter is resumed by the next thread that polls the network, often the notifier's. A send
// to a waiting receiver would wake an idle thread (journal/poller-signals.md).
//
// Invariant: only channel holds the notification. An event merely ends the wait in the poller, which may end early.
type pollerSignal struct {
	pool    *eventPool
	channel channelSignal

	mutex sync.Mutex
	// event is that of the waiter until it is signaled, at signaledAt.
	event      *rawio.Event
	signaledAt time.Time
}

func (s *pollerSignal) Notify() {
	s.channel.Notify()
	s.signalEvent()
}

func (s *pollerSignal) signalEvent() {
	s.mutex.Lock()
	event := s.event
	if event != nil {
		s.event, s.signaledAt = nil, time.Now()
	}
	s.mutex.Unlock()
	if event != nil {
		event.Signal() // Another waiter may have it by now, and then checks its condition once more.
	}
}

// replaceEvent returns when the previous event was signaled, or the zero time.
func (s *pollerSignal) replaceEvent(event *rawio.Event) (signaledAt time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	signaledAt, s.event, s.signaledAt = s.signaledAt, event, time.Time{}
	return signaledAt
}

func (s *pollerSignal) isEventSignaled() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.event == nil
}

func (s *pollerSignal) Wait(ctx context.Context) error {
	if len(s.channel) == 0 {
		s.waitInPoller(ctx)
	}
	return s.channel.Wait(ctx)
}

// waitInPoller returns at the latest when channel has a notification or ctx has ended.
func (s *pollerSignal) waitInPoller(ctx context.Context) {
	event := s.pool.acquireEvent()
	if event == nil {
		return
	}
	s.replaceEvent(event)
	if ctx.Done() != nil {
		defer context.AfterFunc(ctx, s.signalEvent)()
	}
	event.WaitUntil(func() bool { return len(s.channel) > 0 || s.isEventSignaled() })
	signaledAt := s.replaceEvent(nil)
	s.pool.releaseEvent(event, !signaledAt.IsZero() && time.Since(signaledAt) > maxNotificationDelay)
}

// eventPool lends an event to each waiter, so that a signal needs no closing.
type eventPool struct {
	// suspendedUntil is nil or the end of the latest suspension.
	suspendedUntil atomic.Pointer[time.Time]

	mutex              sync.Mutex
	events, freeEvents []*rawio.Event
	isClosed           bool
}

// acquireEvent returns nil if the caller must wait without an event.
func (p *eventPool) acquireEvent() (event *rawio.Event) {
	if end := p.suspendedUntil.Load(); end != nil && time.Until(*end) > 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch last := len(p.freeEvents) - 1; {
	case p.isClosed:
	case last >= 0:
		event, p.freeEvents = p.freeEvents[last], p.freeEvents[:last]
	case len(p.events) < maxPooledEvents:
		if event, _ = rawio.OpenEvent(); event != nil { // Without it, a notification only costs more CPU.
			p.events = append(p.events, event)
		}
	default:
		p.suspend()
	}
	return event
}

func (p *eventPool) suspend() { p.suspendedUntil.Store(new(time.Now().Add(eventSuspensionPeriod))) }

func (p *eventPool) releaseEvent(event *rawio.Event, wasLate bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.freeEvents = append(p.freeEvents, event); wasLate {
		p.suspend()
	}
}

// close makes current and later waiters use their channels.
func (p *eventPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range p.events {
		event.Close()
	}
	p.events, p.isClosed = nil, true
}
