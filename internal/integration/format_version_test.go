package integration_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// A node that has never reported may run a release that reads only format 7.
func TestReplicatedDatabaseKeepsItsFormatUntilEveryNodeIsKnownToBeUpgraded(t *testing.T) {
	t.Parallel()
	cluster := kerneltest.NewCluster(t, "customs-1", "customs-2", "customs-3", "customs-4")
	require.NoError(t, cluster.Directory.ReplaceWithServices([]callkernel.Service{{Name: "customs", Replicas: 3}}, cluster.Directory.ListInstances()...))
	first, insure := cluster.Nodes[0], callkernel.NewMethod[insuredShipment, int]("customs", "insure", callkernel.WithOptionalRoutingKey())
	for _, node := range cluster.Nodes {
		node.Register = func(k *callkernel.Kernel) {
			callkernel.NewMethod[shipment, int]("customs", "insure").
				HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request shipment) (int, error) { return request.ID, nil })
		}
	}
	started := make(chan struct{})
	for _, node := range cluster.Nodes[:3] {
		go func() {
			defer func() { started <- struct{}{} }()
			node.Start()
		}()
	}
	for range 3 {
		<-started
	}
	requireFormat7 := func() {
		id, err := kerneltest.CallAndWait(first, insure, insuredShipment{shipment{ID: 7}, "Acme"})
		require.NoError(t, err)
		require.Equal(t, 7, id)
		require.Never(t, func() bool { return first.QueryInt(`SELECT version FROM callkernel_meta`) != 7 }, 2*time.Second, 50*time.Millisecond)
	}
	requireFormat7()

	last := cluster.Nodes[3]
	last.Environment.ReportedDatabaseFormat = 7
	last.Start()
	requireFormat7()

	last.Environment.ReportedDatabaseFormat = 0
	last.Restart()
	for _, node := range cluster.Nodes {
		kerneltest.WaitUntil(t, "the format is 9", func() bool { return node.QueryInt(`SELECT version FROM callkernel_meta`) == 9 })
	}
}
