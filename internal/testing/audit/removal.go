package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/subprocess"
)

// removeInstances drains targets together, and kills each as soon as its drain has ended. Its shards have no other owner, so it
// starts again after duration and cancels the drain. The drains of the other targets can be waiting for that.
func (c *cluster) removeInstances(ctx context.Context, targets []*node, duration time.Duration) error {
	return applyToNodes(targets, func(n *node) error {
		if err := c.drainNode(ctx, n, duration); err != nil {
			return err
		}
		openWork, err := c.describeOpenWork(ctx, n, targets)
		c.history.record(event{Kind: instanceRemoved, Instance: n.Name, Value: openWork})
		sleep(ctx, duration)
		n.record(instanceAdded, "")
		return errors.Join(err, n.start(loadMode))
	})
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
	description, err := subprocess.Run(ctx, c.getPath("callkernel"), "calls", "list", "--ids", "--runs", "--database", n.DatabasePath)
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

// attemptShardMove tries both ways in which release b445def9 took the shards from an instance. checkRoutingKey would find their new owner.
func (a *application) attemptShardMove(ctx context.Context) {
	directory := a.kernel.Config().Directory
	entries := directory.ListInstances()
	ownIndex := slices.IndexFunc(entries, func(entry callkernel.Instance) bool { return entry.Name == a.Name })
	own, next := &entries[ownIndex], &entries[(ownIndex+1)%len(entries)]
	own.Shards, next.Shards = next.Shards, own.Shards
	var description string
	if err := directory.ReplaceWithServices(directory.ListServices(), entries...); !errors.Is(err, callkernel.ErrInvalidArgument) {
		description = fmt.Sprintf("ReplaceWithServices returns %v. ", err)
	}
	if err := a.kernel.Drain(ctx); !errors.Is(err, callkernel.ErrInvalidArgument) && !isCommitFailure(err) && ctx.Err() == nil {
		description += fmt.Sprintf("Drain returns %v.", err)
	}
	a.record(event{Kind: moveAttempted, Value: description})
}
