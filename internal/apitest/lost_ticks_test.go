package apitest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

func TestRecoveryWithSlowClockRepeatsNoTickOfLostCommits(t *testing.T) {
	ctx, node, peer := newPair(t)
	clock := installClock(node)
	startNode(peer, handleCharge)
	startNode(node, declareSchedules(0,
		callkernel.Schedule{Name: "books", Cron: "* * * * * *", Missed: callkernel.FireAllMissed, Overlap: callkernel.AllowOverlap}))
	waitForTickAfter := func(unixTime int) {
		kerneltest.WaitUntil(t, "a later tick has run", func() bool { return node.QueryInt("SELECT count(*) FROM effects WHERE value > ?", unixTime) > 0 })
	}
	requireDone(t, node, charge, kerneltest.Call(node, charge, 1), 1)
	waitForTickAfter(0)
	node.Stop()
	snapshot, backupTime := node.TakeDiskSnapshot(), int(time.Now().Unix())
	node.Start()
	waitForTickAfter(backupTime)
	node.Stop()
	lossTime := int(time.Now().Unix())
	node.RollBackDisk(snapshot)

	clock.offset.Store(int64(-time.Hour))
	_, err := callkernel.Recover(base.WithEnvironment(ctx, node.Environment), node.Config, callkernel.RecoverOptions{Force: true})
	require.NoError(t, err)
	clock.offset.Store(0)
	node.Start()
	waitForTickAfter(lossTime)
	require.Zero(t, node.QueryInt("SELECT count(*) FROM effects WHERE value > ? AND value <= ?", backupTime, lossTime))
}
