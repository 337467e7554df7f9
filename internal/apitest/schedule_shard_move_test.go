package apitest_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// The old owner keeps shard 0 until the tick has ended.
func TestOpenTickCanCallTheMovingShardOfSchedules(t *testing.T) {
	_, nodes := newCluster(t, "payments-1", "payments-2")
	closeDay, blocker := callkernel.NewMethod[callkernel.Tick, int]("payments", "close-day"), newLatch()
	for _, node := range nodes {
		startNode(node, handleRefund, func(k *callkernel.Kernel) {
			callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "close-day", Cron: "* * * * * *"}, closeDay, findRoutingKey(100))
			closeDay.Handle(k, func(ctx context.Context, run *callkernel.Run, _ callkernel.Tick) (callkernel.CommitFunc[int], error) {
				if err := blocker.blockAttempt(ctx, run, 0); err != nil {
					return nil, err
				}
				_, err := refund.RunChild(ctx, run, "child", 7, findRoutingKey(0))
				return nil, err
			})
		})
	}
	receiveValue(t, blocker.arrivals)
	entries := nodes[0].Cluster.Directory.ListInstances()
	entries[0].Shards, entries[1].Shards = "1-511", "0,512-1023"
	require.NoError(t, nodes[0].Cluster.Directory.Replace(entries...))
	waitForProblem(t, nodes[1], "shards 0 wait")
	blocker.release()
	kerneltest.WaitUntil(t, "the old owner has run the child", func() bool { return len(listEffects(t, nodes[0], "refund")) > 0 })
}
