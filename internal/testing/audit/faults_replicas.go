package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// takeoverTimeout exceeds the 2 seconds after which a node that has started gets its share.
const takeoverTimeout = 5 * time.Second

// injectReplicaFaults uses no command of an operator. It loses one disk at a time, and lets the copies be restored
// before and after, since the documents promise nothing more without an operator.
func (c *cluster) injectReplicaFaults(ctx context.Context, random *rand.Rand) error {
	if c.retention > 0 {
		c.history.record(event{Kind: faultStarted, Value: retentionFaultName})
	}
	if c.oldRevision != "" {
		if err := c.upgradeInstances(ctx, random, 0); err != nil {
			return err
		}
	}
	if err := c.waitForCopies(ctx); err != nil {
		return err
	}
	if c.topology == failoverTopology && !c.isElastic() {
		if err := c.restartInTurn(ctx, 0, func(n *node) { n.UsesNode = true }); err != nil {
			return err
		}
	}
	faults := slices.DeleteFunc(c.listReplicaFaults(random), func(f fault) bool {
		return c.faultNames != "" && !slices.Contains(strings.Split(c.faultNames, ","), f.name)
	})
	if len(faults) == 0 {
		return fmt.Errorf("--faults %q names no fault of the topology %s", c.faultNames, c.topology)
	}
	return errors.Join(c.injectRounds(ctx, random, faults, c.duration), c.waitForCopies(ctx))
}

func (c *cluster) listReplicaFaults(random *rand.Rand) []fault {
	faults := append(slices.Concat(listProcessFaults(), c.listResourceFaults(), c.listOperations()),
		fault{"crash_turns", allNodes, func(ctx context.Context, _ []*node, _ time.Duration) error { return c.crashInTurns(ctx, random) }},
		fault{"total_power_loss", allNodes, cutAllPower}, fault{fullDiskFaultName, allNodes, c.fillDisks},
		fault{"majority_pause", allNodes, c.pauseOtherNodes}, fault{"detached_disks", 3, c.detachDisks},
		buildFault(longPauseFaultName, 1, c.buildOutage(syscall.SIGSTOP)), buildFault("long_kill", 1, c.buildOutage(syscall.SIGKILL)),
		buildFault("kill_after_wait", elasticNodeCount, killAfterWait),
		buildFault("destroy", 1, c.buildDiskLoss(c.destroyDisk)), buildFault("rollback", 1, c.buildDiskLoss(c.rollBackDisk)),
		buildFault("damage", 1, c.buildDiskLoss(func(_ context.Context, n *node, _ time.Duration) error { return damageFiles(random, n) })),
	)
	if c.topology == replicatedTopology {
		return append(faults, fault{removalFaultName, 1, func(ctx context.Context, targets []*node, duration time.Duration) error {
			if err := c.waitForCopies(ctx); err != nil {
				return err
			}
			return c.removeInstances(ctx, targets, duration)
		}})
	}
	faults = append(faults, fault{"schema_deploy", 1, c.deploySchema})
	if !c.usesDNS {
		faults = append(faults, buildFault("clone", 1, c.cloneNode))
	}
	if c.isElastic() && !c.hasFiveReplicas {
		faults = append(faults, fault{"scale", elasticNodeCount - 3, c.scaleNodes})
	}
	return faults
}

func (c *cluster) restartInTurn(ctx context.Context, interval time.Duration, change func(*node)) error {
	for _, n := range c.nodes {
		n.stop(syscall.SIGTERM)
		change(n)
		if err := n.start(loadMode); err != nil {
			return err
		}
		sleep(ctx, interval)
	}
	return nil
}

// deploySchema raises SchemaVersion on one node, kills that once it runs an instance, and then raises it on all.
func (c *cluster) deploySchema(ctx context.Context, targets []*node, duration time.Duration) error {
	first, version := targets[0], targets[0].SchemaVersion+1
	first.SchemaVersion = version
	if err := buildRestart(syscall.SIGTERM)(ctx, first, 0); err != nil {
		return err
	}
	takeoverCtx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	// With more nodes than instances, it may run none.
	_ = c.history.waitForEvent(takeoverCtx, func(e event) bool { return e.Kind == instanceTakenOver && e.Attempt == version })
	if err := buildRestart(syscall.SIGKILL)(ctx, first, time.Second+duration); err != nil {
		return err
	}
	return c.restartInTurn(ctx, duration, func(n *node) { n.SchemaVersion = version })
}

