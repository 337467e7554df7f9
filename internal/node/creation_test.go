package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
)

// frozenScheduler keeps every report current.
type frozenScheduler struct{ base.Scheduler }

func (frozenScheduler) Now() base.Instant { return base.Instant{} }

// The latest report of node b predates its discarding of id 3, which the formation with id 5 has replaced.
func TestReplicaOfDiscardedFormationCompletesNoLaterOne(t *testing.T) {
	self := directory.Instance{Name: "a", Service: "trucks", Address: "a:7000"}
	snapshot, err := directory.NewWithServices([]directory.Service{{Name: "trucks", Instances: 1}}, self)
	require.NoError(t, err)
	for reportedID, expected := range map[uint64][]string{0: {"trucks.0"}, 3: {"trucks.0"}, 5: {}} {
		n := &Node{options: Options{Self: self, GetDirectory: func() *directory.Snapshot { return snapshot }}, scheduler: frozenScheduler{}}
		n.record.Record = membership.Record{Deployment: 5, Formation: membership.Forming}
		other := &member{report: report{Node: "b", Deployment: reportedID, Held: []string{"trucks.0"}}}
		n.members.node, n.members.byName = n, map[string]*member{"b": other}
		require.Equal(t, expected, n.listMissingInstances(), "reported id %d", reportedID)
	}
}
