package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// initRetryDelay is the delay before a process that is still running repeats a failed InitService.
const initRetryDelay = 100 * time.Millisecond

// GetLock returns the published lock of service, or nil.
func (c *Cluster) GetLock(service string) *directory.Lock { return c.locks[service] }

// PublishLock makes content the lock file of its service. Each running process reads it at once, unless its instance overrides that file.
func (c *Cluster) PublishLock(content []byte) error {
	lock, err := directory.ParseLock("the published lock", content)
	if err != nil {
		return err
	}
	c.locks[lock.Service] = lock
	c.noteActivity()
	if c.SharedDirectory != nil {
		return c.SharedDirectory.SetLock(content)
	}
	for _, instance := range slices.Concat(c.Instances, c.clones) {
		if err := instance.reloadLock(lock.Service); err != nil {
			return err
		}
	}
	return nil
}

// OverrideLock gives the instance another lock file of service than the published one, until RestoreLock. A nil lock is a
// missing file, which only the next process notices.
func (i *Instance) OverrideLock(service string, lock *directory.Lock) {
	i.lockOverrides[service] = lock
	i.Cluster.Fail(i.reloadLock(service))
}

// RestoreLock gives the instance the published lock file of service.
func (i *Instance) RestoreLock(service string) {
	delete(i.lockOverrides, service)
	i.Cluster.Fail(i.reloadLock(service))
}

// GetLock returns the instance's lock file of service, or nil.
func (i *Instance) GetLock(service string) *directory.Lock {
	if lock, isOverridden := i.lockOverrides[service]; isOverridden {
		return lock
	}
	return i.Cluster.locks[service]
}

func (i *Instance) reloadLock(service string) error {
	if lock := i.GetLock(service); lock != nil && i.Process != nil {
		i.Cluster.noteActivity()
		return i.Process.directory.SetLock(lock.Marshal())
	}
	return nil
}

func (i *Instance) loadLocks() error {
	services := slices.Concat(slices.Collect(maps.Keys(i.Cluster.locks)), slices.Collect(maps.Keys(i.lockOverrides)))
	slices.Sort(services)
	for _, service := range slices.Compact(services) {
		if err := i.reloadLock(service); err != nil {
			return err
		}
	}
	return nil
}

// InitService does what "callkernel init" asks of the process, whose Open or OpenNode must have returned, with the
// instance's lock file. It does not publish the result.
func (p *Process) InitService(ctx context.Context, options callkernel.InitOptions) (lock []byte, _ error) {
	if known := p.Instance.GetLock(p.Instance.Service); known != nil {
		options.Lock = known.Marshal()
	}
	if p.Node != nil {
		return p.Node.InitService(ctx, options)
	}
	return p.Kernel.InitService(ctx, options)
}

// needsInit reports whether the process is open, and the published lock of its service is missing or lacks its instance.
func (p *Process) needsInit() bool {
	if p.isDevelopment || p.Kernel == nil && p.Node == nil {
		return false
	}
	lock := p.Instance.Cluster.GetLock(p.Instance.Service)
	return lock == nil || lock.InstanceCount == 0 && !lock.HasInstance(p.Instance.Name) && !lock.IsRemoved(p.Instance.Name)
}

// startInitIfDue acts as a deployment script that repeats "callkernel init" until it succeeds, and distributes the lock.
func (c *Cluster) startInitIfDue(service string) {
	if c.HasManualInit || c.initializers[service] != nil || !c.Controller().IsAlive() {
		return
	}
	index := slices.IndexFunc(c.Instances, func(i *Instance) bool { return i.Service == service && i.Process != nil && i.Process.needsInit() })
	if index < 0 {
		return
	}
	process := c.Instances[index].Process
	c.initializers[service] = process
	finish := func() {
		if c.initializers[service] == process {
			delete(c.initializers, service)
			c.Controller().AfterFunc(0, func() { c.startInitIfDue(service) })
		}
	}
	process.OnKill(finish)
	process.Go(func() {
		defer finish()
		process.Instance.Tracef("runs init")
		lock, err := process.InitService(process.Context(), callkernel.InitOptions{})
		switch code := base.GetCode(err); {
		case !process.IsAlive():
		case err == nil:
			process.Instance.Tracef("init returns a lock")
			c.Fail(c.PublishLock(lock))
		case code == base.CodeWrongDatabase || code == base.CodeInvalidArgument:
			c.Fail(fmt.Errorf("init of service %s through %s is refused: %w", service, process.Name(), err))
		default:
			_ = c.SleepContext(process.Context(), initRetryDelay) // The process may be stopping.
		}
	})
}