// cutAllPower stops all processes before it ends any, so that none sees the others fail.
func cutAllPower(ctx context.Context, targets []*node, duration time.Duration) error {
	if err := signalNodes(targets, syscall.SIGSTOP); err != nil {
		return err
	}
	return applyToNodes(targets, func(n *node) error { return cutPower(ctx, n, duration) })
}

// buildOutage returns a fault that lasts until every instance that can run without the node has committed a write.
func (c *cluster) buildOutage(signal syscall.Signal) injector {
	return func(ctx context.Context, n *node, _ time.Duration) error {
		if err := c.waitForCopies(ctx); err != nil {
			return err
		}
		if signal == syscall.SIGKILL {
			n.stop(signal)
			return errors.Join(c.waitForWrites(ctx, n), n.start(loadMode))
		}
		return errors.Join(n.command.Process.Signal(signal), c.waitForWrites(ctx, n), n.command.Process.Signal(syscall.SIGCONT))
	}
}

// buildDiskLoss returns a fault in which loseDisk stops the node and changes its disk.
func (c *cluster) buildDiskLoss(loseDisk injector) injector {
	return func(ctx context.Context, n *node, duration time.Duration) error {
		if err := c.waitForCopies(ctx); err != nil {
			return err
		}
		if err := loseDisk(ctx, n, duration); err != nil {
			return err
		}
		n.record(replicaLost, "")
		if err := n.start(loadMode); err != nil {
			return err
		}
		return c.waitForCopies(ctx)
	}
}

func (c *cluster) destroyDisk(ctx context.Context, n *node, downtime time.Duration) error {
	n.stop(syscall.SIGKILL)
	sleep(ctx, downtime)
	return n.replaceHost(ctx)
}

// rollBackDisk returns the volume to a snapshot, in which the files keep their identity. Half of the hosts keep their restart proof.
func (c *cluster) rollBackDisk(ctx context.Context, n *node, snapshotAge time.Duration) error {
	process, snapshotPath := n.command.Process, n.disk.ImagePath+".snapshot"
	if err := errors.Join(process.Signal(syscall.SIGSTOP), n.disk.CopyImage(ctx, snapshotPath), process.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	err := c.waitForCopies(ctx)
	sleep(ctx, snapshotAge)
	n.stop(syscall.SIGKILL)
	if snapshotAge%2 == 0 {
		err = errors.Join(err, n.disk.DeleteRestartProof())
	}
	return errors.Join(err, n.disk.ReplaceImage(snapshotPath))
}

// damageFiles inverts some bytes of about half of the node's files.
func damageFiles(random *rand.Rand, n *node) error {
	n.stop(syscall.SIGKILL)
	return filepath.WalkDir(n.disk.MountPath, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || random.IntN(2) == 0 {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		for range 1 + random.IntN(8) {
			offset := random.IntN(len(content)) >> random.IntN(8)
			content[offset] = ^content[offset]
			n.record(fileDamaged, fmt.Sprintf("%s at %d of %d", path, offset, len(content)))
		}
		return os.WriteFile(path, content, 0o600)
	})
}

// scaleNodes removes targets one by one, by Shutdown or as an autoscaler that just terminates them, and then adds them
// together with empty disks.
func (c *cluster) scaleNodes(ctx context.Context, targets []*node, duration time.Duration) error {
	remaining, signals := slices.Clone(c.instances), []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}
	for index, n := range targets {
		if err := c.waitForCopies(ctx); err != nil {
			return err
		}
		n.stop(signals[(index+int(duration))%len(signals)])
		n.record(replicaLost, "")
		remaining = slices.DeleteFunc(remaining, func(entry callkernel.Instance) bool { return entry.Name == n.Name })
		if err := errors.Join(n.replaceHost(ctx), c.distributeDirectory(remaining)); err != nil {
			return err
		}
	}
	if err := errors.Join(c.waitForCopies(ctx), c.distributeDirectory(c.instances)); err != nil {
		return err
	}
	return startNodes(targets)
}
