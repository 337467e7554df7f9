package netfault

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/wire"
)

// minReplayInterval bounds how often the captures are scanned for those that are due.
const minReplayInterval = 100 * time.Millisecond

// capture is a copy of one message under its original header.
type capture struct {
	link
	frame []byte
	// replayDelay is 0 for a capture that only ReplayCaptures replays.
	replayDelay time.Duration
	// age counts the completed scan intervals, because no clock is monotonic across restarts.
	age time.Duration
	// isNew says that the capture was made during the current interval.
	isNew bool
	// awaitedSequence is that of a call which has been replayed already, or 0.
	awaitedSequence wire.Sequence
}

// ReplayCaptures replays and forgets the oldest captures whose peer is connected, at most limit of
// them, and returns their number.
func (l *Layer) ReplayCaptures(limit int) int {
	return l.replaySelected(func(capture) bool {
		limit--
		return limit >= 0
	})
}

// ForgetCaptures discards the captured messages to and from peer. Call it on every layer when the
// database of peer is replaced, and with AllPeers on that instance's own layer: TLS does not let a
// message about lost commits into a later connection. Such messages can still be in flight, so the open connections to peer
// capture no more.
func (l *Layer) ForgetCaptures(peer string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.captures = slices.DeleteFunc(l.captures, func(entry capture) bool { return peer == AllPeers || entry.peer == peer })
	if l.network == nil {
		return
	}
	for _, wrapped := range l.network.connections.Range {
		if c := wrapped.(*connection); peer == AllPeers || c.getPeer() == peer {
			c.precedesReplacement.Store(true)
		}
	}
}

func (l *Layer) addCaptureLocked(entry capture) {
	entry.age, entry.isNew = 0, true
	l.captures = append(l.captures, entry)
}

// scheduleReplayLocked sets an alarm for the capture that is due first. The interval of an overdue
// capture, whose peer is not connected, doubles up to its replayDelay.
func (l *Layer) scheduleReplayLocked() {
	current := l.network
	if current == nil || current.isReplayScheduled {
		return
	}
	var interval time.Duration
	for index := range l.captures {
		entry := &l.captures[index]
		entry.isNew = false
		remaining := max(min((entry.replayDelay-entry.age).Abs(), entry.replayDelay), minReplayInterval)
		if entry.replayDelay > 0 && (interval == 0 || remaining < interval) {
			interval = remaining
		}
	}
	if interval > 0 {
		current.isReplayScheduled = true
		current.scheduler.AfterFunc(interval, func() { l.replayDueCaptures(current, interval) })
	}
}

func (l *Layer) replayDueCaptures(current *network, elapsed time.Duration) {
	l.mutex.Lock()
	for index := range l.captures {
		if l.network == current && !l.captures[index].isNew {
			l.captures[index].age += elapsed
		}
	}
	l.mutex.Unlock()

	l.replaySelected(func(entry capture) bool { return entry.replayDelay > 0 && entry.age >= entry.replayDelay })

	l.mutex.Lock()
	defer l.mutex.Unlock()
	current.isReplayScheduled = false
	l.scheduleReplayLocked()
}

// replaySelected offers isSelected each capture whose peer is connected, oldest first.
func (l *Layer) replaySelected(isSelected func(capture) bool) int {
	var selected []capture
	var targets []*connection
	l.mutex.Lock()
	l.captures = slices.DeleteFunc(l.captures, l.isAnsweredLocked)
	if l.network != nil {
		l.captures = slices.DeleteFunc(l.captures, func(entry capture) bool {
			connections := l.network.listEstablishedLocked(entry.peer)
			if len(connections) == 0 || !isSelected(entry) {
				return false
			}
			selected, targets = append(selected, entry), append(targets, connections[len(connections)-1])
			return true
		})
	}
	for _, entry := range selected {
		l.countReplayLocked(entry)
	}
	l.scheduleReplayLocked()
	l.mutex.Unlock()
	for index, entry := range selected {
		targets[index].deliverFrame(entry.direction, entry.frame)
	}
	return len(selected)
}

// listEstablishedLocked returns the open, established connections to peer, oldest first.
func (n *network) listEstablishedLocked(peer string) []*connection {
	n.established[peer] = slices.DeleteFunc(n.established[peer], func(c *connection) bool { return c.isClosed.Load() })
	return n.established[peer]
}
