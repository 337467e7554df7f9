package replication

import (
	"slices"
	"time"
)

// piecesPerWindow keeps the time for which one piece occupies the link well below that of the whole window.
const piecesPerWindow = 8

// snapshotWindow bounds the bytes of a snapshot that are on their way, because heartbeats, probes and reports wait behind them. It
// doubles in each round trip, and halves when a piece takes much longer than the fastest one. A distant or busy receiver delays all
// pieces alike, which does not shrink it.
type snapshotWindow struct {
	// limitBytes is 0 before the first piece.
	limitBytes, pendingBytes int
	pending                  []sentPiece
	// The times are monotonic. Pieces from before reducedAt cause no further reduction.
	minLatency, lastLatency, reducedAt time.Duration
}

type sentPiece struct {
	byteCount int
	sentAt    time.Duration
}

func (w *snapshotWindow) isOpen() bool {
	return len(w.pending) < 2 || w.pendingBytes < w.limitBytes && len(w.pending) < streamWindow
}

// getPieceBytes returns a multiple of pageBytes, unless that exceeds maxBytes.
func (w *snapshotWindow) getPieceBytes(pageBytes, maxBytes int) int {
	return min(max(w.limitBytes/piecesPerWindow/pageBytes, 1)*pageBytes, maxBytes)
}

func (w *snapshotWindow) recordSent(byteCount int, now time.Duration) {
	w.pending, w.pendingBytes = append(w.pending, sentPiece{byteCount, now}), w.pendingBytes+byteCount
	w.limitBytes = max(w.limitBytes, byteCount)
}

// recordWritten takes the oldest pieceCount pieces. maxQueueing is the longest delay that the window may add.
func (w *snapshotWindow) recordWritten(pieceCount int, now, maxQueueing time.Duration, maxBytes int) {
	for _, piece := range w.pending[:pieceCount] {
		w.pendingBytes, w.lastLatency = w.pendingBytes-piece.byteCount, now-piece.sentAt
		if w.minLatency == 0 || w.lastLatency < w.minLatency {
			w.minLatency = w.lastLatency
		}
		if w.lastLatency <= w.minLatency+maxQueueing {
			w.limitBytes = min(w.limitBytes+piece.byteCount, maxBytes)
		} else if piece.sentAt > w.reducedAt {
			w.limitBytes, w.reducedAt = w.limitBytes/2, now
		}
	}
	w.pending = slices.Delete(w.pending, 0, pieceCount)
}
