package sim

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
)

// The followers receive the entry, but their acknowledgements are lost, so the leader abandons a commit that its successor keeps.
func TestAbandonedCommitIsReportedAsUnknown(t *testing.T) {
	assert.Empty(t, runOperatorScript(1, listedTrucks, 3, func(o *orchestrator) error {
		leader, followers, _ := o.classifyMachines()
		running := o.findActivation(soleInstance)
		o.monitor.beginFault(leader.Instance)
		err := running.kernel.Update(running.process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			for _, follower := range followers {
				setLinkStates(leader, follower, network.LinkUp, network.LinkDown)
			}
			_, err := tx.ExecContext(ctx, "CREATE TABLE abandoned (id INTEGER)")
			return err
		})
		assert.ErrorIs(t, err, callkernel.ErrCommitUnknown)
		killNode(leader)
		if err := o.monitor.waitForProbes(faultStallTimeout); err != nil {
			return err
		}
		successor := listRunningKernels(o.ListMembers("trucks"), soleInstance)[0]
		return successor.kernel.View(successor.process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
			return tx.QueryRowContext(ctx, "SELECT count(*) FROM abandoned").Scan(new(int))
		})
	}))
}
