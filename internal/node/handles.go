package node

import (
	"context"
	"fmt"
)

// ListHandles returns the results of Options.Setup for the started instances, sorted by name.
func (n *Node) ListHandles() (handles []any) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, running := range n.listRunningInstances() {
		if running.isReady() {
			handles = append(handles, running.handle)
		}
	}
	return handles
}

// GetHandle waits until the node runs an instance that is not being removed, and returns the handle of one at random.
func (n *Node) GetHandle(ctx context.Context) (handle any, err error) {
	err = n.waitUntil(ctx, &n.waiters, func() bool {
		running := n.listRunningInstances()
		for offset, first := 0, n.random.IntN(max(len(running), 1)); offset < len(running) && handle == nil; offset++ {
			if candidate := running[(first+offset)%len(running)]; candidate.isReady() && !n.isBeingRemoved(candidate) {
				handle = candidate.handle
			}
		}
		return handle != nil
	})
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: node %s runs no instance%s", err, n.options.Self.Name, n.describeProblem())
	}
	return handle, err
}

// isBeingRemoved reports whether a new commit of running could be lost with it. The operator of a drain stops the traffic of the
// instance's own node, but cannot do that for a node to which it fails over.
func (n *Node) isBeingRemoved(running *instance) bool {
	_, isListed := n.options.GetDirectory().GetInstance(running.name)
	return !isListed || running.name != n.options.Self.Name && running.engine.IsDraining() && n.getService().Instances == 0
}
