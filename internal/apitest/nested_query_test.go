package apitest_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestNestedQueriesAreAnsweredWhileOuterOnesHoldEverySlot(t *testing.T) {
	for name, test := range map[string]struct{ warmUpCount, outerCount int }{"admission": {0, 8}, "snapshots": {40, 64}} {
		t.Run(name, func(t *testing.T) {
			ctx, caller, callee := newPair(t)
			ctx, cancel := context.WithTimeout(ctx, time.Minute) // Replaces the default timeout of a query.
			defer cancel()
			const outerDepth = 3
			countLevels := callkernel.NewQuery[int, int]("payments", "count_levels")
			var startedCount atomic.Int64
			allStarted := make(chan struct{})
			startNode(caller)
			startNode(callee, func(k *callkernel.Kernel) {
				countLevels.Handle(k, func(handlerCtx context.Context, _ *callkernel.Tx, depth int) (int, error) {
					if depth == 0 {
						return 0, nil
					}
					if depth == outerDepth && startedCount.Add(1) == int64(test.outerCount) {
						close(allStarted)
					}
					select {
					case <-allStarted:
					case <-handlerCtx.Done():
					}
					innerCtx, cancelInner := context.WithTimeout(handlerCtx, time.Minute)
					defer cancelInner()
					levelCount, err := countLevels.Run(innerCtx, k, "key", depth-1)
					return levelCount + 1, err
				})
			})
			for range test.warmUpCount { // Small responses raise the limit of the admission.
				_, err := countLevels.Run(ctx, caller.Kernel, "key", 0)
				require.NoError(t, err)
			}
			var clients sync.WaitGroup
			for range test.outerCount {
				clients.Go(func() {
					levelCount, err := countLevels.Run(ctx, caller.Kernel, "key", outerDepth)
					assert.NoError(t, err)
					assert.Equal(t, outerDepth, levelCount)
				})
			}
			clients.Wait()
		})
	}
}
