package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"
)

// upgradeInstances upgrades one instance after another, with rounds of process faults in between, and
// then tries to downgrade the last.
func (c *cluster) upgradeInstances(ctx context.Context, random *rand.Rand, duration time.Duration) error {
	// Each leaves the new release another kind of database. The restore is first, so that most calls
	// between the releases get none of the exceptions that a lost disk permits.
	restarts := [instanceCount]injector{c.restoreBackup, buildRestart(syscall.SIGTERM), buildRestart(syscall.SIGKILL), cutPower}
	if c.topology.isReplicated() { // No operator may be needed.
		restarts[0] = buildRestart(syscall.SIGTERM)
	}
	var targets []*node
	for step, index := range random.Perm(instanceCount) {
		if err := c.injectRounds(ctx, random, listProcessFaults(), duration/instanceCount); err != nil {
			return err
		}
		targets, c.nodes[index].IsOldRelease = []*node{c.nodes[index]}, false
		if err := injectFault(ctx, random, buildFault(upgradeFaultName, 1, restarts[step]), targets); err != nil {
			return err
		}
	}
	return injectFault(ctx, random, buildFault("downgrade", 1, c.tryDowngrade), targets)
}

// tryDowngrade starts the old release on a migrated database, which it must leave intact.
func (c *cluster) tryDowngrade(ctx context.Context, n *node, _ time.Duration) error {
	if err := c.waitForRemoteCall(ctx, n); err != nil {
		return err
	}
	n.stop(syscall.SIGKILL)
	n.record(downgradeStarted, "")
	n.IsOldRelease = true
	if err := n.start(loadMode); err != nil || n.waitForExit() == nil {
		return errors.Join(fmt.Errorf("the old release did not refuse the database of %s", n.Name), err)
	}
	n.IsOldRelease = false
	return n.start(loadMode)
}
