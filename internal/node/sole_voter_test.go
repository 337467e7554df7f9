package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// An unsaved record blocks each step that needs unanimity, such as a restore.
func TestOnlyPairThatMayHaveGrownDelaysSavingOfRecord(t *testing.T) {
	for name, testCase := range map[string]struct {
		replicaCount       int
		hasData, isDelayed bool
	}{
		"may have grown": {3, true, true},
		"empty replica":  {3, false, false},
		"two replicas":   {2, true, false},
	} {
		n := &Node{statuses: map[string]replication.Status{"payments.0": {IsUnconfirmedPair: true, HasData: testCase.hasData}}}
		n.record.Nodes = []membership.Node{
			{Name: "a", State: membership.Active, ReplicaCount: testCase.replicaCount}, {Name: "b", State: membership.Dead},
		}
		_, n.record.digest = n.record.Encode()
		n.updateBaseRecord()
		require.Equal(t, testCase.isDelayed, n.awaitsDepartedNode(), name)
	}
}
