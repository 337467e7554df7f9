package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	warmUpDuration = 2 * time.Second
	// allNodes is the maxTargetCount of a fault that always hits every node.
	allNodes         = -1
	maxFaultDuration = 1500 * time.Millisecond
)

const longPauseFaultName = "long_pause"

// injector applies a fault to one instance.
type injector func(ctx context.Context, n *node, duration time.Duration) error

type fault struct {
	name           string
	maxTargetCount int
	inject         func(ctx context.Context, targets []*node, duration time.Duration) error
}

// buildFault returns a fault that applies inject to each of its targets concurrently.
func buildFault(name string, maxTargetCount int, inject injector) fault {
	return fault{name, maxTargetCount, func(ctx context.Context, targets []*node, duration time.Duration) error {
		return applyToNodes(targets, func(n *node) error { return inject(ctx, n, duration) })
	}}
}

// listProcessFaults returns the faults that need no operator.
func listProcessFaults() []fault {
	return []fault{
		buildFault("kill", elasticNodeCount, buildRestart(syscall.SIGKILL)), buildFault("shutdown", elasticNodeCount, buildRestart(syscall.SIGTERM)),
		buildFault("pause", elasticNodeCount, pauseProcess), buildFault("power_loss", elasticNodeCount, cutPower),
	}
}

// injectFaults partitions the network throughout. Disks are lost only in the first half of the run,
// so the calls of the second half get none of the exceptions that a lost disk permits.
func (c *cluster) injectFaults(ctx context.Context) (err error) {
	random := rand.New(rand.NewPCG(c.seed, 0))
	sleep(ctx, warmUpDuration)
	partitionCtx, stopPartitions := context.WithCancel(ctx)
	healed := make(chan struct{})
	go func() { c.injectPartitions(partitionCtx); close(healed) }()
	defer func() { stopPartitions(); <-healed }()

	switch {
	case c.topology.isReplicated():
		return c.injectReplicaFaults(ctx, random)
	case c.oldRevision != "":
		err = c.upgradeInstances(ctx, random, c.duration/2)
	case c.retention > 0: // A recovery is complete only for a backup that is younger than the retention.
		c.history.record(event{Kind: faultStarted, Value: retentionFaultName})
		err = c.injectRounds(ctx, random, listProcessFaults(), c.duration/2)
	default:
		faults := append(listProcessFaults(), buildFault("restore", 1, c.restoreBackup), buildFault("empty", 1, c.emptyDatabase))
		err = c.injectRounds(ctx, random, faults, c.duration/2)
	}
	if err != nil {
		return err
	}
	// A drain would wait for the calls in doubt.
	if err := retryUntilSettled(ctx, c.resolveCalls); err != nil {
		return err
	}
	faults := append(slices.Concat(listProcessFaults(), c.listResourceFaults()), fault{removalFaultName, instanceCount - 1, c.removeInstances})
	return c.injectRounds(ctx, random, faults, c.duration/2)
}

// injectRounds injects every one of faults in random order, and repeats that until duration has passed.
func (c *cluster) injectRounds(ctx context.Context, random *rand.Rand, faults []fault, duration time.Duration) error {
	for start, round := time.Now(), 0; round == 0 || time.Since(start) < duration; round++ {
		for _, index := range random.Perm(len(faults)) {
			targets := c.drawTargets(random, faults[index].maxTargetCount)
			if c.usesDNS && faults[index].name == longPauseFaultName { // Without partitions, only a pause deposes a leader.
				leader, err := c.waitForLeader(ctx)
				if err != nil {
					return err
				}
				targets = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Name != leader })
			}
			if err := injectFault(ctx, random, faults[index], targets); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cluster) drawTargets(random *rand.Rand, maxCount int) (targets []*node) {
	if maxCount == allNodes {
		return c.nodes
	}
	for _, index := range random.Perm(len(c.nodes)) {
		if len(targets) == 0 || len(targets) < maxCount && random.IntN(4) == 0 {
			targets = append(targets, c.nodes[index])
		}
	}
	return targets
}

func injectFault(ctx context.Context, random *rand.Rand, f fault, targets []*node) error {
	for _, n := range targets {
		n.record(faultStarted, f.name)
	}
	if err := f.inject(ctx, targets, drawFaultDuration(random)); err != nil {
		return fmt.Errorf("fault %s: %w", f.name, err)
	}
	for _, n := range targets {
		n.record(faultEnded, f.name)
	}
	sleep(ctx, drawFaultDuration(random))
	return ctx.Err()
}

func buildRestart(signal syscall.Signal) injector {
	return func(ctx context.Context, n *node, downtime time.Duration) error {
		n.stop(signal)
		sleep(ctx, downtime)
		return n.start(loadMode)
	}
}

func pauseProcess(ctx context.Context, n *node, duration time.Duration) error {
	err := n.command.Process.Signal(syscall.SIGSTOP)
	sleep(ctx, extendPastPeerTimeout(duration))
	return errors.Join(err, n.command.Process.Signal(syscall.SIGCONT))
}

func cutPower(ctx context.Context, n *node, _ time.Duration) error {
	n.stop(syscall.SIGKILL)
	isDropped, err := n.disk.DropCache(ctx)
	if err := errors.Join(err, n.disk.DeleteRestartProof()); err != nil {
		return err
	}
	if isDropped {
		n.record(cacheDropped, "")
	}
	return n.start(loadMode)
}

// injectPartitions repeatedly cuts one instance off from some or all of its peers.
func (c *cluster) injectPartitions(ctx context.Context) {
	for random := rand.New(rand.NewPCG(c.seed, 1)); ctx.Err() == nil && !c.usesDNS; sleep(ctx, time.Second+2*drawFaultDuration(random)) {
		order := random.Perm(len(c.nodes))
		target, variant := c.nodes[order[0]], random.IntN(4)
		var switches []*atomic.Bool
		for _, index := range order[1 : 2+random.IntN(len(order)-1)] {
			outgoing, incoming := c.proxies[link{target.Name, c.nodes[index].Name}], c.proxies[link{c.nodes[index].Name, target.Name}]
			switches = append(switches, [][]*atomic.Bool{
				{&outgoing.isClosing, &incoming.isClosing},
				{&outgoing.isForwardStalled, &incoming.isReverseStalled},
				{&outgoing.isReverseStalled, &incoming.isForwardStalled},
				{&outgoing.isForwardStalled, &incoming.isReverseStalled, &outgoing.isReverseStalled, &incoming.isForwardStalled},
			}[variant]...)
		}
		c.partitionMutex.Lock()
		target.record(faultStarted, partitionFaultName)
		for _, isCut := range switches {
			isCut.Store(true)
		}
		sleep(ctx, extendPastPeerTimeout(drawFaultDuration(random)))
		for _, isCut := range switches {
			isCut.Store(false)
		}
		target.record(faultEnded, partitionFaultName)
		c.partitionMutex.Unlock()
	}
}

func drawFaultDuration(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(maxFaultDuration)))
}

// extendPastPeerTimeout makes the longest tenth of faults last until peers close their connections.
func extendPastPeerTimeout(duration time.Duration) time.Duration {
	if duration > maxFaultDuration*9/10 {
		return 12 * duration
	}
	return duration
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
