package replication

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

type read struct {
	signal base.Signal
	isDone bool
}

// Confirm returns once a majority has confirmed that no other node had committed a change when it was called. It
// uses no lease. Concurrent calls share their messages.
func (w *Writer) Confirm(ctx context.Context) error {
	n := w.group.node
	n.mutex.Lock()
	defer n.unlock()
	if w.err != nil || w.group.leadership.isReady() && w.group.Configuration.isSoleVoter(n.options.Name) {
		return w.err
	}
	waiting := &read{signal: n.scheduler.NewSignal()}
	w.queuedReads = append(w.queuedReads, waiting)
	w.startReadRound()
	n.waitingCount++
	n.unlock()
	err := waiting.signal.Wait(ctx)
	system.EnsurePreemption(n.scheduler)
	n.mutex.Lock()
	n.waitingCount--
	switch {
	case waiting.isDone:
		return nil
	case err == nil:
		return w.err
	}
	w.queuedReads = slices.DeleteFunc(w.queuedReads, func(other *read) bool { return other == waiting })
	return err
}

func (w *Writer) startReadRound() {
	g := w.group
	if w.readRound != 0 || len(w.queuedReads) == 0 || !g.leadership.isReady() {
		return
	}
	g.node.counters.ReadRounds++
	g.activeAt = g.node.clock
	w.readRound = g.node.counters.ReadRounds
	w.activeReads, w.queuedReads = w.queuedReads, nil
	g.leadership.runBatched(&g.leadership.readHedgeAt, 0, func() { g.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, w.readRound)) })
}

// finishRead follows Raft's confirmation of a round. w may be nil.
func (w *Writer) finishRead(round []byte) {
	if w == nil || binary.LittleEndian.Uint64(round) != w.readRound {
		return
	}
	for _, waiting := range w.activeReads {
		waiting.isDone = true
		waiting.signal.Notify()
	}
	w.readRound, w.activeReads = 0, nil
	if l := w.group.leadership; l != nil {
		l.finishBatched(&l.readHedgeAt)
	}
}

func (w *Writer) cancelReadRound() {
	w.readRound, w.activeReads, w.queuedReads = 0, nil, append(w.activeReads, w.queuedReads...)
}
