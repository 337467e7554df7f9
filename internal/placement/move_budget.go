package placement

import (
	"math/rand/v2"
	"time"
)

const (
	// A budget holds minMoveBurst moves, and one more for each nodesPerBurstMove nodes of the service.
	minMoveBurst      = 3
	nodesPerBurstMove = 32
	// It regains one move in each refillInterval, or one for each nodesPerRefill nodes of a larger service.
	refillInterval = time.Minute
	nodesPerRefill = 100
	// jitterPerNode spreads the times at which the waiting nodes find the budget refilled, so that the first one's move reaches the others.
	jitterPerNode = 200 * time.Millisecond
)

// MoveBudget is one node's copy of the token bucket for the voluntary moves of its service (journal/move-budget.md). Every node records
// every move. Simultaneous moves can overdraw it, by at most its size, which later ones repay. The zero value is full.
type MoveBudget struct {
	// fullAt is when every recorded move is repaid. The budget has a move left from burstTime before that.
	fullAt, burstTime time.Duration
	jitter            time.Duration
}

// RecordMove takes a move of any node in a service of nodeCount nodes.
func (b *MoveBudget) RecordMove(now time.Duration, nodeCount int, random *rand.Rand) {
	cost := refillInterval * nodesPerRefill / time.Duration(max(nodeCount, nodesPerRefill))
	b.burstTime = cost * time.Duration(minMoveBurst+nodeCount/nodesPerBurstMove-1)
	b.fullAt = min(max(b.fullAt, now)+cost, now+2*(b.burstTime+cost))
	b.jitter = time.Duration(random.Int64N(int64(min(cost, time.Duration(max(nodeCount, 1))*jitterPerNode))))
}

// HasMove reports whether the budget allows a further move.
func (b *MoveBudget) HasMove(now time.Duration) bool { return now >= b.fullAt-b.burstTime+b.jitter }

// IsFull reports whether every move has been repaid.
func (b *MoveBudget) IsFull(now time.Duration) bool { return now >= b.fullAt+b.jitter }
