package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
)

const (
	crashTurnCount = 6
	// partialStartDuration exceeds the 6 s after which a silent node without an entry in the directory is replaced.
	partialStartDuration = 7 * time.Second
)

// listOperations returns the procedures that G10 calls safe. None of them waits for anything but what the library reports.
func (c *cluster) listOperations() []fault {
	if c.topology != failoverTopology {
		return nil
	}
	operations := []fault{{replacementFaultName, allNodes, c.replaceWhenReady}}
	if c.isElastic() {
		operations = append(operations, fault{departureFaultName, 1, c.leaveTogether}, fault{partialStartFaultName, 1, c.startPartially})
	}
	return operations
}

// replaceWhenReady gives each node an empty host as soon as all nodes are ready.
func (c *cluster) replaceWhenReady(ctx context.Context, targets []*node, duration time.Duration) error {
	signals := []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}
	for index, n := range targets {
		if err := c.waitForReadiness(ctx); err != nil {
			return err
		}
		if n.stop(signals[(index+int(duration))%len(signals)]); !n.isDiskNeeded {
			n.record(replicaLost, "")
			if err := n.replaceHost(ctx); err != nil {
				return err
			}
		}
		if err := n.start(loadMode); err != nil {
			return err
		}
	}
	return c.waitForCopies(ctx)
}

// leaveTogether removes two to four nodes from the directory or DNS, shuts them down at once, and deletes each disk that
// Shutdown has released. It then adds the nodes again.
func (c *cluster) leaveTogether(ctx context.Context, targets []*node, duration time.Duration) error {
	first := slices.Index(c.nodes, targets[0])
	leavingCount := 2
	if c.usesDNS { // A directory that lists fewer nodes than replicas is invalid.
		leavingCount += int(duration) % 3
	}
	leaving := slices.Concat(c.nodes[first:], c.nodes[:first])[:leavingCount]
	if err := errors.Join(c.waitForReadiness(ctx), c.distributeDirectory(c.listEntriesWithout(leaving))); err != nil {
		return err
	}
	err := applyToNodes(leaving, func(n *node) error {
		if n.stop(syscall.SIGTERM); n.isDiskNeeded {
			return nil
		}
		n.record(replicaLost, "")
		return n.replaceHost(ctx)
	})
	if err != nil {
		return err
	}
	return c.addNodesAgain(ctx, leaving)
}

// startPartially kills all nodes, and starts three with a directory or DNS answer that lacks the others. With --dns, the
// first node calls InitService.
func (c *cluster) startPartially(ctx context.Context, _ []*node, duration time.Duration) error {
	if err := c.waitForCopies(ctx); err != nil {
		return err
	}
	first := 1 + int(duration)%(len(c.nodes)-2)
	absent := c.nodes[first : first+2]
	_ = applyToNodes(c.nodes, func(n *node) error { n.stop(syscall.SIGKILL); return nil })
	if err := c.distributeDirectory(c.listEntriesWithout(absent)); err != nil {
		return err
	}
	if err := startNodes(slices.Concat(c.nodes[:first], c.nodes[first+2:])); err != nil {
		return err
	}
	sleep(ctx, partialStartDuration+duration)
	return c.addNodesAgain(ctx, absent)
}

func (c *cluster) listEntriesWithout(absent []*node) []callkernel.Instance {
	return slices.DeleteFunc(slices.Clone(c.instances), func(entry callkernel.Instance) bool {
		return slices.ContainsFunc(absent, func(n *node) bool { return n.Name == entry.Name })
	})
}

func (c *cluster) addNodesAgain(ctx context.Context, added []*node) error {
	if err := errors.Join(c.distributeDirectory(c.instances), startNodes(added)); err != nil {
		return err
	}
	return c.waitForCopies(ctx)
}

// crashInTurns kills the voters of one instance in overlapping turns, without partitions. A majority runs at the end of each
// turn, but only because a node has just restarted while another stays down.
func (c *cluster) crashInTurns(ctx context.Context, random *rand.Rand) error {
	c.partitionMutex.Lock()
	defer c.partitionMutex.Unlock()
	if err := c.waitForCopies(ctx); err != nil {
		return err
	}
	names := c.listInstanceNames()
	instance := names[random.IntN(len(names))]
	var down []*node
	for range crashTurnCount {
		// Only the node of its name runs an instance from Open.
		candidates := slices.DeleteFunc(c.listVoters(instance), func(n *node) bool {
			return slices.Contains(down, n) || n.Name == instance && !n.UsesNode
		})
		random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		killed := candidates[:min(len(candidates), c.countCopies()/2)]
		if random.IntN(3) == 0 { // All other processes crash too, and restart at once.
			down = slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(killed, n) })
		}
		_ = applyToNodes(slices.Concat(killed, down), func(n *node) error { n.stop(syscall.SIGKILL); return nil })
		if err := errors.Join(startNodes(down), c.measureResumption(ctx, instance, down)); err != nil {
			return err
		}
		down = killed
		sleep(ctx, drawFaultDuration(random)/2)
	}
	return startNodes(down)
}

// listVoters returns the voters of instance according to the replica with the highest commit index.
func (c *cluster) listVoters(instance string) (voters []*node) {
	var latest replicaReport
	for _, replica := range c.readReplicaReports(time.Time{})[instance] {
		if replica.CommitIndex >= latest.CommitIndex {
			latest = replica
		}
	}
	for _, n := range c.nodes {
		if slices.ContainsFunc(latest.Members, func(m memberReport) bool { return m.Node == n.Name && m.Voter }) {
			voters = append(voters, n)
		}
	}
	return voters
}

// measureResumption records the time from when the restarted nodes have opened until instance commits.
func (c *cluster) measureResumption(ctx context.Context, instance string, restarted []*node) error {
	start := time.Now()
	openTime, commitTime := start, start
	probeCtx, stopProbe := context.WithCancel(ctx)
	probeResult := make(chan string)
	go func() { probeResult <- c.describeSyncLatency(probeCtx) }()
	err := c.history.waitForEvent(ctx, func(e event) bool {
		if e.Kind == nodeOpened && slices.ContainsFunc(restarted, func(n *node) bool { return n.Name == e.Instance }) {
			openTime = e.Time
		}
		commitTime = e.Time
		isSwap := e.Kind == registerAccessed && e.Access.Mode == swapAccess && !e.Access.HasFailed && e.Since.After(start)
		return e.Instance == instance && (isSwap || e.Kind == instanceTakenOver)
	})
	if err != nil {
		commitTime = time.Now()
		err = fmt.Errorf("%s committed nothing: %w", instance, err)
	}
	stopProbe()
	c.history.record(event{Kind: commitsResumed, Instance: instance, Since: openTime, Time: commitTime, Message: <-probeResult})
	return err
}

// describeSyncLatency measures the disk that holds all images until ctx ends. It excuses nothing, but tells a slow machine from a stall.
func (c *cluster) describeSyncLatency(ctx context.Context) string {
	file, err := os.OpenFile(c.getPath("sync-probe"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	var longest time.Duration
	for ; ctx.Err() == nil; sleep(ctx, 20*time.Millisecond) {
		start := time.Now()
		if _, err := file.WriteAt([]byte{0}, 0); err != nil {
			return err.Error()
		}
		longest = max(longest, time.Since(start))
	}
	return fmt.Sprint("the machine's slowest sync took ", longest)
}
