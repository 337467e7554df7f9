package placement

import "time"

const (
	// A budget holds minMoveBurst moves, and one more for each nodesPerBurstMove nodes of the service.
	minMoveBurst      = 3
	nodesPerBurstMove = 32
	// It regains one move in each refillInterval, or one for each nodesPerRefill nodes of a larger service.
	refillInterval = time.Minute
	nodesPerRefill = 100
	// Nodes find the budget refilled one after another, up to maxTurnInterval apart, so that the first one's move reaches the others.
	maxTurnInterval = 500 * time.Millisecond
)

// MoveBudget is one node's copy of the token bucket for the voluntary moves of its service (journal/move-budget.md). Every node records
// every move. Simultaneous moves can overdraw it, by at most its size, which later ones repay. The zero value is full.
type MoveBudget struct {
	// fullAt is when every recorded move is repaid. The budget has a move left from burstTime before that.
	fullAt, burstTime time.Duration
	turnDelay         time.Duration
}

// RecordMove takes a move of any node in a service of nodeCount nodes. Each node passes a different turn below nodeCount.
func (b *MoveBudget) RecordMove(now time.Duration, nodeCount, turn int) {
	cost := refillInterval * nodesPerRefill / time.Duration(max(nodeCount, nodesPerRefill))
	b.burstTime = cost * time.Duration(minMoveBurst+nodeCount/nodesPerBurstMove-1)
	b.fullAt = min(max(b.fullAt, now)+cost, now+2*(b.burstTime+cost))
	b.turnDelay = time.Duration(turn) * min(maxTurnInterval, cost/time.Duration(max(nodeCount, 1)))
}

// HasMove reports whether the budget allows a further move.
func (b *MoveBudget) HasMove(now time.Duration) bool { return now >= b.fullAt-b.burstTime+b.turnDelay }

// IsFull reports whether every move has been repaid.
func (b *MoveBudget) IsFull(now time.Duration) bool { return now >= b.fullAt+b.turnDelay }
