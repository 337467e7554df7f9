package replication

import (
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// sharedWrite lets a delayed commit of this node share one write of the log with the entries of another leader. Their arrival
// ends the delay, and the log then waits briefly for the commit. Busy nodes that follow each other thus fall into step, and
// each syncs once where it would have synced twice (journal/shared-writes.md).
//
// Invariant: the alarm of each element of delays, and that of awaited, is pending. So neither a commit nor the log waits for longer
// than its timeout, whatever the Writer's holder does.
type sharedWrite struct {
	// delays holds the calls of DelayCommit that wait, oldest first.
	delays []*commitDelay
	// awaited is nil unless the log waits for the commit that follows this delay.
	awaited *commitDelay
}

// commitDelay is one call of DelayCommit.
type commitDelay struct {
	// earliestEnd is a monotonic time.
	earliestEnd time.Duration
	// holdTimeout bounds the log's wait for the commit.
	holdTimeout time.Duration
	alarm       base.Alarm
	ended       base.Signal
	isShared    bool
}

// DelayCommit returns at the monotonic time latestEnd, or once entries of another leader have arrived after earliestEnd. The
// log then waits for the next Commit for at most holdTimeout, by which the next delay may also exceed its latestEnd.
func (w *Writer) DelayCommit(earliestEnd, latestEnd, holdTimeout time.Duration) {
	n := w.group.node
	if w.hasSharedWrite { // The other leader has a similar period, and its entries must not lose the race with this alarm.
		latestEnd += holdTimeout
	}
	remaining := latestEnd - n.scheduler.Now().Monotonic
	if w.hasSharedWrite = false; remaining <= 0 {
		return
	}
	d := &commitDelay{earliestEnd: earliestEnd, holdTimeout: holdTimeout, ended: n.scheduler.NewSignal()}
	n.mutex.Lock()
	n.sharedWrite.delays = append(n.sharedWrite.delays, d)
	d.alarm = n.scheduler.AfterFunc(remaining, func() {
		n.mutex.Lock()
		defer n.unlock()
		if n.sharedWrite.endDelay(d); n.sharedWrite.awaited == d {
			n.sharedWrite.awaited = nil
		}
	})
	n.mutex.Unlock()
	_ = d.ended.Wait(context.Background()) // The context cannot end.
	w.hasSharedWrite = d.isShared
}

func (s *sharedWrite) endDelay(d *commitDelay) {
	if index := slices.Index(s.delays, d); index >= 0 {
		s.delays = slices.Delete(s.delays, index, index+1)
		d.ended.Notify()
	}
}

// offerSharedWrite follows the arrival of entries. It requires an idle log, so that no commit of this node waits for another.
func (n *Node) offerSharedWrite() {
	s := &n.sharedWrite
	if len(s.delays) == 0 || !n.canFlushLog() {
		return
	}
	if d := s.delays[0]; n.scheduler.Now().Monotonic >= d.earliestEnd {
		s.endDelay(d)
		s.awaited, d.isShared = d, true
		d.alarm.Reset(d.holdTimeout)
	}
}

// releaseLog precedes each commit of this node.
func (s *sharedWrite) releaseLog() {
	if s.awaited != nil {
		s.awaited.alarm.Stop()
		s.awaited = nil
	}
}
