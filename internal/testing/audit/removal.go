package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

// removeInstances drains targets together, and removes each as docs/operations.md says as soon as its
// Drain returns. It adds them again at the end.
func (c *cluster) removeInstances(ctx context.Context, targets []*node, duration time.Duration) error {
	successor := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return !slices.Contains(targets, n) })]
	var mutex sync.Mutex
	remaining := slices.Clone(c.instances)
	err := applyToNodes(targets, func(n *node) error {
		if err := c.drainNode(ctx, n, duration); err != nil {
			return err
		}
		openWork, err := c.describeOpenWork(ctx, n, targets)
		c.history.record(event{Kind: instanceRemoved, Instance: n.Name, Callee: successor.Name, Value: openWork})
		mutex.Lock()
		defer mutex.Unlock()
		remaining = moveShards(remaining, n.Name, successor.Name)
		return errors.Join(err, c.distributeDirectory(remaining))
	})
	if err != nil {
		return err
	}
	sleep(ctx, duration)
	// The restart gives the checker a time after which the successor has only its own shards.
	successor.stop(syscall.SIGKILL)
	for _, n := range targets {
		n.record(instanceAdded, "")
	}
	return errors.Join(c.distributeDirectory(c.instances), applyToNodes(append(targets, successor), func(n *node) error { return n.start(loadMode) }))
}

// drainNode kills n once its Drain has returned. A short killDelay also kills it during the drain.
func (c *cluster) drainNode(ctx context.Context, n *node, killDelay time.Duration) error {
	defer n.stop(syscall.SIGKILL)
	restart := func() error { n.stop(syscall.SIGKILL); return n.start(drainMode) }
	if killDelay < maxFaultDuration/2 {
		if err := restart(); err != nil {
			return err
		}
		sleep(ctx, preDrainDuration+killDelay)
	}
	if err := restart(); err != nil {
		return err
	}
	if err := c.history.waitForEvent(ctx, func(e event) bool { return e.Kind == drainFinished && e.Instance == n.Name }); err != nil {
		remaining, _ := c.runAsOperator(ctx, "drain", n.Name, "--wait", "1s")
		return fmt.Errorf("wait for the drain of %s: %w: %s", n.Name, err, remaining)
	}
	return nil
}

// describeOpenWork returns "" unless the database of the stopped n has open runs, or a peer has calls
// that are bound to n or results for it. A peer among draining needs no query: such a record would
// keep its own drain from finishing.
func (c *cluster) describeOpenWork(ctx context.Context, n *node, draining []*node) (string, error) {
	description, err := runCommand(ctx, c.getPath("callkernel"), "calls", "list", "--ids", "--runs", "--database", n.DatabasePath)
	for _, peer := range c.nodes {
		if err != nil || slices.Contains(draining, peer) {
			continue
		}
		var links []callkernel.PeerStats
		links, err = c.listLinks(ctx, peer, n)
		for _, stats := range links {
			if stats.BoundCalls+stats.OpenRuns > 0 {
				description = fmt.Appendf(description, "%s has %d bound calls and %d open runs. ", peer.Name, stats.BoundCalls, stats.OpenRuns)
			}
		}
	}
	return string(description[:min(len(description), maxMessageBytes)]), err
}

func (c *cluster) listLinks(ctx context.Context, source, target *node) ([]callkernel.PeerStats, error) {
	output, err := c.runAsOperator(ctx, "peers", target.Name, "--json", "--instance", source.Name, "--timeout", "1m")
	if err != nil {
		return nil, err
	}
	var replies [1]struct{ Result []callkernel.PeerStats }
	err = json.Unmarshal(output, &replies)
	return replies[0].Result, err
}

// moveShards deletes the instance source from instances, and gives its shards to target.
func moveShards(instances []callkernel.Instance, source, target string) []callkernel.Instance {
	findIndex := func(name string) int {
		return slices.IndexFunc(instances, func(instance callkernel.Instance) bool { return instance.Name == name })
	}
	sourceIndex := findIndex(source)
	instances[findIndex(target)].Shards += "," + instances[sourceIndex].Shards
	return slices.Delete(instances, sourceIndex, sourceIndex+1)
}
