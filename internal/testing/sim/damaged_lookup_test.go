package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
)

// A lookup can read the damage before the kernel has stopped. ErrCorrupt would advise a restore, although two replicas are intact.
func TestLookupThatReadsDamagedReplicaReturnsErrMoved(t *testing.T) {
	remind := callkernel.NewMethod[string, int]("booking", "remind")
	scenario := Scenario{run: func(s *simulation) error {
		s.limits.CheckpointPages, s.limits.CacheBytes = 16, 64<<10
		o, err := startOrchestrator(s, listedTrucks, 3, false)
		if err != nil {
			return err
		}
		running, ids := o.findActivation(soleInstance), make([]callkernel.CallID, 1000)
		err = running.kernel.Update(running.ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			for index := 0; index < len(ids) && err == nil; index++ {
				ids[index], err = remind.Call(ctx, tx, strings.Repeat("x", 1000), callkernel.WithDelay(time.Hour))
			}
			return err
		})
		o.Sleep(time.Minute)
		o.monitor.beginFault(running.process.Instance)
		codeCounts := map[callkernel.Code]int{}
		running.process.Go(func() { // The simulator never preempts the writer before its stop, so this View stands for an early lookup.
			err := running.kernel.View(running.process.Context(), func(context.Context, *callkernel.Tx) error { return callkernel.ErrCorrupt })
			codeCounts[callkernel.GetCode(err)]++
		})
		o.Sleep(100 * time.Millisecond)
		running.process.Instance.Disk.NextReadFault = disk.FlippedBit
		for _, id := range ids {
			running.process.Go(func() {
				_, err := running.kernel.GetStatus(running.process.Context(), id)
				codeCounts[callkernel.GetCode(err)]++
			})
		}
		o.Sleep(10 * time.Second)
		assert.Positive(t, codeCounts[callkernel.CodeMoved])
		assert.Equal(t, len(ids)+1, codeCounts[""]+codeCounts[callkernel.CodeMoved], "%v", codeCounts)
		return err
	}}
	assert.Empty(t, scenario.runOnce(1, nil).Failure)
}
