package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// Node b led in term 4 and committed nothing, so the Writer that a acquired in term 2 is still valid when a leads again.
func TestRequestsReachWriterThatOutlastedAnotherRunner(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		status, expected := replication.Status{Leader: "b", Term: 5}, leader{node: "b", term: 5}
		if isLeader {
			status, expected = replication.Status{Leader: "a", Term: 5, IsLeader: true}, leader{node: "a", term: 2, isReady: true}
		}
		n := &Node{
			options: Options{Self: directory.Instance{Name: "a"}}, statuses: map[string]replication.Status{"trucks.0": status},
			instances: map[string]*instance{"trucks.0": {
				name: "trucks.0", runner: runner{node: "b", processID: 2, term: 4},
				execution: execution{engine: new(engine.Engine), writer: &replication.Writer{Term: 2}, isStarted: true},
			}},
		}
		n.members.node, n.Forwarder = n, new(forwarding.Forwarder)
		n.leaders.Store(&map[string]leader{})
		n.updateLeaders()
		require.Equal(t, expected, (*n.leaders.Load())["trucks.0"])
	}
}
