package instance

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

const initRetryDelay = 50 * time.Millisecond

// DeriveServiceID returns the id that init gives service. It follows from the seed, so that each host can write the lock.
func (m *Manifest) DeriveServiceID(service string) directory.ServiceID {
	return directory.NewServiceID(checker.HashWords(m.Seed, xxhash.Sum64String(service)))
}

// initService runs "callkernel init" through opened, unless this host has a lock file with which the node can run.
func (n *node) initService(ctx context.Context, opened deployment.Initializer) error {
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

// addEarlierInstances returns lock with the instances that joined the service before this node. Only their hosts have that lock.
func (n *node) addEarlierInstances(lock *directory.Lock) *directory.Lock {
	ownJoinOffset, _ := getMembership(n.events)
	return lock.WithInstances(slices.DeleteFunc(n.manifest.SelectNodes([]string{n.Service}), func(name string) bool {
		joinOffset, _ := getMembership(n.manifest.ListEvents(name))
		return joinOffset >= ownJoinOffset
	})...)
}
