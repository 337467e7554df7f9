package instance

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

const (
	initRetryDelay   = 50 * time.Millisecond
	lockPollInterval = 250 * time.Millisecond
	// createdMarkerName is the file with which a node says that it has done its part of init.
	createdMarkerName = "created"
)

// DeriveServiceID returns the id that init gives service. It follows from the seed, so that each host can write the lock.
func (m *Manifest) DeriveServiceID(service string) directory.ServiceID {
	return directory.NewServiceID(checker.HashWords(m.Seed, xxhash.Sum64String(service)))
}

// initService runs "callkernel init" through opened, unless this host has a lock file with which the node can run.
// Only the first node creates the service, as with an operator. A node that runs init connects to all others of its service.
func (n *node) initService(ctx context.Context, opened deployment.Initializer) error {
	isUpgraded := slices.ContainsFunc(n.manifest.Events, func(event scenario.Event) bool { return event.Kind == scenario.Upgrade })
	if !isUpgraded && n.manifest.SelectNodes([]string{n.Service})[0] != n.Name {
		if err := n.waitForFirstLock(ctx, opened); err != nil {
			return err
		}
	}
	for delay := time.Duration(0); ; delay = initRetryDelay {
		lock, err := directory.LoadLock(n.manifest.Layout.DirectoryFile(), n.Service)
		if err != nil || lock != nil && (lock.InstanceCount > 0 || lock.HasInstance(n.Name)) {
			return err
		}
		process.Sleep(ctx, delay) // A node that has yet to join its service gets the unchanged lock.
		err = deployment.InitService(ctx, opened, n.config.Directory)
		if errors.Is(err, callkernel.ErrWrongDatabase) && lock != nil {
			if latest := n.addEarlierInstances(lock); !latest.Equals(lock) {
				err = n.config.Directory.SetLock(latest.Marshal())
			}
		}
		if err != nil {
			return err
		}
	}
}

// waitForFirstLock returns once this host has a lock of the service. On a host without the first node, it writes what init
// returns there.
func (n *node) waitForFirstLock(ctx context.Context, opened deployment.Initializer) error {
	path := n.manifest.Layout.DirectoryFile()
	first, _ := n.manifest.GetNode(n.manifest.SelectNodes([]string{n.Service})[0])
	for ; ctx.Err() == nil; process.Sleep(ctx, lockPollInterval) {
		if lock, err := directory.LoadLock(path, n.Service); err != nil || lock != nil {
			return err
		}
		if first.HostIndex == n.manifest.HostIndex || !n.hasCreatedInstances(getNodeStats(ctx, opened)) {
			continue
		}
		if err := os.WriteFile(n.manifest.Layout.InstanceFile(n.Name, createdMarkerName), nil, 0o600); err != nil {
			return err
		}
		if n.haveLocalNodesCreatedInstances() {
			snapshot, err := directory.Load(path)
			if err != nil {
				return err
			}
			return n.config.Directory.SetLock(snapshot.NewLock(n.Service, n.manifest.DeriveServiceID(n.Service)).Marshal())
		}
	}
	return ctx.Err()
}

// haveLocalNodesCreatedInstances checks the first nodes of the service on this host, which all read the same lock file.
func (n *node) haveLocalNodesCreatedInstances() bool {
	laterNodes := n.manifest.ListUnlistedNodes(-1)
	return !slices.ContainsFunc(n.manifest.ListLocalNodes(), func(local scenario.Node) bool {
		if local.Service != n.Service || slices.Contains(laterNodes, local.Name) {
			return false
		}
		_, err := os.Stat(n.manifest.Layout.InstanceFile(local.Name, createdMarkerName))
		return err != nil
	})
}

// hasCreatedInstances reports whether the node has done its part of init. It never creates an instance that its lock lists.
func (n *node) hasCreatedInstances(stats callkernel.NodeStats) bool {
	hasOwnGroup := slices.ContainsFunc(stats.Replicas, func(replica callkernel.ReplicaStats) bool {
		return replica.Instance == n.Name && replica.Leader != ""
	})
	return stats.Membership.Formed && (hasOwnGroup || n.manifest.GetService(n.Service).Nodes > 0)
}

func getNodeStats(ctx context.Context, opened deployment.Initializer) callkernel.NodeStats {
	if kernel, isKernel := opened.(*callkernel.Kernel); isKernel {
		stats, _ := kernel.GetStats(ctx) // A kernel that has stopped ends the process.
		return stats.Node
	}
	return opened.(*callkernel.Node).GetStats()
}

// addEarlierInstances returns lock with the instances that joined the service before this node. Only their hosts have that lock.
func (n *node) addEarlierInstances(lock *directory.Lock) *directory.Lock {
	ownJoinOffset, _ := getMembership(n.events)
	return lock.WithInstances(slices.DeleteFunc(n.manifest.SelectNodes([]string{n.Service}), func(name string) bool {
		joinOffset, _ := getMembership(n.manifest.ListEvents(name))
		return joinOffset >= ownJoinOffset
	})...)
}
