package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestMoveBudgetBoundsTheMovesOfAnHour(t *testing.T) {
	for nodeCount, expected := range map[int]struct{ burst, total int }{3: {3, 62}, 100: {6, 65}, 1000: {34, 633}} {
		var budget MoveBudget
		moveCount := 0
		for now := time.Second; now < time.Hour; now += 200 * time.Millisecond {
			for budget.HasMove(now) {
				budget.RecordMove(now, nodeCount, 0)
				moveCount++
			}
			if now == time.Second {
				assert.InDelta(t, expected.burst, moveCount, 1, "%d nodes", nodeCount)
			}
		}
		assert.InDelta(t, expected.total, moveCount, 1, "%d nodes", nodeCount)
	}
}

func TestOverdraftOfMoveBudgetIsBoundedAndRepaid(t *testing.T) {
	var budget MoveBudget
	for range 100 {
		budget.RecordMove(time.Second, 3, 1)
	}
	assert.False(t, budget.HasMove(4*time.Minute))
	assert.True(t, budget.HasMove(4*time.Minute+2*time.Second))
	assert.False(t, budget.IsFull(6*time.Minute))
	assert.True(t, budget.IsFull(6*time.Minute+2*time.Second))
}
