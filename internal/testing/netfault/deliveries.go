package netfault

import (
	"cmp"
	"time"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// delivery is a frame and the time for which it is held.
type delivery struct {
	delay time.Duration
	frame []byte
}

// planDeliveries applies faults to each message of frame. Messages without a fault of their own
// stay together in the first delivery.
func (l *Layer) planDeliveries(key link, faults Faults, frame wire.Frame, mayCapture bool) []delivery {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frameDelay := faults.Delay + l.drawDuration(faults.Jitter)
	deliveries := []delivery{{delay: frameDelay}}
	deliverLater := func(message wire.Message) {
		delay := frameDelay + 1 + l.drawDuration(cmp.Or(faults.ReorderDelay, defaultReorderDelay))
		deliveries = append(deliveries, delivery{delay, encodeAlone(frame.Header, message)})
	}
	inOrder := wire.Frame{Header: frame.Header}
	for _, message := range frame.Messages {
		l.maybeCaptureLocked(key, faults, frame.Header, message, mayCapture)
		if l.drawFault(faults.Loss, &l.counters.Dropped) {
			continue
		}
		if frameDelay > 0 {
			l.counters.Delayed++
		}
		if l.drawFault(faults.Duplication, &l.counters.Duplicated) {
			deliverLater(message)
		}
		if l.drawFault(faults.Reordering, &l.counters.Reordered) {
			deliverLater(message)
		} else {
			inOrder.Messages = append(inOrder.Messages, message)
		}
	}
	if len(inOrder.Messages) == 0 {
		return deliveries[1:]
	}
	deliveries[0].frame = wire.AppendFrame(nil, inOrder)
	return deliveries
}

func (l *Layer) maybeCaptureLocked(key link, faults Faults, header wire.Header, message wire.Message, mayCapture bool) {
	_, isHello := message.(*wire.Hello) // TLS rules out the replay of a handshake.
	if isHello || len(l.captures) >= l.maxCaptures || !l.drawFault(faults.Capture, &l.counters.Captured) || !mayCapture {
		return
	}
	l.addCaptureLocked(capture{link: key, frame: encodeAlone(header, message), replayDelay: faults.ReplayDelay})
	if faults.ReplayDelay > 0 {
		l.scheduleReplayLocked()
	}
}

func encodeAlone(header wire.Header, message wire.Message) []byte {
	return wire.AppendMessage(wire.AppendHeader(nil, header), message)
}

// drawFault returns true with probability, and then increments counter.
func (l *Layer) drawFault(probability float64, counter *int64) bool {
	if probability <= 0 || l.random.Float64() >= probability {
		return false
	}
	*counter++
	return true
}

func (l *Layer) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(l.random.Int64N(int64(limit) + 1))
}
