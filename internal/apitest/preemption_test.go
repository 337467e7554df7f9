package apitest_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// computeUntilPreempted reports whether another goroutine has run while this one made no system call and no allocation.
func computeUntilPreempted() bool {
	var hasOtherRun atomic.Bool
	go hasOtherRun.Store(true)
	for start := time.Now(); !hasOtherRun.Load() && time.Since(start) < 10*time.Second; {
		continue
	}
	return hasOtherRun.Load()
}

// The test is not parallel, since it sets GOMAXPROCS, and since another test's system calls would cause the preemption.
func TestComputingHandlerDoesNotStopAProcessWithOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	compute := callkernel.NewMethod[int, bool]("payments", "compute")
	s := newSerialNodeService(t, 3, callkernel.Service{Instances: 1})
	for index := range s.configs {
		s.configs[index].Setup = func(_ context.Context, k *callkernel.Kernel) error {
			compute.HandleTx(k, func(context.Context, *callkernel.Tx, int) (bool, error) { return computeUntilPreempted(), nil })
			return nil
		}
	}
	s.startAllNodes()
	for _, key := range []string{"first", "second"} {
		// The delay lets the runtime's monitor thread fall asleep.
		id, err := compute.Submit(s.ctx, s.nodes[0], key, 0, callkernel.WithDelay(1500*time.Millisecond))
		require.NoError(t, err)
		wasPreempted, err := compute.WaitAt(s.ctx, s.nodes[0], id)
		require.NoError(t, err)
		assert.True(t, wasPreempted)
	}
}
