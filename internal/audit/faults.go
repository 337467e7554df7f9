package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	warmUpDuration   = 2 * time.Second
	maxFaultDuration = 1500 * time.Millisecond
)

type fault struct {
	name string
	// losesDisk restricts the fault to one instance at a time, and to the first half of the run. The
	// calls of the second half therefore get none of the exceptions that a lost disk permits.
	losesDisk bool
	inject    func(ctx context.Context, n *node, duration time.Duration) error
}

// injectFaults runs rounds of every fault in random order, and partitions the network meanwhile.
func (c *cluster) injectFaults(ctx context.Context, duration time.Duration) error {
	start, random := time.Now(), rand.New(rand.NewPCG(c.seed, 0))
	sleep(ctx, warmUpDuration)
	partitionCtx, stopPartitions := context.WithCancel(ctx)
	healed := make(chan struct{})
	go func() { c.injectPartitions(partitionCtx); close(healed) }()
	defer func() { stopPartitions(); <-healed }()

	faults := []fault{
		{"kill", false, buildRestart(syscall.SIGKILL)}, {"shutdown", false, buildRestart(syscall.SIGTERM)},
		{"pause", false, pauseProcess}, {"power_loss", false, cutPower},
		{"restore", true, c.restoreBackup}, {"empty", true, c.emptyDatabase},
	}
	for round := 0; round == 0 || time.Since(start) < duration; round++ {
		for _, index := range random.Perm(len(faults)) {
			if !faults[index].losesDisk || round == 0 || time.Since(start) < duration/2 {
				if err := c.injectFault(ctx, faults[index], random); err != nil {
					return fmt.Errorf("fault %s: %w", faults[index].name, err)
				}
			}
		}
	}
	return nil
}

func (c *cluster) injectFault(ctx context.Context, f fault, random *rand.Rand) error {
	var targets []*node
	for _, index := range random.Perm(len(c.nodes)) {
		if len(targets) == 0 || !f.losesDisk && random.IntN(4) == 0 {
			targets = append(targets, c.nodes[index])
		}
	}
	duration := drawFaultDuration(random)
	err := applyToNodes(targets, func(n *node) error {
		n.record(faultStarted, f.name)
		defer n.record(faultEnded, f.name)
		return f.inject(ctx, n, duration)
	})
	sleep(ctx, drawFaultDuration(random))
	return errors.Join(err, ctx.Err())
}

func buildRestart(signal syscall.Signal) func(context.Context, *node, time.Duration) error {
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
	isDropped, err := n.disk.dropCache(ctx)
	if err != nil {
		return err
	}
	if isDropped {
		n.record(cacheDropped, "")
	}
	return n.start(loadMode)
}

// injectPartitions repeatedly cuts one instance off from some or all of its peers.
func (c *cluster) injectPartitions(ctx context.Context) {
	for random := rand.New(rand.NewPCG(c.seed, 1)); ctx.Err() == nil; sleep(ctx, time.Second+2*drawFaultDuration(random)) {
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
		target.record(faultStarted, "partition")
		for _, isCut := range switches {
			isCut.Store(true)
		}
		sleep(ctx, extendPastPeerTimeout(drawFaultDuration(random)))
		for _, isCut := range switches {
			isCut.Store(false)
		}
		target.record(faultEnded, "partition")
	}
}

func drawFaultDuration(random *rand.Rand) time.Duration {
	return time.Duration(random.Int64N(int64(maxFaultDuration)))
}

// extendPastPeerTimeout makes the longest tenth of faults last until peers close their connections.
func extendPastPeerTimeout(duration time.Duration) time.Duration {
	if duration > maxFaultDuration*9/10 {
		return 5 * duration
	}
	return duration
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
